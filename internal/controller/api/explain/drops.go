package explain

import (
	"cmp"
	"context"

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
	out := client.Drops{FlowLimit: flow.RoomFor(uint32(found.Body.Size.MemoryMiB)), Counts: []client.DropCount{}}
	counters := cmp.Or(answer.Counters, new(packet.Drops))
	for r := range packet.Reasons {
		if from, to := counters.From[r], counters.To[r]; from|to != 0 {
			out.Counts = append(out.Counts, client.DropCount{Reason: r.Name(), Description: r.Causes(), From: from, To: to})
		}
	}
	return &frame.Reply[client.Drops]{Body: out}, nil
}
