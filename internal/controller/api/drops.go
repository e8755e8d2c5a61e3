package api

import (
	"cmp"
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (s *Server) drops(ctx context.Context, in *vmRead) (*reply[client.Drops], error) {
	found, err := view(ctx, s, func(st *state.State, c *caller) (*state.VM, error) { return c.findVM(st, in.VM) })
	if err != nil {
		return nil, err
	}
	answer, err := s.callHost(ctx, found.Body, vm.Call{Counters: true})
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
	return &reply[client.Drops]{Body: out}, nil
}
