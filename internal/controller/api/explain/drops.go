package explain

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (s routes) drops(ctx context.Context, in *view.VMRead) (*frame.Reply[client.Drops], error) {
	found, err := frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (*model.VM, error) { return view.FindVM(c, st, in.VM) })
	if err != nil {
		return nil, err
	}
	answer, err := s.CallHost(ctx, found.Body, vm.Call{Counters: true})
	if err != nil {
		return nil, err
	}
	out := client.Drops{FlowLimit: flow.RoomFor(uint32(found.Body.Size.MemoryMiB)), Counts: []client.DropCount{}, RefusedNames: []client.RefusedName{}}
	counters := cmp.Or(answer.Counters, new(packet.Drops))
	for r := range packet.Reasons {
		if from, to := counters.From[r], counters.To[r]; from|to != 0 {
			out.Counts = append(out.Counts, client.DropCount{Reason: r.Name(), Description: r.Causes(), From: from, To: to})
		}
	}
	if frame.CallerOf(ctx).MustHandle(found.Body) == nil { // Names tell as much of a VM as its flows do.
		out.RefusedNames = describeQueries(answer.RefusedQueries, s.Date())
	}
	return &frame.Reply[client.Drops]{Body: out}, nil
}

// describeQueries gives one line for all the resolvers and protocols of a name.
func describeQueries(refused []flow.Refusal, now time.Time) []client.RefusedName {
	names := []client.RefusedName{}
	for _, r := range vm.Latest(refused, flow.LaneSize, func(r flow.Refusal) time.Duration { return r.Age }) {
		if r.Reason >= packet.Reasons {
			continue
		}
		i := slices.IndexFunc(names, func(n client.RefusedName) bool { return n.Name == r.Name && n.Reason == r.Reason.Name() })
		if i < 0 {
			i, names = len(names), append(names, client.RefusedName{Name: r.Name, Reason: r.Reason.Name(), At: now.Add(-r.Age).Truncate(time.Millisecond)})
		}
		names[i].Queries = max(names[i].Queries, r.Packets) // Each query is refused for every resolver.
	}
	return names
}
