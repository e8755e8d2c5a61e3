package explain

import (
	"fmt"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// This file words what the policy says of a flow. It serves questions about the present and the past alike.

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
	q.noteLookup(&out.Egress)
	if q.arrival != nil && out.Ingress.Allowed {
		q.judgeArrival(&out)
	}
	if out.Egress.Allowed && out.Ingress.Allowed && q.to.vm == nil && q.from.vm.Floating == 0 && !q.toService() {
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

// side judges the flow by the rules of one end.
func (q *question) side(d policy.Direction, self, peer end) client.Side {
	out := client.Side{Address: self.addr.String()}
	if self.name != "" {
		out.Address = self.String()
	}
	if self.vm == nil {
		out.Allowed, out.Reason = q.outsider(d, self)
		return out
	}
	out.VM = client.VMID(self.vm.ID.String())
	if cut := view.QuarantinesOf(q.st, self.vm); len(cut) > 0 {
		out.Reason = fmt.Sprintf("%s is cut off by %s", self, cut[0])
		return out
	}
	if v := q.barred(d, self); v != policy.Allow {
		out.Reason = v.String()
		return out
	}
	if !q.noteBlocks(&out, d, self, peer) {
		q.matchRules(&out, d, self, peer)
	}
	return out
}

// matchRules names the rules of a VM's groups that allow its side of the flow, or else those that nearly do.
func (q *question) matchRules(out *client.Side, d policy.Direction, self, peer end) {
	var names, nearMisses []string
	var reason string
	peerGroups := q.groupsOf(peer)
	for _, member := range self.vm.Groups {
		g := q.st.Group(q.tenant, model.GroupRef{ID: member})
		names = append(names, g.Name)
		for _, r := range g.Rules {
			switch {
			case q.covers(&r, d, peer, peerGroups):
				rule := view.Rule(q.st, g, r)
				out.Matches = append(out.Matches, client.Match{Group: client.GroupID(g.ID.String()), GroupName: g.Name, Rule: rule})
				if reason != "" {
					continue
				}
				reason = fmt.Sprintf("%s is in %s, which allows %s", self, g.Name, ruletext.Format(rule))
				if r.Peer != 0 && rule.PeerDNS == "" && rule.PeerService == "" {
					reason += ", and " + q.membership(peer, r.Peer)
				}
			case q.toService():
			case peer.name != "" && q.st.FindDomain(r.Peer) == nil: // Its addresses are not known.
			case r.Matches(d, q.proto, q.port, r.CIDR.Addr, []id.Group{r.Peer}) && len(nearMisses) < view.NamedInProblem:
				nearMisses = append(nearMisses, fmt.Sprintf("%s allows %s, which does not include %s", g.Name, ruletext.Format(view.Rule(q.st, g, r)), peer)+q.whyUnlisted(peer, r.Peer)+q.whyUnnamed(peer, r.Peer))
			}
		}
	}
	wanted := fmt.Sprintf("ingress %s from %s", q.traffic, peer)
	if d == policy.Egress {
		wanted = fmt.Sprintf("egress %s to %s", q.traffic, peer)
	}
	if q.toService() {
		wanted = fmt.Sprintf("egress %s to %s", q.traffic, domain.API)
	}
	switch {
	case reason != "":
		out.Allowed, out.Reason = true, reason
	case len(names) == 0:
		out.Reason = fmt.Sprintf("%s is in no group, so nothing allows %s", self, wanted)
	default:
		missing := fmt.Sprintf("no rule of %s's groups (%s) allows %s", self, strings.Join(names, ", "), wanted)
		out.Reason = strings.Join(append([]string{missing}, nearMisses...), "; ")
	}
	if peer.name != "" && !out.Allowed {
		out.Reason += "; for the rules that name addresses, ask about one of its addresses"
	}
	if peer.masqueraded && !out.Allowed {
		out.Reason += "; such a caller shows only its host's address, so it takes a rule for 0.0.0.0/0"
	}
}

// outsider judges an address that is not one of the tenant's VMs. A free pool
// address and another tenant's get the same answer.
func (q *question) outsider(d policy.Direction, self end) (allowed bool, reason string) {
	if q.toService() {
		return true, q.describeService()
	}
	if self.name != "" {
		return true, fmt.Sprintf("%s is outside, so it needs no rule; an address of it that is closed or blocked stays so", self)
	}
	addr := self.addr
	switch v := q.st.Holder(addr); {
	case q.inRange(addr):
		return false, fmt.Sprintf("%s is in one of the tenant's ranges, so it is never the outside, and none of the tenant's VMs has it", addr)
	case d == policy.Egress && q.to.vm != nil && q.to.vm.Ranged && q.to.vm.Floating == 0:
		return false, fmt.Sprintf("%s has its address in one of the tenant's ranges, so the outside reaches it only by a floating address, and it has none", q.to)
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
	if q.toService() {
		return policy.Allow
	}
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
