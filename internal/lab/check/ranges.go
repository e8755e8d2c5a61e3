package check

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

func holds(ranges []*record.Rule, a record.Addr) bool {
	return slices.ContainsFunc(ranges, func(r *record.Rule) bool { return r.CIDR.Contains(a) })
}

// againstRanges reports whether the tenant's ranges deny a flow's packet at a step, and whether they hide the resolver that it asks.
// No address in one is the outside, and no packet from the outside goes straight to one. What goes to a NAT address instead can only answer.
func (v *view) againstRanges(f *flow, k step) (denied, hidesResolver bool, next step) {
	ranges, next := v.rules(record.Ranges, k)
	p := v.packet
	if len(ranges) == 0 && !p.ToNAT {
		return false, false, next
	}
	if p.Asks != 0 && p.isFrom(f.initiator) {
		return false, holds(ranges, f.responder.addr), next
	}
	isOutside := func(e end) bool { return e.vm == 0 && holds(ranges, e.addr) }
	straight := p.From == 0 && p.Floating == 0 && !p.ToNAT && holds(ranges, p.Dst)
	return straight || p.ToNAT && f.initiator.vm == 0 || isOutside(f.initiator) || isOutside(f.responder), false, next
}

// space is the tenant within which a binding's address must have one owner, or zero if that holds for the whole cloud.
func (b binding) space() record.Tenant {
	if l := b.tenant.groups[record.Ranges]; l != nil {
		if ranges, _ := l.at(b.created); holds(ranges, b.Addr) {
			return b.tenant.id
		}
	}
	return 0
}

// checkSuccession is checkHandover within a range. It claims no barrier, since the next VM's address opens only with its own change.
func (c *checker) checkSuccession(old, next binding) {
	t := old.tenant
	c.result.AddressesReusedInRanges++
	deleted := t.firstWhere(old.VM, func(v *vmState) bool { return v.deleted })
	if deleted > next.created && !slices.ContainsFunc(t.vms[old.VM].doubts, func(d doubt) bool { return d.edit.Op == record.DeleteVM }) {
		c.report(CleanReuse, t.id, c.rec.Start, "address %v went to VM %d before VM %d was deleted", old.Addr, next.VM, old.VM)
	}
}
