package sim

import (
	"io"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
	"github.com/palisade-cloud/palisade/internal/controller/consensus/memory"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/lab/check"
)

// controller joins the real consensus core to the real replica, as the daemon does.
type controller struct {
	*node
	w     *world
	id    core.NodeID
	voter bool
	disk  memory.Disk
	// copies are earlier states of the data disk. damaged is set from a wipe or a rollback until it is sure again.
	copies          []memory.Data
	damaged         bool
	syncDelay, late time.Duration
	takes           capacity
	stops           int
	// silent says that, while it is down, its machine does not even refuse a connection.
	silent bool
	// tap, if set, sees each datagram that comes for it.
	tap func([]byte)
	// loses, unless nil, picks messages for a peer's replica to lose.
	loses func(to *controller, payload []byte) bool

	// The rest belongs to one run of the process.
	raft              *memory.Replica // nil while it is down
	replica           *replica.Replica
	puller            *puller
	admission         *admission
	stepping, syncing bool
	applying, halted  bool
	renewing          bool
	term              uint64 // the last whose leader the renewals were told of
	lanes             []lane
	// confirmed is the last change that it could have answered from an advance.
	confirmed id.Version
}

const (
	firstController policy.Addr = 172<<24 | 16<<16
	hostsPort                   = 7402
)

func (c *controller) endpoint() policy.Endpoint {
	return policy.Endpoint{Addr: firstController + policy.Addr(c.id), Port: hostsPort}
}

// controllerAt returns nil for an address that is no controller's.
func (w *world) controllerAt(e policy.Endpoint) *controller {
	if i := int(e.Addr - firstController - 1); e.Port == hostsPort && i < len(w.controllers) {
		return w.controllers[i]
	}
	return nil
}

func (c *controller) start() {
	w := c.w
	c.stepping, c.renewing, c.syncing, c.applying, c.halted, c.lanes = false, false, false, false, false, make([]lane, w.lanes)
	salt := w.rng.Uint64() | 1
	c.admission = newAdmission(c, salt)
	c.replica = replica.New(c.clock(), replica.Config{
		Self: replica.Peer(c.id), Salt: salt, WantStep: c.wantStep, WantRenew: c.wantRenew, WantTurn: c.wantTurn,
		Lanes: w.lanes, RacksPerDeal: 1, EditionsPerTurn: w.editionsPerTurn,
		MaxUpdate: w.maxUpdate, SmallTenant: w.smallTenant, Retain: w.history,
		Present:  func() model.Present { return model.Present{Time: model.TimeOf(w.timeOfDay()), Guessed: w.clockStopped} },
		Advanced: c.advanced,
		Behind:   func(h id.Host) { w.fail(check.NothingLost, "%s takes itself to be behind host %d", c.name, h) },
		Pulled: func(now time.Time, from policy.Endpoint, relay id.Host, b []byte) bool {
			return c.puller.server.Receive(now, from, relay, b)
		},
	})
	c.puller = c.newPuller()
	var err error
	c.raft, err = memory.Start(memory.Config{
		ID: c.id, Members: w.members, Disk: &c.disk, Machine: c, Checker: c, Rand: w.fork(), SnapshotEvery: w.snapshotEvery,
		Slow: func() bool { return c.takes.command > 0 },
	}, c.clock())
	if err != nil {
		w.fail(check.NothingLost, "%s cannot start: %v", c.name, err)
		return
	}
	c.later(0, c.tick)
	c.later(0, func() { c.watchDeadlines(new(apply.ExpiryTurns)) })
}

// stop cuts the power, which loses the writes that were not synced.
func (c *controller) stop() (restart func()) { return c.halt(c.chance(0.5)) }

// halt is a stop that, if silent, leaves the agents' requests for keys hanging.
func (c *controller) halt(silently bool) (restart func()) {
	c.stops++
	if c.stops == 1 {
		c.endProcess()
		c.mend()
		c.raft, c.replica, c.silent = nil, nil, silently
		if !silently {
			c.hangUp()
		}
	}
	return func() {
		c.stops--
		if c.stops == 0 {
			c.start()
		}
	}
}

func (c *controller) leads() bool {
	if c.raft == nil {
		return false
	}
	leader, _ := c.raft.Leader()
	return leader == c.id
}

func (c *controller) tick() {
	c.raft.Tick(c.clock())
	c.flush()
	c.wantStep()
	if leader, term := c.raft.Leader(); leader != 0 && term != c.term {
		c.term = term
		c.wantRenew()
	}
	c.later(core.TickInterval, c.tick)
}

func (c *controller) wantStep() {
	if !c.stepping {
		c.stepping = true
		c.later(c.between(0, timing.Step)+c.takes.step, func() {
			c.stepping = false
			c.step()
		})
	}
}

func (c *controller) step() {
	leader, term := c.raft.Leader()
	effects := c.replica.Step(c.clock, replica.Peer(leader), term)
	if effects.Lead != nil && c.raft.ProposeAsLeader(c.clock(), term, effects.Lead.Encode()) != nil {
		c.replica.Refused()
	}
	// A refused proposal is one more that was lost.
	for i := range effects.Propose {
		if r := effects.Propose[i].Rollout; r != nil && r.Join != nil && c.w.joinsToLose > 0 {
			c.w.joinsToLose--
			continue
		}
		_ = c.raft.Propose(c.clock(), effects.Propose[i].Encode())
	}
	for _, peer := range c.w.controllers {
		if peer.id == leader {
			c.tell(peer, effects.ToLeader)
		}
		if peer != c {
			c.tell(peer, effects.ToOthers)
		}
	}
	c.admission.hear(scheduler.Peer(leader), effects.Backlog)
	if wait := c.until(effects.Again); wait < core.TickInterval {
		c.later(wait, c.wantStep)
	}
	c.flush()
}

func (c *controller) receive(from policy.Endpoint, b []byte) {
	if c.tap != nil {
		c.tap(b)
	}
	gathered := 0
	if wire.KindOf(b) == wire.KindGathered {
		wire.EachGathered(b, func(id.Host, []byte) { gathered++ })
	}
	if gathered > 2 {
		c.w.saw(Relayed)
	}
	if c.raft != nil {
		c.do(func() { c.replica.Receive(replica.Datagram{Addr: from, Data: b}) })
	}
}

func (c *controller) tell(peer *controller, payload []byte) {
	if payload != nil && (c.loses == nil || !c.loses(peer, payload)) {
		c.send(peer, func() { c.w.must(peer.replica.Hear(peer.clock(), replica.Peer(c.id), payload)) })
	}
}

func (c *controller) send(peer *controller, receive func()) {
	arrive := func() {
		if peer.raft != nil {
			peer.do(receive)
		}
	}
	if peer == c {
		c.later(0, receive)
		return
	}
	c.w.net.datagram(c.node, peer.node, c.w.peerLoss, func() {
		if peer.late > 0 {
			c.after(peer.late, arrive)
		} else {
			arrive()
		}
	})
}

// read calls done after a linearizable read, and after whatever holds the caller up.
func (c *controller) read(done func()) {
	c.raft.Read(func() { c.later(c.spread(time.Microsecond, 5*time.Millisecond), done) })
	c.flush()
}

// propose ignores a refusal, since the client proposes again whatever is lost.
func (c *controller) propose(command []byte) {
	_ = c.raft.Propose(c.clock(), command)
	c.flush()
}

// flush carries out what consensus has asked for.
func (c *controller) flush() {
	if err := c.raft.Err(); err != nil {
		c.w.fail(check.NothingLost, "%s stopped: %v", c.name, err)
	}
	c.noteHalt()
	for _, p := range c.raft.Outbox() {
		peer := c.w.controllers[p.To-1]
		if _, snapshot := p.Snapshot(); snapshot {
			c.w.saw(SnapshotSent)
		}
		c.send(peer, func() {
			peer.raft.Receive(peer.clock(), p)
			peer.flush()
		})
	}
	c.work()
	if c.raft.Dirty() && !c.syncing {
		c.syncing = true
		c.later(c.spread(100*time.Microsecond, 5*time.Millisecond)+c.syncDelay, func() {
			c.syncing = false
			c.raft.Sync(c.clock())
			c.flush()
		})
	}
}

// Apply implements core.Machine.
func (c *controller) Apply(commands [][]byte) {
	var before int
	c.replica.View(func(s *state.Live) { before = int(s.Ledger().Version()) })
	for i, command := range commands {
		c.w.committed(c, before+i, command)
	}
	c.w.must(c.replica.Run(c.clock(), c.asRead(commands)))
}

// advanced holds a controller to answering from an advance only what the log's true results bear out.
// It tries the advance on all of the tenant's unconfirmed changes, as if the applier had got its results wrong.
func (c *controller) advanced(a rollout.Advance, v id.Version) {
	shown := c.replica.State()
	for other := shown.Ledger().Oldest(a.Tenant); other <= shown.Ledger().Version(); other++ {
		if shown.Confirms(a, other) && !c.w.truth.passed[rollout.Mark{Tenant: a.Tenant, Version: other}] {
			c.w.fail(TrueResults, "%s would call version %d enforced on the strength of %+v", c.name, other, a)
		}
	}
	if shown.Confirms(a, v) {
		c.confirmed = v
	}
}

// Checks implements core.Checker.
func (c *controller) Checks() ([]core.Check, error) { return c.replica.Checks() }

// Release implements core.Checker.
func (c *controller) Release(at uint64) {
	c.replica.Release(id.Version(at), c.admission.applied)
	c.checkShown()
}

// Snapshot implements core.Machine.
func (c *controller) Snapshot() func(io.Writer) error { return c.replica.Snapshot() }

// Restore implements core.Machine.
func (c *controller) Restore(from io.Reader) error {
	err := c.replica.Restore(c.clock(), from)
	if altered := c.replica.Diverged(); altered != nil {
		return altered
	}
	c.checkShown()
	if a := c.w.astray; err == nil && a != nil && a.end != nil {
		c.mend()
	}
	return err
}
