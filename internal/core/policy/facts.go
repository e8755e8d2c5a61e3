package policy

import (
	"encoding/binary"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Facts are one tenant's at one version, as a controller keeps them. It judges no packet, so it needs no Table.
// They are pages with no pointers, and a small tenant's are a single object. The zero value has none.
//
// To keep a version, copy the Facts and go on with a new cow.Generation.
type Facts struct {
	tree cow.Tree
	size int
}

// The first byte of a key says what follows.
const (
	factVM     = iota // an address: the PutVM
	factRule          // a group and a rule: its deadline, or nothing
	factBlock         // a rule: nothing
	factList          // a list: its Networks
	factDomain        // a domain: its digest
	factRange         // an address and a length: nothing
)

// FactKey is room for the key of a fact.
type FactKey [ruleSize]byte

var be = binary.BigEndian

func (k *FactKey) vm(a Addr) []byte { return be.AppendUint32(append(k[:0], factVM), uint32(a)) }

func (k *FactKey) group(kind byte, g id.Group) []byte {
	return be.AppendUint32(append(k[:0], kind), uint32(g))
}

// rule orders those of one group and direction as a Table does.
func (k *FactKey) rule(kind byte, g id.Group, rule *Rule) []byte {
	r := packRule(rule)
	return append(be.AppendUint64(append(k.group(kind, g), byte(r.direction)), r.major()), byte(r.proto), r.bits)
}

func groupIn(key []byte) id.Group { return id.Group(be.Uint32(key[1:])) }

func ruleIn(key []byte) Rule {
	r := packedRule{direction: Direction(key[5]), lo: be.Uint16(key[6:]), hi: be.Uint16(key[8:]), peer: be.Uint32(key[10:]), proto: Proto(key[14]), bits: key[15]}
	return r.unpack()
}

func deadlineIn(value []byte) Time {
	if len(value) == 0 {
		return 0
	}
	return Time(le.Uint64(value))
}

// Empty reports whether there is no fact.
func (f Facts) Empty() bool { return f.tree.Empty() }

// Size is about the number of bytes that Append adds.
func (f Facts) Size() int { return f.size }

// VM returns the one that has an address. Its ID is zero if there is none.
func (f Facts) VM(a Addr) VM {
	op := f.tree.Get(new(FactKey).vm(a))
	if op == nil {
		return VM{Addr: a}
	}
	d := Decoder{rest: op}
	d.Next()
	return d.Op.VM
}

// Bound reports whether a VM has the address.
func (f Facts) Bound(a Addr) bool { return f.tree.Get(new(FactKey).vm(a)) != nil }

// Rule reports whether a group has a rule, and until when.
func (f Facts) Rule(g id.Group, r Rule) (deadline Time, held bool) {
	value := f.tree.Get(new(FactKey).rule(factRule, g, &r))
	return deadlineIn(value), value != nil
}

// Rules visits a group's rules of one direction, with their deadlines, for as long as visit returns true.
func (f Facts) Rules(g id.Group, d Direction, visit func(Rule, Time) bool) {
	f.tree.ScanWhile(append(new(FactKey).group(factRule, g), byte(d)), nil, func(key, value []byte) bool {
		return visit(ruleIn(key), deadlineIn(value))
	})
}

// Apply makes one edit, and reports whether a fact, or a form of a VM, has started or ended. A new deadline is neither.
func (f *Facts) Apply(g cow.Generation, op *Op) (changed bool) {
	var key FactKey
	var room [64]byte
	switch op.Kind {
	case PutVM:
		f.put(g, key.vm(op.VM.Addr), AppendOp(room[:0], &Op{Kind: PutVM, VM: op.VM}))
		return true
	case DeleteVM:
		return f.remove(g, key.vm(op.VM.Addr))
	case AddRule:
		deadline := room[:0]
		if op.Expires != 0 {
			deadline = le.AppendUint64(deadline, uint64(op.Expires))
		}
		return f.put(g, key.rule(factRule, op.Group, &op.Rule), deadline)
	case RemoveRule:
		return f.remove(g, key.rule(factRule, op.Group, &op.Rule))
	case AddBlock:
		return f.put(g, key.rule(factBlock, 0, new(op.Rule.Block().Rule())), nil)
	case RemoveBlock:
		return f.remove(g, key.rule(factBlock, 0, new(op.Rule.Block().Rule())))
	case AddEntries, RemoveEntries:
		return f.editList(g, key.group(factList, op.Group), op)
	case AddDomain:
		return f.put(g, key.group(factDomain, op.Group), append(room[:0], op.Digest[:]...))
	case RemoveDomain:
		return f.remove(g, key.group(factDomain, op.Group))
	case AddRange:
		return f.put(g, key.network(op.Rule.CIDR), nil)
	case RemoveRange:
		return f.remove(g, key.network(op.Rule.CIDR))
	}
	return false
}

func (f *Facts) editList(g cow.Generation, key []byte, op *Op) (changed bool) {
	edit := Networks.Union
	if op.Kind == RemoveEntries {
		edit = Networks.Without
	}
	was := f.tree.Get(key)
	is := edit(was, op.Entries)
	if len(is) == 0 {
		return f.remove(g, key)
	}
	f.put(g, key, is)
	return len(is) != len(was)
}

func (f *Facts) put(g cow.Generation, key, value []byte) (added bool) {
	old := f.tree.Get(key)
	if f.size += len(value) - len(old); old == nil {
		f.size += len(key)
	}
	f.tree.Set(g, key, value)
	return old == nil
}

func (f *Facts) remove(g cow.Generation, key []byte) (removed bool) {
	old := f.tree.Get(key)
	if old != nil {
		f.size -= len(key) + len(old)
		f.tree.Delete(g, key)
	}
	return old != nil
}

// Append adds the ops that rebuild the facts. Equal facts give equal bytes. With later changes appended, they are what LoadTable reads.
func (f Facts) Append(b []byte) []byte {
	var op Op
	for key, value := range f.tree.All() {
		switch key[0] {
		case factVM:
			b = append(b, value...)
			continue
		case factRule:
			op.Kind, op.Rule, op.Expires = AddRule, ruleIn(key), deadlineIn(value)
		case factBlock:
			op.Kind, op.Rule = AddBlock, ruleIn(key)
		case factList:
			op.Kind, op.Entries = AddEntries, value
		case factDomain:
			op.Kind, op.Digest = AddDomain, domain.Digest(value)
		case factRange:
			b = AppendOp(b, new(RangeOp(AddRange, networkIn(key))))
			continue
		}
		op.Group = groupIn(key)
		b = AppendOp(b, &op)
	}
	return b
}

// Probe names the page that has the VM at an address or, for the address zero, a group's first rules.
func (f Facts) Probe(key *FactKey, a Addr, g id.Group) cow.Probe {
	if a != 0 {
		return cow.Probe{Tree: f.tree, Key: key.vm(a)}
	}
	return cow.Probe{Tree: f.tree, Key: key.group(factRule, g)}
}
