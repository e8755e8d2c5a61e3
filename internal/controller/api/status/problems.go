package status

import (
	"fmt"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/fleet"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/release"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// slowRollout is an age that no rollout among healthy hosts reaches.
const slowRollout = time.Second

// HaltRemedy is what the operator must do about a controller whose state is not the cluster's.
const HaltRemedy = `restart no other controller, and follow "A controller has halted" in log.md`

func controllerProblems(st *store.View, cluster consensus.Status, rollCall []consensus.Peer, quorum, commits bool) (problems []string) {
	if !quorum {
		problems = append(problems, fmt.Sprintf("controller %s has no quorum: it can change nothing, and cannot tell how the hosts are", view.ControllerName(st, cluster.ID)))
	} else if !commits {
		problems = append(problems, fmt.Sprintf("no write has committed within %v, though reads are answered", consensus.LagAllowed))
	}
	for _, c := range st.Controllers() {
		if c.Key != [32]byte{} { // a joiner clears it as its last step
			problems = append(problems, fmt.Sprintf("controller %s has yet to finish joining: start it, or remove it", c.Name))
		}
	}
	for _, m := range cluster.Members {
		if quorum && view.ControllerRecord(st, m.ID) == nil {
			problems = append(problems, fmt.Sprintf("controller %s has yet to record its addresses, so no machine can join through it: start it, or read its log", view.ControllerName(st, m.ID)))
		}
	}
	for _, p := range rollCall {
		switch name := view.ControllerName(st, p.ID); {
		case !p.Reachable:
			problems = append(problems, fmt.Sprintf("controller %s cannot be reached", name))
		case p.Halted != "":
			problems = append(problems, fmt.Sprintf("controller %s has halted, since %s; %s", name, p.Halted, HaltRemedy))
		case p.DiskStuck && (p.Behind > 0 || !commits):
			problems = append(problems, fmt.Sprintf("controller %s cannot write its log: check the disk of its data folder", name))
		case !p.Sure && slices.ContainsFunc(cluster.Members, func(m consensus.Member) bool { return m.ID == p.ID && m.Voter }):
			problems = append(problems, fmt.Sprintf("controller %s has restarted, and counts towards no majority until it has caught up", name))
		case p.Behind > 0:
			problems = append(problems, fmt.Sprintf("controller %s is over %v behind the log: check its disk, load and network", name, consensus.LagAllowed))
		}
	}
	return problems
}

// differenceProblems names the differences that no majority has settled by a halt.
func differenceProblems(st *store.View, self consensus.NodeID, differing []consensus.NodeID, rollCall []consensus.Peer) (problems []string) {
	works := func(member consensus.NodeID) bool {
		return slices.ContainsFunc(rollCall, func(p consensus.Peer) bool { return p.ID == member && p.Reachable && p.Halted == "" })
	}
	for _, other := range differing {
		if works(self) && works(other) {
			problems = append(problems, fmt.Sprintf(`controllers %s and %s hold different records: before you restart either, follow "Two controllers differ" in log.md`,
				view.ControllerName(st, self), view.ControllerName(st, other)))
		}
	}
	return problems
}

// linkProblems names the links that are down between controllers which the roll call has reached. It names any other itself.
func linkProblems(st *store.View, links []consensus.Links, rollCall []consensus.Peer) (problems []string) {
	reached := func(member consensus.NodeID) bool {
		return slices.ContainsFunc(rollCall, func(p consensus.Peer) bool { return p.ID == member && p.Reachable })
	}
	anyDown := slices.ContainsFunc(rollCall, func(p consensus.Peer) bool { return !p.Reachable }) // the others may be waiting for it
	for _, l := range links {
		if !reached(l.Of) {
			continue
		}
		if l.Unknown && !anyDown {
			problems = append(problems, fmt.Sprintf("controller %s did not say in time whether it reaches the other controllers: ask again", view.ControllerName(st, l.Of)))
		}
		for _, other := range l.Unreached {
			if reached(other) {
				problems = append(problems, fmt.Sprintf("controller %s cannot reach controller %s: check the network between them", view.ControllerName(st, l.Of), view.ControllerName(st, other)))
			}
		}
	}
	return problems
}

func hostProblems(st *store.View, overview rollout.Overview) (problems []string) {
	named := func(has func(rollout.HostStatus) bool) string {
		var names []string
		for _, h := range overview.Hosts {
			if has(h) {
				names = append(names, frame.HostName(st, h.Host))
			}
		}
		return view.FirstFew(names)
	}
	// An awaited host may still pass traffic, on a lease that the controllers know nothing of.
	awaited := func(h rollout.HostStatus) bool { return h.Awaited }
	cutOff := func(h rollout.HostStatus) bool {
		record, _ := st.Host(h.Host)
		return record.CutOff
	}
	suspended := func(h rollout.HostStatus) bool {
		record, _ := st.Host(h.Host)
		return record.Suspended
	}
	revoked := func(h rollout.HostStatus) bool {
		record, _ := st.Host(h.Host)
		return record.Revoked
	}
	joined := func(h rollout.HostStatus) bool {
		known := st.Ledger().Host(h.Host)
		return known != nil && len(known.Sessions) > 0
	}
	if st.Ledger().Held() && !slices.ContainsFunc(overview.Hosts, awaited) {
		problems = append(problems, fmt.Sprintf("nothing is confirmed and no address is handed out for up to %v more, while leases from before the restore or upgrade run out", timing.Lease))
	}
	if st.Ledger().Restoring() {
		problems = append(problems, "until the wait after the restore ends, a host passes no VM traffic if an address has left it since the backup, or it had no lease at the restore")
	}
	for _, kind := range []struct {
		problem string
		has     func(rollout.HostStatus) bool
	}{
		{
			"nothing is confirmed and no address is handed out until these hosts have joined since the restore or upgrade (check their power, " +
				"their network, and that their agents run release " + release.Number + ")",
			func(h rollout.HostStatus) bool { return h.Awaited && !joined(h) && !suspended(h) && !revoked(h) },
		},
		{
			"nothing is confirmed until these revoked hosts are powered off and declared off",
			func(h rollout.HostStatus) bool { return h.Awaited && !joined(h) && revoked(h) },
		},
		{
			"nothing is confirmed while these witnesses from before the restore or upgrade, which have joined from other addresses, may still run at their old ones " +
				"(stop their agents, declare them off, and start them again)",
			func(h rollout.HostStatus) bool { return h.Awaited && joined(h) },
		},
		{
			"nothing is confirmed until these suspended hosts are resumed, or revoked and declared off, and meanwhile they enforce what they had before the restore",
			func(h rollout.HostStatus) bool { return h.Awaited && suspended(h) },
		},
		{"quiet hosts", func(h rollout.HostStatus) bool { return h.State == rollout.HostQuiet }},
		{"hosts that have not lately said that they hold a lease", func(h rollout.HostStatus) bool { return h.State == rollout.HostUnknown && !h.Awaited }},
		{"fenced hosts, whose leases are being waited out", func(h rollout.HostStatus) bool { return h.State == rollout.HostFenced }},
		{
			"hosts that have joined again, and whose earlier leases hold changes up until they have been waited out",
			func(h rollout.HostStatus) bool {
				known := st.Ledger().Host(h.Host)
				return known != nil && known.Live() != nil && len(known.Sessions) > 1
			},
		},
		{"hosts with no lease, whose VMs pass no traffic", func(h rollout.HostStatus) bool { return h.State == rollout.HostDown && !h.Awaited }},
		{
			"hosts that cannot pull directly from any controller, and so are given no new VM (check their agents' logs, and that they reach the controllers by TCP and UDP)",
			func(h rollout.HostStatus) bool { return h.State == rollout.HostLeased && cutOff(h) },
		},
		{
			"hosts that have yet to load a tenant's policy, and deny its traffic meanwhile",
			func(h rollout.HostStatus) bool { return h.State == rollout.HostLeased && h.Unloaded && !cutOff(h) },
		},
		{"hosts that two machines claim to be (revoke them, and enrol each machine afresh)", func(h rollout.HostStatus) bool { return h.Cloned }},
	} {
		if names := named(kind.has); names != "" {
			problems = append(problems, kind.problem+": "+names)
		}
	}
	problems = append(problems, fleet.NetworkProblems(st)...)
	if clashes := st.AddressClashes(); len(clashes) > 0 {
		problems = append(problems, "addresses that a tenant and a machine both have (move the machine, or delete the VM or release the address): "+view.FirstFew(clashes))
	}
	if len(overview.SilentWitnesses) > 0 {
		var names []string
		for _, h := range overview.SilentWitnesses {
			names = append(names, frame.HostName(st, h))
		}
		problems = append(problems, "too few witnesses answer, so a dead host cannot be waited out: check the power, agents and network of "+view.FirstFew(names))
	}
	return problems
}

// certificateWarning is how long before its end a certificate is a problem. A host renews it with eleven months to spare.
const certificateWarning = 60 * 24 * time.Hour

// certificateProblems matter although such a host keeps its lease, since it cannot join again after a reboot.
func certificateProblems(st *store.View, overview rollout.Overview, now time.Time) (problems []string) {
	var expired, expiring []string
	for _, status := range overview.Hosts {
		h, _ := st.Host(status.Host)
		if h.CertificateEnds == 0 || h.Revoked || status.State == rollout.HostOff {
			continue
		}
		switch ends := h.CertificateEnds.Time(); {
		case now.After(ends):
			expired = append(expired, h.Name)
		case ends.Sub(now) < certificateWarning:
			expiring = append(expiring, fmt.Sprintf("%s (on %s)", h.Name, ends.Format(time.DateOnly)))
		}
	}
	if expired != nil {
		problems = append(problems, "hosts whose certificates have expired, so that they cannot join again (revoke each, and enrol it again): "+view.FirstFew(expired))
	}
	if expiring != nil {
		problems = append(problems, "hosts that have failed to renew their certificates, which expire soon (read their agents' logs): "+view.FirstFew(expiring))
	}
	return problems
}

// downVMProblems names the VMs that should run on hosts that are declared off. Without any, such a host is no problem.
func downVMProblems(st *store.View, overview rollout.Overview) (problems []string) {
	others := 0
	for _, status := range overview.Hosts {
		if status.State != rollout.HostOff {
			continue
		}
		h, _ := st.Host(status.Host)
		var names []string
		for _, v := range st.HostVMs(h.ID, "", h.VMs).Items {
			if t, _ := st.Tenant(v.Tenant); !v.Stopped {
				names = append(names, t.Name+"/"+v.Name)
			}
		}
		if len(problems) == view.NamedInProblem {
			others += len(names)
		} else if len(names) > 0 {
			problems = append(problems, fmt.Sprintf("VMs that are down, since host %s is declared off (start it, or drain it): %s", h.Name, view.FirstFew(names)))
		}
	}
	if others > 0 {
		problems = append(problems, fmt.Sprintf("VMs that are down on further hosts that are declared off: %d", others))
	}
	return problems
}

func rolloutProblems(status *client.Status) (problems []string) {
	for _, r := range status.Rollouts[:min(len(status.Rollouts), view.NamedInProblem)] {
		if r.AgeMS >= slowRollout.Milliseconds() {
			problems = append(problems, fmt.Sprintf("version %d of %s has waited %.1f s: %s", r.Version, r.Name, float64(r.AgeMS)/1000, &r.Progress))
		}
	}
	if a := status.Addresses; a.Total > 0 && a.Free+a.Waiting == 0 {
		problems = append(problems, "every address is taken, so no VM can be created: add a pool")
	}
	return problems
}
