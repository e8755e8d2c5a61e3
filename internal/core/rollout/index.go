package rollout

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// index says where a tenant's groups reach. It is sets of numbers, which count how often each number is in them.
// It is derived, and only the ledger's writer uses it, so it changes in place.
//
// A set is cut into runs, each under a key that ends with a bound: no number of the run is above it, and all of later runs are.
// So an edit moves no more than one run, and a wide group is read as arrays.
type index struct{ tree cow.Tree }

// inPlace owns the pages of every index.
var inPlace = cow.Next()

type set struct {
	group id.Group
	kind  byte
}

// hostsOf has a host's slot for each presence of a member there, at any version of the window.
func hostsOf(g id.Group) set { return set{g, 0} }

// admitting and sendingTo have a group for each of its newest ingress, or egress, rules whose peer is the given one.
func admitting(peer id.Group) set { return set{peer, 1} }
func sendingTo(peer id.Group) set { return set{peer, 2} }

// holders is hostsOf for all of the tenant's VMs.
var holders = set{0, 3}

const setKeySize = 5

type runKey [setKeySize + wordSize]byte

func (s set) key(bound uint32) (k runKey) {
	binary.BigEndian.PutUint32(k[:], uint32(s.group))
	k[setKeySize-1] = s.kind
	binary.BigEndian.PutUint32(k[setKeySize:], bound)
	return k
}

// run has numbers in order, each followed by its count. It is valid until the index is next changed.
type run words

const (
	entrySize  = 2 * wordSize
	longestRun = 96
)

func (r run) len() int        { return len(r) / entrySize }
func (r run) at(i int) uint32 { return uint32(words(r).at(2 * i)) }

func (r run) search(n uint32) (i int, found bool) {
	i = sort.Search(r.len(), func(i int) bool { return r.at(i) >= n })
	return i, i < r.len() && r.at(i) == n
}

// runFor returns the run where a number belongs, which may be a new one.
func (x *index) runFor(s set, n uint32) (key runKey, r run) {
	from, key := s.key(n), s.key(math.MaxUint32)
	x.tree.ScanWhile(from[:setKeySize], from[:], func(k, value []byte) bool {
		key, r = runKey(k), value
		return false
	})
	return key, r
}

func (x *index) has(s set, n uint32) bool {
	_, r := x.runFor(s, n)
	_, found := r.search(n)
	return found
}

// count adds one to a number's count, or takes one away. It reports whether the number has entered the set, or left it.
func (x *index) count(s set, n uint32, delta int32) (crossed bool) {
	key, old := x.runFor(s, n)
	i, found := old.search(n)
	var room [(longestRun + 1) * entrySize]byte
	r, rest, count := append(words(room[:0]), old[:i*entrySize]...), old[i*entrySize:], delta
	if found {
		rest, count = rest[entrySize:], count+words(rest).at(1)
	}
	if count != 0 {
		r = r.and(int32(n)).and(count)
	}
	x.store(s, key, run(append(r, rest...)))
	return !found || count == 0
}

func (x *index) store(s set, key runKey, r run) {
	if half := r.len() / 2; r.len() > longestRun {
		x.store(s, s.key(r.at(half-1)), r[:half*entrySize])
		r = r[half*entrySize:]
	}
	if len(r) == 0 {
		x.tree.Delete(inPlace, key[:])
	} else {
		x.tree.Set(inPlace, key[:], r)
	}
}

// runs visits those of a set, for as long as visit returns true.
func (x *index) runs(s set, visit func(run) bool) {
	key := s.key(0)
	x.tree.ScanWhile(key[:setKeySize], nil, func(_, value []byte) bool { return visit(value) })
}

// size is how many numbers a set has. Once that is over a limit, it counts no further.
func (x *index) size(s set, limit int) (size int) {
	x.runs(s, func(r run) bool {
		size += r.len()
		return size <= limit
	})
	return size
}

func appendSet[N slot | id.Group](to []N, x *index, s set) []N {
	x.runs(s, func(r run) bool {
		to = slices.Grow(to, r.len())
		for i := range r.len() {
			to = append(to, N(r.at(i)))
		}
		return true
	})
	return to
}

// probe names the page where a number belongs.
func (x *index) probe(key *runKey, s set, n uint32) cow.Probe {
	*key = s.key(n)
	return cow.Probe{Tree: x.tree, Key: key[:]}
}
