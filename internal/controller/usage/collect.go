package usage

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// callEvery paces the calls, each of which costs a handshake.
const callEvery = 100 * time.Millisecond

// collection is what the leader has heard from hosts since its last sheet.
type collection struct {
	mu sync.Mutex
	// committed is the handover of the last sheet that every later leader will know. Only that may make a host forget a batch.
	committed handover
	offers    map[id.Host]offer
	// unheard has the hosts whose last call failed.
	unheard map[id.Host]bool
}

type offer struct {
	vm.Batch
	asked vm.Collect
}

// collectLoop asks every host for its batch, once for each list that it is sent.
func (k *Keeper) collectLoop(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case hosts := <-k.sweeps:
			for _, h := range hosts {
				if _, leads := k.Term(); !leads || pause.For(ctx, callEvery) != nil {
					break
				}
				calls.Go(func() { k.collect(ctx, h) })
			}
		}
	}
}

func (k *Keeper) collect(ctx context.Context, h id.Host) {
	ctx, cancel := context.WithTimeout(ctx, vm.CallTimeout)
	defer cancel()
	c := &k.collection
	c.mu.Lock()
	asked := vm.Collect{Book: c.committed.Book, Booked: c.committed.Booked[h]}
	c.mu.Unlock()
	answer, err := k.CallHost(ctx, h, vm.Call{Collect: &asked})
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil || len(answer.Batch.Counts) > vm.MaxBatch {
		c.unheard[h] = true
		return
	}
	delete(c.unheard, h)
	if len(answer.Batch.Counts) > 0 {
		c.offers[h] = offer{answer.Batch, asked}
	}
}

// book takes the batches that follow on from a handover, and notes them in it. The hosts offer any others again.
func (c *collection) book(h *handover) (counts []vm.Count, unheard map[id.Host]bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for host, o := range c.offers {
		if o.asked == (vm.Collect{Book: h.Book, Booked: h.Booked[host]}) {
			counts, h.Booked[host] = append(counts, o.Counts...), o.ID
		}
	}
	clear(c.offers)
	return counts, maps.Clone(c.unheard)
}

func (c *collection) commit(h handover) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.committed = h
}
