package fleet

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/lab/fault"
)

// A stubPath is the filter of a stub host. It keeps its head, its lease and the names of its tenants, but no
// policy, and it carries no packet. The agent above it is the real one, so a controller cannot tell the difference.
type stubPath struct {
	now func() time.Time

	mu      sync.Mutex
	state   filter.State
	tenants map[id.Tenant]bool
}

func newStubPath(h *packedHost) *stubPath {
	return &stubPath{now: h.clock.Now, state: filter.State{Token: id.Token(rand.Uint64() | 1)}, tenants: map[id.Tenant]bool{}}
}

// emptySnapshots spares a stub host the building of tables that its filter would drop.
func emptySnapshots(answer *wire.Pulled) {
	for i := range answer.Tenants {
		t := &answer.Tenants[i]
		t.Snapshot, t.Ingress, t.Segment, t.Common, t.Local = nil, nil, nil, nil, nil
	}
}

func (s *stubPath) State() (filter.State, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	state := s.state
	state.Memo, state.Tenants = bytes.Clone(state.Memo), make([]id.Tenant, 0, len(s.tenants))
	for t := range s.tenants {
		state.Tenants = append(state.Tenants, t)
	}
	return state, nil
}

func (s *stubPath) Apply(u *policy.Update) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if u.Reset {
		clear(s.tenants)
	} else if u.Epoch != s.state.Epoch || u.From != s.state.Head {
		return policy.ErrOutOfOrder
	}
	s.state.Epoch, s.state.Head, s.state.Behind = u.Epoch, u.To, slices.Clone(u.Behind)
	for _, t := range u.Drops {
		delete(s.tenants, t)
	}
	for _, l := range u.Loads {
		s.tenants[l.Tenant] = true
	}
	return nil
}

func (s *stubPath) Remember(memo []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state.Memo = append(s.state.Memo[:0], memo...)
	return nil
}

func (s *stubPath) Extend(until time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if until.After(s.state.LeasedUntil) {
		s.state.LeasedUntil = until
	}
	return nil
}

func (s *stubPath) EndLease() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state.LeasedUntil = time.Time{}
	return nil
}

func (s *stubPath) LeaseLeft() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(0, s.state.LeasedUntil.Sub(s.now()))
}

func (s *stubPath) open() (leasedFilter, func(), error)      { return s, func() {}, nil }
func (s *stubPath) leaseLeft() time.Duration                 { return s.LeaseLeft() }
func (s *stubPath) deadline(t time.Time) time.Time           { return t }
func (s *stubPath) impose(*fault.Conditions) error           { return nil }
func (s *stubPath) close([]port) error                       { return nil }
func (s *stubPath) plug(vm.Spec, func([]byte)) (port, error) { return stubPort{}, nil }

type stubPort struct{}

func (stubPort) Send([]byte) {}
func (stubPort) Close()      {}
