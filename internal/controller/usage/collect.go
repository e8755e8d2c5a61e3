package usage

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	// callEvery paces the calls, each of which costs a handshake.
	callEvery  = 100 * time.Millisecond
	drainEvery = 500 * time.Millisecond
)

// collection is what the leader has heard from hosts since its last sheet.
type collection struct {
	mu sync.Mutex
	// committed is the handover of the last sheet that every later leader will know. Only that may make a host forget a batch.
	committed handover
	// through is that sheet's end.
	through Second
	offers  map[id.Host]offer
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

// drainLoop books the last bytes of hosts that have been drained, out of turn. Their agents wait for that before they stop.
func (k *Keeper) drainLoop(ctx context.Context) {
	settled := map[id.Host]bool{}
	for pause.For(ctx, drainEvery) == nil {
		m := k.latest.Load()
		if _, leads := k.Term(); !leads || m == nil {
			clear(settled)
			continue
		}
		maps.DeleteFunc(settled, func(h id.Host, _ bool) bool { return !m.scene.Drained(h) })
		offered := false
		for _, h := range m.scene.HostIDs() {
			if m.scene.Drained(h) && !settled[h] && m.scene.absent[h] == model.HostLit {
				batch, heard := k.collect(ctx, h)
				settled[h], offered = heard && len(batch.Counts)+len(batch.Counting) == 0, offered || len(batch.Counts) > 0
			}
		}
		if offered {
			k.recordLatest(ctx)
		}
	}
}

func (k *Keeper) collect(ctx context.Context, h id.Host) (_ vm.Batch, heard bool) {
	ctx, cancel := context.WithTimeout(ctx, vm.CallTimeout)
	defer cancel()
	c := &k.collection
	c.mu.Lock()
	asked := vm.Collect{Book: c.committed.Book, Booked: c.committed.Booked[h], Now: k.Time().Unix(), RunsSince: c.committed.Open.unseenSince(h)}
	if asked.RunsSince == 0 && c.through < Second(asked.Now)-memory {
		asked.RunsSince = asked.Now // A host that is asked for no runs forgets its old ones, which the next sheet may need.
	}
	c.mu.Unlock()
	answer, err := k.CallHost(ctx, h, vm.Call{Collect: &asked})
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil || len(answer.Batch.Counts) > vm.MaxBatch {
		c.unheard[h] = true
		return vm.Batch{}, false
	}
	delete(c.unheard, h)
	c.offers[h] = offer{answer.Batch, asked}
	return answer.Batch, true
}

// book takes the offers that follow on from a handover, notes them in it, and returns their rows for a period. The hosts make any others again.
func (c *collection) book(h *handover, in Period, st *store.View) (rows []row, unheard map[id.Host]bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for host, o := range c.offers {
		if o.asked.Book != h.Book || o.asked.Booked != h.Booked[host] {
			continue
		}
		for _, n := range o.Counts {
			rows = append(rows, row{Asset: model.Asset{Tenant: n.Tenant, VM: n.VM}, counts: []count{{in, n.Traffic, n.Incomplete}}})
			h.Booked[host] = o.ID
		}
		rows = append(rows, h.markLoss(host, o, in, st)...)
		rows = append(rows, h.Open.answer(host, o, st)...)
	}
	clear(c.offers)
	return rows, maps.Clone(c.unheard)
}

func (c *collection) commit(h handover, through Second) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.committed, c.through = h, through
}
