package explain

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

const (
	mostFlows = 1000
	// flowsPatience is how long a listing waits for a host, before it names it as a gap.
	flowsPatience = 3 * time.Second
	// recentRefusals is how long a refusal is listed.
	recentRefusals = time.Hour
	// judgingTime bounds the search for the flows' rules, which takes one of the turns for reads.
	judgingTime = 250 * time.Millisecond
)

// A flowListing is one request for a VM's flows.
type flowListing struct {
	st       *store.View
	vm       *model.VM
	operator bool
	query    vm.FlowsQuery
	// hosts are those to ask, with the VM's own first.
	hosts []id.Host
	out   client.Flows
	// ruleless are in the listing's order, so the oldest is last.
	ruleless []ruleless
}

func (s routes) flows(ctx context.Context, in *struct {
	frame.InTenant
	view.InVM
	Peer  string `query:"peer" doc:"Only the flows with this VM or IPv4 address."`
	Limit int    `query:"limit" default:"100" doc:"The most in each list, up to 1,000."`
}) (*frame.Reply[client.Flows], error) {
	if in.Limit < 1 || in.Limit > mostFlows {
		return nil, frame.Fail(client.CodeInvalid, "limit", "the limit is from 1 to %d, and not %d", mostFlows, in.Limit)
	}
	planned, err := frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (*flowListing, error) {
		return planListing(c, st, in.VM, in.Peer, in.Limit)
	})
	if err != nil {
		return nil, err
	}
	var found vm.Flows
	var silent []id.Host
	l, now := planned.Body, s.Now()
	// An older refusal with the VM's address is of whichever VM had that before.
	l.query.Since = min(recentRefusals, now.Sub(l.vm.Created))
	err = s.AskHosts(ctx, l.hosts, vm.Call{Flows: &l.query}, flowsPatience, func(h id.Host, a vm.Answer, err error) {
		if err != nil || a.Flows == nil {
			silent = append(silent, h)
			return
		}
		// A host gives ages as of its answer, which may have waited for its turn.
		waited := s.Now().Sub(now)
		for i := range a.Flows.Refusals {
			a.Flows.Refusals[i].Age -= waited
		}
		found.Add(a.Flows, in.Limit)
	})
	if err != nil {
		return nil, err
	}
	if !found.Here && !slices.Contains(silent, l.vm.Host) {
		return nil, hasNoFlows(l.vm)
	}
	// The state is read again, since a flow may rest on a VM or a rule that came while the hosts were asked.
	out, err := frame.Show(ctx, s.Server, func(st *store.View, _ *frame.Caller) (client.Flows, error) {
		if v := st.FindVM(l.vm.ID); v != nil {
			l.st, l.vm = st, v
		}
		l.describeConnections(&found)
		l.describeRefusals(&found, now)
		l.noteSilent(silent)
		return l.out, nil
	})
	if err == nil {
		s.blameQuarantines(ctx, l)
		out.Body = l.out
	}
	return out, err
}

func planListing(c *frame.Caller, st *store.View, ref client.VMID, peerRef string, limit int) (*flowListing, error) {
	v, err := view.FindVM(c, st, ref)
	if err != nil {
		return nil, err
	}
	if err := c.MustHandle(v); err != nil {
		return nil, err
	}
	if status, _ := st.Status(v); status == model.StatusStopped {
		return nil, hasNoFlows(v)
	}
	l := &flowListing{st: st, vm: v, operator: c.IsOperator(), hosts: []id.Host{v.Host}}
	l.query = vm.FlowsQuery{Tenant: v.Tenant, VM: policy.End{Addr: v.Addr, VM: v.ID}, Limit: limit}
	l.out = client.Flows{Connections: []client.Connection{}, Refusals: []client.RefusedPacket{}, Gaps: []string{}}
	if peerRef != "" {
		peer, err := findAddressed(c, st, "peer", peerRef)
		if err == nil && peer.addr == 0 {
			err = frame.Fail(client.CodeInvalid, "peer", "0.0.0.0 is nobody's address: to list the flows with every peer, name none")
		}
		l.query.Peers = []policy.Addr{peer.addr}
		if peer.vm != nil && peer.vm.Floating != 0 {
			l.query.Peers = append(l.query.Peers, peer.vm.Floating)
		}
		if peer.vm != nil && peer.vm.Host != v.Host {
			l.hosts = append(l.hosts, peer.vm.Host)
		}
		return l, err
	}
	for _, slot := range st.Ledger().Members(v.Tenant) {
		if h := st.Ledger().HostAt(slot); h != nil && h.ID != v.Host {
			l.hosts = append(l.hosts, h.ID)
		}
	}
	if len(l.hosts) > frame.HostsAskedAtOnce {
		l.gap("the tenant's VMs are on %d hosts, and only %d are asked at once, so %s's calls to VMs on the rest are missing: name a peer to see those with it", len(l.hosts), frame.HostsAskedAtOnce, v.Name)
		l.hosts = l.hosts[:frame.HostsAskedAtOnce]
	}
	return l, nil
}

func hasNoFlows(v *model.VM) error {
	return frame.Fail(client.CodeConflict, "", "%s: %v", v.Name, vm.ErrNotRunning)
}

func (l *flowListing) gap(format string, args ...any) {
	l.out.Gaps = append(l.out.Gaps, fmt.Sprintf(format, args...))
}

// noteSilent names hosts by the tenant's VMs on them, since only an operator may know hosts.
func (l *flowListing) noteSilent(hosts []id.Host) {
	slices.Sort(hosts)
	for _, h := range hosts {
		var label string
		if host, _ := l.st.Host(h); l.operator {
			label = " (" + host.Name + ")"
		}
		if h == l.vm.Host {
			l.gap("the host of %s%s did not answer, so only the VM's calls to VMs on other hosts are listed", l.vm.Name, label)
		} else if names := l.namesOn(h); names != "" {
			l.gap("the host of %s%s did not answer, so %s's calls to there are missing", names, label, l.vm.Name)
		}
	}
}

func (l *flowListing) namesOn(h id.Host) string {
	const mostRead = 16 // Every host may be silent, and each name costs a look-up.
	var names []string
	t, all := l.st.TenantOrNone(l.vm.Tenant), 0
	for v := range l.st.Residents(h, l.vm.Tenant) {
		if all++; all <= mostRead {
			names = append(names, t.PackedVM(v).Name())
		}
	}
	slices.Sort(names)
	if len(names) > view.NamedInProblem {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:view.NamedInProblem], ", "), all-view.NamedInProblem)
	}
	return strings.Join(names, ", ")
}

// flowKind is what the flows with one verdict share. An older flow has all the domains of a later one, so their number tells them apart.
type flowKind struct {
	flow.Carried
	domains int
}

func (l *flowListing) describeConnections(found *vm.Flows) {
	const alwaysJudged = 10
	l.out.TotalConnections = found.AllConnections
	verdicts, began := map[flowKind]client.Explanation{}, time.Now()
	for _, c := range found.Connections {
		peer := end{addr: c.PeerAddr, covering: c.Domains}
		if c.PeerVM != 0 {
			peer.vm = l.st.VM(l.vm.Tenant, model.VMRef{ID: c.PeerVM})
		}
		// A record outlasts its peer, and its host may have yet to hear of a detachment.
		if c.PeerVM != 0 && peer.vm == nil || c.Floating != 0 && c.Floating != l.vm.Floating {
			l.out.TotalConnections--
			continue
		}
		kind := flowKind{flow.Carried{PeerAddr: c.PeerAddr, Floating: c.Floating, Service: c.Service, Proto: c.Proto, Outbound: c.Outbound}, len(c.Domains)}
		if _, judged := verdicts[kind]; !judged {
			if len(verdicts) >= alwaysJudged && time.Since(began) > judgingTime {
				l.gap("finding their rules took too long to list more than %d connections: name a peer to see others", len(l.out.Connections))
				return
			}
			verdicts[kind] = l.judge(&kind.Carried, peer)
		}
		l.out.Connections = append(l.out.Connections, describeConnection(&c, peer, verdicts[kind]))
	}
}

// judge puts to explain the question that the flow's first packet put to its host.
func (l *flowListing) judge(c *flow.Carried, peer end) client.Explanation {
	proto := policy.Proto(c.Proto)
	q := question{st: l.st, tenant: l.vm.Tenant, from: peer, to: end{vm: l.vm, addr: l.vm.Addr}, proto: proto, port: c.Service, traffic: ruletext.FormatFlow(proto, c.Service)}
	if c.Outbound {
		q.from, q.to = q.to, q.from
	} else if c.Floating != 0 {
		q.to = end{addr: c.Floating}
	}
	if c.Masqueraded() { // It keeps its NAT address, whatever floating one its VM has gained.
		caller := *l.vm
		caller.Floating = 0
		q.from.vm = &caller
	}
	q.followFloating()
	return q.judge()
}

func describeEnds(outbound bool, peer end, proto uint8, caller, service uint16) client.FlowEnds {
	out := client.FlowEnds{Direction: client.Ingress, Traffic: ruletext.FormatFlow(policy.Proto(proto), service), Peer: peer.addr.String(), SourcePort: int(caller)}
	if outbound {
		out.Direction = client.Egress
	}
	if peer.vm != nil {
		out.PeerVM, out.PeerName = client.VMID(peer.vm.ID.String()), peer.vm.Name
	}
	return out
}

func describeConnection(c *vm.Connection, peer end, why client.Explanation) client.Connection {
	out := client.Connection{FlowEnds: describeEnds(c.Outbound, peer, c.Proto, c.Caller, c.Service), State: c.StateName(), IdleSeconds: int(c.Idle / time.Second), Allowed: why.Allowed}
	out.DNSNames = c.Names
	if c.Floating != 0 {
		out.Public = c.Floating.String()
	} else if c.Public.Addr != 0 {
		out.Public = c.Public.String()
	}
	var reasons []string
	rule := func(side client.Side) *client.Match {
		if !side.Allowed || why.Allowed && side.VM != "" {
			reasons = append(reasons, side.Reason)
		}
		if !why.Allowed || len(side.Matches) == 0 {
			return nil
		}
		return &side.Matches[0]
	}
	out.Egress, out.Ingress = rule(why.Egress), rule(why.Ingress)
	out.Reason = strings.Join(reasons, "; ")
	return out
}
