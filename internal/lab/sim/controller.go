package sim

import (
	"io"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
	"github.com/palisade-cloud/palisade/internal/controller/consensus/memory"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/policy"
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
	stops           int

	// The rest belongs to one run of the process.
	raft              *memory.Replica // nil while it is down
	replica           *replica.Replica
	links             []*connection
	stepping, syncing bool
}

func (c *controller) start() {
	w := c.w
	c.stepping, c.syncing = false, false
	c.replica = replica.New(c.clock(), replica.Config{Timing: w.timing, Pacing: w.pacing, WantStep: c.wantStep, WantRead: c.wantRead})
	var err error
	c.raft, err = memory.Start(memory.Config{
		ID: c.id, Members: w.members, Disk: &c.disk, Machine: c, Rand: w.fork(), SnapshotEvery: w.snapshotEvery,
	}, c.clock())
	if err != nil {
		w.fail(check.NothingLost, "%s cannot start: %v", c.name, err)
		return
	}
	c.later(0, c.tick)
}

// stop cuts the power, which loses the writes that were not synced.
func (c *controller) stop() (restart func()) { return c.halt(c.chance(0.5)) }

// halt is a stop that, if silent, leaves the agents' connections hanging.
func (c *controller) halt(silently bool) (restart func()) {
	if c.stops++; c.stops == 1 {
		for _, l := range c.links {
			if l.served = nil; !silently {
				l.reset()
			}
		}
		c.endProcess()
		c.raft, c.replica, c.links = nil, nil, nil
	}
	return func() {
		if c.stops--; c.stops == 0 {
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
	c.step()
	c.later(min(core.TickInterval, replica.StepEvery), c.tick)
}

func (c *controller) wantStep() {
	if !c.stepping {
		c.stepping = true
		c.later(c.between(0, 300*time.Microsecond), func() {
			c.stepping = false
			c.step()
		})
	}
}

func (c *controller) step() {
	leader, _ := c.raft.Leader()
	effects := c.replica.Step(c.clock, leader == c.id)
	// A refused proposal is one more that was lost.
	for _, command := range effects.Propose {
		_ = c.raft.Propose(command)
	}
	if effects.Lead != nil {
		_ = c.raft.ProposeAsLeader(effects.Lead)
	}
	for _, peer := range c.w.controllers {
		if peer != c {
			c.tell(peer, effects.ToAll)
			if peer.id == leader {
				c.tell(peer, effects.ToLeader)
			}
		}
	}
	c.summon(effects.Missed)
	c.flush()
}

func (c *controller) summon(missed []byte) {
	for _, peer := range c.w.controllers {
		hear := func() { c.w.must(peer.replica.HearMissed(peer.clock(), missed)) }
		if missed != nil && peer == c {
			hear()
		} else if missed != nil {
			c.send(peer, hear)
		}
	}
	s := c.replica.Summon(c.clock(), c.name)
	if !c.w.firewalled {
		for _, d := range s.Direct {
			c.w.sendDatagram(c.node, policy.Endpoint{}, d.To, d.Data)
		}
	}
	for _, host := range s.Through {
		for _, l := range slices.Backward(c.links) {
			if l.served != nil && l.agent.host.id == host {
				l.sendDown(s.Message)
				break
			}
		}
	}
}

func (c *controller) tell(peer *controller, payload []byte) {
	if payload != nil {
		c.send(peer, func() { c.w.must(peer.replica.Hear(replica.Peer(c.id), payload)) })
	}
}

func (c *controller) send(peer *controller, receive func()) {
	arrive := func() {
		if peer.raft != nil {
			peer.do(receive)
		}
	}
	c.w.net.datagram(c.node, peer.node, c.w.peerLoss, func() {
		if peer.late > 0 {
			c.after(peer.late, arrive)
		} else {
			arrive()
		}
	})
}

func (c *controller) wantRead() {
	c.later(c.between(0, time.Millisecond), func() {
		if read := c.replica.BeginRead(); read != nil {
			c.read(func() { c.replica.EndRead(read) })
		}
	})
}

// read calls done after a linearizable read, and after whatever holds the caller up.
func (c *controller) read(done func()) {
	c.raft.Read(func() { c.later(c.spread(time.Microsecond, 5*time.Millisecond), done) })
	c.flush()
}

// flush carries out what consensus has asked for.
func (c *controller) flush() {
	if err := c.raft.Err(); err != nil {
		c.w.fail(check.NothingLost, "%s stopped: %v", c.name, err)
	}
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
	c.replica.View(func(s *state.State) { before = int(s.Ledger().Version()) })
	for i, command := range commands {
		c.w.committed(c, before+i, command)
	}
	_, err := c.replica.Apply(c.clock(), commands)
	c.w.must(err)
}

// Snapshot implements core.Machine.
func (c *controller) Snapshot() func(io.Writer) error { return c.replica.Snapshot() }

// Restore implements core.Machine.
func (c *controller) Restore(from io.Reader) error { return c.replica.Restore(c.clock(), from) }
