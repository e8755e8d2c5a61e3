package rollout

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// hostsCopy is a host's table, and the changes that it has yet to be sent.
type hostsCopy struct {
	set           policy.Set
	common, local []byte
}

func (c *hostsCopy) load(l Writer, host id.Host) {
	image := l.Table(tenant).Image()
	table := must(policy.LoadImage(image.Shared, image.IngressFor(host), host, nil, l.Floor(tenant)))
	c.common, c.local = nil, nil
	must(0, c.set.Apply(&policy.Update{Epoch: 1, To: l.Version(), Reset: true, Loads: []policy.Load{{Tenant: tenant, Table: table}}}))
}

func (c *hostsCopy) catchUp(l Writer) *policy.Table {
	edit := policy.Edit{Tenant: tenant, Floor: l.Floor(tenant), Ops: policy.Merge(nil, c.common, c.local)}
	c.common, c.local = nil, nil
	must(0, c.set.Apply(&policy.Update{Epoch: 1, From: c.set.Head, To: l.Version(), Edits: []policy.Edit{edit}}))
	return c.set.Table(tenant)
}

func countIngress(t *policy.Table, g id.Group) int {
	return len(slices.DeleteFunc(t.Rules(g), func(r policy.RuleSpan) bool { return r.Direction != policy.Ingress || r.To != id.Forever }))
}

// hostsWithMember reads the facts, so that a fault in the window's index cannot excuse itself.
func hostsWithMember(t *policy.Table, g id.Group) map[id.Host]bool {
	hosts := map[id.Host]bool{}
	for a := range t.Addrs() {
		for _, s := range t.Spans(a) {
			if slices.Contains(s.Groups, g) {
				hosts[s.Host] = true
			}
		}
	}
	return hosts
}

func TestAHostJudgesAsTheWholeWindowDoesAndHoldsNoMoreThanItNeeds(t *testing.T) {
	allowed, leftOut := 0, 0
	for seed := range uint64(20) {
		hosts := 2 + int(seed%5)
		f, l := &facts{Rand: rand.New(rand.NewPCG(seed, 1)), hosts: hosts, vms: map[policy.Addr]policy.VM{}}, NewLedger()
		reloads := seed%2 == 0
		l.Next()
		copies := make([]hostsCopy, hosts)
		for h := range id.Host(hosts) {
			l.AddHost(h+1, fmt.Sprint("rack", h))
			copies[h].load(l, h+1)
		}
		for step := range 300 {
			if step%50 == 0 {
				l = must(LoadLedger(joined(l.Snapshot()), l.Revision()))
			}
			ops := make([]policy.Op, 1+f.IntN(2)*f.IntN(6))
			for i := range ops {
				ops[i] = f.edit()
			}
			l.Next()
			l.Change(tenant, ops)
			edits := slices.Clone(l.Events().Edits)
			if v := l.Next(); f.IntN(3) == 0 {
				l.Apply(&Command{Advances: []Advance{{Tenant: tenant, Cleared: v - id.Version(f.IntN(2)*f.IntN(int(min(v, 8))))}}})
				edits = append(edits, l.Events().Edits...)
			}
			for h := range id.Host(hosts) {
				c, slot := &copies[h], l.Host(h+1).Slot()
				for _, e := range edits {
					c.common, c.local = append(c.common, e.Ops...), e.Local.Append(c.local, slot)
				}
				if reloads && f.IntN(30) == 0 {
					c.load(l, h+1)
				}
				if f.IntN(2) == 0 {
					continue
				}
				held, whole := c.catchUp(l), l.Table(tenant)
				for _, flow := range f.flowsTo(h + 1) {
					if got, want := held.Judge(flow), whole.Judge(flow); got != want {
						t.Fatalf("seed %d, version %d: host %d says of %+v: %v, want %v", seed, l.Version(), h+1, flow, got, want)
					} else if got == policy.Allow {
						allowed++
					}
				}
				for g := id.Group(1); g <= groups; g++ {
					if holders := hostsWithMember(whole, g); len(holders) <= l.narrowGroup() && !holders[h+1] {
						leftOut += countIngress(whole, g)
						if countIngress(held, g) > 0 {
							t.Fatalf("seed %d, version %d: host %d holds rules of group %d, and no member", seed, l.Version(), h+1, g)
						}
					}
				}
			}
		}
	}
	if allowed < 10_000 || leftOut < 1000 {
		t.Errorf("only %d flows were allowed, and %d rules left out", allowed, leftOut)
	}
}

// flowsTo lists flows to a host's VMs, and from them to the outside.
func (f *facts) flowsTo(host id.Host) (flows []policy.Flow) {
	outside := policy.End{Addr: outsideAddr + 1}
	for _, vm := range f.vms {
		for port := uint16(80); port <= 81 && vm.Host == host; port++ {
			local := policy.End{Addr: vm.Addr, VM: vm.ID}
			flows = append(flows, policy.Flow{From: outside, To: local, Proto: policy.UDP, Port: port}, policy.Flow{From: local, To: outside, Proto: policy.UDP, Port: port})
			for _, from := range f.vms {
				flows = append(flows, policy.Flow{From: policy.End{Addr: from.Addr, VM: from.ID}, To: local, Proto: policy.UDP, Port: port})
			}
		}
	}
	return flows
}

// Neither admission nor the window's cap counts the rules that a new member brings, so a tenant must not be able to pile them up on a host.
func TestAMemberThatComesAndGoesWithinTheWindowBringsNoRules(t *testing.T) {
	l := NewLedger()
	l.Next()
	for h := range id.Host(4) {
		l.AddHost(h+1, "rack")
	}
	put := func(groups ...id.Group) policy.Op {
		return policy.Op{Kind: policy.PutVM, VM: policy.VM{ID: 1, Addr: firstAddr, Host: 1, Groups: groups}}
	}
	l.Next()
	l.Change(tenant, []policy.Op{put(1), {Kind: policy.AddRule, Group: 1, Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.UDP, Lo: 80, Hi: 80}}})
	for i, op := range []policy.Op{put(), put(1), put(), put(1)} {
		l = must(LoadLedger(joined(l.Snapshot()), l.Revision()))
		l.Next()
		l.Change(tenant, []policy.Op{op})
		if size := len(l.Events().Edits[0].Local); size > 0 {
			t.Errorf("change %d came with %d bytes for the host", i, size)
		}
	}
}
