package core_test

import (
	"flag"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
	"github.com/palisade-cloud/palisade/internal/controller/consensus/memory"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed of TestRandomFaults")
	seeds     = flag.Uint64("seeds", 48, "how many seeds TestRandomFaults runs")
)

// storm draws faults under load, then heals everything and demands progress. A seed's remainder by 3 picks
// three voters, five voters, or a member list that changes.
type storm struct {
	*world
	changing   bool
	maxDamaged int
	copies     map[core.NodeID][]memory.Data
	// beforeFault is also called before the healing, which is last.
	beforeFault func(last bool)
}

func newStorm(seed uint64) *storm { return newStormOf(seed, false) }

func newStormOf(seed uint64, checked bool) *storm {
	s := &storm{beforeFault: func(bool) {}, changing: seed%3 == 2, maxDamaged: 1, copies: map[core.NodeID][]memory.Data{}}
	if seed%3 == 1 {
		s.maxDamaged = 2
	}
	s.world = startWorld(seed, 2*s.maxDamaged+1, checked)
	return s
}

func playStorm(seed uint64) (*world, any) {
	s := newStorm(seed)
	return s.world, s.play(200)
}

// play leaves up to gap steps between two faults, and returns the promise that broke.
func (s *storm) play(gap int) any {
	return broken(func() {
		for range 60 {
			s.beforeFault(false)
			s.fault()
			for range s.rand.IntN(gap) {
				s.load()
				s.step()
			}
		}
		s.beforeFault(true)
		s.heal()
		s.run(5 * time.Second) // packets that were held long arrive
		s.verify(s.members()...)
		s.settle(s.members()...)
	})
}

func (s *storm) newest() (m core.Membership) {
	for _, n := range s.nodes {
		if n.Replica != nil && (m.Members == nil || n.Status().Version > m.Version) {
			m = n.Status().Membership
		}
	}
	return m
}

func (s *storm) members() (nodes []*node) {
	for _, member := range s.newest().Members {
		nodes = append(nodes, s.nodes[member.ID-1])
	}
	return nodes
}

func (s *storm) any() *node { return s.nodes[s.rand.IntN(len(s.nodes))] }

func (s *storm) load() {
	switch n, draw := s.any(), s.rand.IntN(8); {
	case !n.runs():
	case draw == 0:
		s.propose(n)
	case draw == 1:
		s.read(n)
	}
}

func (s *storm) heal() {
	clear(s.cut)
	s.loss = 0
	for _, n := range s.nodes {
		n.paused, n.stuck = false, false
		if n.Replica == nil {
			s.restart(n)
		}
	}
}

func (s *storm) fault() {
	n := s.any()
	if at := slices.IndexFunc(s.nodes, (*node).leads); at >= 0 && s.rand.IntN(3) == 0 {
		n = s.nodes[at]
	}
	s.copies[n.id] = append(s.copies[n.id], n.disk.Data.Copy())
	if s.changing && n.runs() {
		s.change(n)
	}
	if told := s.any(); told.runs() && told != n { // the report may be false
		told.Down(s.clock(told), n.id)
	}
	switch s.rand.IntN(16) {
	case 0:
		n.Replica = nil
	case 1:
		s.restart(n)
	case 2, 3, 4:
		s.damage(n)
	case 5:
		n.paused = true
	case 6:
		n.stuck = true
	case 7:
		s.isolate(n)
	case 8:
		s.cut[[2]core.NodeID{n.id, s.any().id}] = true
	case 9:
		s.loss = s.rand.Float64() / 5
	case 10:
		if n.runs() {
			n.HandTo(s.any().id)
		}
	case 11:
		n.paused, n.stuck = false, false
		s.join(n, s.any())
	default:
		s.heal()
	}
}

func (s *storm) damage(n *node) {
	others := 0
	for _, other := range s.nodes {
		if other.damaged && other != n {
			others++
		}
	}
	if others < s.maxDamaged {
		copies := append([]memory.Data{{}}, s.copies[n.id]...)
		s.setBack(n, copies[s.rand.IntN(len(copies))])
	}
}

// change asks for one step of the member list, which keeps three voters or more.
func (s *storm) change(via *node) {
	now, id := via.Status().Membership, s.any().id
	member, known := now.Find(id)
	voters := len(slices.DeleteFunc(slices.Clone(now.Members), func(m core.Member) bool { return !m.Voter }))
	var next core.Membership
	var err error
	switch {
	case len(s.nodes)-len(now.Removed) < 5 && s.rand.IntN(3) == 0:
		next, err = now.With(core.Member{ID: core.NodeID(len(s.nodes) + 1)})
		s.add(next.Members)
	case !member.Voter:
		next, err = now.With(core.Member{ID: id, Voter: known})
	case voters > 3 && s.rand.IntN(3) == 0:
		next, err = now.With(core.Member{ID: id})
	case voters > 3:
		next, err = now.Without(id)
	default:
		return
	}
	if err == nil {
		via.Change(next)
	}
}

func TestRandomFaults(t *testing.T) {
	const workers = 8
	var mu sync.Mutex
	var running sync.WaitGroup
	seen := map[string]int{}
	for worker := range uint64(workers) {
		running.Go(func() {
			for seed := *firstSeed + worker; seed < *firstSeed+*seeds; seed += workers {
				w, promise := playStorm(seed)
				if promise != nil {
					t.Errorf("-seed %d -seeds 1: at %v: %v", seed, w.now, promise)
				}
				mu.Lock()
				for path, times := range w.seen {
					seen[path] += times
				}
				seen["commit"] += len(w.history)
				mu.Unlock()
			}
		})
	}
	running.Wait()
	t.Log(seen)
	for _, path := range []string{"commit", "read", "leader's read", "snapshot sent", "damage repaired", "unsure leader", "removed"} {
		if seen[path] == 0 && *seeds >= 48 {
			t.Errorf("never ran: %s", path)
		}
	}
}

func TestASeedReplays(t *testing.T) {
	first, _ := playStorm(2)
	second, _ := playStorm(2)
	if !slices.Equal(first.history, second.history) || !maps.Equal(first.seen, second.seen) || first.now != second.now {
		t.Errorf("two runs differ: %v and %v", first.seen, second.seen)
	}
}
