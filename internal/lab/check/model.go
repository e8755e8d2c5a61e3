package check

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// end is one end of a flow. A zero vm is the outside, and a zero host is any host.
type end struct {
	vm       record.VM
	addr     record.Addr
	host     record.Host
	floating record.Addr // unless zero, the VM must have it
	// masqueraded counts only for the outside.
	masqueraded bool
}

type flow struct {
	initiator, responder end
	proto                record.Proto
	port                 uint16
}

// view reads a history, taking every unanswered change that was sent by now in
// one light. The hopeful view has their grants and not their revocations, so it
// allows all that the truth allows. The other view allows nothing else.
type view struct {
	*history
	pools []record.Prefix
	// The packet's flight lies between these.
	began, now record.Time
	hopeful    bool
	refuted    map[*record.Edit]step
	firewall   *firewall
	packet     *flight
}

func (w *firewall) view(f *flight, hopeful bool) view {
	return view{&w.history, w.rec.Pools, f.start, f.end, hopeful, w.refuted, w, f}
}

func (v *view) vm(id record.VM, k step) (vmState, step) {
	l := v.vms[id]
	if l == nil {
		return vmState{}, never
	}
	state, next := l.at(k)
	for _, d := range l.doubts {
		switch op := d.edit.Op; {
		case !v.doubts(d, k, &next):
		case op == record.MoveVM && v.hopeful:
			state.host = 0
		case op == record.MoveVM:
			state.deleted = true
		case op == record.CreateVM && v.hopeful:
			state.created, state.addr, state.host = true, d.edit.Addr, 0
		case v.hopeful == (op == record.CreateVM || op == record.AddMember):
			state = editVM(state, d.edit)
		}
	}
	return state, next
}

func (v *view) rules(id record.Group, k step) ([]*record.Rule, step) {
	l := v.groups[id]
	if l == nil {
		return nil, never
	}
	rules, next := l.at(k)
	for _, d := range l.doubts {
		if v.doubts(d, k, &next) && v.hopeful == d.edit.Opens() {
			rules = editRules(rules, d.edit)
		}
	}
	return rules, next
}

// resolve reports whether the end is what it claims to be at a step, and in no quarantine, with its groups.
func (v *view) resolve(e end, k step) (groups []record.Group, genuine bool, next step) {
	if e.vm == 0 {
		return nil, !slices.ContainsFunc(v.pools, func(p record.Prefix) bool { return p.Contains(e.addr) }), never
	}
	state, next := v.vm(e.vm, k)
	whole, wholeNext := v.vm(0, k)
	genuine = state.exists() && (state.addr == e.addr || state.addr == 0) && (state.host == e.host || state.second == e.host || state.host == 0 || e.host == 0) &&
		(state.floating == e.floating || e.floating == 0) && !state.cutOff && !whole.cutOff
	return state.groups, genuine, min(next, wholeNext)
}

// allows is the meaning of policy. The answer holds for every step before next.
func (v *view) allows(f *flow, k step) (allowed bool, next step) {
	got, next := v.leave(f, k)
	return got == byRule || got == byExpiredRule && v.hopeful && v.takenOver(f, next), next
}

func (v *view) leave(f *flow, k step) (got leave, next step) {
	from, fromGenuine, fromNext := v.resolve(f.initiator, k)
	to, toGenuine, toNext := v.resolve(f.responder, k)
	denied, hidesResolver, rangesNext := v.againstRanges(f, k)
	next = min(fromNext, toNext, rangesNext)
	if !fromGenuine || !toGenuine || denied {
		return noLeave, next
	}
	side := func(groups []record.Group, egress bool, peer end, peerGroups []record.Group) (best leave) {
		for _, g := range groups {
			rules, changes := v.rules(g, k)
			next = min(next, changes)
			for _, r := range rules {
				if r.Egress != egress || !covers(r, f) && !r.PeerGroup.IsDomain() {
					continue
				}
				named := names(r, peer, peerGroups)
				switch {
				case r.PeerGroup.IsDomain():
					named = v.byName(r, f)
				case hidesResolver:
					named = r.PeerGroup == 0 && r.CIDR.Bits == 0
				case r.PeerGroup.IsList():
					named, changes = v.listed(r.PeerGroup, peer, k)
					next = min(next, changes)
				}
				if named {
					best = max(best, v.leaveBy(r))
				}
				if best == byRule {
					return best
				}
			}
		}
		return best
	}
	got = byRule
	if f.initiator.vm != 0 {
		got = side(from, true, f.responder, to)
	}
	if f.responder.vm != 0 && got != noLeave {
		got = min(got, side(to, false, f.initiator, from))
	}
	blocks, changes := v.rules(record.Blocks, k)
	if slices.ContainsFunc(blocks, f.deniedBy) {
		got = noLeave
	}
	return got, min(next, changes)
}

func covers(r *record.Rule, f *flow) bool {
	return r.Proto == record.AnyProto || r.Proto == f.proto && r.Low <= f.port && f.port <= r.High
}

func names(r *record.Rule, peer end, peerGroups []record.Group) bool {
	if r.PeerGroup != 0 {
		return slices.Contains(peerGroups, r.PeerGroup)
	}
	return r.CIDR.Contains(peer.addr) && (!peer.masqueraded || !r.Egress && r.CIDR.Bits == 0)
}

// first returns the first step in [from, to] with the wanted verdict, or never.
func (v *view) first(f *flow, want bool, from, to step) step {
	for from <= to {
		allowed, next := v.allows(f, from)
		if allowed == want {
			return from
		}
		from = next
	}
	return never
}

// deniedBy reports whether a block matches the flow at either of its VMs.
func (f *flow) deniedBy(block *record.Rule) bool {
	return covers(block, f) && (f.initiator.vm != 0 && (block.Both || block.Egress) && block.CIDR.Contains(f.responder.addr) ||
		f.responder.vm != 0 && (block.Both || !block.Egress) && block.CIDR.Contains(f.initiator.addr))
}
