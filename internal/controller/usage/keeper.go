package usage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Config connects a Keeper to its controller.
type Config struct {
	// Read returns a state that has all that was committed before the call.
	Read func(context.Context) (*state.State, error)
	// Time is the time of day that the controllers agree on.
	Time func() time.Time
	Term func() (term uint64, leads bool)
	// Peers returns the other controllers, and how many voters among them make a majority with this one.
	Peers    func() (others []Peer, needed int)
	CallHost func(context.Context, id.Host, vm.Call) (vm.Answer, error)
	// Client and Secret are for calls between controllers.
	Client *http.Client
	Secret string
}

// Keeper keeps a Store up to date.
type Keeper struct {
	*Store
	Config
	due        chan meter
	sweeps     chan []id.Host
	collection collection
	// polls are those of reports, which share them.
	polls share.Batch[*census]
	// rank is that of its last time as the leader.
	rank rank

	recording, copying setback
}

// NewKeeper returns one that does nothing until Run.
func NewKeeper(store *Store, cfg Config) *Keeper {
	k := &Keeper{Store: store, Config: cfg, due: make(chan meter), sweeps: make(chan []id.Host)}
	k.collection.offers, k.collection.unheard = map[id.Host]offer{}, map[id.Host]bool{}
	k.polls = share.Batch[*census]{Work: k.pollForReports, Rest: 4, MaxGap: 100 * time.Millisecond}
	return k
}

// Run returns when ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){k.watchLoop, k.writeLoop, k.collectLoop, k.copyLoop, k.scrubLoop} {
		loops.Go(func() { loop(ctx) })
	}
	loops.Wait()
}

// sheetLength is longer in a large cluster, since each sheet lists every VM.
func sheetLength(st *state.State) Second {
	if st.VMCount() > 20_000 {
		return minute
	}
	return 10
}

// watchLoop looks at the state at the start of each second. Followers do so too, as they may come to lead.
func (k *Keeper) watchLoop(ctx context.Context) {
	var m meter
	for pause.For(ctx, time.Second-time.Duration(k.Time().Nanosecond())) == nil {
		st, err := k.read(ctx)
		if err != nil {
			continue
		}
		last, length := m.watched.To, sheetLength(st)
		m.see(st, SecondOf(k.Time()))
		if _, leads := k.Term(); leads && m.watched.To/length != last/length && m.watched.length() > 0 {
			offerTo(k.due, m)
		}
	}
}

// offerTo skips a loop that is still busy. Its next turn makes up for that.
func offerTo[T any](loop chan<- T, work T) {
	select {
	case loop <- work:
	default:
	}
}

func (k *Keeper) read(ctx context.Context) (*state.State, error) {
	ctx, cancel := context.WithTimeout(ctx, pollEvery)
	defer cancel()
	return k.Read(ctx)
}

func (k *Keeper) writeLoop(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case m := <-k.due:
			k.tryToRecord(ctx, &m)
		}
	}
}

var (
	errDeposed    = errors.New("this controller no longer leads")
	errUnfinished = errors.New("its last attempt has not ended: check its disk")
)

func (k *Keeper) tryToRecord(ctx context.Context, m *meter) {
	if term, _ := k.Term(); term != k.rank.term {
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
func (k *Keeper) confirm(ctx context.Context, term uint64) (*state.State, error) {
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
	if err != nil {
		return err
	}
	next, err := k.writeAfter(last, &h, m)
	if err != nil {
		return err
	}
	if err := k.spread(ctx, next); err != nil {
		return err
	}
	if _, err := k.confirm(ctx, term); err != nil {
		return err
	}
	k.collection.commit(h)
	hosts := st.HostIDs()
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] }) // Brief leaders must not all ask the same few.
	offerTo(k.sweeps, hosts)
	return nil
}

// lastSheet returns the zero value if there is none.
func (k *Keeper) lastSheet(ctx context.Context, now Second) (last sheet, h handover, _ error) {
	h.Booked = map[id.Host]vm.BatchID{}
	found, err := k.poll(ctx)
	if err != nil {
		return last, h, err
	}
	last = newest(found.counted(), now)
	if last == (sheet{}) {
		return last, h, nil
	}
	if last.To >= now {
		return last, h, fmt.Errorf("it is recorded up to %s already, which the controllers' clocks have not passed", last.To.Time().Format(time.RFC3339))
	}
	if err := k.obtain(ctx, found, last); err != nil {
		return last, h, err
	}
	err = k.reading([]sheet{last}, func(files []*file) error {
		stored := files[0].handover()
		h.Epoch, h.Book = stored.Epoch, stored.Book
		maps.Copy(h.Booked, stored.Booked)
		return nil
	})
	return last, h, err
}

// longestClaim is the longest gap that a sheet claims. A longer one may be a wrong clock's, and the true time must stay free.
const longestClaim = hour

// writeAfter claims the time from the last sheet's end, and so displaces any that an earlier leader wrote there and nobody else has seen.
// Where it must not, such a sheet may turn up and count. It then begins another book, so that no batch is in both.
func (k *Keeper) writeAfter(last sheet, h *handover, m *meter) (sheet, error) {
	seen, epoch := m.watched.within(Period{last.To, m.watched.To}), m.state.Ledger().Epoch()
	next := sheet{Period{last.To, seen.To}, seen.length(), k.rank}
	var gaps []Period
	if gap := (Period{last.To, seen.From}); gap.length() > longestClaim || h.Epoch != epoch {
		next.From, h.Epoch, h.Book = seen.From, epoch, vm.Book(rand.Uint64())
	} else if gap.length() > 0 {
		gaps = append(gaps, gap)
	}
	counts, unheard := k.collection.book(h)
	return next, k.write(next, gaps, *h, func(add func(*row)) error {
		m.rows(seen.From, counts, unheard, add)
		return nil
	})
}
