package frame

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

const (
	HostsAskedAtOnce = 128
	// hostsAsked is shared out on each controller. A lone token gets a third, which is enough for one such question.
	hostsAsked = 4 * HostsAskedAtOnce
	// leastAsked is what any question counts for, and askingRest how long each host of it counts after its end.
	// So a token has about 20 small questions open at most, and gets four of the largest in a second.
	leastAsked = 8
	askingRest = 2 * time.Millisecond
)

// AskHosts puts one call to some hosts at once. heard gets each answer or error, one at a time.
func (s *Server) AskHosts(ctx context.Context, hosts []id.Host, call vm.Call, patience time.Duration, heard func(id.Host, vm.Answer, error)) error {
	c, cost := CallerOf(ctx), max(len(hosts), leastAsked)
	c.EndTurn()
	if err := c.Charge(callCost); err != nil {
		return err
	}
	if !s.hostsAsked.Take(c.Payer, cost) {
		return Overloaded()
	}
	// Hosts go on with a call whose client has left, so it still counts.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	var busy bool
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, h := range hosts {
		calls.Go(func() {
			answer, err := s.Backend.CallHost(ctx, h, call)
			mu.Lock()
			defer mu.Unlock()
			busy = busy || errors.Is(err, vm.ErrBusy)
			heard(h, answer, err)
		})
	}
	calls.Wait()
	payer := c.Payer
	time.AfterFunc(time.Duration(len(hosts))*askingRest, func() { s.hostsAsked.Return(payer, cost) })
	if busy {
		return Overloaded()
	}
	return nil
}
