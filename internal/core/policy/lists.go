package policy

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// An address list is a group whose members are outside addresses. So a rule names one as its Peer, and its id is drawn with those of groups.
// It never holds a VM's end of a flow, nor a masqueraded caller, whose address says nothing of it.

// ListMark comes before a list's name, where a rule names its peer. No group's name can begin with it.
const ListMark = "@"

// MostLists is how many lists may hold one address at one version. The kernel filter has room for a few more groups at an end.
const MostLists = 12

// MostListTurns is how many versions of a window may add entries to lists. Each can add a step to a verdict.
const MostListTurns = 128

// ListOps returns the ops that take a list from some networks to others.
func ListOps(list id.Group, was, is Networks) (ops []Op) {
	was, is = was.Outermost(), is.Outermost()
	if gone := was.Without(is); len(gone) > 0 {
		ops = append(ops, Op{Kind: RemoveEntries, Group: list, Entries: gone})
	}
	if added := is.Without(was); len(added) > 0 {
		ops = append(ops, Op{Kind: AddEntries, Group: list, Entries: added})
	}
	return ops
}

// EditsList reports whether the op is an AddEntries or a RemoveEntries.
func (op *Op) EditsList() bool { return op.Kind == AddEntries || op.Kind == RemoveEntries }

// Edits counts the facts that ops start or end.
func Edits(ops []Op) (n int) {
	for i := range ops {
		n += ops[i].Edits()
	}
	return n
}

// Edits counts the facts that the op starts or ends.
func (op *Op) Edits() int { return max(1, op.Entries.Len()) }

// entryLife is one life of a network in a list.
type entryLife struct {
	key  uint64 // of the network
	list id.Group
	Span
}

func (e *entryLife) network() Prefix { return prefixOf(e.key) }

func (e *entryLife) before(key uint64, list id.Group) bool {
	return e.key < key || e.key == key && e.list < list
}

// entries holds all of a window's lists together, so that one search finds those of an address.
type entries struct {
	// lives are in order of their networks and lists, and then newest first. The floor may have ended some.
	lives []entryLife
	// lengths has a bit for the length of each one's prefix, and none ends before firstEnd.
	lengths  uint64
	firstEnd id.Version
}

// seek returns the first place, from one on, whose life is not before a network of a list. It is quick when that is near.
func (l *entries) seek(from int, key uint64, list id.Group) int {
	step := 1
	for ; from+step <= len(l.lives) && l.lives[from+step-1].before(key, list); step *= 2 {
		from += step
	}
	for ; step > 0; step /= 2 {
		if from+step <= len(l.lives) && l.lives[from+step-1].before(key, list) {
			from += step
		}
	}
	return from
}

func (e *entryLife) livesAs(key uint64, list id.Group) bool {
	return e.key == key && e.list == list && e.To == id.Forever
}

func (t *Table) addEntries(v id.Version, list id.Group, networks Networks) {
	if t.entries == nil {
		t.entries = &entries{firstEnd: id.Forever}
	}
	// They are merged in from the end. A network that lives already leaves a gap, which is closed last.
	l, old := t.entries, len(t.entries.lives)
	lives := slices.Grow(l.lives, networks.Len())[:old+networks.Len()]
	merged := len(lives)
	for i := networks.Len() - 1; i >= 0; i-- {
		p := networks.At(i)
		for ; old > 0 && !lives[old-1].before(p.key(), list); old-- {
			merged--
			lives[merged] = lives[old-1]
		}
		if merged == len(lives) || !lives[merged].livesAs(p.key(), list) {
			merged--
			lives[merged], l.lengths = entryLife{p.key(), list, Span{v, id.Forever}}, l.lengths|1<<p.Bits
		}
	}
	l.lives = slices.Delete(lives, old, merged)
}

func (t *Table) removeEntries(v id.Version, list id.Group, networks Networks) {
	l, at := t.entries, 0
	if l == nil {
		return
	}
	for p := range networks.All {
		if at = l.seek(at, p.key(), list); at < len(l.lives) && l.lives[at].livesAs(p.key(), list) {
			l.lives[at].To, l.firstEnd = v, min(l.firstEnd, v)
		}
	}
}

func (t *Table) advanceEntries() {
	l := t.entries
	if l == nil || l.firstEnd > t.floor {
		return
	}
	kept := l.lives[:0]
	l.lengths, l.firstEnd = 0, id.Forever
	for _, e := range l.lives {
		if e.To > t.floor {
			kept, l.lengths, l.firstEnd = append(kept, e), l.lengths|1<<uint8(e.key), min(l.firstEnd, e.To)
		}
	}
	switch l.lives = kept; {
	case len(kept) == 0:
		t.entries = nil
	case len(kept) < cap(kept)/4:
		l.lives = slices.Clone(kept)
	}
}

func (t *Table) hasEntries() bool {
	return t.entries != nil && slices.ContainsFunc(t.entries.lives, func(e entryLife) bool { return e.To > t.floor })
}

type versionedOp struct {
	version id.Version
	op      Op
}

// listOps returns the ops that rebuild the lists, by version. Those at the floor have version zero.
func (t *Table) listOps() (ops []versionedOp) {
	if t.entries == nil {
		return nil
	}
	type batch struct {
		version id.Version
		kind    OpKind
		list    id.Group
	}
	places := map[batch]int{}
	add := func(b batch, p Prefix) {
		i, known := places[b]
		if !known {
			i, places[b], ops = len(ops), len(ops), append(ops, versionedOp{b.version, Op{Kind: b.kind, Group: b.list}})
		}
		ops[i].op.Entries = ops[i].op.Entries.with(p)
	}
	for _, e := range t.entries.lives {
		if e.To <= max(e.From, t.floor) {
			continue
		}
		if e.From <= t.floor {
			e.From = 0
		}
		if add(batch{e.From, AddEntries, e.list}, e.network()); e.To != id.Forever {
			add(batch{e.To, RemoveEntries, e.list}, e.network())
		}
	}
	slices.SortFunc(ops, func(a, b versionedOp) int { // An entry's life may end at the version at which its next starts.
		return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(b.op.Kind, a.op.Kind), cmp.Compare(a.op.Group, b.op.Group))
	})
	return ops
}

// entriesOf appends the lives that hold an address at some version of the window.
func (t *Table) entriesOf(lives []entryLife, a Addr) []entryLife {
	l := t.entries
	if l == nil {
		return lives
	}
	at := 0 // A narrower network comes later.
	for lengths := l.lengths; lengths != 0; lengths &= lengths - 1 {
		key := a.Network(uint8(bits.TrailingZeros64(lengths))).key()
		for at = l.seek(at, key, 0); at < len(l.lives) && l.lives[at].key == key; at++ {
			if l.lives[at].To > t.floor {
				lives = append(lives, l.lives[at])
			}
		}
	}
	return lives
}

// outsideForm is the groups of an outside end just before some version.
type outsideForm struct {
	groups [MostLists]id.Group
	// joined has a version from which the end has been in each group.
	joined [MostLists]id.Version
	len    int
	// since is when the end last joined or left one.
	since id.Version
}

func (f *outsideForm) read(lives []entryLife, before id.Version) {
	for _, e := range lives {
		switch {
		case e.From >= before:
		case e.To < before:
			f.since = max(f.since, e.To)
		default:
			f.join(e.list, e.From)
		}
	}
}

func (f *outsideForm) join(g id.Group, from id.Version) {
	f.since = max(f.since, from)
	if i := slices.Index(f.groups[:f.len], g); i >= 0 {
		f.joined[i] = min(f.joined[i], from)
	} else if f.len < len(f.groups) {
		f.groups[f.len], f.joined[f.len] = g, from
		f.len++
	}
}
