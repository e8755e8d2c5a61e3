package policy

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// packedVM is a VM, but for its address, in 16 bytes with no pointer. Its zero value is no VM.
type packedVM struct {
	host  id.Host
	idLow uint32
	// rest has four aliases of groups, from the low bits up, and then the top byte of the id.
	// The first alias may be a mark instead.
	rest [2]uint32
}

// An alias is a table's short name for a group. Zero stands for none.
type alias = uint16

const (
	aliasBits    = 14
	packedGroups = 4

	// markWide says that the VM does not fit. The next 32 bits index Table.wide.
	markWide alias = 1<<aliasBits - 1
	// markChanging says that this is no VM, and that host is the number of the address's newest change.
	markChanging alias = markWide - 1
	lastAlias    alias = markChanging - 1
)

// wideVM is the rest of a VM that has many groups, a floating address or a second host.
type wideVM struct {
	groups   []id.Group
	floating Addr
	second   id.Host
}

func (p *packedVM) bits() uint64      { return uint64(p.rest[1])<<32 | uint64(p.rest[0]) }
func (p *packedVM) id() id.VM         { return id.VM(p.rest[1]>>24)<<32 | id.VM(p.idLow) }
func (p *packedVM) alias(i int) alias { return alias(p.bits()>>(i*aliasBits)) & markWide }
func (p *packedVM) wideIndex() uint32 { return uint32(p.bits() >> aliasBits) }

// pool is a list whose indexes stay good, and are used again once freed.
type pool[T any] struct {
	items []T
	freed []uint32
}

// take returns an index, whose item may still hold what it last did.
func (p *pool[T]) take() (i uint32) {
	if n := len(p.freed); n > 0 {
		i, p.freed = p.freed[n-1], p.freed[:n-1]
		return i
	}
	p.items = append(p.items, *new(T))
	return uint32(len(p.items) - 1)
}

func (p *pool[T]) free(i uint32) { p.freed = append(p.freed, i) }
func (p *pool[T]) used() int     { return len(p.items) - len(p.freed) }

// pack must be followed by one release. was is the address's last VM, whose aliases save looking up the groups that it keeps.
func (t *Table) pack(vm *VM, was *packedVM) packedVM {
	if t.aliased.used() >= t.sweepAt {
		t.sweepAliases()
	}
	var bits uint64
	fits := len(vm.Groups) <= packedGroups && vm.Floating == 0 && vm.Second == 0 && t.aliased.used()+packedGroups <= int(lastAlias)
	if fits {
		for i, name := range vm.Groups {
			bits |= uint64(t.aliasOf(name, was)) << (i * aliasBits)
		}
	} else {
		i := t.wide.take()
		t.wide.items[i] = wideVM{append(t.wide.items[i].groups[:0], vm.Groups...), vm.Floating, vm.Second}
		bits = uint64(i)<<aliasBits | uint64(markWide)
	}
	return packedVM{vm.Host, uint32(vm.ID), [2]uint32{uint32(bits), uint32(bits>>32) | uint32(vm.ID>>32)<<24}}
}

func (t *Table) aliasOf(name id.Group, hint *packedVM) alias {
	for i := 0; i < packedGroups && hint.alias(0) != markWide && hint.alias(i) != 0; i++ {
		if t.aliased.items[hint.alias(i)-1] == name {
			return hint.alias(i)
		}
	}
	g := t.groups.At(name)
	if g.alias == 0 {
		g.alias = alias(1 + t.aliased.take())
		t.aliased.items[g.alias-1] = name
	}
	return g.alias
}

func (t *Table) release(p *packedVM) {
	if p.alias(0) == markWide {
		t.wide.free(p.wideIndex())
	}
}

// unpack gives groups that lie in buf or in the table, and so are good only until the next edit.
func (t *Table) unpack(a Addr, p *packedVM, buf *[packedGroups]id.Group) VM {
	vm := VM{ID: p.id(), Addr: a, Host: p.host}
	if p.alias(0) == markWide {
		wide := &t.wide.items[p.wideIndex()]
		vm.Groups, vm.Floating, vm.Second = wide.groups, wide.floating, wide.second
		return vm
	}
	n := 0
	for ; n < packedGroups && p.alias(n) != 0; n++ {
		buf[n] = t.aliased.items[p.alias(n)-1]
	}
	vm.Groups = buf[:n]
	return vm
}

// sweepAliases frees the aliases of groups that have no member left. To count members
// instead would cost every edit more cache misses than this costs once in a while.
func (t *Table) sweepAliases() {
	var used [markWide + 1]bool
	note := func(p *packedVM) {
		for i := 0; i < packedGroups && p.alias(0) <= lastAlias; i++ {
			used[p.alias(i)] = true
		}
	}
	for _, p := range t.vms.All() {
		note(p)
	}
	for i := range t.vmChanges.items {
		note(&t.vmChanges.items[i].before)
		note(&t.vmChanges.items[i].after)
	}
	for i, name := range t.aliased.items {
		if g := t.groups.Find(name); !used[i+1] && g != nil && int(g.alias) == i+1 {
			g.alias = 0
			t.aliased.free(uint32(i))
			t.tidy(name, g)
		}
	}
	t.sweepAt = 2*t.aliased.used() + firstSweep
}

// firstSweep is how many aliases a table gives out before it looks for unused ones.
const firstSweep = 64
