package flow

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A flood of costly verdicts would take the CPUs that carry other tenants' packets. So a VM pays for the effort beyond
// what is free, at about ten times its cost, and gets only cheap verdicts while it owes too much.
const (
	freeEffort  = 1 << 14
	EffortPrice = 64 * time.Nanosecond
	MostOwed    = 100 * time.Millisecond
)

// judge gives policy.TooCostly if the VM has had its share. That drops the packet, and must decide nothing else.
func (r *Room) judge(p *Passage, k key, naming policy.Naming) policy.Verdict {
	f := k.flowWith(r.VM)
	f.Naming = naming
	if k.way == inbound && p.Floating != 0 {
		f.Masqueraded = p.Policy.Fleet.Masquerades(&f, k.caller)
	}
	limit := policy.MaxEffort
	if r.paidAt > p.Now+MostOwed {
		limit = freeEffort
	}
	first := r.allowed.upTo(p.Policy.Table(r.Tenant), f)
	v, effort := p.Policy.JudgeSince(first, r.Tenant, f, limit)
	if effort > freeEffort && limit > freeEffort {
		r.paidAt = max(r.paidAt, p.Now) + time.Duration(effort-freeEffort)*EffortPrice
	}
	if v == policy.Allow && (first != 0 || effort > notedEffort) {
		r.allowed.note(p.Policy.Table(r.Tenant), f, p.Policy.HeadOf(r.Tenant), r.Size)
	}
	return v
}
