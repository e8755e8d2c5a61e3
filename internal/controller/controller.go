// Package controller is the controller's daemon: it gives a replica its
// sockets, its log and its clock, and serves the API from it.
package controller

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Config sets up a controller. Only Node is required.
type Config struct {
	Node *home.Controller
	Log  *slog.Logger
	// Now is the clock that leases are waited out by.
	Now       func() time.Time
	Timing    rollout.Timing
	Pacing    replica.Pacing
	Retention history.Retention
}

type controller struct {
	Config
	replica *replica.Replica
	api     *api.Server
	history recorder
	log     *consensus.Node
	// opened is closed once log is set. Its callbacks can run before that.
	opened  chan struct{}
	leading atomic.Bool
	// cannotSummon keeps a lasting error from being logged ten times a second.
	cannotSummon sync.Once

	stepWanted, readWanted signal

	submissions submissions
	waiters     waiters
	hosts       hosts
	calls       calls
	balance     balance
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
	cfg.Timing, cfg.Pacing = cmp.Or(cfg.Timing, rollout.DefaultTiming), cmp.Or(cfg.Pacing, replica.DefaultPacing)
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	c := &controller{Config: cfg, opened: make(chan struct{}), stepWanted: newSignal(), readWanted: newSignal()}
	c.replica = replica.New(c.Now(), replica.Config{Timing: c.Timing, Pacing: c.Pacing, WantStep: c.stepWanted.raise, WantRead: c.readWanted.raise})
	var err error
	if c.history.Store, err = c.Node.OpenHistory(c.Retention, c.Log); err != nil {
		return err
	}
	defer c.history.Close()
	c.api = api.New(c, api.Options{Log: c.Log, Authority: c.Node.CA, Cluster: c.Node.Cluster, History: c.history.Store, HistorySecret: c.Node.HistorySecret()})
	if err := c.run(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

func (c *controller) run(ctx context.Context) error {
	var listeners [3]net.Listener
	for i, addr := range []string{c.Node.Listen.Peers, c.Node.Listen.Hosts, c.Node.Listen.API} {
		l, err := new(net.ListenConfig).Listen(ctx, "tcp", addr)
		if err != nil {
			return err
		}
		defer l.Close()
		listeners[i] = l
	}
	logConfig := c.Node.Consensus(listeners[0])
	logConfig.Machine, logConfig.OnMessage, logConfig.OnLeader, logConfig.Log = machine{c}, c.onMessage, c.onLeader, c.Log
	var err error
	if c.log, err = consensus.Open(logConfig); err != nil {
		return err
	}
	defer c.log.Close()
	close(c.opened)
	c.Log.Info("started", "api", c.Node.Listen.API, "hosts", c.Node.Listen.Hosts, "peers", c.Node.Listen.Peers)

	group, ctx := errgroup.WithContext(ctx)
	for _, loop := range []func(context.Context){c.stepLoop, c.readLoop, c.balanceLoop, c.begin, c.takeSeat, c.pruneLoop, c.history.Write, c.repairHistory} {
		group.Go(func() error { loop(ctx); return nil })
	}
	group.Go(func() error { return c.serveHosts(ctx, listeners[1]) })
	group.Go(func() error { return c.serveAPI(ctx, listeners[2]) })
	group.Go(func() error {
		select {
		case <-c.log.Done():
			return c.log.Err()
		case <-ctx.Done():
			return nil
		}
	})
	return group.Wait()
}

// apiDrain is how long requests get to finish at a shutdown. Clients retry the rest elsewhere.
const apiDrain = 300 * time.Millisecond

func (c *controller) serveAPI(ctx context.Context, l net.Listener) error {
	server := api.NewServer(c.api)
	server.TLSConfig = c.Node.APITLS()
	server.ErrorLog = slog.NewLogLogger(c.Log.Handler(), slog.LevelDebug)
	failed := make(chan error, 1)
	go func() { failed <- server.ServeTLS(api.Listen(l), "", "") }()
	select {
	case err := <-failed:
		return fmt.Errorf("serving the API: %w", err)
	case <-ctx.Done():
	}
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), apiDrain)
	defer cancel()
	_ = server.Shutdown(drain)
	return server.Close()
}

// machine is the replica as the log sees it.
type machine struct{ *controller }

func (m machine) Apply(commands [][]byte) {
	results, err := m.replica.Apply(m.Now(), commands)
	if err != nil {
		// To return would be to skip commands, and then to answer from and save a wrong state.
		panic(fmt.Errorf("cannot apply the log: %w", err))
	}
	m.submissions.resolve(results)
	m.replica.View(func(s *state.State) {
		m.submissions.date(s)
		m.waiters.check(s, results)
	})
	m.noteOutcomes(results)
	m.history.applied(m.replica, results)
}

func (m machine) Snapshot() func(io.Writer) error { return m.history.before(m.replica.Snapshot()) }

func (m machine) Restore(from io.Reader) error {
	if err := m.replica.Restore(m.Now(), from); err != nil {
		return err
	}
	m.replica.View(func(s *state.State) {
		m.submissions.date(s)
		m.waiters.checkAll(s)
	})
	m.history.restored(m.replica)
	m.submissions.retryAll()
	return nil
}

func (c *controller) noteOutcomes(results []replica.Applied) {
	for i := range results {
		r := &results[i]
		c.api.Count(&r.Outcome)
		if !c.leading.Load() {
			continue // the leader has said it, and this may be the replay of an old log
		}
		if len(r.Outcome.Fenced) > 0 {
			c.Log.Warn("fenced hosts that held up a change", "hosts", fmt.Sprint(r.Outcome.Fenced), "version", r.Version)
		}
		if len(r.Outcome.Lost) > 0 {
			c.Log.Warn("hosts have lost their lease", "hosts", fmt.Sprint(r.Outcome.Lost), "version", r.Version)
		}
	}
}

func (c *controller) onLeader(leader consensus.NodeID, _ uint64) {
	c.leading.Store(leader == c.Node.ID)
	if leader != 0 {
		c.submissions.retryAll()
	}
	c.stepWanted.raise()
}
