package explain

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// This file words what may keep the hosts from acting on the policy's verdict now.

// answer judges the flow by the newest version, and says how a rollout, if any, keeps the hosts from agreeing.
func (q *question) answer(s *frame.Server) (out client.Explanation, holdUp string) {
	if out = q.judge(); out.InForce {
		return out, ""
	}
	holdUp = q.hinder(s, &out)
	if q.arrival != nil {
		holdUp = cmp.Or(holdUp, q.arrival.hinder(s, &out))
	}
	out.InForce = holdUp == "" && len(out.Obstacles) == 0
	if !q.toService() {
		q.noteRoute(&out)
		q.noteLimits(&out)
	}
	return out, holdUp
}

// hinder adds the obstacles to one flight, and returns what its tenant's rollout does to it.
func (q *question) hinder(s *frame.Server, out *client.Explanation) (holdUp string) {
	if _, at := q.st.Ledger().Network(); (q.from.vm == nil || q.to.vm == nil) && q.st.Ledger().Oldest(id.Fleet) <= at {
		noteObstacle(out, "a change of the pools or of the open networks is not yet enforced on every host")
	}
	for _, e := range []end{q.from, q.to} {
		if out.Allowed && e.vm != nil {
			q.noteVM(out, e, q.st.Seen(e.vm, s.Backend.Sightings()))
		}
	}
	if out.Allowed && q.to.vm == nil && q.from.vm.Floating == 0 && !q.toService() {
		q.noteNAT(out)
	}
	if q.st.Clock().Stopped != 0 {
		noteStoppedClock(out)
	} else {
		noteExpiry(out, s.Date())
	}
	return q.holdUp(out)
}

func noteObstacle(out *client.Explanation, format string, args ...any) {
	if text := strings.TrimSuffix(fmt.Sprintf(format, args...), ": "); !slices.Contains(out.Obstacles, text) {
		out.Obstacles = append(out.Obstacles, text)
	}
}

// noteVM names what keeps one end's VM from taking part in an allowed flow.
func (q *question) noteVM(out *client.Explanation, e end, seen model.Seen) {
	if host, _ := q.st.Host(e.vm.Host); wire.MayHaveShed(host.Faults, q.tenant) {
		noteObstacle(out, "the host of VM %s could not keep up with the tenant's changes, and denies its traffic until it has loaded them", e)
	}
	if seen.Status != model.StatusRunning {
		noteObstacle(out, "VM %s is %s: %s", e, seen.Status, seen.Reason)
	} else if seen.Signs.Has(vm.AtFlowLimit) && (e.addr == q.to.addr || q.to.vm == nil) {
		noteObstacle(out, "VM %s is %s, but %s", e, seen.Status, vm.AtFlowLimit)
	}
}

// noteNAT names what keeps the caller's host from masquerading an allowed flow.
func (q *question) noteNAT(out *client.Explanation) {
	host, _ := q.st.Host(q.from.vm.Host)
	if slices.ContainsFunc(host.Faults, func(fault string) bool { return strings.HasPrefix(fault, nat.Stopped) }) {
		noteObstacle(out, "VM %s has no floating address, and its host masquerades nothing until the operator mends what `palisade status` names", q.from)
	}
	if q.awaitsNAT() {
		noteObstacle(out, "VM %s has no floating address, and calls none until every host has learnt its own host's new address", q.from)
	}
}

// holdUp says how a rollout keeps the hosts from agreeing with a verdict. It is empty if none does.
func (q *question) holdUp(out *client.Explanation) string {
	table := func() *policy.Table { return q.st.Ledger().Table(q.tenant) } // it is built on demand, and a settled tenant needs none
	moving := func() bool { return q.via != 0 && table().Floating(cmp.Or(q.from.vm, q.to.vm).Addr) != q.via }
	switch {
	case !q.st.Enforced(q.tenant, 0):
		return "since a restore or an upgrade, hosts may still enforce other rules"
	case q.st.Settled(q.tenant):
	case out.Allowed && table().Judge(policy.Flow{From: q.from.policyEnd(), To: q.to.policyEnd(), Proto: q.proto, Port: q.port, Naming: policy.Naming{Answers: told(q.to.covering)}}) != policy.Allow:
		return "the grant stays shut until every host has applied the tenant's earlier revocations"
	case out.Allowed && moving():
		return "the floating address opens once every host has applied the tenant's earlier revocations"
	case moving():
		return "the floating address may still stand for the VM that had it before"
	case out.Allowed && (q.opening(q.from, out.Egress) || q.opening(q.to, out.Ingress)):
		return "a grant to these VMs or their groups is not yet enforced on every host, so the flow may still be dropped"
	case !out.Allowed && q.lately(table(), policy.Egress, q.from, q.to) && q.lately(table(), policy.Ingress, q.to, q.from):
		return "the revocation is not yet enforced on every host, so the flow may still pass"
	}
	return ""
}

// noteRoute names the route that an allowed flow with the outside lacks, or needs if no floating address carries it.
// The cluster cannot see whether the operator has that route, and the hosts' verdict is in force either way.
func (q *question) noteRoute(out *client.Explanation) {
	if inside := cmp.Or(q.from.vm, q.to.vm); out.Allowed && (q.from.vm == nil || q.to.vm == nil) {
		if host, _ := q.st.Host(inside.Host); host.Kind == vm.Processes {
			noteObstacle(out, "VM %s is a simulated process, so nothing routes between it and the outside or any floating address; `palisade up --filter kernel` routes floating addresses", inside.Name)
			return
		}
	}
	if out.Allowed && q.from.vm == nil && q.to.vm.Floating == 0 {
		out.Obstacles = append(out.Obstacles, fmt.Sprintf("VM %s has no floating address, so the outside reaches it only if the operator's network has a route for %s to its host", q.to, q.to.addr))
	}
}

// opening reports whether an end's leave may rest on a grant that is not yet confirmed.
func (q *question) opening(e end, side client.Side) bool {
	confirmed := func(m client.Match) bool {
		return !q.st.Opening(q.tenant, q.st.Group(q.tenant, view.GroupRef(m.Group)).Version) && !q.listOpening(m.Rule)
	}
	return e.vm != nil && (q.st.Opening(q.tenant, e.vm.Version) || !slices.ContainsFunc(side.Matches, confirmed))
}

// lately reports whether some version that a host may still enforce could allow this end's side of the flow.
// It ignores when the facts lived, so it errs only towards a warning.
func (q *question) lately(table *policy.Table, d policy.Direction, self, peer end) bool {
	if self.vm == nil && !table.Bound(self.addr) {
		allowed, _ := q.outsider(d, self)
		return allowed || q.owns(self.addr) // it may just have been detached
	}
	return (self.vm == nil || q.barred(d, self) == policy.Allow) && !q.surelyBlocked(d, self, peer) &&
		table.MayAllow(d, self.addr, peer.addr, q.proto, q.port, q.coveringOf(peer)...)
}
