package usage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/tally"
)

var (
	quiet   = slog.New(slog.DiscardHandler)
	errLost = errors.New("lost")
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// world has real keepers and a real tally. It plays the log, the network and one host's filter.
type world struct {
	t testing.TB

	mu       sync.Mutex
	rand     *rand.Rand
	state    *state.Live
	frozen   *store.View
	operator model.TokenID
	host     id.Host
	tenant   id.Tenant
	nodes    [3]node
	leader   int
	term     uint64
	// loss is the chance that a request, or its answer, is lost.
	loss      float64
	port      filter.Reading
	tally     *tally.Tally
	tallyFile string
	// silent keeps the host from being heard, and unplugged has the filter forget its port.
	silent, unplugged bool
	// stalled has every controller miss its looks at the state.
	stalled bool
	// dead is a host that answers no call.
	dead id.Host
}

type node struct {
	dir    string
	keeper *Keeper // nil while it is down
	stop   func()
	cut    bool
	// doomed has it cut off once it has written a sheet that no other has seen.
	doomed bool
}

func newWorld(t testing.TB, seed uint64) *world {
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 0)), state: state.New(), term: 1, tallyFile: filepath.Join(t.TempDir(), "tally")}
	w.operator = w.apply(apply.Command{Genesis: &apply.Genesis{Epoch: 1, OperatorToken: model.HashToken("secret"), Revision: revision.Current}}).Token
	w.host = w.addHost(0)
	w.apply(apply.Command{AddPool: &apply.AddPool{Prefix: policy.PrefixFrom(netip.MustParsePrefix("10.64.0.0/12"))}})
	w.apply(apply.Command{AddPool: &apply.AddPool{Prefix: policy.PrefixFrom(netip.MustParsePrefix("203.0.113.0/28")), Floating: true}})
	w.settle(id.Fleet)
	w.tenant = w.apply(apply.Command{CreateTenant: &apply.CreateTenant{Name: "acme"}}).Tenant
	w.restartAgent()
	return w
}

func (w *world) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *world) apply(c apply.Command) (r model.Result) {
	w.t.Helper()
	c.At, c.Actor = model.TimeOf(time.Now()), w.operator
	if c.Rollout != nil || c.Reports != nil {
		c.Actor = 0
	}
	w.locked(func() {
		r, w.frozen = w.state.Apply(&c), w.state.Freeze()
		for i := range w.nodes {
			if n := &w.nodes[i]; n.keeper != nil && !n.cut {
				n.keeper.Applied(w.frozen)
			}
		}
	})
	if r.Err != nil {
		w.t.Fatal(r.Err)
	}
	return r
}

func (w *world) addHost(n int) id.Host {
	name := fmt.Sprint("machine-", n)
	h := w.apply(apply.Command{EnrolHost: &apply.EnrolHost{Name: name, Capacity: model.Size{CPUs: 100_000, MemoryMiB: 100 << 20}, Key: model.HashToken(name)}}).Host
	tunnel := policy.Endpoint{Addr: 198<<24 | 18<<16 + policy.Addr(n+1), Port: 4789}
	w.apply(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, Tunnel: tunnel, Lease: time.Second}}})
	return h
}

func (w *world) settle(t id.Tenant) {
	for range 2 {
		v := w.state.Ledger().Version()
		w.apply(apply.Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: t, Cleared: v, Opened: v}}}})
	}
}

func (w *world) change(edits ...change.Edit) {
	w.t.Helper()
	w.apply(apply.Command{Change: &change.Change{Tenant: w.tenant, Edits: edits}})
	w.settle(w.tenant)
}

func (w *world) report(name string, phase vm.Phase) id.VM {
	v := w.state.VM(w.tenant, model.VMRef{Name: name})
	w.apply(apply.Command{Reports: []model.VMReport{{Host: v.Host, Status: vm.Status{ID: v.ID, Boot: v.Boot, Phase: phase}}}})
	return v.ID
}

func (w *world) run(name string) id.VM {
	w.change(change.Edit{CreateVM: &change.CreateVM{Name: name, Size: model.Size{CPUs: 2, MemoryMiB: 512}}})
	return w.report(name, vm.Running)
}

func (w *world) Readings() (readings []filter.Reading, _ error) {
	w.locked(func() {
		if !w.unplugged {
			readings, w.unplugged = append(readings, w.port), w.port.Last
		}
	})
	return readings, nil
}

func (*world) Saved(uint64) {}

func (*world) PortsChanged() <-chan struct{} { return nil }

func (w *world) sight(rollout.SessionRef) (said rollout.Sighting) {
	w.locked(func() {
		if !w.silent {
			said.Lease = wire.LeaseRunning
		}
	})
	return said
}

func (w *world) restartAgent() {
	next := tally.Open(w, w.tallyFile, quiet)
	w.locked(func() { w.tally = next })
}

// carries takes a while, and reports whether a message between some nodes arrives.
func (w *world) carries(ends ...int) (arrives bool) {
	var delay time.Duration
	w.locked(func() { delay = time.Duration(w.rand.Float64() * w.loss * float64(5*time.Second)) })
	time.Sleep(delay)
	w.locked(func() {
		arrives = w.rand.Float64() >= w.loss
		for _, n := range ends {
			arrives = arrives && !w.nodes[n].cut
		}
	})
	return arrives
}

// link is one node's way to the others.
type link struct {
	*world
	from int
}

func (l link) RoundTrip(r *http.Request) (*http.Response, error) {
	to, answer := must(strconv.Atoi(r.Host)), httptest.NewRecorder()
	l.locked(func() {
		sender := &l.nodes[l.from]
		sender.cut = sender.cut || sender.doomed && r.URL.Query().Get("do") == "obtain"
	})
	var peer *Keeper
	if l.carries(l.from, to) {
		l.locked(func() { peer = l.nodes[to].keeper })
	}
	if peer == nil {
		return nil, errLost
	}
	peer.ServeHTTP(answer, r)
	if !l.carries(l.from, to) {
		return nil, errLost
	}
	return answer.Result(), nil
}

func (l link) callHost(_ context.Context, h id.Host, call vm.Call) (vm.Answer, error) {
	if !l.carries(l.from) || !l.sight(rollout.SessionRef{}).Lit() {
		return vm.Answer{}, errLost
	}
	var agent *tally.Tally
	l.locked(func() {
		if h != l.dead {
			agent = l.tally
		}
	})
	if agent == nil {
		return vm.Answer{}, errLost
	}
	batch, err := agent.Collect(*call.Collect)
	if !l.carries(l.from) {
		return vm.Answer{}, errLost
	}
	return vm.Answer{Batch: batch}, err
}

func (l link) read(context.Context) (st *store.View, err error) {
	l.locked(func() {
		st = l.frozen
		if l.nodes[l.from].cut || l.stalled {
			err = errLost
		}
	})
	return st, err
}

func (w *world) start(n int) {
	l := link{w, n}
	k := NewKeeper(Open(w.nodes[n].dir, quiet), Config{
		Time: time.Now, Sighting: w.sight, Read: l.read, CallHost: l.callHost, Client: &http.Client{Transport: l}, Secret: "secret",
		Peers: func() ([]Peer, int) {
			return []Peer{{fmt.Sprint((n + 1) % 3), true}, {fmt.Sprint((n + 2) % 3), true}}, 1
		},
		NoteEpochs: func(_ context.Context, former []id.Epoch) { w.apply(apply.Command{FormerEpochs: former}) },
		Term: func() (term uint64, leads bool) {
			w.locked(func() { term, leads = w.term, w.leader == n })
			return term, leads
		},
	})
	ctx, cancel := context.WithCancel(w.t.Context())
	var running sync.WaitGroup
	running.Go(func() { k.Run(ctx) })
	w.locked(func() { w.nodes[n].keeper = k })
	w.nodes[n].stop = func() {
		w.locked(func() { w.nodes[n].keeper = nil })
		cancel()
		running.Wait()
	}
}

// startAll leaves the clock between two looks.
func (w *world) startAll() {
	for n := range w.nodes {
		w.nodes[n].dir = w.t.TempDir()
		w.start(n)
	}
	w.t.Cleanup(func() { time.Sleep(time.Minute) }) // Calls that nobody waits for end meanwhile.
	time.Sleep(1500 * time.Millisecond)
}

// usage reads all pages of a report, each of one row.
func (w *world) usage(n int, q Query) (totals map[string]Total, gaps []Period) {
	view := must(w.nodes[n].keeper.View(w.t.Context()))
	totals, q.Limit = map[string]Total{}, 1
	for {
		page := must(view.Report(q))
		gaps, q.After = append(gaps, page.Gaps...), page.Next
		for _, t := range page.Totals {
			totals[t.Name] = t
		}
		if q.After == (model.Asset{}) {
			return totals, gaps
		}
	}
}

func now() Second { return SecondOf(time.Now()) }
