package kernel

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// crowd is one host's share of a fleet of 4,000: two tenants of 25,000 VMs, each with
// a group of 20,000 and a thousand small ones. Each VM is in one to three of those.
type crowd struct {
	*rand.Rand
	vms   [2][]policy.VM
	rules [2][]policy.Op
	head  id.Version
}

const (
	crowdHosts, crowdVMs, crowdGroups, largeGroup = 4000, 25000, 1000, 20000
	large                                         = id.Group(crowdGroups + 1)
)

var crowdPool = policy.Prefix{Addr: 10 << 24, Bits: 15}

func newCrowd() *crowd {
	c := &crowd{Rand: rand.New(rand.NewPCG(1, 1)), head: 1}
	for t := range c.vms {
		for i := range crowdVMs {
			n := t*crowdVMs + i
			vm := policy.VM{ID: id.VM(n + 1), Addr: crowdPool.Addr + policy.Addr(n), Host: id.Host(1 + n%crowdHosts), Groups: c.groups()}
			if i < largeGroup {
				vm.Groups = append(vm.Groups, large)
			}
			c.vms[t] = append(c.vms[t], vm)
		}
		for g := id.Group(1); g <= large; g++ {
			for range 2 + c.IntN(19) {
				c.rules[t] = append(c.rules[t], c.rule(g, policy.Ingress))
				if g%7 == 0 {
					c.rules[t] = append(c.rules[t], c.rule(g, policy.Egress))
				}
			}
			if g%7 != 0 {
				c.rules[t] = append(c.rules[t], policy.Op{Kind: policy.AddRule, Group: g, Rule: allEgress})
			}
		}
	}
	return c
}

var allEgress = policy.Rule{Direction: policy.Egress, Proto: policy.AnyProto, Hi: 65535}

func (c *crowd) groups() []id.Group {
	groups := []id.Group{id.Group(1 + c.IntN(crowdGroups)), id.Group(1 + c.IntN(crowdGroups)), id.Group(1 + c.IntN(crowdGroups))}
	slices.Sort(groups)
	return slices.Compact(groups[:1+c.IntN(3)])
}

func (c *crowd) rule(g id.Group, d policy.Direction) policy.Op {
	r := policy.Rule{Direction: d, Proto: policy.TCP, Lo: uint16(1 + c.IntN(30000))}
	r.Hi = r.Lo + uint16(c.IntN(2)*c.IntN(1000))
	switch bits := uint8(15 + c.IntN(10)); c.IntN(10) {
	case 0:
		r.Peer = large
	case 1, 2, 3:
		r.Peer = id.Group(1 + c.IntN(crowdGroups))
	default:
		r.CIDR = policy.Prefix{Addr: (crowdPool.Addr + policy.Addr(c.IntN(2*crowdVMs))) >> (32 - bits) << (32 - bits), Bits: bits}
	}
	return policy.Op{Kind: policy.AddRule, Group: g, Rule: r}
}

// blocks draws a list like the published ones: mostly single addresses, and some networks of each size. None holds a VM or the outside's talker.
func (c *crowd) blocks(n int) (ops []policy.Op) {
	for range n {
		bits := min(32, uint8(10+c.IntN(100)))
		b := policy.Block{Direction: policy.Both, Proto: policy.AnyProto, Hi: 65535, CIDR: policy.Addr(16<<24 + c.Uint32N(160<<24)).Network(bits)}
		ops = append(ops, policy.Op{Kind: policy.AddBlock, Rule: b.Rule()})
	}
	slices.SortFunc(ops, func(a, b policy.Op) int { return a.Rule.Block().Compare(b.Rule.Block()) })
	return ops
}

func (c *crowd) load(tb testing.TB, t int) policy.Load {
	ops := slices.Clone(c.rules[t])
	for _, vm := range c.vms[t] {
		ops = append(ops, policy.Op{Kind: policy.PutVM, VM: vm})
	}
	table, err := policy.LoadTable(policy.AppendChange(nil, 0, ops...), c.head)
	must(tb, err)
	return policy.Load{Tenant: id.Tenant(t + 1), Table: table}
}

func (c *crowd) snapshot(tb testing.TB, tenants int) *policy.Update {
	u := &policy.Update{Epoch: 1, To: c.head, Reset: true, Network: &policy.Network{Pools: []policy.Prefix{crowdPool}}}
	for h := range id.Host(crowdHosts) {
		u.Routes = append(u.Routes, policy.Route{Host: h + 1, Tunnel: policy.Endpoint{Addr: 198<<24 | 19<<16 | policy.Addr(h), Port: 4789}})
	}
	for t := range tenants {
		u.Loads = append(u.Loads, c.load(tb, t))
	}
	return u
}

// step makes an update of the first tenant, whose floor reaches the change before.
func (c *crowd) step(ops ...policy.Op) *policy.Update {
	c.head++
	edit := policy.Edit{Tenant: 1, Floor: c.head - 1, Ops: policy.AppendChange(nil, c.head, ops...)}
	return &policy.Update{Epoch: 1, From: c.head - 1, To: c.head, Edits: []policy.Edit{edit}}
}

func (c *crowd) regroup(i int) policy.Op {
	vm := &c.vms[0][i]
	vm.Groups = c.groups()
	if c.IntN(5) > 0 {
		vm.Groups = append(vm.Groups, large)
	}
	return policy.Op{Kind: policy.PutVM, VM: *vm}
}

// swapper replaces one rule of a group again and again.
func (c *crowd) swapper(g id.Group, d policy.Direction) func() []policy.Op {
	last := c.rule(g, d)
	return func() []policy.Op {
		gone := last
		gone.Kind, last = policy.RemoveRule, c.rule(g, d)
		return []policy.Op{gone, last}
	}
}

func (c *crowd) blockSwapper() func() []policy.Op {
	last := c.blocks(1)[0]
	return func() []policy.Op {
		gone := last
		gone.Kind, last = policy.RemoveBlock, c.blocks(1)[0]
		return []policy.Op{gone, last}
	}
}

func timed(tb testing.TB, do func() error) time.Duration {
	start := time.Now()
	must(tb, do())
	return time.Since(start)
}

func reportMillis(b *testing.B, unit string, d time.Duration) { b.ReportMetric(d.Seconds()*1000, unit) }

// BenchmarkListSwap replaces all of a list's 10,000 entries. Other tenants' updates wait only for the Apply.
func BenchmarkListSwap(b *testing.B) {
	c, h := newCrowd(), newTestNetwork(b, nil).addHost(1)
	must(b, h.Apply(c.snapshot(b, 2)))
	var was policy.Networks
	var staging, applying []time.Duration
	for b.Loop() {
		var networks []policy.Prefix
		for _, op := range c.blocks(10_000) {
			networks = append(networks, op.Rule.CIDR.Addr.Network(max(op.Rule.CIDR.Bits, 20)))
		}
		is := policy.NetworksOf(networks...)
		u := c.step(policy.ListOps(large+1, was, is)...)
		staging = append(staging, timed(b, func() error { h.instance.tables.Stage(u.Edits[0]); return nil }))
		applying, was = append(applying, timed(b, func() error { return h.Filter.Apply(u) })), is
	}
	slices.Sort(staging)
	slices.Sort(applying)
	reportMillis(b, "stage-p50-ms", staging[len(staging)/2])
	reportMillis(b, "apply-p50-ms", applying[len(applying)/2])
	reportMillis(b, "apply-max-ms", applying[len(applying)-1])
}

// BenchmarkEdit times Apply with the crowd resident.
func BenchmarkEdit(b *testing.B) {
	c, h := newCrowd(), newTestNetwork(b, nil).addHost(1)
	must(b, h.Apply(c.snapshot(b, 2)))
	for _, kind := range []struct {
		name string
		edit func() []policy.Op
	}{
		{"Member", func() []policy.Op { return []policy.Op{c.regroup(c.IntN(crowdVMs))} }},
		{"Rule", c.swapper(large, policy.Ingress)},
		{"RuleBeside10000Blocks", c.swapper(large, policy.Ingress)},
		{"OneMoreBlock", c.blockSwapper()},
	} {
		if kind.name == "RuleBeside10000Blocks" {
			u := c.step(c.blocks(10_000)...)
			b.Log("10,000 blocks took", timed(b, func() error { return h.Filter.Apply(u) }))
		}
		b.Run(kind.name, func(b *testing.B) {
			var times []time.Duration
			for b.Loop() {
				u := c.step(kind.edit()...)
				times = append(times, timed(b, func() error { return h.Filter.Apply(u) }))
			}
			slices.Sort(times)
			reportMillis(b, "p50-ms", times[len(times)/2])
			reportMillis(b, "p99-ms", times[len(times)*99/100])
			reportMillis(b, "max-ms", times[len(times)-1])
		})
	}
}

// BenchmarkLargestChange changes every rule of a tenant that has as many as its quota allows, in groups that are full,
// and whose 180 VMs are in 16 groups each. Another tenant's revocation waits for that long at most.
func BenchmarkLargestChange(b *testing.B) {
	for name, rules := range map[string]int{"DefaultQuota": 20_000, "HighestQuota": 25_000} { // which makes 50,000 edits
		b.Run(name, func(b *testing.B) {
			c, h := newCrowd(), newTestNetwork(b, nil).addHost(1)
			must(b, h.Apply(c.snapshot(b, 2)))
			var swappers []func() []policy.Op
			for i := range rules {
				swappers = append(swappers, c.swapper(large+1+id.Group(i/2000), policy.Direction(1+i%2)))
			}
			var longest time.Duration
			for b.Loop() {
				var ops []policy.Op
				for _, vm := range c.vms[0][:180] {
					vm.Host, vm.Groups = 1, groupsFrom(large+1, 16)
					ops = append(ops, policy.Op{Kind: policy.PutVM, VM: vm})
				}
				for _, swap := range swappers {
					ops = append(ops, swap()...)
				}
				u := c.step(ops...)
				longest = max(longest, timed(b, func() error { return h.Filter.Apply(u) }))
			}
			reportMillis(b, "max-ms", longest)
		})
	}
}

func groupsFrom(first id.Group, n int) (groups []id.Group) {
	for i := range id.Group(n) {
		groups = append(groups, first+i)
	}
	return groups
}

// BenchmarkLoad times the ways in which the crowd gets into the kernel.
func BenchmarkLoad(b *testing.B) {
	sums := map[string]time.Duration{}
	for b.Loop() {
		c, h := newCrowd(), newTestNetwork(b, nil).addHost(1)
		u := c.snapshot(b, 2)
		sums["snapshot-ms"] += timed(b, func() error { return h.Filter.Apply(u) })
		must(b, h.Close())
		sums["reopen-ms"] += timed(b, func() error { h.open(); return nil })
		info, err := h.instance.program.Info()
		must(b, err)
		verified, _ := info.VerifiedInstructions()
		b.ReportMetric(float64(verified), "verified")
		second := c.load(b, 1)
		sums["prepare-ms"] += timed(b, func() error { h.Prepare(second.Tenant, second.Table); return nil })
		sums["load-ms"] += timed(b, func() error {
			return h.Filter.Apply(&policy.Update{Epoch: 1, From: 1, To: 2, Loads: []policy.Load{second}})
		})
		size, t := 0, h.instance.tables
		for _, ref := range []layout.StoreRef{layout.StoreRef(h.instance.state.Commit & (1<<layout.RefBits - 1)), t.RefOf(1), t.RefOf(2)} {
			_, cells := h.cellsOf(ref)
			size += 64 * len(cells)
		}
		b.ReportMetric(float64(size)/1e6, "kernel-MB")
	}
	for unit, sum := range sums {
		reportMillis(b, unit, sum/time.Duration(b.N))
	}
}
