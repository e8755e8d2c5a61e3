package policy

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

const listHost id.Host = 1

type entryKey struct {
	local Addr
	side  Side
	peer  Peer
}

// plainFilter judges flows as a filter with no notion of versions would.
type plainFilter struct {
	members map[Addr]VM
	entries map[entryKey]Services
	writes  int
}

func newPlainFilter() *plainFilter {
	return &plainFilter{members: map[Addr]VM{}, entries: map[entryKey]Services{}}
}

func (p *plainFilter) Member(is VM) {
	p.members[is.Addr] = is
	p.writes++
}

func (p *plainFilter) Entry(local Addr, side Side, peer Peer, services Services) {
	p.writes++
	if p.entries[entryKey{local, side, peer}] = services; len(services) == 0 {
		delete(p.entries, entryKey{local, side, peer})
	}
}

func (p *plainFilter) allows(local Addr, side Side, other Addr, s Service) bool {
	peers := []Peer{{CIDR: Prefix{other, 32}, Exception: true}}
	for _, g := range p.members[other].Groups {
		peers = append(peers, Peer{Group: g})
	}
	for _, bits := range listPrefixes {
		peers = append(peers, Peer{CIDR: blockOf(other, bits)})
	}
	inPhase := func(phase uint8) bool {
		return slices.ContainsFunc(peers, func(peer Peer) bool {
			peer.Phase = phase
			return slices.ContainsFunc(p.entries[entryKey{local, side, peer}], ServiceRange{s, s}.overlaps)
		})
	}
	for phase := range uint8(Phases) {
		if !inPhase(phase + 1) {
			return inPhase(0)
		}
	}
	return true
}

var listPrefixes = []uint8{0, 29, 30, 32}

func blockOf(a Addr, bits uint8) Prefix { return Prefix{a >> (32 - bits) << (32 - bits), bits} }

// listHistory makes random changes to a few VMs and groups, so that swaps and handovers are common.
type listHistory struct {
	*rand.Rand
	table *Table
	vms   map[Addr]VM
	rules []Op
}

const (
	listAddrs   = 10 // the last two are never bound, and stand for the outside
	listGroups  = 4
	listPorts   = 3
	listPoolTop = 8
)

func (h *listHistory) rule() Op {
	r := Rule{Direction: Direction(1 + h.IntN(2)), Proto: AnyProto, Hi: 65535}
	if h.IntN(6) > 0 {
		r.Proto, r.Lo = TCP, uint16(h.IntN(listPorts))
		r.Hi = r.Lo + uint16(h.IntN(2))
	}
	if h.IntN(2) == 0 {
		r.Peer = id.Group(1 + h.IntN(listGroups))
	} else {
		r.CIDR = blockOf(Addr(h.IntN(listAddrs)), listPrefixes[h.IntN(len(listPrefixes))])
	}
	return Op{Kind: AddRule, Group: id.Group(1 + h.IntN(listGroups)), Rule: r}
}

func (h *listHistory) change() []Op {
	var ops []Op
	if a := Addr(h.IntN(listPoolTop)); h.IntN(3) == 0 || len(h.vms) < listPoolTop/2 {
		vm, bound := h.vms[a]
		if !bound || h.IntN(20) == 0 {
			vm = VM{ID: id.VM(1 + h.IntN(1000)), Addr: a, Host: id.Host(1 + h.IntN(2))}
		}
		vm.Groups = slices.DeleteFunc([]id.Group{3, 1, 4, 2}, func(id.Group) bool { return h.IntN(2) == 0 })
		op := Op{Kind: PutVM, VM: vm}
		if h.vms[a] = vm; bound && h.IntN(20) == 0 {
			op.Kind = DeleteVM
			delete(h.vms, a)
		}
		ops = append(ops, op)
	}
	added := h.rule()
	if i := h.IntN(14); i < len(h.rules) {
		removed := h.rules[i]
		h.rules = slices.Delete(h.rules, i, i+1)
		if h.IntN(2) == 0 { // the same services, from another peer or group
			added.Rule.Direction, added.Rule.Proto, added.Rule.Lo, added.Rule.Hi = removed.Rule.Direction, removed.Rule.Proto, removed.Rule.Lo, removed.Rule.Hi
		}
		removed.Kind = RemoveRule
		ops = append(ops, removed)
	}
	h.rules = append(h.rules, added)
	return append(ops, added)
}

// compare checks every flow that touches a local VM, and counts those allowed.
func (p *plainFilter) compare(t *testing.T, table *Table) (allowed int) {
	t.Helper()
	end := func(a Addr) (End, bool) {
		vm, host := table.Lookup(a)
		if m := p.members[a]; m.ID != vm || m.Host != host {
			t.Fatalf("member %v, but the table has %s on %s", m, vm, host)
		}
		return End{a, vm}, vm != 0 || a >= listPoolTop
	}
	for i := range listAddrs * listAddrs * listPorts {
		from, fromOK := end(Addr(i % listAddrs))
		to, toOK := end(Addr(i / listAddrs % listAddrs))
		f := Flow{From: from, To: to, Proto: TCP, Port: uint16(i / listAddrs / listAddrs)}
		s, verdict := ServiceOf(f.Proto, f.Port), table.Judge(f)
		if !fromOK || !toOK {
			continue
		}
		if p.members[to.Addr].Host == listHost {
			got := p.allows(to.Addr, Accepts, from.Addr, s) && (from.VM == 0 || p.allows(to.Addr, Reachable, from.Addr, s))
			if got != (verdict == Allow) {
				t.Fatalf("%+v: the responder's lists say %v, the table %q", f, got, verdict)
			}
		}
		if p.members[from.Addr].Host == listHost {
			// A table stops at the first rule missing, so a missing ingress rule says nothing of egress.
			if got := p.allows(from.Addr, Sends, to.Addr, s); got != (verdict == Allow) && verdict != NoIngressRule {
				t.Fatalf("%+v: the initiator's list says %v, the table %q", f, got, verdict)
			}
		}
		if verdict == Allow {
			allowed++
		}
	}
	return allowed
}

func TestListsAgreeWithTheTable(t *testing.T) {
	allowed, exceptions, phased, crowded := 0, 0, 0, 0
	for seed := range uint64(40) {
		h := &listHistory{Rand: rand.New(rand.NewPCG(seed, 0)), table: NewTable(), vms: map[Addr]VM{}}
		kept := newPlainFilter()
		lists := NewLists(h.table, listHost, kept)
		for v := id.Version(1); v <= 100; v++ {
			ops := AppendChange(nil, v, h.change()...)
			h.table.edit(new(Decoder), ops, v-min(v, id.Version(seed%4*10)+id.Version(h.IntN(4))))
			lists.Edited(ops)
			allowed += kept.compare(t, h.table)
			for key := range kept.entries {
				if key.peer.Exception {
					exceptions++
				} else if key.peer.Phase > 0 {
					phased++
				}
			}
			for _, local := range lists.locals {
				crowded += len(local.lists[Accepts].handedOver) + len(local.lists[Reachable].handedOver)
			}
			if h.IntN(20) == 0 {
				if lists.Clear(); len(kept.entries) > 0 {
					t.Fatalf("seed %d: %d entries outlive Clear", seed, len(kept.entries))
				}
				kept = newPlainFilter()
				lists = NewLists(h.table, listHost, kept)
				kept.compare(t, h.table)
			}
		}
	}
	if allowed < 10000 || min(exceptions, phased, crowded) < 100 {
		t.Errorf("%d flows allowed, %d exceptions, %d entries in phases and %d VMs listed: too few to prove much", allowed, exceptions, phased, crowded)
	}
}

func TestListEditsCostWhatTheyChange(t *testing.T) {
	const big, small id.Group = 1, 2
	ssh := func(kind OpKind, peer id.Group, block Prefix) Op {
		return Op{Kind: kind, Group: big, Rule: Rule{Direction: Ingress, Proto: TCP, Lo: 22, Hi: 22, Peer: peer, CIDR: block}}
	}
	table, everyone := NewTable(), Prefix{Bits: 8}
	for a := range Addr(5000) {
		table.Apply(0, &Op{Kind: PutVM, VM: VM{ID: id.VM(a + 1), Addr: a, Host: id.Host(a + 1), Groups: []id.Group{big}}})
	}
	sink := newPlainFilter()
	lists := NewLists(table, listHost, sink)
	for i, ops := range [][]Op{
		{ssh(AddRule, 0, everyone)},
		{ssh(RemoveRule, 0, everyone), ssh(AddRule, big, Prefix{})},
		{{Kind: PutVM, VM: VM{ID: 8, Addr: 7, Host: 8, Groups: []id.Group{small}}}},
		{ssh(RemoveRule, big, Prefix{}), ssh(AddRule, small, Prefix{})},
		{{Kind: AddRule, Group: big, Rule: Rule{Direction: Egress, Proto: AnyProto, Hi: 65535}}},
	} {
		v := id.Version(i + 1)
		sink.writes = 0
		encoded := AppendChange(nil, v, ops...)
		table.edit(new(Decoder), encoded, v-1)
		lists.Edited(encoded)
		table.Advance(v, nil)
		lists.Edited(nil)
		if sink.writes == 0 || sink.writes > 12 {
			t.Errorf("change %d took %d writes", i, sink.writes)
		}
	}
}
