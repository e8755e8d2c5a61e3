package controller

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// calls are API clients' requests to hosts. A datagram tells the host, which fetches them and posts each result.
type calls struct {
	mu     sync.Mutex
	byHost map[id.Host][]*call
}

type call struct {
	wire.Call
	taken  atomic.Bool
	result chan *wire.Result
}

// CallHost has a host's driver do a call. It waits until ctx ends if this replica cannot reach the host.
func (c *controller) CallHost(ctx context.Context, host id.Host, request vm.Call) (vm.Answer, error) {
	open := &call{Call: wire.Call{ID: wire.CallID(rand.Uint64()), Call: request}, result: make(chan *wire.Result, 1)}
	c.calls.edit(host, func(list []*call) []*call { return append(list, open) })
	defer c.calls.edit(host, func(list []*call) []*call {
		return slices.DeleteFunc(list, func(other *call) bool { return other == open })
	})
	again := time.NewTicker(timing.Retry)
	defer again.Stop()
	c.replica.Call(host)
	for {
		select {
		case <-again.C:
			if !open.taken.Load() {
				c.replica.Call(host)
			}
		case result := <-open.result:
			return result.Answer, driverError(result.Error)
		case <-ctx.Done():
			return vm.Answer{}, ctx.Err()
		}
	}
}

func driverError(text string) error {
	for _, known := range []error{vm.ErrNotRunning, vm.ErrBusy, vm.ErrUnsupported} {
		if text == known.Error() {
			return known
		}
	}
	if text == "" {
		return nil
	}
	return errors.New(text)
}

func (cs *calls) edit(host id.Host, edit func([]*call) []*call) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.byHost == nil {
		cs.byHost = map[id.Host][]*call{}
	}
	cs.byHost[host] = edit(cs.byHost[host])
	if len(cs.byHost[host]) == 0 {
		delete(cs.byHost, host)
	}
}

// take gives each call out once, so a repeated datagram repeats none.
func (cs *calls) take(host id.Host) (taken []wire.Call) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, c := range cs.byHost[host] {
		if !c.taken.Swap(true) {
			taken = append(taken, c.Call)
		}
	}
	return taken
}

// finish takes a result only from the host that was asked.
func (cs *calls) finish(host id.Host, result *wire.Result) {
	cs.edit(host, func(list []*call) []*call {
		return slices.DeleteFunc(list, func(c *call) bool {
			if c.ID == result.ID {
				c.result <- result
			}
			return c.ID == result.ID
		})
	})
}
