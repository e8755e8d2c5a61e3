// Package flows answers a controller's questions about what a host's filter has passed and refused, and keeps the log of masqueraded ports.
package flows

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/flows/portlog"
)

// Config sets up a Server.
type Config struct {
	Filter filter.Flows
	// Ports is nil on a host that has no NATAddr.
	Ports   *portlog.Log
	NATAddr policy.Addr
	// Now is the filter's clock.
	Now func() time.Time
	Log *slog.Logger
}

// Server is safe for concurrent use.
type Server struct {
	Config
	// A question takes its tenant's one turn, and then one of the readers.
	askers  sync.Map // id.Tenant to *asker
	readers *semaphore.Weighted
	// asked carries requests to bring the log up to date. The reply is what is logged but not yet covered.
	asked chan chan vm.Period
}

const (
	readers = 2
	// patience is how long a question waits for its turn.
	patience = time.Second
	// A tenant's questions get a tenth of a core, beyond a burst of so much work.
	price, burst = 10, 200 * time.Millisecond
	// callCost is about what it takes to fetch a question and to send its answer.
	callCost = 3 * time.Millisecond
)

// An asker is one tenant, or the operators.
type asker struct {
	// turn guards paidAt, which is when its share will have paid for its questions so far.
	turn   *semaphore.Weighted
	paidAt time.Time
}

// endTurn charges for some work. The next turn comes once no more than a burst is owed.
func (a *asker) endTurn(work time.Duration) {
	owed := max(0, time.Until(a.paidAt)) + price*work
	a.paidAt = time.Now().Add(owed)
	time.AfterFunc(owed-price*burst, func() { a.turn.Release(1) })
}

// New returns a server, which logs nothing until Serve runs.
func New(cfg Config) *Server {
	return &Server{Config: cfg, readers: semaphore.NewWeighted(readers), asked: make(chan chan vm.Period)}
}

// Call answers one that has Flows or Port.
func (s *Server) Call(ctx context.Context, call vm.Call) (out vm.Answer, _ error) {
	if call.Flows != nil {
		err := s.inTurn(ctx, call.Flows.Tenant, func() (err error) {
			out.Flows, err = s.flows(ctx, call.Flows)
			return err
		})
		return out, err
	}
	err := s.inTurn(ctx, id.Fleet, func() (err error) {
		out.Port, err = s.portUsers(ctx, call.Port)
		return err
	})
	return out, err
}

func (s *Server) inTurn(ctx context.Context, tenant id.Tenant, work func() error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	found, _ := s.askers.LoadOrStore(tenant, &asker{turn: semaphore.NewWeighted(1)})
	a := found.(*asker)
	if a.turn.Acquire(ctx, 1) != nil {
		return vm.ErrBusy
	}
	if s.readers.Acquire(ctx, 1) != nil {
		a.turn.Release(1)
		return vm.ErrBusy
	}
	defer s.readers.Release(1)
	began := time.Now()
	err := work()
	if tenant == id.Fleet {
		a.turn.Release(1) // Tenants decide how long the log takes to search, so a price would let them lock the operators out.
	} else {
		a.endTurn(time.Since(began) + callCost)
	}
	return err
}
