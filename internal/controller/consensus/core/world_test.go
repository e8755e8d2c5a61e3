package core_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
	"github.com/palisade-cloud/palisade/internal/controller/consensus/memory"
)

const quantum = 5 * time.Millisecond

// world runs replicas on seeded time, disks and a network. It panics when a promise is broken.
type world struct {
	rand     *rand.Rand
	now      time.Duration
	nodes    []*node // nodes[0] has id 1
	flights  []flight
	cut      map[[2]core.NodeID]bool // from, to
	loss     float64                 // the share of packets lost, and also of those doubled and of those held long
	drops    func(core.Message) bool // unless nil, picks further ones to lose
	ordered  bool                    // as on TCP
	timely   bool                    // no sync takes over four quanta by chance
	checked  bool                    // the machines hold their results back
	history  []uint64                // every command that any machine has applied, in order
	leaders  map[uint64]*memory.Replica
	proposed uint64
	seen     map[string]int // how often each rare path ran
}

type flight struct {
	due time.Duration
	memory.Packet
}

type node struct {
	*memory.Replica    // nil while down
	id                 core.NodeID
	members            []core.Member
	gone               []core.NodeID
	disk               memory.Disk
	machine            *machine
	drift              float64
	nextTick           time.Time
	paused, stuck      bool          // the process; its disk
	slowLink, slowDisk time.Duration // added to each message to or from it, and to each sync
	stutter            time.Duration // how long it is paused before each tick's worth of running
	syncAt             time.Duration
	damaged            bool // its disk was set back, and it has not been sure since
}

func newWorld(seed uint64, voters int) *world { return startWorld(seed, voters, false) }

func startWorld(seed uint64, voters int, checked bool) *world {
	w := &world{
		checked: checked,
		rand:    rand.New(rand.NewPCG(seed, 0)), cut: map[[2]core.NodeID]bool{},
		leaders: map[uint64]*memory.Replica{}, seen: map[string]int{},
	}
	var members []core.Member
	for i := range voters {
		members = append(members, core.Member{ID: core.NodeID(i + 1), Voter: true})
	}
	for range voters {
		w.add(members)
	}
	return w
}

func (w *world) add(members []core.Member) *node {
	n := &node{id: core.NodeID(len(w.nodes) + 1), members: members, drift: 0.995 + w.rand.Float64()/100}
	w.nodes = append(w.nodes, n)
	w.restart(n)
	return n
}

func (w *world) clock(n *node) time.Time {
	return time.Unix(int64(n.id)*1e6, 0).Add(time.Duration(float64(w.now) * n.drift))
}

// restart cuts a node's power, if it is up, and starts it.
func (w *world) restart(n *node) { w.restartAltered(n, 0) }

// restartAltered gives it a machine that goes wrong at a command, unless that is zero.
func (w *world) restartAltered(n *node, wrongFrom int) {
	n.machine, n.paused, n.stuck = &machine{world: w, results: results{wrongFrom: wrongFrom}}, false, false
	cfg := memory.Config{ID: n.id, Members: n.members, Gone: n.gone, Disk: &n.disk, Machine: n.machine, Rand: w.rand, SnapshotEvery: 16}
	if w.checked {
		cfg.Checker = n.machine
	}
	var err error
	n.Replica, err = memory.Start(cfg, w.clock(n))
	if err != nil && !errors.Is(err, core.ErrRemoved) {
		panic(err)
	}
}

func (w *world) setBack(n *node, data memory.Data) {
	n.disk.Data, n.damaged = data.Copy(), true
	w.restart(n)
}

func (n *node) runs() bool { return n.Replica != nil && !n.paused }

func (n *node) leads() bool {
	if n.Replica == nil {
		return false
	}
	leader, _ := n.Leader()
	return leader == n.id
}

func (w *world) isolate(n *node) {
	for _, other := range w.nodes {
		w.cut[[2]core.NodeID{n.id, other.id}], w.cut[[2]core.NodeID{other.id, n.id}] = true, true
	}
}

func (w *world) join(a, b *node) {
	delete(w.cut, [2]core.NodeID{a.id, b.id})
	delete(w.cut, [2]core.NodeID{b.id, a.id})
}

func (w *world) run(d time.Duration) {
	for range d / quantum {
		w.step()
	}
}

func (w *world) step() {
	w.now += quantum
	for _, n := range w.nodes {
		if n.stutter > 0 {
			n.paused = w.now%(n.stutter+core.TickInterval) < n.stutter
		}
	}
	w.flights = slices.DeleteFunc(w.flights, func(f flight) bool {
		to := w.nodes[f.To-1]
		if f.due > w.now || to.paused {
			return false
		}
		if to.Replica != nil {
			to.Receive(w.clock(to), f.Packet)
		}
		return true
	})
	for _, n := range w.nodes {
		if !n.runs() {
			continue
		}
		now := w.clock(n)
		if !now.Before(n.nextTick) {
			n.nextTick = now.Add(core.TickInterval - quantum/2)
			n.Tick(now)
		}
		if !n.Dirty() {
			n.syncAt = w.now + n.slowDisk
		} else if !n.stuck && w.now >= n.syncAt && (w.rand.IntN(2) == 0 || w.timely && w.now >= n.syncAt+3*quantum) {
			n.syncAt = w.now + n.slowDisk
			n.Sync(now)
		}
		for _, p := range n.Outbox() {
			w.send(p)
		}
		w.inspect(n)
	}
}

func (w *world) send(p memory.Packet) {
	decoded, err := core.DecodeMessage(p.From, p.To, p.Append(nil))
	if err != nil {
		panic(err)
	}
	p.Message = decoded
	if _, ok := p.Snapshot(); ok {
		w.seen["snapshot sent"]++
	}
	if w.cut[[2]core.NodeID{p.From, p.To}] || w.rand.Float64() < w.loss || w.drops != nil && w.drops(p.Message) {
		return
	}
	delay := w.nodes[p.From-1].slowLink + w.nodes[p.To-1].slowLink
	if !w.ordered {
		delay += time.Duration(w.rand.IntN(3)) * quantum
	}
	w.flights = append(w.flights, flight{w.now + delay, p})
	if w.rand.Float64() < w.loss {
		w.flights = append(w.flights, flight{w.now + time.Duration(w.rand.IntN(800))*quantum, p})
	}
}

func (w *world) inspect(n *node) {
	if err := n.Err(); errors.Is(err, core.ErrRemoved) {
		n.Replica = nil
		w.seen["removed"]++
		return
	} else if err != nil {
		panic(err)
	}
	if n.damaged && n.Status().Sure {
		n.damaged = false
		w.seen["damage repaired"]++
	}
	if leader, term := n.Leader(); leader == n.id && w.leaders[term] != n.Replica {
		if w.leaders[term] != nil {
			panic(fmt.Sprintf("term %d was won twice", term))
		}
		w.leaders[term] = n.Replica
		if !n.Status().Sure && term > 1 {
			w.seen["unsure leader"]++
		}
	}
}

func (w *world) propose(n *node) uint64 {
	w.proposed++
	_ = n.Propose(w.clock(n), binary.BigEndian.AppendUint64(nil, w.proposed)) // any proposal may be lost
	return w.proposed
}

// read starts a read, which must find all that any replica has applied by now.
func (w *world) read(n *node) *bool {
	need, machine, done := len(w.history), n.machine, false
	newest := slices.Max(append(slices.Collect(maps.Keys(w.leaders)), 0))
	n.LeaderRead(func(term uint64, err error) {
		if err == nil && term < newest {
			panic(fmt.Sprintf("replica %d proved that it led term %d, after term %d was won", n.id, term, newest))
		}
	}, func(term uint64, err error) {
		if err == nil && (term < newest || machine.visible() < need) {
			panic(fmt.Sprintf("replica %d read as the leader of term %d, after term %d was won", n.id, term, newest))
		} else if err == nil {
			w.seen["leader's read"]++
		}
	})
	n.Read(func() {
		if machine.visible() < need {
			panic(fmt.Sprintf("replica %d read %d commands, after %d were committed", n.id, machine.visible(), need))
		}
		done = true
		w.seen["read"]++
	})
	return &done
}

// await runs the world until done, which must not take long.
func (w *world) await(what string, done func() bool) {
	for deadline := w.now + 30*time.Second; !done(); w.step() {
		if w.now > deadline {
			panic("no progress: waited until " + what)
		}
	}
}

// settle waits until the nodes are sure and one of them leads the rest, and returns them with the leader first.
func (w *world) settle(nodes ...*node) []*node {
	var at int
	w.await("all are sure", func() bool {
		at = slices.IndexFunc(nodes, (*node).leads)
		return at >= 0 && !slices.ContainsFunc(nodes, func(n *node) bool {
			return !n.Status().Sure || n.Status().Leader != nodes[at].id
		})
	})
	return slices.Concat(nodes[at:], nodes[:at])
}

// write commits count commands through n.
func (w *world) write(n *node, count int) {
	for range count {
		first, retryAt := w.proposed+1, w.now
		w.await("a command is applied", func() bool {
			if w.now >= retryAt {
				w.propose(n)
				retryAt = w.now + time.Second
			}
			return slices.ContainsFunc(w.history[:n.machine.visible()], func(c uint64) bool { return c >= first })
		})
	}
}

// verify demands a read and a write of each node.
func (w *world) verify(nodes ...*node) {
	for _, n := range nodes {
		done := w.read(n)
		w.await("a read is answered", func() bool { return *done })
		w.write(n, 1)
	}
}

// machine checks every command against the one history, so a lost or replaced command shows at once.
type machine struct {
	world   *world
	applied int
	results
}

func (m *machine) Apply(commands [][]byte) {
	w := m.world
	m.own = nil
	for _, encoded := range commands {
		command := binary.BigEndian.Uint64(encoded)
		if m.applied == len(w.history) {
			w.history = append(w.history, command)
		} else if w.history[m.applied] != command {
			panic(fmt.Sprintf("place %d holds both command %d and command %d", m.applied, w.history[m.applied], command))
		}
		m.applied++
		m.noteResult()
	}
}

func (m *machine) Snapshot() func(io.Writer) error {
	applied, wrongFrom := m.applied, m.wrongFrom
	return func(w io.Writer) error { _, err := fmt.Fprint(w, applied, wrongFrom); return err }
}

func (m *machine) Restore(r io.Reader) error {
	m.results = results{}
	_, err := fmt.Fscan(r, &m.applied, &m.wrongFrom)
	m.noteResult()
	m.Release(uint64(m.applied))
	return err
}

// broken returns the promise that play broke, or nil.
func broken(play func()) (promise any) {
	defer func() { promise = recover() }()
	play()
	return nil
}
