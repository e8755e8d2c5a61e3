// Package consensus keeps a state machine identical on several replicas, through crashes, partitions and the
// loss or rollback of a minority's disks. It is the daemon around package core: disk, sockets and timers.
package consensus

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

type (
	// NodeID names a replica. It is never 0, and a removed replica's is never used again.
	NodeID = core.NodeID
	// Member is one replica of the cluster.
	Member = core.Member
	// Machine is the replicated state machine.
	Machine = core.Machine
	// Status is a replica's view of the cluster.
	Status = core.Status
	// Peer is how another member stands.
	Peer = core.Peer
)

// Reasons for refusing a call, and for stopping.
var (
	ErrNoLeader  = core.ErrNoLeader
	ErrNotLeader = core.ErrNotLeader
	ErrTooLarge  = core.ErrTooLarge
	ErrRemoved   = core.ErrRemoved
	ErrClosed    = errors.New("this replica is shut down")
)

// pace trades a little of a busy cluster's commit time for about a third of its CPU. An idle one does not wait.
const pace = 2 * time.Millisecond

// Config is what a Node starts from.
type Config struct {
	ID NodeID
	// Cluster names the cluster; one restored from a backup needs a new name. Replicas, data folders and
	// member files of different clusters refuse each other.
	Cluster string
	// Imported is the digest of the handover that this replica's log began with, if it did. It is only passed on, to members that are still on the bridge.
	Imported string
	// Dir holds the log and snapshots. It may be empty or an old copy.
	Dir string
	// MembersFile keeps the member list once it has changed. It must not roll back with Dir.
	MembersFile string
	// AppliedFile tells an old copy of Dir from a current one, so it must not roll back with Dir either.
	AppliedFile string
	// Members is the list to use until then. Founders all have the same one. A replica that joins later has
	// the present members, and itself as a non-voter.
	Members []Member
	// Gone lists voters that the operator has declared lost for good, so that the others, if they are a
	// majority, can start without them and remove them. Should one of the others have an old disk too,
	// acknowledged commands may be lost.
	Gone []NodeID
	// Returned, if set, is told of one of those that has been heard from while it was still a member. It counts again.
	Returned func(NodeID) error
	// Stamp, if set, gives the form in which the leader logs a command now. It must be brief, and not change its argument.
	Stamp func(command []byte) []byte

	Listener             net.Listener // plain TCP; the Node closes it, and so does a failed Open
	ServerTLS, ClientTLS *tls.Config
	Identify             func(tls.ConnectionState) (NodeID, error) // applied to both ends

	Machine Machine
	// Checker is set on every replica, or on none.
	Checker Checker
	// OnMessage receives what Send sent, from one goroutine for each sender. It may keep the payload.
	OnMessage func(from NodeID, payload []byte)
	// OnLeader is told, in order, of each new leader or term, and of 0 when no leader is known. Proposals made
	// before may be lost. A new leader's machine may still lack commands; Read waits for them.
	OnLeader func(leader NodeID, term uint64)
	// OnDown is told of a member whose process seems to have ended. One that loses power or is cut off only falls silent.
	OnDown func(NodeID)
	Log    *slog.Logger

	// Closing is set on a replica that only ends its log for the next release. It hears none but its like, and takes no snapshot.
	// The function is told of a replica that has a later release's log, and of that one's Imported.
	Closing func(imported string)

	// SnapshotEvery is the least number of commands between snapshots; 0 means 250,000.
	SnapshotEvery int
	// SnapshotAsked, if set, can bring the next snapshot forward. It is called after Apply, unless one is being saved.
	SnapshotAsked func() bool
}

// Node is a running replica. Its methods are safe for concurrent use, also from the machine and the callbacks,
// except that those must not call Close, and Apply must not wait for a Read.
type Node struct {
	cfg       Config
	store     *store
	snapshots snapshots
	applied   *appliedFile // only the applier writes it
	transport *transport

	ctx     context.Context // ends, with the reason, when the node stops
	stop    context.CancelCauseFunc
	workers sync.WaitGroup
	close   func() error
	// sound ends, with the reason, when the node halts.
	sound   context.Context
	unsound context.CancelCauseFunc
	// shown is what the machine has been let show, and showing is held meanwhile.
	shown   atomic.Pointer[shown]
	showing sync.Mutex

	requests queue[request]
	writes   queue[core.Write]
	tasks    queue[core.Task]
	settled  queue[core.Settled]
	leaders  queue[leadership]
	leader   atomic.Uint64
	// taskBegan is nil while the applier is idle.
	taskBegan atomic.Pointer[time.Time]
	// outpaced is the Status's as of the last tick.
	outpaced atomic.Bool
	// appliedIndex is where the machine stands.
	appliedIndex atomic.Uint64
	// gathering is nil, or readers whose batch has yet to be sent.
	gathering atomic.Pointer[readers]

	mu      sync.Mutex // never held across I/O, but for the rare write of MembersFile
	core    *core.Core
	term    uint64        // of the last call of OnLeader
	deposed chan struct{} // closed, and replaced, at the next
	members uint64        // the version that the transport has
	readers []readers
	provers []readers   // wait only for the quorum
	wake    *time.Timer // for the core
	wakeAt  time.Time   // zero once it has fired
}

type leadership struct {
	leader NodeID
	term   uint64
}

// Open restores the machine from the newest snapshot and starts the replica, which applies the rest of the log
// in the background.
func Open(cfg Config) (*Node, error) {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	cfg.SnapshotEvery = cmp.Or(cfg.SnapshotEvery, 250_000)
	n := &Node{cfg: cfg, deposed: make(chan struct{})}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	n.sound, n.unsound = context.WithCancelCause(context.Background())
	n.shown.Store(&shown{over: make(chan struct{})})
	n.close = sync.OnceValue(n.shutDown)
	if err := n.load(); err != nil {
		n.stop(err)
		_ = cfg.Listener.Close()
		if n.store != nil {
			_ = n.store.close()
		}
		if n.applied != nil {
			_ = n.applied.Close()
		}
		return nil, err
	}
	n.wake = time.AfterFunc(math.MaxInt64, func() { n.post(func(time.Time) { n.wakeAt = time.Time{} }) })
	n.wake.Stop()
	n.transport = newTransport(n)
	n.transport.setMembers(n.core.Members().Members)
	n.post(func(time.Time) {})
	for _, work := range []func(){n.tick, n.passRequests, n.writeLog, n.runMachine, n.showResults, n.announceLeaders, n.transport.accept, n.transport.loopBack} {
		n.workers.Go(work)
	}
	return n, nil
}

func (n *Node) load() error {
	cfg := n.cfg
	file := membersFile{cfg.MembersFile, cfg.Cluster}
	members, err := file.load(cfg.Dir, cfg.Members)
	if err != nil {
		return err
	}
	var saved core.Saved
	if n.store, saved, err = openStore(cfg.Dir, cfg.Cluster); err != nil {
		return err
	}
	// No earlier run holds the folder now, so the silence after a start can pass while the snapshot loads.
	began := boottime.Now()
	n.snapshots = snapshotsOf(cfg.Dir)
	if saved.Snapshot.Index > 0 {
		if err := n.snapshots.restore(saved.Snapshot, cfg.Machine); err != nil {
			return err
		}
	}
	n.appliedIndex.Store(saved.Snapshot.Index)
	if n.applied, err = openApplied(cfg.AppliedFile, cfg.Cluster); err != nil {
		return err
	}
	n.core, err = core.New(core.Config{
		ID: cfg.ID, Members: members, Gone: cfg.Gone, Saved: saved, Applied: n.applied.last, SaveMembers: file.save, Pace: pace,
		Returned: n.returned, Stamp: cfg.Stamp,
		Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Log: cfg.Log, //nolint:gosec // must differ between runs, not be secret
	}, began)
	if err != nil {
		return err
	}
	if saved.Snapshot.Index > 0 {
		n.core.Loaded(saved.Snapshot, n.ownChecks())
	}
	return n.snapshots.tidy(saved.Snapshot)
}

func (n *Node) returned(id NodeID) {
	if n.cfg.Returned != nil {
		if err := n.cfg.Returned(id); err != nil {
			n.cfg.Log.Error("cannot note that a voter has returned", "replica", id, "err", err)
		}
	}
}

// do runs f on the core, sends its messages and passes its other effects to the workers' queues. It returns why the node has stopped,
// if it has, and then does not run f.
func (n *Node) do(f func(now time.Time)) (err error) {
	var effects core.Effects
	defer func() {
		for _, m := range effects.Messages {
			n.transport.flush(m.To)
		}
	}()
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := cmp.Or(n.Err(), n.Halted()); err != nil {
		return err
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the log in %s contradicts the cluster's; were most voters' disks lost or rolled back? (%v)", n.cfg.Dir, cause)
			n.fail(err)
		}
	}()
	now := boottime.Now()
	f(now)
	effects = n.core.Effects(now)
	traceEffects(&effects)
	if r := n.gathering.Load(); r != nil && r.ticket != 0 && !n.core.Gathering(r.ticket) {
		n.gathering.Store(nil) // before any of the effects, so that every reader of the batch began before it left
	}
	if members := n.core.Members(); members.Version != n.members {
		n.members = members.Version
		n.transport.setMembers(members.Members)
	}
	for _, m := range effects.Messages {
		n.transport.add(m)
	}
	if !effects.Wake.IsZero() && !effects.Wake.Equal(n.wakeAt) {
		n.wakeAt = effects.Wake
		n.wake.Reset(n.wakeAt.Sub(now))
	}
	if effects.Confirmed != 0 {
		n.provers = wakeUpTo(n.provers, effects.Confirmed)
	}
	n.writes.push(effects.Writes...)
	n.tasks.push(effects.Tasks...)
	if effects.Settled != (core.Settled{}) {
		n.settled.push(effects.Settled)
	}
	if leader, term := n.core.Leader(); leader != n.Leader() || leader != 0 && term != n.term {
		n.term = term
		n.leader.Store(uint64(leader))
		n.leaders.push(leadership{leader, term})
		close(n.deposed)
		n.deposed = make(chan struct{})
	}
	if err := n.core.Err(); err != nil {
		n.fail(err)
	}
	if why := n.core.Halted(); why != nil {
		n.halt(why)
	}
	return nil
}

// post is do for callers that have nothing to do about a stopped node.
func (n *Node) post(f func(now time.Time)) { _ = n.do(f) }

func (n *Node) fail(err error) {
	if n.Err() == nil {
		n.cfg.Log.Error("replica stopped", "error", err)
	}
	n.stop(err)
}

func (n *Node) diskFailed(err error) { n.fail(fmt.Errorf("cannot write to %s: %w", n.cfg.Dir, err)) }

func (n *Node) tick() {
	ticker := time.NewTicker(core.TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			n.post(func(now time.Time) {
				n.core.Applying(now.Sub(*cmp.Or(n.taskBegan.Load(), &now)))
				n.core.Tick(now)
				n.outpaced.Store(n.core.Status().Outpaced)
			})
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *Node) writeLog() {
	for writes := range n.writes.batches(n.ctx) {
		traceWrites("writing", writes)
		if err := n.store.write(writes); err != nil {
			n.diskFailed(err)
			return
		}
		traceWrites("written", writes)
		n.post(func(time.Time) { n.core.Written(len(writes)) })
	}
}

func (n *Node) announceLeaders() {
	for leaders := range n.leaders.batches(n.ctx) {
		for _, l := range leaders {
			if n.cfg.OnLeader != nil {
				n.cfg.OnLeader(l.leader, l.term)
			}
		}
	}
}

// Send passes a payload, which must not change afterwards, to a member's OnMessage, this one's included. It does
// not wait for the member, and drops the payload if the member cannot be reached or too much is queued for it.
func (n *Node) Send(to NodeID, payload []byte) { n.transport.sendSide(to, payload) }

// Leader returns the leader, or 0 if none is known.
func (n *Node) Leader() NodeID {
	if n.Err() != nil {
		return 0
	}
	return NodeID(n.leader.Load())
}

// Status returns the replica's view of the cluster. Its slices must not be changed.
func (n *Node) Status() Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	status := n.core.Status()
	status.Leader = n.Leader()
	return status
}

// Outpaced is that of a recent Status. It takes no lock, since each write that waits for a slow log asks it again and again.
func (n *Node) Outpaced() bool { return n.outpaced.Load() }

// Done is closed when the replica stops, by Close or by itself.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Err returns why the replica has stopped, or nil while it runs. After a plain Close it is ErrClosed.
func (n *Node) Err() error { return context.Cause(n.ctx) }

// Close hands over the leadership if it can, stops the replica and waits for the machine and the callbacks.
func (n *Node) Close() error { return n.close() }

// Leave hands over the leadership if it can, and keeps this replica from being offered it. It serves as before until Close.
func (n *Node) Leave(ctx context.Context) {
	_ = n.until(ctx, func() (bool, error) { return n.core.Leave(), nil }) // without a successor the others hold an election
}

func (n *Node) shutDown() error {
	ctx, cancel := context.WithTimeout(n.ctx, time.Second)
	defer cancel()
	n.Leave(ctx)
	n.stop(ErrClosed)
	n.transport.seal()
	n.workers.Wait()
	return errors.Join(n.store.close(), n.applied.Close())
}
