package flows

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

// A survey gathers one VM's flows from the rooms of its tenant: all of its own, and of the others those that it opened.
type survey struct {
	*vm.FlowsQuery
	filter  filter.Flows
	out     vm.Flows
	records []filter.Record
}

func (s *Server) flows(ctx context.Context, q *vm.FlowsQuery) (*vm.Flows, error) {
	running, err := s.Filter.Running()
	if err != nil {
		return nil, err
	}
	sv := survey{FlowsQuery: q, filter: s.Filter}
	for _, room := range running {
		own := room.End == q.VM
		if room.Tenant != q.Tenant || !own && !q.Wants(room.Addr) {
			continue
		}
		sv.out.Here = sv.out.Here || own
		if err := errors.Join(ctx.Err(), sv.addRecords(room, own), sv.addRefusals(room, own)); err != nil {
			return nil, err
		}
	}
	sv.keepLatest()
	for _, r := range sv.records {
		c := vm.Connection{Carried: r.Carried, Idle: r.Idle}
		if r.Public != nil {
			c.Public = r.Public()
		}
		sv.out.Connections = append(sv.out.Connections, c)
	}
	return &sv.out, sv.addNames()
}

func (sv *survey) keepLatest() {
	sv.records = vm.Latest(sv.records, sv.Limit, func(r filter.Record) time.Duration { return r.Idle })
}

func (sv *survey) addRecords(room nat.Owner, own bool) error {
	return sv.filter.Records(room.VM, func(r filter.Record) {
		if !own {
			if r.PeerVM != sv.VM.VM {
				return
			}
			r.PeerVM, r.PeerAddr, r.Outbound = room.VM, room.Addr, true
		}
		if !sv.Wants(r.PeerAddr) {
			return
		}
		sv.out.AllConnections++
		sv.records = append(sv.records, r)
		if len(sv.records) > 4*sv.Limit {
			sv.keepLatest()
		}
	})
}

func (sv *survey) addRefusals(room nat.Owner, own bool) error {
	for lane := range flow.Lanes {
		if !own && lane != flow.PeerLane(sv.VM.Addr) {
			continue
		}
		refused, err := sv.filter.Refusals(room.VM, lane)
		if err != nil {
			return err
		}
		found := vm.Flows{RefusalsLost: refused.Lost && refused.LostAge < sv.Since}
		for _, r := range refused.List {
			if !own {
				if r.Peer != sv.VM.Addr {
					continue
				}
				r.Peer, r.Inbound = room.Addr, false
			}
			if r.Age < sv.Since && sv.Wants(r.Peer) {
				found.Refusals = append(found.Refusals, r)
				found.AllRefusals++
			}
		}
		sv.out.Add(&found, sv.Limit)
	}
	return nil
}
