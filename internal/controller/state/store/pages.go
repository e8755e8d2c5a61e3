package store

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A tenant's groups and VMs, and their indexes, are packed in one cow.Tree, so the collector has next to nothing to mark.
// Each read of a record unpacks a new copy. So no two reads give the same pointer, and a loop should not repeat one.

// The first byte of each key of a tenant's tree says what follows. Records come last, so that loading them fills their leaves.
const (
	keyVMName    = iota + 1 // a folded name: the VM
	keyGroupName            // a folded name: the group
	keyDotted               // fromTheRoot of a name with a dot: how many have it, which within one change may be two
	keyUse                  // a group, and one of the uses below
	keyProtected            // a VM that is protected: nothing
	keyShare                // a host's place in the ring: the Share
	keyGroup                // an id: the group
	keyVM                   // an id: the VM
)

// These stand in the way of deleting a group.
const (
	useCount    = iota // how many members it has
	useMember          // a VM: nothing
	useReferrer        // a group: how many of its rules have this one as their peer
)

// key is built from the left. Numbers have their highest byte first, so that they sort.
type key []byte

func newKey() key { return make(key, 0, 16) }

func (k key) kind(b byte) key      { return append(k, b) }
func (k key) text(s string) key    { return append(k, s...) }
func (k key) number(n uint32) key  { return binary.BigEndian.AppendUint32(k, n) }
func (k key) group(g id.Group) key { return k.number(uint32(g)) }

func (k key) use(g id.Group, use byte) key { return k.kind(keyUse).group(g).kind(use) }

// vm gives an id that is too wide, as a host may report one, a key that is never stored.
func (k key) vm(v id.VM) key {
	k = append(k, byte(v>>32)).number(uint32(v))
	if v>>id.VMBits != 0 {
		k = append(k, 0)
	}
	return k
}

// numberIn reads a number or an id that is all of some bytes. It is zero for none.
func numberIn[N ~uint32 | ~uint64 | ~int](b []byte) (n N) {
	for _, next := range b {
		n = n<<8 | N(next)
	}
	return n
}

// count adds to a key's number, and keeps no key whose number is zero.
func count(t *cow.Tree, gen cow.Generation, k key, by int) {
	if n := numberIn[int](t.Get(k)) + by; n == 0 {
		t.Delete(gen, k)
	} else {
		t.Set(gen, k, newKey().number(uint32(n)))
	}
}

// Names is a tenant's index of the names of one kind of object, in the order of their fold.Text.
type Names[ID id.VM | id.Group] struct {
	pages cow.Tree
	kind  byte
}

// VMNames has the names of the tenant's VMs.
func (t *TenantEntry) VMNames() Names[id.VM] { return Names[id.VM]{t.pages, keyVMName} }

// GroupNames has the names of the tenant's groups.
func (t *TenantEntry) GroupNames() Names[id.Group] { return Names[id.Group]{t.pages, keyGroupName} }

func nameKey(kind byte, folded string) key { return make(key, 0, 64).kind(kind).text(folded) }

// Get returns the object that has a folded name, or zero.
func (n Names[ID]) Get(folded string) ID { return numberIn[ID](n.pages.Get(nameKey(n.kind, folded))) }

// From yields the names, from the first that is not below the given one.
func (n Names[ID]) From(folded string) iter.Seq2[string, ID] {
	return func(yield func(string, ID) bool) {
		for k, object := range n.pages.Scan([]byte{n.kind}, nameKey(n.kind, folded)) {
			if !yield(string(k[1:]), numberIn[ID](object)) {
				return
			}
		}
	}
}

// IDs returns a new list of the objects.
func (n Names[ID]) IDs() (ids []ID) {
	for _, object := range n.pages.Scan([]byte{n.kind}, nil) {
		ids = append(ids, numberIn[ID](object))
	}
	return ids
}

// rename moves an object in an index of names, and in that of dotted ones. The empty name stands for not existing.
func (t *TenantEntry) rename(gen cow.Generation, kind byte, object key, was, now string) {
	if was == now {
		return
	}
	// Another object of the same change may have taken the old name already.
	if old := nameKey(kind, fold.Text(was)); was != "" && slices.Equal(t.pages.Get(old), object) {
		t.pages.Delete(gen, old)
	}
	if now != "" {
		t.pages.Set(gen, nameKey(kind, fold.Text(now)), object)
	}
	t.countDotted(gen, kind == keyGroupName, was, -1)
	t.countDotted(gen, kind == keyGroupName, now, +1)
}

// VMSet is the VMs that end the keys with some prefix.
type VMSet struct {
	pages  cow.Tree
	prefix key
}

// From yields them by id, from the first that is not below the given one.
func (s VMSet) From(first id.VM) iter.Seq2[id.VM, struct{}] {
	return func(yield func(id.VM, struct{}) bool) {
		for k := range s.pages.Scan(s.prefix, append(newKey(), s.prefix...).vm(first)) {
			if !yield(numberIn[id.VM](k[len(s.prefix):]), struct{}{}) {
				return
			}
		}
	}
}

// Has reports whether a VM is in the set.
func (s VMSet) Has(v id.VM) bool { return s.pages.Get(append(newKey(), s.prefix...).vm(v)) != nil }
