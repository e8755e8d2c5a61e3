package api

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"net/netip"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func (s *Server) explainRoutes() {
	route(s, op("explain", "GET "+tenantPath+"/explain", members, "Say whether a flow is allowed, and why"), s.explain)
}

func (s *Server) explain(ctx context.Context, in *struct {
	InTenant
	InPast
	From    string `query:"from" required:"true" doc:"The initiator: a VM or an IPv4 address."`
	To      string `query:"to" required:"true" doc:"The responder: a VM or an IPv4 address."`
	Traffic string `query:"traffic" required:"true" example:"tcp/443"`
}) (*reply[client.Explanation], error) {
	proto, port, bad := ruletext.ParseFlow(in.Traffic)
	if bad != nil {
		return nil, fail(client.CodeInvalid, "traffic", "%s", bad.Message)
	}
	q := question{tenant: callerOf(ctx).tenant, proto: proto, port: port, traffic: fold.Text(in.Traffic)}
	if in.At != "" {
		return s.explainAt(ctx, in.At, q, in.From, in.To)
	}
	var holdUp string
	var oldest id.Version
	out, err := view(ctx, s, func(st *state.State, c *caller) (out client.Explanation, err error) {
		q.st = st
		if q.from, err = c.findEnd(st, "from", in.From); err != nil {
			return out, err
		}
		if q.to, err = c.findEnd(st, "to", in.To); err != nil {
			return out, err
		}
		if !q.followFloating() {
			return out, fail(client.CodeInvalid, "from", "neither end is one of the tenant's VMs: name at least one")
		}
		out, holdUp = q.answer(s)
		oldest = min(st.Ledger().Oldest(c.tenant), st.Ledger().Version())
		return out, nil
	})
	if err == nil && holdUp != "" {
		c := callerOf(ctx)
		if progress := s.progressOf(c, c.tenant, oldest); progress != nil {
			holdUp += fmt.Sprintf("; version %d has reached %s", oldest, progress)
		}
		out.Body.Obstacles = append(out.Body.Obstacles, holdUp)
	}
	return out, err
}

// end is one end of a flow: one of the tenant's VMs, or a bare address.
type end struct {
	vm   *state.VM
	addr policy.Addr
	// masqueraded says that the end is a VM of this cloud, which shows only its host's address.
	masqueraded bool
}

// findEnd finds a VM by its id, name or address. Any other address stays bare, whoever has it.
func (c *caller) findEnd(st *state.State, field, ref string) (end, error) {
	if addr, err := netip.ParseAddr(strings.TrimSpace(ref)); err == nil && addr.Is4() {
		return end{vm: st.VMAt(c.tenant, policy.AddrFrom(addr)), addr: policy.AddrFrom(addr)}, nil
	}
	v := st.VM(c.tenant, vmRef(ref))
	if v == nil {
		return end{}, fail(client.CodeNotFound, field, "there is no VM %.80q: give a VM's name or id, or an IPv4 address", ref)
	}
	return end{vm: v, addr: v.Addr}, nil
}

func (e end) String() string {
	if e.vm != nil {
		return e.vm.Name
	}
	if e.masqueraded {
		return "a VM with no floating address"
	}
	return e.addr.String()
}

func (e end) groups() []id.Group {
	if e.vm != nil {
		return e.vm.Groups
	}
	return nil
}

func (e end) policyEnd() policy.End {
	if e.vm != nil {
		return policy.End{Addr: e.addr, VM: e.vm.ID}
	}
	return policy.End{Addr: e.addr}
}

type question struct {
	st       *state.State
	tenant   id.Tenant
	from, to end
	proto    policy.Proto
	port     uint16
	traffic  string
	// machines is, for a question about the past, what state.Machines gave then.
	machines iter.Seq[policy.Endpoint]
	via      policy.Addr // the floating address by which the one VM and the outside speak
	// arrival is the second flight of a call from one of the tenant's VMs to the floating address of one. The question is then the first.
	arrival *question
}

// owns reports whether the address is one of the tenant's floating ones.
func (q *question) owns(addr policy.Addr) bool {
	f := q.st.FindFloating(addr)
	return f != nil && f.Tenant == q.tenant
}

// followFloating puts VMs in place of their floating addresses.
// It reports whether either end is the tenant's.
func (q *question) followFloating() bool {
	if v := q.st.Holder(q.from.addr); v != nil && q.owns(q.from.addr) {
		if q.to.vm == nil {
			q.via = q.from.addr
		}
		q.from = end{vm: v, addr: v.Addr}
	}
	if v := q.st.Holder(q.to.addr); v != nil && q.owns(q.to.addr) {
		if q.from.vm == nil {
			q.via, q.to = q.to.addr, end{vm: v, addr: v.Addr}
		} else {
			q.arrival = q.secondFlight(v)
		}
	}
	if q.from.vm == nil && q.to.vm != nil && q.to.vm.Floating != 0 {
		q.from.masqueraded = len(q.st.PublicPools()) > 0 && q.st.IsNAT(q.from.addr)
	}
	return q.from.vm != nil || q.to.vm != nil || q.owns(q.from.addr) || q.owns(q.to.addr)
}

// judge gives the policy's verdict.
func (q *question) judge() (out client.Explanation) {
	out.Version = client.Version(q.st.Ledger().Version())
	if q.from.vm != nil && q.from.addr == q.to.addr {
		self := client.Side{VM: client.VMID(q.from.vm.ID.String()), Address: q.from.addr.String(), Allowed: true, Reason: "a VM's packets to itself never leave it, so no rule applies"}
		return client.Explanation{Allowed: true, InForce: true, Version: out.Version, Egress: self, Ingress: self}
	}
	if q.isQuery() {
		return q.explainQuery(out.Version)
	}
	out.Egress, out.Ingress = q.side(policy.Egress, q.from, q.to), q.side(policy.Ingress, q.to, q.from)
	if q.arrival != nil && out.Ingress.Allowed {
		q.judgeArrival(&out)
	}
	if out.Egress.Allowed && out.Ingress.Allowed && q.to.vm == nil && q.from.vm.Floating == 0 {
		q.masquerade(&out.Egress)
	}
	out.Allowed = out.Egress.Allowed && out.Ingress.Allowed
	return out
}

// masquerade adds what the host's NAT makes of a flow to the outside that the rules allow.
func (q *question) masquerade(egress *client.Side) {
	switch {
	case !nat.Carries(q.proto, q.port):
		egress.Allowed = false
		egress.Reason += fmt.Sprintf("; but %s needs a floating address for that, since its host's address carries only TCP, UDP and ping", q.from)
	case q.proto == policy.UDP:
		egress.Reason += "; a datagram that is too large for one packet of the host's network needs a floating address"
	}
}

// answer judges the flow by the newest version, and says how a rollout, if any, keeps the hosts from agreeing.
func (q *question) answer(s *Server) (out client.Explanation, holdUp string) {
	if out = q.judge(); out.InForce {
		return out, ""
	}
	holdUp = q.hinder(s, &out)
	if q.arrival != nil {
		holdUp = cmp.Or(holdUp, q.arrival.hinder(s, &out))
	}
	out.InForce = holdUp == "" && len(out.Obstacles) == 0
	q.noteRoute(&out)
	q.noteLimits(&out)
	return out, holdUp
}

// hinder adds the obstacles to one flight, and returns what its tenant's rollout does to it.
func (q *question) hinder(s *Server, out *client.Explanation) (holdUp string) {
	note := func(format string, args ...any) {
		if text := strings.TrimSuffix(fmt.Sprintf(format, args...), ": "); !slices.Contains(out.Obstacles, text) {
			out.Obstacles = append(out.Obstacles, text)
		}
	}
	table := func() *policy.Table { return q.st.Ledger().Table(q.tenant) } // it is built on demand, and a settled tenant needs none
	moving := func() bool { return q.via != 0 && table().Floating(cmp.Or(q.from.vm, q.to.vm).Addr) != q.via }
	switch {
	case !q.st.Enforced(q.tenant, 0):
		holdUp = "since a restore or an upgrade, hosts may still enforce other rules"
	case q.st.Settled(q.tenant):
	case out.Allowed && table().Judge(policy.Flow{From: q.from.policyEnd(), To: q.to.policyEnd(), Proto: q.proto, Port: q.port}) != policy.Allow:
		holdUp = "the grant stays shut until every host has applied the tenant's earlier revocations"
	case out.Allowed && moving():
		holdUp = "the floating address opens once every host has applied the tenant's earlier revocations"
	case moving():
		holdUp = "the floating address may still stand for the VM that had it before"
	case out.Allowed && (q.opening(q.from, out.Egress) || q.opening(q.to, out.Ingress)):
		holdUp = "a grant to these VMs or their groups is not yet enforced on every host, so the flow may still be dropped"
	case !out.Allowed && q.lately(table(), policy.Egress, q.from, q.to) && q.lately(table(), policy.Ingress, q.to, q.from):
		holdUp = "the revocation is not yet enforced on every host, so the flow may still pass"
	}
	if _, at := q.st.Ledger().Network(); (q.from.vm == nil || q.to.vm == nil) && q.st.Ledger().Oldest(id.Fleet) <= at {
		note("a change of the pools or of the open networks is not yet enforced on every host")
	}
	if out.Allowed {
		for _, e := range []end{q.from, q.to} {
			if e.vm == nil {
				continue
			}
			if host, _ := q.st.Host(e.vm.Host); wire.MayHaveShed(host.Faults, q.tenant) {
				out.Obstacles = append(out.Obstacles, fmt.Sprintf("the host of VM %s could not keep up with the tenant's changes, and denies its traffic until it has loaded them", e))
			}
			seen := q.st.Seen(e.vm, s.backend.Sighting)
			if status, reason := seen.Status, seen.Reason; status != state.StatusRunning {
				note("VM %s is %s: %s", e, status, reason)
			} else if reason == vm.AtFlowLimit && (e == q.to || q.to.vm == nil) {
				note("VM %s is %s, but %s", e, status, reason)
			}
		}
	}
	if out.Allowed && q.to.vm == nil && q.from.vm.Floating == 0 {
		if host, _ := q.st.Host(q.from.vm.Host); slices.ContainsFunc(host.Faults, func(fault string) bool { return strings.HasPrefix(fault, nat.Stopped) }) {
			note("VM %s has no floating address, and its host masquerades nothing until the operator mends what `palisade status` names", q.from)
		}
		if q.awaitsNAT() {
			note("VM %s has no floating address, and calls none until every host has learnt its own host's new address", q.from)
		}
	}
	noteExpiry(out, s.backend.Time())
	return holdUp
}

// noteRoute names what an allowed call from the outside needs if no floating address carries it.
// The cluster cannot see whether the operator has that route, and the hosts' verdict is in force either way.
func (q *question) noteRoute(out *client.Explanation) {
	if out.Allowed && q.from.vm == nil && q.to.vm.Floating == 0 {
		out.Obstacles = append(out.Obstacles, fmt.Sprintf("VM %s has no floating address, so the outside reaches it only if the operator's network has a route for %s to its host", q.to, q.to.addr))
	}
}

// opening reports whether an end's leave may rest on a grant that is not yet confirmed.
func (q *question) opening(e end, side client.Side) bool {
	confirmed := func(m client.Match) bool {
		return !q.st.Opening(q.tenant, q.st.Group(q.tenant, groupRef(m.Group)).Version)
	}
	return e.vm != nil && (q.st.Opening(q.tenant, e.vm.Version) || !slices.ContainsFunc(side.Matches, confirmed))
}

// side judges the flow by the rules of one end.
func (q *question) side(d policy.Direction, self, peer end) client.Side {
	out := client.Side{Address: self.addr.String()}
	if self.vm == nil {
		out.Allowed, out.Reason = q.outsider(d, self)
		return out
	}
	out.VM = client.VMID(self.vm.ID.String())
	if cut := describeQuarantines(q.st.Quarantines(self.vm)); len(cut) > 0 {
		out.Reason = fmt.Sprintf("%s is cut off by %s", self, cut[0])
		return out
	}
	if v := q.barred(d, self); v != policy.Allow {
		out.Reason = v.String()
		return out
	}
	if q.noteBlocks(&out, d, self, peer) {
		return out
	}
	var names, reasons, nearMisses []string
	for _, member := range self.vm.Groups {
		g := q.st.Group(q.tenant, state.GroupRef{ID: member})
		names = append(names, g.Name)
		for _, r := range g.Rules {
			switch {
			case r.Matches(d, q.proto, q.port, peer.addr, peer.groups()) && (!peer.masqueraded || r.AdmitsAnyone()):
				rule := describeRule(q.st, g, r)
				out.Matches = append(out.Matches, client.Match{Group: client.GroupID(g.ID.String()), GroupName: g.Name, Rule: rule})
				reason := fmt.Sprintf("%s is in %s, which allows %s", self, g.Name, ruletext.Format(rule))
				if r.Peer != 0 {
					reason += fmt.Sprintf(", and %s is in %s", peer, rule.PeerName)
				}
				reasons = append(reasons, reason)
			case r.Matches(d, q.proto, q.port, r.CIDR.Addr, []id.Group{r.Peer}) && len(nearMisses) < namedInProblem:
				nearMisses = append(nearMisses, fmt.Sprintf("%s allows %s, which does not include %s", g.Name, ruletext.Format(describeRule(q.st, g, r)), peer))
			}
		}
	}
	wanted := fmt.Sprintf("ingress %s from %s", q.traffic, peer)
	if d == policy.Egress {
		wanted = fmt.Sprintf("egress %s to %s", q.traffic, peer)
	}
	switch {
	case len(reasons) > 0:
		out.Allowed, out.Reason = true, reasons[0]
	case len(names) == 0:
		out.Reason = fmt.Sprintf("%s is in no group, so nothing allows %s", self, wanted)
	default:
		missing := fmt.Sprintf("no rule of %s's groups (%s) allows %s", self, strings.Join(names, ", "), wanted)
		out.Reason = strings.Join(append([]string{missing}, nearMisses...), "; ")
	}
	if peer.masqueraded && !out.Allowed {
		out.Reason += "; such a caller shows only its host's address, so it takes a rule for 0.0.0.0/0"
	}
	return out
}

// outsider judges an address that is not one of the tenant's VMs. A free pool
// address and another tenant's get the same answer.
func (q *question) outsider(d policy.Direction, self end) (allowed bool, reason string) {
	addr := self.addr
	switch v := q.st.Holder(addr); {
	case self.masqueraded && nat.Carries(q.proto, q.port):
		return true, "VMs with no floating address call from there, each by its own rules"
	case !q.owns(addr):
	case v == nil:
		return false, fmt.Sprintf("the floating address %s is attached to no VM", addr)
	case !q.isPublic(addr): // The question is about the time before that upgrade.
		return false, fmt.Sprintf("the floating address %s was for the outside alone", addr)
	}
	switch v := q.barred(d, self); v {
	case policy.Allow:
		if q.isPublic(addr) {
			return true, fmt.Sprintf("%s is in a floating pool, so the rest is up to the rules of whoever has it", addr)
		}
		return true, fmt.Sprintf("%s is outside the pools, so it needs no rule", addr)
	case policy.Unbound:
		return false, fmt.Sprintf("%s is a pool address that none of the tenant's VMs has, and no rule reaches those", addr)
	case policy.Closed:
		return false, fmt.Sprintf("%s is in a network that is closed to VMs, and no rule reaches it unless the operator opens that", addr)
	case policy.Reserved:
		return false, fmt.Sprintf("%s is the operator's, and no rule reaches it", addr)
	default:
		return false, fmt.Sprintf("no rule allows %s with %s: %s", q.traffic, addr, v)
	}
}

// barred is the filter's verdict, before it reads any rule, on one end's part in the flow.
func (q *question) barred(d policy.Direction, self end) policy.Verdict {
	someVM := policy.End{VM: 1}
	f := policy.Flow{From: someVM, To: self.policyEnd(), Proto: q.proto, Port: q.port}
	if d == policy.Egress {
		f.From, f.To = f.To, f.From
	}
	var fleet policy.Fleet
	if self.vm == nil {
		fleet.Pools = q.st.PoolPrefixes() // for a question about the past, those of its time
		fleet.Floating, fleet.Outside = q.st.PublicPools(), q.st.Outside()
		machines, portKnown := q.machines, false
		if machines == nil {
			machines = q.st.Machines
		}
		for m := range machines {
			// One machine that has the address, and one host that has the port, tell as much as thousands.
			if m.Addr == self.addr {
				fleet.Controllers = []policy.Addr{m.Addr}
			}
			if m.Port != 0 && m.Port == q.port && !portKnown {
				fleet.Route(policy.Route{Host: 1, Tunnel: m})
				portKnown = true
			}
		}
	}
	return fleet.Judge(f)
}

// lately reports whether some version that a host may still enforce could allow this end's side of the flow.
// It ignores when the facts lived, so it errs only towards a warning.
func (q *question) lately(table *policy.Table, d policy.Direction, self, peer end) bool {
	if self.vm == nil && !table.Bound(self.addr) {
		allowed, _ := q.outsider(d, self)
		return allowed || q.owns(self.addr) // it may just have been detached
	}
	return (self.vm == nil || q.barred(d, self) == policy.Allow) && !q.surelyBlocked(d, self, peer) &&
		table.MayAllow(d, self.addr, peer.addr, q.proto, q.port)
}
