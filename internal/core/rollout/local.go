package rollout

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// An edit of a group's ingress rules goes only to the hosts that have a member. A host that gets its first member
// is sent all those rules at that version, and one that loses its last is told to forget them once the floor has passed that.
// So it has acknowledged one copy before it is sent another, however fast a tenant's VMs come and go.

// narrowGroup is the most hosts of such a group. A wider one's edits go to all the tenant's hosts, so that a rack shares a copy.
// A group that the fleet's growth makes narrow may leave some hosts with rules that they never read.
func (l *Ledger) narrowGroup() int { return NarrowGroup(len(l.hosts)) }

// crossing is a host that has got its first member of a group, or whose last has left the window.
type crossing struct {
	group id.Group
	host  slot
	// narrowed says that the group ceased to be wide.
	narrowed bool
}

// count takes note of a presence that enters the window, or leaves it.
func (l *Ledger) count(w *window, p *presence, delta int32) {
	if p.empty() {
		return
	}
	for host := range p.vm.Hosts {
		h := l.hosts[host]
		l.prefetcher.readCounts(w, h, p)
		if !p.onlyGroups {
			l.hold(w, h, delta)
		}
		l.countMembers(w, h, p.vm.Groups, delta)
	}
}

func (l *Ledger) countMembers(w *window, h *Host, groups []id.Group, delta int32) {
	for _, g := range groups {
		if w.index.count(hostsOf(g), uint32(h.slot), delta) {
			l.crossings = append(l.crossings, crossing{g, h.slot, delta < 0 && w.index.size(hostsOf(g), l.narrowGroup()) == l.narrowGroup()})
		}
	}
}

// listHosts returns those of a group. The list is valid until the next call.
func (l *Ledger) listHosts(w *window, g id.Group) []slot {
	l.listed = appendSet(l.listed[:0], &w.index, hostsOf(g))
	return l.listed
}

// split encodes the ops, if any, that the window has just taken in, and uses up its crossings.
func (l *Ledger) split(w *window, ops []policy.Op) (common []byte, _ Local) {
	local := &l.drafted
	isIngress := func(op *policy.Op) bool {
		return (op.Kind == policy.AddRule || op.Kind == policy.RemoveRule) && op.Rule.Direction == policy.Ingress
	}
	common = policy.AppendChange(make([]byte, 0, usualChangeSize), l.version)
	for len(ops) > 0 {
		if !isIngress(&ops[0]) || w.index.size(hostsOf(ops[0].Group), l.narrowGroup()) > l.narrowGroup() {
			common, ops = policy.AppendOp(common, &ops[0]), ops[1:]
			continue
		}
		n := 1
		for n < len(ops) && isIngress(&ops[n]) && ops[n].Group == ops[0].Group {
			n++
		}
		local.add(l.version, l.listHosts(w, ops[0].Group), ops[:n]...)
		ops = ops[n:]
	}
	slices.SortFunc(l.crossings, func(a, b crossing) int { return cmp.Compare(a.group, b.group) })
	for rest := l.crossings; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].group == rest[0].group {
			n++
		}
		common, rest = l.resend(w, rest[:n], common, local), rest[n:]
	}
	l.crossings = l.crossings[:0]
	return common, local.finish()
}

// resend puts right the hosts that crossed one group's edge.
func (l *Ledger) resend(w *window, crossed []crossing, common []byte, local *localDraft) []byte {
	target := crossed[0].group
	forget := policy.Op{Kind: policy.ClearIngress, Group: target}
	var gained, lost []slot
	if slices.ContainsFunc(crossed, func(c crossing) bool { return c.narrowed }) {
		// Hosts with no member have rules from when it was wide, and would never hear of their removal.
		common, gained, crossed = policy.AppendOp(common, &forget), l.listHosts(w, target), nil
	}
	for _, c := range crossed {
		if w.index.has(hostsOf(target), uint32(c.host)) {
			gained = append(gained, c.host)
		} else {
			lost = append(lost, c.host)
		}
	}
	local.add(l.version, lost, forget)
	if len(gained) == 0 {
		return common
	}
	ops := policy.AppendChange(local.ops, l.version, forget)
	w.facts.Rules(target, policy.Ingress, func(r policy.Rule, deadline policy.Time) bool {
		ops = policy.AppendOp(ops, &policy.Op{Kind: policy.AddRule, Group: target, Rule: r, Expires: deadline})
		return true
	})
	local.extend(gained, ops)
	return common
}
