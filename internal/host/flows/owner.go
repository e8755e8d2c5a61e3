package flows

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

func (s *Server) portUsers(ctx context.Context, q *vm.PortQuery) (*vm.PortUsers, error) {
	if s.Ports == nil {
		return new(vm.PortUsers), nil
	}
	reply := make(chan vm.Period, 1)
	select {
	case s.asked <- reply:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	open, knowsTime := <-reply
	asked := s.Now()
	out, err := s.Ports.Search(ctx, q)
	if err != nil || !knowsTime || q.Public.Addr != s.NATAddr {
		return &out, err
	}
	now := func() policy.Time { return open.Until + policy.Time(s.Now().Sub(asked).Milliseconds()) }
	if open.From <= open.Until {
		// The question was put before the notes were taken, though the controller's clock may say a little later.
		out.Covered = append(out.Covered, vm.Period{From: open.From, Until: open.Until + policy.Time(clockSlack/time.Millisecond)})
	}
	err = s.addIdle(ctx, q, now, &out)
	return &out, err
}

// addIdle adds the connections that have been open and silent since before the period's end. Only their next packets will be logged.
func (s *Server) addIdle(ctx context.Context, q *vm.PortQuery, now func() policy.Time, out *vm.PortUsers) error {
	running, err := s.Filter.Running()
	for _, room := range running {
		if err != nil {
			break
		}
		read := now()
		err = errors.Join(ctx.Err(), s.Filter.Records(room.VM, func(r filter.Record) {
			held := vm.Period{From: read - policy.Time(r.Idle.Milliseconds()), Until: read}
			if r.Public == nil || !r.Open() || !held.Overlaps(q.During) {
				return
			}
			if use := (nat.Use{Public: r.Public(), Peer: nat.PeerOf(&r.Carried), Caller: r.Caller, Proto: r.Proto}); q.Matches(use) {
				out.Add(vm.PortUse{Sender: vm.Sender{Tenant: room.Tenant, VM: room.VM}, Use: use, Period: held})
			}
		}))
	}
	return err
}
