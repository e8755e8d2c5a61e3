package api

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

const (
	hostsAskedAtOnce = 128
	// hostsAsked is shared out on each controller. A lone token gets a third, which is enough for one such question.
	hostsAsked = 4 * hostsAskedAtOnce
	// leastAsked is what any question counts for, and askingRest how long each host of it counts after its end.
	// So a token has about 20 small questions open at most, and gets four of the largest in a second.
	leastAsked = 8
	askingRest = 2 * time.Millisecond
)

// askHosts puts one call to some hosts at once. heard gets each answer or error, one at a time.
func (s *Server) askHosts(ctx context.Context, hosts []id.Host, call vm.Call, patience time.Duration, heard func(id.Host, vm.Answer, error)) error {
	c, cost := callerOf(ctx), max(len(hosts), leastAsked)
	c.endTurn()
	if err := c.charge(callCost); err != nil {
		return err
	}
	if !s.hostsAsked.Take(c.payer, cost) {
		return overloaded()
	}
	// Hosts go on with a call whose client has left, so it still counts.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	var busy bool
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, h := range hosts {
		calls.Go(func() {
			answer, err := s.backend.CallHost(ctx, h, call)
			mu.Lock()
			defer mu.Unlock()
			busy = busy || errors.Is(err, vm.ErrBusy)
			heard(h, answer, err)
		})
	}
	calls.Wait()
	payer := c.payer
	time.AfterFunc(time.Duration(len(hosts))*askingRest, func() { s.hostsAsked.Return(payer, cost) })
	if busy {
		return overloaded()
	}
	return nil
}
