// Package memory runs the consensus core on a disk in memory, for deterministic simulations. The caller owns
// time and the network: it calls Tick every core.TickInterval, delivers what Outbox returns with Receive, and
// calls Sync whenever the disk is to finish its writes. To cut the power, it drops the Replica and starts
// another on the same Disk.
package memory

import (
	"bytes"
	"cmp"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

// Disk is a replica's durable state. The zero value is an empty disk.
type Disk struct {
	// Data is the data disk. Assign an earlier Copy to roll it back, or the zero value to wipe it.
	Data    Data
	members core.Membership
}

// Data is the log and its snapshots.
type Data struct {
	saved  core.Saved
	images map[core.Position][]byte
}

// Seed returns a data disk from which a new cluster starts with a snapshot of a machine.
func Seed(image []byte) (d Data) {
	at := core.Position{Index: 1, Term: 1}
	d.store(at, image)
	d.write(core.Write{Hard: &pb.HardState{Term: new(at.Term), Commit: new(at.Index)}, Snapshot: at, Replace: true})
	return d
}

// Copy returns a copy that later writes leave alone.
func (d Data) Copy() Data {
	d.saved.Entries, d.images = slices.Clone(d.saved.Entries), maps.Clone(d.images)
	return d
}

func (d *Data) write(w core.Write) {
	s := &d.saved
	s.Hard = w.Hard
	if w.Replace {
		s.Snapshot, s.Entries = w.Snapshot, nil
	} else if w.Snapshot.Index > 0 {
		s.Snapshot, s.Entries = w.Snapshot, s.Entries[w.Snapshot.Index-s.Snapshot.Index:]
	}
	if len(w.Entries) > 0 {
		s.Entries = append(s.Entries[:w.Entries[0].GetIndex()-s.Snapshot.Index-1], w.Entries...)
	}
}

func (d *Data) store(at core.Position, image []byte) {
	if d.images == nil {
		d.images = map[core.Position][]byte{}
	}
	d.images[at] = image
}

// Packet is a message in flight, with its snapshot if it has one.
type Packet struct {
	core.Message
	image []byte
}

// Config is what a Replica starts from.
type Config struct {
	ID            core.NodeID
	Members       []core.Member
	Gone          []core.NodeID
	Disk          *Disk
	Machine       core.Machine // fresh
	Checker       core.Checker // of that machine, or nil
	Rand          *rand.Rand
	SnapshotEvery int // commands; 0 means never
	// Slow, unless nil, says whether the machine takes time just now. Its tasks then wait for ApplyNext.
	Slow func() bool
}

// Replica is one run of a replica. Its methods call the machine and the callbacks of reads before they
// return; those may call the Replica again.
type Replica struct {
	cfg      Config
	core     *core.Core
	now      time.Time
	outbox   []Packet
	unsynced []core.Write
	tasks    []core.Task // that wait for ApplyNext
	reads    []read
	proofs   []read
	applied  int // commands since the last snapshot
	// unsaved is a snapshot whose results do not count yet.
	unsaved  core.Position
	image    []byte
	shown    core.Settled
	halted   error
	settling bool
	err      error
}

type read struct {
	ticket core.Ticket
	done   func()
}

// Start starts a replica on its disk.
func Start(cfg Config, now time.Time) (*Replica, error) {
	members, err := core.NewMembership(cfg.Members)
	if err != nil {
		return nil, err
	}
	disk := cfg.Disk
	if disk.members.Version > 0 {
		members = disk.members
	}
	r := &Replica{cfg: cfg}
	r.core, err = core.New(core.Config{
		ID: cfg.ID, Members: members, Gone: cfg.Gone, Saved: disk.Data.Copy().saved,
		SaveMembers: func(m core.Membership) error { disk.members = m; return nil },
		Rand:        cfg.Rand, Log: slog.New(slog.DiscardHandler),
	}, now)
	if err != nil {
		return nil, err
	}
	if at := disk.Data.saved.Snapshot; at.Index > 0 {
		r.run(core.Task{Restore: at})
	}
	r.settle(now)
	return r, r.err
}

// Tick advances the replica's timers by one core.TickInterval.
func (r *Replica) Tick(now time.Time) {
	r.core.Tick(now)
	r.settle(now)
}

// Receive delivers a packet.
func (r *Replica) Receive(now time.Time, p Packet) {
	if at, ok := p.Snapshot(); ok {
		r.cfg.Disk.Data.store(at, p.image)
	}
	r.core.Receive(now, p.Message)
	r.settle(now)
}

// Dirty reports whether writes are waiting for Sync.
func (r *Replica) Dirty() bool { return len(r.unsynced) > 0 }

// Sync makes the writes so far durable. That may lead to more.
func (r *Replica) Sync(now time.Time) {
	for _, w := range r.unsynced {
		r.cfg.Disk.Data.write(w)
	}
	r.core.Written(len(r.unsynced))
	r.unsynced = nil
	r.settle(now)
}

// Unapplied reports whether a task waits for ApplyNext, and how many commands the first has.
func (r *Replica) Unapplied() (commands int, waiting bool) {
	if len(r.tasks) == 0 {
		return 0, false
	}
	return len(r.tasks[0].Commands), true
}

// ApplyNext gives the machine the first task that waits.
func (r *Replica) ApplyNext(now time.Time) {
	task := r.tasks[0]
	r.tasks = r.tasks[1:]
	r.run(task)
	r.settle(now)
}

// Outbox returns the packets to send since the last call.
func (r *Replica) Outbox() []Packet {
	out := r.outbox
	r.outbox = nil
	return out
}

// Propose passes a command to the leader. It may still be lost.
func (r *Replica) Propose(now time.Time, command []byte) error {
	defer r.settle(now)
	return r.core.Propose(command)
}

// ProposeAsLeader logs a command in a term that this replica leads, or not at all.
func (r *Replica) ProposeAsLeader(now time.Time, term uint64, command []byte) error {
	defer r.settle(now)
	return r.core.ProposeAsLeader(term, command)
}

// Read calls done once the machine holds everything that was committed before the call.
func (r *Replica) Read(done func()) {
	r.reads = append(r.reads, read{r.core.Read(), done})
	r.settle(r.now)
}

// LeaderRead is Read with a proof of leadership. done gets the term in which this replica led, from before the
// call until a quorum confirmed the read, or else core.ErrNotLeader. proved gets the same first, without waiting for the machine.
func (r *Replica) LeaderRead(proved, done func(term uint64, err error)) {
	ticket, term, err := r.core.LeaderRead()
	if err != nil {
		proved(0, err)
		done(0, err)
		return
	}
	asLeader := func(tell func(uint64, error)) read {
		return read{ticket, func() {
			if r.core.Leads(term) {
				tell(term, nil)
			} else {
				tell(0, core.ErrNotLeader)
			}
		}}
	}
	r.proofs, r.reads = append(r.proofs, asLeader(proved)), append(r.reads, asLeader(done))
	r.settle(r.now)
}

// Change asks once for the next member list.
func (r *Replica) Change(next core.Membership) {
	r.core.Change(next)
	r.settle(r.now)
}

// HandTo asks once that the leader pass leadership on.
func (r *Replica) HandTo(id core.NodeID) {
	r.core.HandTo(id)
	r.settle(r.now)
}

// Down is Core.Down.
func (r *Replica) Down(now time.Time, id core.NodeID) {
	r.core.Down(id)
	r.settle(now)
}

// Leave is Core.Leave.
func (r *Replica) Leave() (done bool) {
	defer r.settle(r.now)
	return r.core.Leave()
}

// Leader returns the leader, or 0 if none is known, and the present term.
func (r *Replica) Leader() (core.NodeID, uint64) { return r.core.Leader() }

// Pulse is Core.Pulse.
func (r *Replica) Pulse(now time.Time) (beats bool, awaited time.Duration) {
	defer r.settle(now)
	return r.core.Pulse(now)
}

// Status returns the replica's view of the cluster.
func (r *Replica) Status() core.Status { return r.core.Status() }

// Err returns why the replica has stopped, if it has.
func (r *Replica) Err() error { return cmp.Or(r.err, r.core.Err()) }

// Halted returns how the replica is known to differ, or nil. It then sends and applies nothing more.
func (r *Replica) Halted() error { return cmp.Or(r.halted, r.core.Halted()) }

// Logged is the point up to which the log holds a check of the machine's results.
func (r *Replica) Logged() uint64 { return r.shown.Logged }

func (r *Replica) settle(now time.Time) {
	r.now = now
	if r.settling {
		return
	}
	r.settling = true
	defer func() { r.settling = false }()
	for r.err == nil && r.Halted() == nil {
		effects := r.core.Effects(now)
		if len(effects.Messages)+len(effects.Writes)+len(effects.Tasks) == 0 && effects.Settled == (core.Settled{}) && effects.Confirmed == 0 {
			return
		}
		for _, m := range effects.Messages {
			p := Packet{Message: m}
			if at, ok := m.Snapshot(); ok {
				p.image, ok = r.cfg.Disk.Data.images[at]
				r.core.SnapshotSent(m.To, ok)
				if !ok {
					continue
				}
			}
			r.outbox = append(r.outbox, p)
		}
		r.unsynced = append(r.unsynced, effects.Writes...)
		complete(&r.proofs, effects.Confirmed)
		if effects.Settled != (core.Settled{}) {
			r.show(effects.Settled)
		}
		for _, task := range effects.Tasks {
			if len(r.tasks) > 0 || r.cfg.Slow != nil && r.cfg.Slow() {
				r.tasks = append(r.tasks, task)
			} else {
				r.run(task)
			}
		}
	}
}

func (r *Replica) run(task core.Task) {
	data := &r.cfg.Disk.Data
	switch {
	case r.err != nil || r.halted != nil:
	case task.Restore.Index > 0:
		r.err = r.cfg.Machine.Restore(bytes.NewReader(data.images[task.Restore]))
		r.core.Loaded(task.Restore, r.ownChecks())
	case task.Keep.Index > 0:
		maps.DeleteFunc(data.images, func(at core.Position, _ []byte) bool { return at.Index < task.Keep.Index })
	case len(task.Commands) == 0:
		r.core.Applied(task.Last, nil)
	default:
		r.cfg.Machine.Apply(task.Commands)
		r.core.Applied(task.Last, r.ownChecks())
		r.applied += len(task.Commands)
		if r.cfg.SnapshotEvery > 0 && r.applied >= r.cfg.SnapshotEvery && r.image == nil {
			var image bytes.Buffer
			r.applied, r.err = 0, r.cfg.Machine.Snapshot()(&image)
			r.unsaved, r.image = task.Last, image.Bytes()
		}
	}
}

func (r *Replica) ownChecks() (own []core.Check) {
	if r.cfg.Checker != nil {
		own, r.halted = r.cfg.Checker.Checks()
	}
	return own
}

func (r *Replica) show(s core.Settled) {
	if s.Agreed > r.shown.Agreed {
		r.cfg.Checker.Release(s.Agreed)
	}
	r.shown = s
	if r.image != nil && r.unsaved.Index <= s.Index {
		r.cfg.Disk.Data.store(r.unsaved, r.image)
		r.core.Snapshotted(r.unsaved)
		r.image = nil
	}
	complete(&r.reads, s.Reads)
}

// complete calls the reads up to a ticket, which may add more.
func complete(reads *[]read, upTo core.Ticket) {
	for len(*reads) > 0 && (*reads)[0].ticket <= upTo {
		done := (*reads)[0].done
		*reads = (*reads)[1:]
		done()
	}
}
