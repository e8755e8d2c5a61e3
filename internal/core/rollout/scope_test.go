package rollout

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

const (
	tenant                 id.Tenant   = 1
	hosts, addrs, groups               = 24, 16, 10
	firstAddr, outsideAddr policy.Addr = 10 << 24, 203 << 24
	deadline               policy.Time = 100
	firstList              id.Group    = groups + 1
)

// facts are one tenant's at the newest version, kept apart from the ledger.
type facts struct {
	*rand.Rand
	hosts int
	vms   map[policy.Addr]policy.VM
	rules []policy.Op
	lists [2]policy.Networks
}

func (f *facts) group() id.Group   { return id.Group(1 + f.IntN(groups)) }
func (f *facts) addr() policy.Addr { return firstAddr + policy.Addr(f.IntN(addrs)) }

func (f *facts) rule() policy.Rule {
	port := uint16(80 + f.IntN(2))
	r := policy.Rule{Direction: policy.Ingress + policy.Direction(f.IntN(2)), Proto: policy.UDP, Lo: port, Hi: port}
	switch f.IntN(10) {
	case 0:
		return everywhere
	case 1:
		r.CIDR = policy.Prefix{Addr: f.addr(), Bits: 32}
	case 2:
		r.CIDR = policy.Prefix{Addr: f.addr() &^ 3, Bits: 30}
	case 3:
		r.CIDR = policy.Prefix{Addr: outsideAddr, Bits: 8}
	case 4: // every address
	case 5, 6:
		r.Peer = firstList + id.Group(f.IntN(len(f.lists)))
	default:
		r.Peer = f.group()
	}
	return r
}

// swap draws a list's next networks, and takes them in.
func (f *facts) swap() []policy.Op {
	i := f.IntN(len(f.lists))
	was := f.lists[i]
	f.lists[i] = policy.NetworksOf((outsideAddr + policy.Addr(f.IntN(4))).Network(uint8(30+f.IntN(3))), f.addr().Network(32))
	return policy.ListOps(firstList+id.Group(i), was, f.lists[i])
}

// edit draws an op, and takes it in.
func (f *facts) edit() policy.Op {
	a := f.addr()
	vm, exists := f.vms[a]
	switch draw := f.IntN(40); {
	case !exists:
		vm = policy.VM{ID: id.VM(f.Uint32() | 1), Addr: a, Host: id.Host(1 + f.IntN(f.hosts)), Groups: []id.Group{f.group()}}
	case draw == 0:
		delete(f.vms, a)
		return policy.Op{Kind: policy.DeleteVM, VM: vm}
	case draw == 1:
		vm.Host = id.Host(1 + f.IntN(f.hosts))
	case draw < 4:
		vm.Floating = policy.Addr(f.IntN(2)) * (outsideAddr + a)
	case draw < 20:
		vm.Groups = slices.Compact(slices.Sorted(slices.Values([]id.Group{f.group(), f.group()}[:f.IntN(3)])))
	case f.IntN(40) < len(f.rules):
		i := f.IntN(len(f.rules))
		op := f.rules[i]
		op.Kind, op.Expires, f.rules = policy.RemoveRule, 0, slices.Delete(f.rules, i, i+1)
		return op
	default:
		op := policy.Op{Kind: policy.AddRule, Group: f.group(), Rule: f.rule(), Expires: policy.Time(f.IntN(2)) * deadline}
		switch i := slices.IndexFunc(f.rules, func(held policy.Op) bool { return held.Group == op.Group && held.Rule == op.Rule }); {
		case i < 0:
			f.rules = append(f.rules, op)
		case f.rules[i].Expires == op.Expires:
			return f.edit()
		default:
			f.rules[i] = op
		}
		return op
	}
	f.vms[a] = vm
	return policy.Op{Kind: policy.PutVM, VM: vm}
}

// judgement is something that one host holds true: that a flow is allowed, or that a VM has a floating address.
type judgement struct {
	host     id.Host
	flow     policy.Flow
	floating policy.Addr
	// at is the time by which the host has ended rules by itself.
	at policy.Time
}

func (f *facts) judgements() map[judgement]bool {
	all := f.judgementsAt(deadline - 1)
	maps.Copy(all, f.judgementsAt(deadline))
	return all
}

// judgementsAt asks policy, on a table that is built afresh.
func (f *facts) judgementsAt(now policy.Time) map[judgement]bool {
	table, all := policy.NewTable(), map[judgement]bool{}
	ends := []policy.VM{{Addr: outsideAddr + 1}}
	for _, vm := range f.vms {
		table.Apply(1, &policy.Op{Kind: policy.PutVM, VM: vm})
		ends = append(ends, vm)
	}
	for i := range f.rules {
		if !f.rules[i].Expires.Passed(now) {
			table.Apply(1, &f.rules[i])
		}
	}
	for i, networks := range f.lists {
		table.Apply(1, &policy.Op{Kind: policy.AddEntries, Group: firstList + id.Group(i), Entries: networks})
	}
	table.Advance(1)
	for _, from := range ends {
		if floating := table.Floating(from.Addr); floating != 0 {
			all[judgement{host: from.Host, floating: floating}] = true
		}
		for _, to := range ends {
			for port := uint16(80); port <= 82; port++ {
				j := judgement{at: now, host: to.Host, flow: policy.Flow{From: policy.End{Addr: from.Addr, VM: from.ID}, To: policy.End{Addr: to.Addr, VM: to.ID}, Proto: policy.UDP, Port: port}}
				if to.ID == 0 {
					j.host = from.Host
				}
				if table.Judge(j.flow) == policy.Allow {
					all[j] = true
				}
			}
		}
	}
	return all
}

func TestAChangeConcernsEveryHostWhoseVerdictItAlters(t *testing.T) {
	changes, narrow, altered := 0, 0, 0
	for seed := range uint64(20) {
		f, l := &facts{Rand: rand.New(rand.NewPCG(seed, 0)), hosts: hosts, vms: map[policy.Addr]policy.VM{}}, NewLedger()
		l.Next()
		for h := range id.Host(hosts) {
			l.AddHost(h+1, fmt.Sprint("rack", h))
		}
		if network := firstAddr.Network(24); seed%2 == 0 {
			l.SetPools([]policy.Prefix{network})
		} else {
			l.Change(tenant, []policy.Op{policy.RangeOp(policy.AddRange, network)})
		}
		var before map[judgement]bool
		for range 300 {
			ops := make([]policy.Op, 1+f.IntN(2)*f.IntN(3))
			for i := range ops {
				ops[i] = f.edit()
			}
			if f.IntN(4) == 0 {
				ops = slices.Concat(ops, f.swap())
			}
			l.Next()
			l.Change(tenant, ops)
			after, concerned := f.judgements(), l.Awaits(l.Events().Barriers[0])
			for _, j := range slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(after))) {
				if before[j] != after[j] && j.floating == 0 {
					altered++
				}
				if before[j] != after[j] && !slices.Contains(concerned, l.Host(j.host).Slot()) {
					t.Fatalf("seed %d: %+v alters %+v, and does not concern its host", seed, ops, j)
				}
			}
			before, changes = after, changes+1
			if len(concerned) < len(l.Members(tenant))/2 {
				narrow++
			}
			switch f.IntN(20) {
			case 0:
				l = must(LoadLedger(joined(l.Snapshot()), l.Revision()))
			case 1, 2, 3:
				v := l.Next()
				l.Apply(&Command{Advances: []Advance{{Tenant: tenant, Cleared: v, Opened: v}}})
			}
		}
	}
	if altered < changes {
		t.Errorf("%d changes altered only %d verdicts on flows", changes, altered)
	}
	if narrow < changes/5 {
		t.Errorf("only %d of %d changes concerned under half of the tenant's hosts", narrow, changes)
	}
}

func TestTheSearchForAChangesHostsIsInProportionToItsEdits(t *testing.T) {
	const joined, vms, admitters id.Group = 1, 200, 600
	l := NewLedger()
	l.Next()
	var ops []policy.Op
	for h := range id.Host(hosts) {
		l.AddHost(h+1, fmt.Sprint("rack", h))
		ops = append(ops, policy.Op{Kind: policy.PutVM, VM: policy.VM{ID: id.VM(1000 + h), Addr: firstAddr + 1000 + policy.Addr(h), Host: h + 1}})
	}
	put := func(from, to id.Group, groups ...id.Group) (ops []policy.Op) {
		for i := from; i < to; i++ {
			ops = append(ops, policy.Op{Kind: policy.PutVM, VM: policy.VM{ID: id.VM(i + 1), Addr: firstAddr + policy.Addr(i), Host: 1, Groups: groups}})
		}
		return ops
	}
	for g := range admitters {
		ops = append(ops, policy.Op{Kind: policy.AddRule, Group: joined + 1 + g, Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.AnyProto, Hi: 65535, Peer: joined}})
	}
	concerned := func(ops []policy.Op) int {
		l.Next()
		l.Change(tenant, ops)
		return len(l.Awaits(l.Events().Barriers[0]))
	}
	concerned(append(ops, put(0, vms)...))
	if got := concerned(put(0, 1, joined)); got != 1 {
		t.Errorf("one VM's joining concerns %d hosts, and not its own alone", got)
	}
	if got := concerned(put(1, vms, joined)); got != hosts {
		t.Errorf("%d VMs' joining concerns %d hosts, so %d rules were looked at for each", vms, got, admitters)
	}
}
