// Package controller is the controller's daemon: it gives a replica its
// sockets, its log and its clock, and serves the API from it.
package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/admission"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/clock"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/controller/usage"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

// Config sets up a controller. Only Node is required.
type Config struct {
	Node *home.Controller
	Log  *slog.Logger
	// Now is the clock that leases are waited out by.
	Now func() time.Time
	// Wall is this machine's time of day.
	Wall func() time.Time
	// Boot names the boot that Now counts from.
	Boot func() (string, error)
	// Record describes the controller, with the addresses that its machine has now.
	Record    func() (model.Controller, error)
	Retention history.Retention
	// RequestMemory is api.Options.Memory.
	RequestMemory *share.Budget
}

type controller struct {
	Config
	boot           string
	steadyClock    model.SteadyClock
	replica        *replica.Replica
	puller         *puller
	questions      *names.Pacer
	namingGroups   singleflight.Group
	api            *api.Server
	vmCalls        *frame.VMCalls
	history        recorder
	usage          *usage.Keeper
	log            *consensus.Node
	keeper         clock.Keeper
	leastGuess     leastGuess
	contact        contact
	leadership     atomic.Pointer[leadership]
	snapshotWanted atomic.Bool

	// See checks.go for these.
	doubts    chan id.Version
	unanimous atomic.Bool

	// See samples.go for these.
	samples     samples
	lastSampled atomic.Pointer[sampledState]
	sampleDue   chan *store.View
	sampleHeard signal

	stepWanted, renewWanted signal
	turnWanted              []signal // by lane
	// ahead has the first host that was found to hold versions which the log lacks.
	ahead chan id.Host

	writes      *admission.Queue
	submissions submissions
	// Changes that wait to be enforced are apart, so that no other kind of wait delays their answers.
	enforcing, watching *waiters
	advancing           advanceWaiters
	overviews           *share.Batch[rollout.Overview]
	calls               calls
	keyRequests         keyRequests
}

// signal wakes one goroutine, however often it is raised before that runs.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Run is the controller. It returns nil when ctx ends, or the reason why it cannot go on.
func Run(ctx context.Context, cfg Config) error {
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	if err := cfg.Node.CheckNotBehind(); err != nil {
		return err
	}
	if err := cfg.Node.Upgrade(ctx, cfg.Log); errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	c, err := newController(cfg)
	if err != nil {
		return err
	}
	return c.open(ctx)
}

func newController(cfg Config) (*controller, error) {
	if cfg.Now == nil {
		cfg.Now = boottime.Now
	}
	if cfg.Wall == nil {
		cfg.Wall = time.Now
	}
	if cfg.Boot == nil {
		cfg.Boot = boottime.Boot
	}
	if cfg.Record == nil {
		cfg.Record = cfg.Node.Record
	}
	c := &controller{Config: cfg, questions: names.NewPacer(), stepWanted: newSignal(), renewWanted: newSignal(), ahead: make(chan id.Host, 1), vmCalls: frame.NewVMCalls()}
	doubted, err := cfg.Node.Doubt()
	if err != nil {
		return nil, err
	}
	c.doubts = make(chan id.Version, 1)
	c.doubt(doubted)
	c.sampleDue, c.sampleHeard = make(chan *store.View, 1), newSignal()
	if c.boot, err = c.Boot(); err != nil {
		return nil, err
	}
	c.steadyClock = c.nameSteadyClock(uint64(c.Node.ID))
	c.leadership.Store(new(leadership))
	c.writes = admission.New(func() bool { return c.log.Outpaced() }, func(e scheduler.Envelope) { c.log.Send(consensus.NodeID(e.To), e.Payload) })
	c.contact.replaying = true
	c.contact.hear(c.Now())
	for range laneCount() {
		c.turnWanted = append(c.turnWanted, newSignal())
	}
	c.replica = replica.New(c.Now(), replica.Config{
		Self: replica.Peer(c.Node.ID), Salt: rand.Uint64() | 1, Behind: c.behind, Pulled: c.pulled, Present: c.Present,
		Lanes: len(c.turnWanted), WantStep: c.stepWanted.raise, WantTurn: func(lane int) { c.turnWanted[lane].raise() }, Sample: c.offerSample,
		WantRenew: c.renewWanted.raise, Advanced: c.advancing.tell,
	})
	c.puller = newPuller(c.replica)
	c.enforcing, c.watching, c.overviews = newWaiters(c.replica.State), newWaiters(c.replica.State), c.newOverviews()
	return c, nil
}

func (c *controller) open(ctx context.Context) error {
	closeHistory, err := c.openHistory()
	if err != nil {
		return err
	}
	defer closeHistory()
	c.usage = c.newUsageKeeper()
	c.api = api.New(c, api.Options{
		Log: c.Log, Name: c.Node.Name, Authority: c.Node.CA, Cluster: c.Node.Cluster, History: c.history.Store, HistorySecret: c.Node.HistorySecret(), HistoryAt: c.historyAt,
		DiskTLS: c.Node.DiskClientTLS, Memory: c.RequestMemory, Writes: c.writes, Usage: c.usage, Differing: c.differing,
	})
	if err := c.run(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

func (c *controller) run(ctx context.Context) error {
	record, err := c.Record()
	if err != nil {
		return fmt.Errorf("listing this machine's addresses, which no VM may reach: %w", err)
	}
	var listeners [3]net.Listener
	for i, addr := range []string{c.Node.Listen.Peers, c.Node.Listen.Hosts, c.Node.Listen.API} {
		l, err := new(net.ListenConfig).Listen(ctx, "tcp", addr)
		if err != nil {
			return err
		}
		defer l.Close()
		listeners[i] = l
	}
	admitClients, err := refuseConnections(listeners[2])
	if err != nil {
		return err
	}
	socket, err := listenForDatagrams(ctx, c.Node.Listen.Hosts)
	if err != nil {
		return err
	}
	defer socket.Close()
	logConfig := c.Node.Consensus(share.Listen(listeners[0], peerConnections, 8))
	logConfig.Machine, logConfig.OnMessage, logConfig.OnLeader, logConfig.Log = machine{c}, c.onMessage, c.onLeader, c.Log
	logConfig.Stamp, logConfig.Checker = c.stamp, machine{c}
	logConfig.OnDown = func(peer consensus.NodeID) { c.replica.PeerDown(replica.Peer(peer)) }
	logConfig.SnapshotAsked = func() bool { return c.snapshotWanted.Swap(false) }
	if c.log, err = consensus.Open(logConfig); err != nil {
		return err
	}
	defer c.log.Close()
	c.Log.Info("started", "api", c.Node.Listen.API, "hosts", c.Node.Listen.Hosts, "peers", c.Node.Listen.Peers)

	// The loops outlive a request to stop, until the clients have been answered and the others have taken over.
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	stopping := ctx.Done()
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer stopServing()
		select {
		case <-stopping:
			c.usage.Finish(ctx) // The others copy its last sheet from the API's port.
		case <-ctx.Done():
		}
		return nil
	})
	group.Go(func() error {
		var handing sync.WaitGroup
		handing.Go(func() {
			<-serving.Done()
			c.handOver(ctx)
		})
		if err := c.serveAPI(serving, listeners[2], admitClients); err != nil {
			return err
		}
		handing.Wait()
		stop()
		return nil
	})
	for _, loop := range []func(context.Context){c.stepLoop, c.enforcing.run, c.watching.run, c.begin, c.catchUp, c.pruneLoop, c.clockLoop, c.expireLoop, c.deadlineLoop, c.sweepLoop, c.choreLoop, c.scheduleLoop, c.watchLaggards, c.writeHistory, c.repairHistory, c.usage.Run} {
		group.Go(func() error { loop(ctx); return nil })
	}
	for _, loop := range []func(context.Context){c.reportDivergence, c.reloadHosts, c.awaitUnanimity, c.compareStates, c.deleteOlderLog} {
		group.Go(func() error { loop(ctx); return nil })
	}
	group.Go(func() error {
		keeper := c.openReachable(record.Bound)
		c.takeSeat(ctx, record)
		c.followAddresses(ctx, keeper)
		return nil
	})
	group.Go(func() error { return c.serveLocally(ctx) })
	group.Go(func() error { c.writes.Run(ctx); return nil })
	group.Go(func() error {
		c.writes.Watch(ctx, func() time.Duration { return c.replica.GrantDelay(c.Now()) })
		return nil
	})
	for lane := range c.turnWanted {
		group.Go(func() error { return c.laneLoop(ctx, socket, lane) })
	}
	group.Go(func() error { return c.renewLoop(ctx, socket) })
	group.Go(func() error { c.servePulls(ctx, socket); return nil })
	group.Go(func() error { c.summonWitnesses(ctx, socket); return nil })
	group.Go(func() error { c.receiveLoop(ctx, socket); return nil })
	group.Go(func() error { return c.serveHosts(ctx, share.Listen(listeners[1], hostConnections, 2)) })
	group.Go(func() error {
		select {
		case <-c.log.Done():
			return c.log.Err()
		case host := <-c.ahead:
			return c.Node.MarkBehind(host)
		case <-ctx.Done():
			return nil
		}
	})
	return group.Wait()
}

func (c *controller) behind(host id.Host) {
	select {
	case c.ahead <- host:
	default:
	}
}

// Anyone who can reach a port can hold connections to it. Past these, the oldest of the address that has most is closed.
// Those of other controllers do not count once they have proved who they are.
const peerConnections, hostConnections = 512, 16384

// machine is the replica as the log sees it.
type machine struct{ *controller }

func (m machine) Apply(commands [][]byte) {
	if err := m.replica.Run(m.Now(), commands); err != nil {
		// To return would be to skip commands, and then to answer from and save a wrong state.
		panic(fmt.Errorf("cannot apply the log: %w", err))
	}
}

func (m machine) Release(at uint64) { m.replica.Release(id.Version(at), m.tell) }

// tell passes on results that count.
func (m machine) tell(results []replica.Applied) {
	for i := range results {
		if results[i].Panic != "" {
			m.api.NotePanic(&results[i].Result)
		}
		if results[i].Upgraded {
			m.snapshotWanted.Store(true) // so that no later start repeats the upgrade's work
		}
	}
	m.answer(results)
	m.submissions.date(m.replica.State())
	m.usage.Applied(m.replica.State())
	m.tellWaiters(newsOf(results))
	if m.submissions.current.Load() { // or else an old log is being replayed
		m.noteOutcomes(results)
	}
	m.history.applied(m.replica, results)
}

func (m machine) Snapshot() func(io.Writer) error {
	return m.history.before(m.unlessAltered(m.replica.Snapshot()))
}

func (m machine) Restore(from io.Reader) error {
	if err := m.replica.Restore(m.Now(), from); err != nil {
		return err
	}
	m.submissions.date(m.replica.State())
	m.tellWaiters(news{everyone: true})
	m.history.restored(m.replica)
	m.contact.forget(m.Now())
	m.submissions.retryAll()
	return nil
}

// catchUp notes when the replica has applied all that was committed before its start.
func (c *controller) catchUp(ctx context.Context) {
	if c.log.Read(ctx) == nil {
		c.submissions.current.Store(true)
	}
}

// answer gives results to the clients here, and shows the scheduler what every tenant's changes have cost.
func (c *controller) answer(results []replica.Applied) {
	current := c.submissions.current.Load()
	for i := range results {
		r := &results[i]
		own := c.submissions.resolve(r)
		if current && r.Cost.Edits > 0 {
			c.writes.Applied(scheduler.Change{Cost: r.Cost, Version: r.Version, Bytes: r.Bytes, Elsewhere: !own})
		}
	}
}

func (c *controller) noteOutcomes(results []replica.Applied) {
	for i := range results {
		r := &results[i]
		c.api.Count(&r.Outcome)
		if c.leadership.Load().leader != c.Node.ID {
			continue // the leader has said it
		}
		if len(r.Outcome.Fenced) > 0 {
			c.Log.Warn("fenced hosts", "hosts", fmt.Sprint(r.Outcome.Fenced), "version", r.Version)
		}
		if len(r.Outcome.Returned) > 0 {
			c.Log.Info("hosts have shut down, and given their lease back", "hosts", fmt.Sprint(r.Outcome.Returned), "version", r.Version)
		}
		if len(r.Outcome.Lost) > 0 {
			c.Log.Warn("hosts have lost their lease", "hosts", fmt.Sprint(r.Outcome.Lost), "version", r.Version)
		}
	}
}

func (c *controller) onLeader(leader consensus.NodeID, term uint64) {
	c.leadership.Store(&leadership{leader, term})
	c.writes.SetLeader(scheduler.Peer(leader))
	if leader != 0 {
		c.submissions.retryAll()
	}
	c.stepWanted.raise()
	c.renewWanted.raise()
}
