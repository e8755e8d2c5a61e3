package workload

import "slices"

// flow is a connection from one VM to another's address. Either may since have
// been deleted.
type flow struct {
	from, to VMIx
	proto    uint8
	port     uint16
}

// allows tells whether the policy will allow f once the rule changes in flight
// are made.
func (w *World) allows(f flow) bool {
	from, to := &w.VMs[f.from], &w.VMs[f.to]
	return from.Tenant == to.Tenant && w.sideAllows(to, from, false, f) && w.sideAllows(from, to, true, f)
}

func (w *World) sideAllows(own, peer *VM, egress bool, f flow) bool {
	for _, g := range own.Groups() {
		for i := range w.Groups[g].rules {
			r := &w.Groups[g].rules[i]
			if r.Egress == egress && !r.leaving &&
				(r.Proto == Any || r.Proto == f.proto && r.Lo <= f.port && f.port <= r.Hi) && r.namesPeer(peer) {
				return true
			}
		}
	}
	return false
}

// findVM looks at a few VMs for one that fits.
func (p *Prober) findVM(among []VMIx, fits func(VMIx) bool) (VMIx, bool) {
	left := 24
	for v := range around(p.rng, among) {
		if fits(v) {
			return v, true
		}
		left--
		if left == 0 {
			break
		}
	}
	return None, false
}

// findEnd is findVM, but prefers the tenant's VMs on faulty hosts. A stale
// rule shows at the responder's host, and a stale binding at either end's.
func (p *Prober) findEnd(t TenantIx, among []VMIx, fits func(VMIx) bool) (VMIx, bool) {
	if exposed := p.exposed[t]; len(exposed) > 0 && p.rng.IntN(4) > 0 {
		if v, ok := p.findVM(exposed, fits); ok {
			return v, true
		}
	}
	return p.findVM(among, fits)
}

// through draws a flow that a rule of group g matches. own, the end that is in
// g, and peer, the other end, are drawn where they are None.
func (p *Prober) through(g GroupIx, r Rule, own, peer VMIx) (f flow, ok bool) {
	t := p.Groups[g].Tenant
	if own == None {
		if own, ok = p.findEnd(t, p.membersInReach(g), func(v VMIx) bool { return v != peer && p.VMs[v].in(g) }); !ok {
			return f, false
		}
	}
	if peer == None {
		among := p.VMsInReach(t)
		if r.Peer != None {
			among = p.membersInReach(r.Peer)
		}
		if peer, ok = p.findEnd(t, among, func(v VMIx) bool { return v != own && r.namesPeer(&p.VMs[v]) }); !ok {
			return f, false
		}
	}
	if !r.Egress {
		return flow{peer, own, r.Proto, p.port(r.Lo, r.Hi)}, true
	}
	// An egress rule matters only on a port that the other end takes.
	for _, theirs := range p.VMs[peer].Groups() {
		for in := range around(p.rng, p.Groups[theirs].rules) {
			if in.Egress || !in.namesPeer(&p.VMs[own]) {
				continue
			}
			if r.Proto == Any {
				return flow{own, peer, in.Proto, p.port(in.Lo, in.Hi)}, true
			}
			if lo, hi := max(r.Lo, in.Lo), min(r.Hi, in.Hi); in.Proto == r.Proto && lo <= hi {
				return flow{own, peer, in.Proto, p.port(lo, hi)}, true
			}
		}
	}
	return f, false
}

func (p *Prober) port(lo, hi uint16) uint16 { return lo + uint16(p.rng.IntN(int(hi-lo)+1)) }

// inGroup draws a flow that some rule of g matches, and tries for an allowed one.
func (p *Prober) inGroup(g GroupIx, own VMIx) (f flow, ok bool) {
	rules := p.Groups[g].rules
	for range min(4, len(rules)) {
		if next, found := p.through(g, pick(p.rng, rules).Rule, own, None); found {
			f, ok = next, true
			if p.allows(f) {
				break
			}
		}
	}
	return f, ok
}

// ofVM draws a flow with v at one end, and tries for an allowed one.
func (p *Prober) ofVM(v VMIx) (flow, bool) {
	groups := p.VMs[v].Groups()
	if len(groups) == 0 {
		return flow{}, false
	}
	return p.inGroup(pick(p.rng, groups), v)
}

func (p *Prober) anyVM() VMIx {
	if p.reach != nil && len(p.reach.all) > 0 {
		return pick(p.rng, p.reach.all)
	}
	if vms := p.Tenants[p.bySize.draw(p.rng)].VMs; len(vms) > 0 {
		return pick(p.rng, vms)
	}
	return VMIx(p.rng.IntN(p.Spec.Tenants.VMs))
}

// allowed draws a flow that the policy allows, unless such flows are very rare.
func (p *Prober) allowed() flow {
	for range 16 {
		if f, ok := p.ofVM(p.anyVM()); ok && p.allows(f) {
			return f
		}
	}
	return p.stray()
}

// stray draws a flow inside a tenant to a port that is most likely closed.
func (p *Prober) stray() flow {
	f := flow{p.anyVM(), p.anyVM(), drawProto(p.rng), p.port(firstPort, lastPort)}
	if v, ok := p.findVM(p.VMsInReach(p.VMs[f.to].Tenant), func(v VMIx) bool { return v != f.to }); ok {
		f.from = v
	}
	return f
}

// acrossWall draws a flow between any two VMs, nearly always of two tenants,
// to a port that a CIDR rule opens to the sender's address if there is one.
func (p *Prober) acrossWall() flow {
	f := flow{p.anyVM(), p.anyVM(), drawProto(p.rng), p.port(firstPort, lastPort)}
	for _, g := range p.VMs[f.to].Groups() {
		for r := range around(p.rng, p.Groups[g].rules) {
			if !r.Egress && r.Peer == None && r.namesPeer(&p.VMs[f.from]) {
				f.proto, f.port = r.Proto, p.port(r.Lo, r.Hi)
				return f
			}
		}
	}
	return f
}

// aim draws flows that c opens, closes or must leave open.
func (p *Prober) aim(c *Change) (flows []flow) {
	add := func(f flow, ok bool) {
		if ok {
			flows = append(flows, f)
		}
	}
	left := 2
	for e := range around(p.rng, c.Edits) {
		if e.Kind != RuleAdd && e.Kind != RuleRemove && !e.ofBlock() && !p.inReach(e.VM) {
			continue
		}
		switch e.Kind {
		case RuleAdd, RuleRemove, BlockAdd, BlockRemove:
			add(p.through(e.Group, e.Rule, None, None))
			add(p.through(e.Group, e.Rule, None, None))
			add(p.inGroup(e.Group, None))
		case MemberAdd, MemberRemove:
			add(p.inGroup(e.Group, e.VM))
			add(p.asPeer(e.Group, e.VM))
			add(p.ofVM(e.VM))
		default:
			add(p.ofVM(e.VM))
			add(p.ofVM(e.VM))
		}
		left--
		if left == 0 {
			break
		}
	}
	return flows
}

// asPeer draws a flow that v has through a rule whose peer is g.
func (p *Prober) asPeer(g GroupIx, v VMIx) (flow, bool) {
	for _, holder := range []GroupIx{g, pick(p.rng, p.Tenants[p.Groups[g].Tenant].Groups)} {
		rules := p.Groups[holder].rules
		if i := slices.IndexFunc(rules, func(r heldRule) bool { return r.Peer == g }); i >= 0 {
			return p.through(holder, rules[i].Rule, None, v)
		}
	}
	return flow{}, false
}
