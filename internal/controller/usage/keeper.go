package usage

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Config connects a Keeper to its controller.
type Config struct {
	// Read returns a state that has all that was committed before the call. It fails while the cluster's clock is stopped.
	Read func(context.Context) (*store.View, error)
	// Time is the cluster's, which never steps. Sheets hold such times, and only the API dates them.
	Time     func() time.Time
	Term     func() (term uint64, leads bool)
	Sighting func(rollout.SessionRef) rollout.Sighting
	// Peers returns the other controllers, and how many voters among them make a majority with this one.
	Peers    func() (others []Peer, needed int)
	CallHost func(context.Context, id.Host, vm.Call) (vm.Answer, error)
	// NoteEpochs logs that some epochs have issued ids.
	NoteEpochs func(context.Context, []id.Epoch)
	// Client and Secret are for calls between controllers.
	Client *http.Client
	Secret string
}

// Keeper keeps a Store up to date.
type Keeper struct {
	*Store
	Config
	latest  atomic.Pointer[meter]
	seconds seconds
	// wanted asks for a sheet after the next look, which due then announces. turn is held while one is recorded.
	wanted     atomic.Bool
	due        chan struct{}
	turn       *semaphore.Weighted
	sweeps     chan []id.Host
	collection collection
	// polls are those of reports, which share them.
	polls share.Batch[*census]
	// rank is that of its last time as the leader.
	rank rank

	recording, copying setback
	catchingUp         atomic.Bool
	// finishing says that the controller is stopping, and has no time to rest.
	finishing atomic.Bool
}

// NewKeeper returns one that does nothing until Run.
func NewKeeper(store *Store, cfg Config) *Keeper {
	k := &Keeper{Store: store, Config: cfg, due: make(chan struct{}, 1), turn: semaphore.NewWeighted(1), sweeps: make(chan []id.Host)}
	k.collection.offers, k.collection.unheard = map[id.Host]offer{}, map[id.Host]bool{}
	k.polls = share.Batch[*census]{Work: k.pollForReports, Rest: 4, MaxGap: 100 * time.Millisecond}
	return k
}

// Run returns when ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){k.watchLoop, k.writeLoop, k.collectLoop, k.drainLoop, k.copyLoop, k.scrubLoop, k.epochLoop} {
		loops.Go(func() { loop(ctx) })
	}
	loops.Wait()
}

// sheetLength is longer in a large cluster, since each sheet lists every VM.
func sheetLength(st *store.View) Second {
	if st.VMCount() > 20_000 {
		return minute
	}
	return 10
}

// watchLoop looks at the state at the start of each second. Followers do so too, as they may come to lead.
// What is not in a sheet is lost once all that have watched it have stopped. So a sheet is also due after an election, and whenever a controller begins to watch.
func (k *Keeper) watchLoop(ctx context.Context) {
	var m meter
	var ledTerm uint64
	var calls sync.WaitGroup
	defer calls.Wait()
	for pause.For(ctx, time.Second-time.Duration(k.Time().Nanosecond())) == nil {
		st, err := k.read(ctx)
		if err != nil {
			continue
		}
		last, length := m.watched.To, sheetLength(st)
		now := SecondOf(k.Time())
		seen, rest := scene{st, st.AbsentHosts(k.Sighting)}, pause.Stints(ctx)
		m.catchUp(k.seconds.take(st), now, rest)
		m.see(seen, now, rest)
		k.latest.Store(new(m))
		if m.watched.length() == 0 {
			calls.Go(func() { _, _ = k.askAll(ctx, pollPatience, "do=record") }) // The next sheet makes up for it.
		} else if term, leads := k.Term(); leads && (k.wanted.Swap(false) || term != ledTerm || m.watched.To/length != last/length) {
			ledTerm = term
			offerTo(k.due, struct{}{})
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

func (k *Keeper) read(ctx context.Context) (*store.View, error) {
	ctx, cancel := context.WithTimeout(ctx, pollEvery)
	defer cancel()
	return k.Read(ctx)
}

func (k *Keeper) writeLoop(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.due:
			k.recordLatest(ctx)
		}
	}
}
