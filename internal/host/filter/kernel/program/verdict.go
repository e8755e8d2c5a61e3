package program

import (
	"github.com/cilium/ebpf/asm"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// A verdict's effort is the nodes and the forms that it visits, at about 7 ns each. Rules can be built to defeat their index, and
// a flood of such verdicts would take the CPUs that carry other tenants' packets. So beyond freeEffort a VM has flow's share of one.
const (
	freeEffort = 1 << 12
	// groupEffort is what it costs to find a group's tree, and roundEffort to read the ends' groups.
	groupEffort, roundEffort = 2, 4
)

// form is an end's groups from a version on. They are in order, and end at a zero.
type form struct {
	cell    uint64
	from    id.Version
	groups  [32]id.Group
	tenures [32]uint32 // a policy.Tenures, and then zeros
}

// judgeWithinShare charges the room's VM for the verdict.
func (p *program) judgeWithinShare() *uint64 {
	q, paidAt := &p.query, &pageOf[layout.RoomHeader](p, &p.room, 0).PaidAt
	p.Set(&q.limit, policy.MaxEffort)
	p.SetIf(gt(paidAt, add(&p.now, flow.MostOwed)), &q.limit, freeEffort)
	verdict := p.judge()
	p.If(all(gt(&q.effort, freeEffort), eq(&q.limit, policy.MaxEffort)), func() {
		p.SetIf(lt(paidAt, &p.now), paidAt, &p.now)
		p.Atomic(asm.AddAtomic, paidAt, mul(sub(&q.effort, freeEffort), flow.EffortPrice))
	})
	return verdict
}

// judge is policy.Table.JudgeWithin, for the flow.
func (p *program) judge() *uint64 {
	return p.function("judge", func() {
		tenant := p.tenantFact()
		q, floor, blockKinds := &p.query, p.firstUnjudged(tenant), p.Var(&tenant.Values[layout.BlockKindsAt])
		p.Set(&q.entryKinds, &tenant.Values[layout.EntryKindsAt])
		p.Set(&q.service, or(shl(&p.flow.proto, 16), &p.flow.service))
		p.Set(&q.effort, 0)
		p.checkBlocks(blockKinds)
		// Each side is allowed from its version on.
		from, egress := p.beginSide(&p.flow.from)
		to, ingress := p.beginSide(&p.flow.to)
		p.Repeat(forever, func(*uint64) {
			p.Set(&q.reached, egress)
			p.SetIf(gt(ingress, egress), &q.reached, ingress)
			p.ReturnIf(le(&q.reached, floor), 0)
			p.rewind(from)
			p.rewind(to)
			p.If(eq(&q.reached, egress),
				func() { p.extend(egress, floor, layout.EgressKey, from, to, &p.flow.to, packet.NoEgressRule) },
				func() { p.extend(ingress, floor, layout.IngressKey, to, from, &p.flow.from, packet.NoIngressRule) })
		})
		p.Abort()
	})
}

func (p *program) tenantFact() *layout.Fact {
	found := p.find(&p.fleet, or(layout.TenantKey, &p.tenant))
	p.If(eq(found, 0), p.Abort)
	return cellOf[layout.Fact](p, &p.fleet, found)
}

// firstUnjudged is the floor or, if the flow's record was stamped since the tenant's checkpoint, that checkpoint's version.
func (p *program) firstUnjudged(tenant *layout.Fact) *uint64 {
	first := p.Var(&p.floor)
	c := bpf.As[layout.Checkpoint](&tenant.Values[2])
	p.SetIf(all(ge(shr(&p.flow.control, layout.StampShift), &c.Update), gt(&c.Version, first), eq(&p.flow.masqueraded, 0)), first, &c.Version)
	return first
}

// beginSide gives an end's form, which rewind has yet to read, and its side's version. The outside needs no rule.
func (p *program) beginSide(e *end) (*form, *uint64) {
	f := bpf.New[form](p.Builder)
	p.Set(&f.cell, &e.binding)
	p.Set(&f.groups[0], 0)
	p.Set(&f.from, id.Forever)
	p.SetIf(eq(&e.vm, 0), &f.from, 0)
	return f, p.Var(&f.from)
}

// rewind steps back to the form that holds just before the query's reached.
func (p *program) rewind(f *form) {
	q := &p.query
	p.If(ge(&f.from, &q.reached), func() {
		p.Repeat(forever, func(*uint64) {
			p.If(eq(&f.cell, 0), p.Abort)
			p.spend(1)
			b := cellOf[layout.Binding](p, &p.store, &f.cell)
			p.If(ge(&b.From, &q.reached), func() {
				p.Set(&f.cell, &b.Older)
				p.Continue()
			})
			p.Set(&f.from, &b.From)
			bpf.Copy(p.Builder, bpf.As[[len(b.Groups)]id.Group](&f.groups), &b.Groups)
			rest, tenures := &f.groups[len(b.Groups)], bpf.As[policy.Tenures](&f.tenures)
			p.If(eq(&b.Cells, 1), func() { p.Set(rest, 0) }, func() {
				bpf.Copy(p.Builder, bpf.As[layout.MoreGroups](rest), cellOf[layout.MoreGroups](p, &p.store, add(&f.cell, 1)))
			})
			p.If(eq(&b.Cells, 3), func() { bpf.Copy(p.Builder, tenures, cellOf[policy.Tenures](p, &p.store, add(&f.cell, 2))) }, func() {
				for i := range bpf.As[layout.Cell](tenures) {
					p.Set(&bpf.As[layout.Cell](tenures)[i], 0)
				}
			})
			p.Break()
		})
	})
}

// spend ends the verdict once its effort is over the limit.
func (p *program) spend(effort int) {
	q := &p.query
	p.Set(&q.effort, add(&q.effort, effort))
	p.ReturnIf(gt(&q.effort, &q.limit), packet.FlowLimit)
}

// extend lowers a side's version as far as own's rules allow the flow. It ends the verdict if the version before denies it.
func (p *program) extend(side, floor *uint64, rules layout.Key, own, peer *form, peerEnd *end, denial packet.Reason) {
	q := &p.query
	p.askAbout(peerEnd)
	bpf.Copy(p.Builder, &q.peer, peer)
	p.If(all(eq(&peerEnd.vm, 0), eq(&p.flow.masqueraded, 0)), p.joinLists)
	p.Loop(len(own.groups), func(i *uint64) {
		group := p.Var(bpf.Element(p.Builder, own.groups[:], i))
		p.If(either(eq(group, 0), le(&q.reached, floor), p.isToService()), p.Break)
		p.spend(groupEffort)
		p.setJoined(own, i, floor)
		p.search(&p.store, p.find(&p.store, or(rules, group))) // Within search, find would be one function too deep for Linux 6.1.
	})
	if rules == layout.EgressKey {
		p.searchDomains(own, floor)
	}
	p.If(gt(&q.reached, floor), func() { p.spend(roundEffort) }) // A search that was cut short denies nothing.
	p.ReturnIf(eq(&q.reached, side), denial)
	p.Set(side, &q.reached)
}

// setJoined gives the query the version from which an end has been in one of its groups, or the floor.
func (p *program) setJoined(own *form, i, floor *uint64) {
	q := &p.query
	p.Set(&q.joined, sub(&own.from, bpf.Element(p.Builder, own.tenures[:], i)))
	p.SetIf(lt(&q.joined, floor), &q.joined, floor)
}
