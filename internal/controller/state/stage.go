package state

import (
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/parallel"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// A plain change only edits rules and members. It draws no id, address or host, so most of its work is on what its
// tenant alone owns. That part is staged: for a stretch of plain changes, tenants side by side and each one's in order.
// The changes then apply one by one, as all commands do, and find that part done.
//
// Staging cannot be undone, so a stretch holds only changes that are sure to run. Which are staged makes no difference to any result.

const (
	// leastStaged changes repay waking other threads.
	leastStaged = 12
	// laneChanges go to one goroutine at a time, which reads ahead for them.
	laneChanges = 8
	// plainEdits keeps a change's receipt a lightEntry.
	plainEdits = 64
)

type staged struct {
	*Command
	version id.Version
	actor   *Token

	done bool
	unpublished
	result Result
	answer []byte
}

// stage is used again for each stretch.
type stage struct {
	changes []staged
	nonces  map[uint64]struct{}
	keys    map[string]struct{}
	pushes  map[id.Tenant]int
	laneOf  map[id.Tenant]int
	lanes   [][]*staged
	workers sync.Pool
	stager  rollout.Stager // for changes that are not staged
}

type worker struct {
	write
	prefetcher
	stager rollout.Stager
}

// ApplyAll is Apply for each command in turn. applied may read the ledger's version and events, but no tenant: those can be further on.
func (s *State) ApplyAll(commands []*Command, applied func(*Command, Result)) {
	for len(commands) > 0 {
		n := 0
		if len(commands) >= leastStaged {
			n = s.stageStretch(commands)
		}
		for i := range s.stage.changes[:n] {
			st := &s.stage.changes[i]
			if !st.done {
				st = nil
			}
			applied(commands[i], s.apply(commands[i], st))
		}
		if clear(s.stage.changes[:n]); n == 0 {
			applied(commands[0], s.Apply(commands[0]))
		}
		commands = commands[max(n, 1):]
	}
}

// stageStretch returns how many of the first commands are in s.stage.changes.
func (s *State) stageStretch(commands []*Command) int {
	g := &s.stage
	if g.nonces == nil {
		g.nonces, g.keys, g.pushes, g.laneOf = map[uint64]struct{}{}, map[string]struct{}{}, map[id.Tenant]int{}, map[id.Tenant]int{}
		g.workers.New = func() any { return new(worker) }
	}
	clear(g.nonces)
	clear(g.keys)
	clear(g.pushes)
	clear(g.laneOf)
	g.changes = g.changes[:0]
	for i, c := range commands {
		st := staged{Command: c, version: s.ledger.Version() + id.Version(i+1)}
		if !c.plain() || !s.sureToRun(&st) {
			break
		}
		g.changes = append(g.changes, st)
	}
	lanes := len(g.changes) / laneChanges
	if len(g.changes) < leastStaged {
		lanes = min(len(g.changes), 1)
	}
	g.lanes = slices.Grow(g.lanes[:0], lanes)[:lanes]
	for i := range g.lanes {
		g.lanes[i] = g.lanes[i][:0]
	}
	for i := range g.changes {
		st := &g.changes[i]
		lane, known := g.laneOf[st.Change.Tenant]
		if !known {
			lane = len(g.laneOf) % lanes
			g.laneOf[st.Change.Tenant] = lane
		}
		g.lanes[lane] = append(g.lanes[lane], st)
	}
	parallel.For(lanes, func(i int) { s.stageLane(g.lanes[i]) })
	return len(g.changes)
}

func (c *Command) plain() bool {
	return c.Change != nil && c.Genesis == nil && c.Restore == nil && c.Rollout == nil && c.Reports == nil && c.Note == nil &&
		len(c.Change.Edits) <= plainEdits && !slices.ContainsFunc(c.Change.Edits, func(e Edit) bool {
		e.IfVersion, e.AddRule, e.RemoveRule, e.SetRules, e.AddMember, e.RemoveMember = 0, nil, nil, nil, nil, nil
		return e != Edit{}
	})
}

// sureToRun reports whether a change will pass all that comes before write.change, whatever the stretch's earlier ones do.
func (s *State) sureToRun(st *staged) bool {
	g := &s.stage
	var err *Error
	if st.actor, err = s.authorise(st.Command); err != nil || s.requests.refusal(st.Request, st.version) != nil {
		return false
	}
	if st.Request.Nonce != 0 && !addNew(g.nonces, st.Request.Nonce) {
		return false
	}
	if len(s.followers[st.Change.Tenant])+len(g.changes) >= rollout.WindowCap {
		return false
	}
	key, owner := st.IdempotencyKey, st.actor.Tenant
	if key == "" {
		return true
	}
	if _, known := s.receipts.byKey[scopedKey(st.actor, key)]; known || len(key) > MaxTextLength || !addNew(g.keys, key) {
		return false
	}
	pushes := g.pushes[owner]
	g.pushes[owner]++
	return st.SentAfter == nil || s.receipts.willHoldAllAfter(owner, *st.SentAfter, st.version, pushes)
}

func addNew[K comparable](set map[K]struct{}, key K) bool {
	n := len(set)
	set[key] = struct{}{}
	return len(set) > n
}

func (s *State) stageLane(changes []*staged) {
	k := s.stage.workers.Get().(*worker)
	defer s.stage.workers.Put(k)
	k.edits, k.places = k.edits[:0], k.places[:0]
	for _, st := range changes {
		k.listEdits(st.Command)
	}
	k.readEdits(s)
	k.sum += s.ledger.Prefetch(k.places)
	for _, st := range changes {
		if st.done = s.ledger.HasFacts(st.Change.Tenant); !st.done {
			continue // a new window would be a write to the ledger's table of them
		}
		k.write = write{State: s, at: st.At, version: st.version, actor: st.actor, result: Result{Version: st.version}}
		st.unpublished = k.changeTenant(st.Change, &k.stager)
		st.result, st.answer = k.result, marshal(&k.result.Made)
	}
}
