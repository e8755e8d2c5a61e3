package usage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

var (
	errDeposed    = errors.New("this controller no longer leads")
	errUnfinished = errors.New("its last attempt has not ended: check its disk")
)

// finishTime bounds what Finish adds to a stop.
const finishTime = 2 * time.Second

// Finish comes before an orderly stop. A leader records what it has watched, which no other controller may have.
func (k *Keeper) Finish(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, finishTime)
	defer cancel()
	k.finishing.Store(true)
	k.recordLatest(ctx)
}

// recordLatest does nothing unless this controller leads, and has watched some time.
func (k *Keeper) recordLatest(ctx context.Context) {
	if k.turn.Acquire(ctx, 1) != nil {
		return
	}
	defer k.turn.Release(1)
	m := k.latest.Load()
	term, leads := k.Term()
	if !leads || m == nil || m.watched.length() == 0 {
		return
	}
	if term != k.rank.term {
		k.recording.note(nil) // Another leader may have recorded since.
	}
	if _, cause := k.recording.lasted(); cause == nil {
		k.recording.note(errUnfinished)
	}
	err := k.record(ctx, m)
	if ctx.Err() != nil || errors.Is(err, errDeposed) {
		err = nil
	}
	if err != nil {
		k.log.Warn("cannot record usage", "err", err)
	}
	k.recording.note(err)
}

// confirm proves that no later leader had been elected when it was called.
func (k *Keeper) confirm(ctx context.Context, term uint64) (*store.View, error) {
	st, err := k.read(ctx)
	if now, leads := k.Term(); err != nil || !leads || now != term {
		return nil, errDeposed
	}
	return st, nil
}

// record writes the next sheet. That is committed once most voters have it and this controller still leads,
// since every later leader asks most voters for their sheets before it writes one.
func (k *Keeper) record(ctx context.Context, m *meter) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	term, _ := k.Term()
	st, err := k.confirm(ctx, term)
	if err != nil {
		return err
	}
	if k.rank.term != term {
		k.rank = rank{st.Ledger().Version(), term}
	}
	last, h, err := k.lastSheet(ctx, m.watched.To)
	if err != nil || last.To == m.watched.To {
		return err
	}
	next, err := k.writeAfter(ctx, last, &h, m)
	if err != nil {
		return err
	}
	if err := k.spread(ctx, next); err != nil {
		return err
	}
	if _, err := k.confirm(ctx, term); err != nil {
		return err
	}
	k.collection.commit(h, next.To)
	hosts := st.HostIDs()
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] }) // Brief leaders must not all ask the same few.
	offerTo(k.sweeps, hosts)
	return nil
}

// lastSheet returns the zero value if there is none.
func (k *Keeper) lastSheet(ctx context.Context, now Second) (last sheet, h handover, _ error) {
	h.Booked, h.Open, h.Marked = map[id.Host]vm.BatchID{}, questions{}, map[id.Host]Second{}
	found, err := k.poll(ctx)
	if err != nil {
		return last, h, err
	}
	last = newest(found.counted(), now)
	if last == (sheet{}) {
		return last, h, nil
	}
	if last.To > now {
		return last, h, fmt.Errorf("it is recorded for the next %d s already, by a clock that was ahead", last.To-now)
	}
	if err := k.obtain(ctx, found, last); err != nil {
		return last, h, err
	}
	err = k.reading([]sheet{last}, func(files []*file) error {
		stored := files[0].handover()
		h.Epoch, h.Book = stored.Epoch, stored.Book
		maps.Copy(h.Booked, stored.Booked)
		maps.Copy(h.Open, stored.Open)
		maps.Copy(h.Marked, stored.Marked)
		return nil
	})
	return last, h, err
}

// longestClaim is the longest gap that a sheet claims. A longer one may have been guessed by wrong wall clocks, and the true time must stay free.
const longestClaim = hour

// writeAfter claims the time from the last sheet's end, and so displaces any that an earlier leader wrote there and nobody else has seen.
// Where it must not, such a sheet may turn up and count. It then begins another book, so that no batch or run is in both.
func (k *Keeper) writeAfter(ctx context.Context, last sheet, h *handover, m *meter) (sheet, error) {
	own, epoch := m.watched.within(Period{last.To, m.watched.To}), m.scene.Ledger().Epoch()
	earlier := k.borrow(ctx, Period{last.To, own.From})
	known := Period{earlier.From, own.To}
	next := sheet{Period: Period{last.To, known.To}, recorded: known.length(), rank: k.rank}
	gap, restored := Period{last.To, known.From}, h.Epoch != epoch
	if restored || isGuessed(gap, m.scene.Calendar()) {
		for _, open := range h.Open {
			open.Unseen = nil
		}
	}
	if restored || gap.length() > longestClaim {
		next.From, h.Epoch, h.Book = known.From, epoch, vm.Book(rand.Uint64())
	}
	raised, borrowed := m.questions(own), earlier.rows()
	raised.add(earlier.Questions)
	strays := raised.strayRows()
	var unwatched []row
	if !restored && gap.length() > 0 {
		rows, asked, err := k.fill(last, gap, m.scene, func(add func(*row)) {
			for i := range borrowed {
				add(&borrowed[i])
			}
			m.rows(own, nil, add)
		})
		if err != nil {
			return next, err
		}
		raised.add(asked)
		unwatched, next.recorded, next.reach = rows, next.length(), next.From-gap.From
	}
	h.Open.add(raised)
	h.noteFirstVMs(m, known.From)
	booked, unheard := k.collection.book(h, own, m.scene.View)
	others := slices.Concat(unwatched, borrowed, strays, booked, h.Open.giveUp(own, m.scene.View, unheard))
	for _, r := range booked {
		for _, s := range r.spans {
			next.reach = max(next.reach, next.From-s.From)
		}
	}
	return next, k.write(next, nil, *h, func(add func(*row)) error {
		rest := pause.Stints(ctx)
		woven, flush := weave(others, func(r *row) {
			if add(r); !k.finishing.Load() {
				rest()
			}
		})
		m.rows(own, unheard, woven)
		flush()
		return nil
	})
}
