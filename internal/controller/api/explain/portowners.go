package explain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/api/trail"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

type portRead struct {
	view.InAddress
	Port     int    `path:"port" minimum:"0" maximum:"65535" doc:"The source port that the peer saw, or an echo's identifier. 0 stands for any."`
	At       string `query:"at" doc:"A time such as 2026-03-01T14:00:00Z. Absent means now."`
	Within   int    `query:"within_seconds" default:"60" doc:"How far to look on each side of that time, up to a day."`
	Peer     string `query:"peer" doc:"Only masqueraded flows to this ADDRESS or ADDRESS:PORT."`
	Protocol string `query:"protocol" doc:"Only masqueraded flows of this protocol."`
}

func (in *portRead) compile(present model.Present) (*vm.PortQuery, error) {
	addr, err := view.ParseAddr(in.Address)
	if err != nil {
		return nil, err
	}
	q, at := &vm.PortQuery{Public: policy.Endpoint{Addr: addr, Port: uint16(in.Port)}}, present.Time
	if in.At != "" {
		if at, err = trail.ParseTime(present.Calendar, "at", in.At); err != nil {
			return nil, err
		}
	}
	if in.Within < 1 || in.Within > 24*60*60 {
		return nil, frame.Fail(client.CodeInvalid, "within_seconds", "a search looks within 1 second to 1 day of its time, and not %d seconds", in.Within)
	}
	within := time.Duration(in.Within) * time.Second
	q.During = vm.Period{From: policy.Time(max(at.Add(-within), 1)), Until: policy.Time(min(at.Add(within), present.Time))}
	if q.During.From > q.During.Until {
		return nil, frame.Fail(client.CodeInvalid, "at", "%s is in the future", present.Calendar.Date(at))
	}
	if text := strings.TrimSpace(in.Peer); text != "" {
		if !strings.Contains(text, ":") {
			text += ":0"
		}
		peer, err := netip.ParseAddrPort(text)
		if err != nil || !peer.Addr().Is4() {
			return nil, frame.Fail(client.CodeInvalid, "peer", "%.80q is not an IPv4 address, or one with a port such as 198.51.100.7:25", in.Peer)
		}
		q.Peer = policy.EndpointFrom(peer)
	}
	if in.Protocol != "" {
		proto, bad := ruletext.ParseProtocol(client.Protocol(in.Protocol))
		if bad != nil {
			return nil, frame.Fail(client.CodeInvalid, "protocol", "%s", bad.Message)
		}
		q.Proto = uint8(proto)
	}
	return q, nil
}

// A portSearch is one request for the owners of a port.
type portSearch struct {
	*frame.Server
	st    *store.View
	query *vm.PortQuery
	names map[vm.Sender]client.NamedVM
	out   client.PortOwners
}

func (s routes) portOwners(ctx context.Context, in *portRead) (*frame.Reply[client.PortOwners], error) {
	q, err := in.compile(s.Backend.Present())
	if err != nil {
		return nil, err
	}
	p := portSearch{Server: s.Server, query: q, names: map[vm.Sender]client.NamedVM{}, out: client.PortOwners{
		Address: q.Public.Addr.String(), Port: in.Port, From: s.DateOf(model.Time(q.During.From)), Until: s.DateOf(model.Time(q.During.Until)),
		Masqueraded: []client.PortOwner{}, Holders: []client.AddressTenure{}, Gaps: []string{},
	}}
	if err := s.Read(ctx, func(st *store.View) error { p.st = st; return nil }); err != nil {
		return nil, err
	}
	present, former := p.st.Ledger().NATHosts(q.Public.Addr)
	masquerades := len(present)+len(former) > 0
	if masquerades {
		if err := p.askLogs(ctx, present, former); err != nil {
			return nil, err
		}
	}
	if _, pooled := p.st.PoolAt(q.Public.Addr); pooled || !masquerades {
		if err := p.addHolders(ctx); err != nil {
			return nil, err
		}
	}
	if !masquerades && len(p.out.Holders)+len(p.out.Gaps) == 0 {
		return nil, frame.Fail(client.CodeNotFound, "address", "no VM or tenant had the address %s then, and no host is known to have masqueraded as it", q.Public.Addr)
	}
	return &frame.Reply[client.PortOwners]{Body: p.out}, nil
}

// whereElseToLook ends the answer that nobody has a whole address.
func whereElseToLook(st *store.View, a policy.Addr) string {
	switch {
	case st.IsNAT(a):
		return "; a host masquerades its VMs as that, so give the port or the peer too"
	case a.IsPrivate() && st.Counts().RangedVMs > 0:
		return fmt.Sprintf("; this does not look in tenants' own ranges, so for those run `palisade -t TENANT search %s`", a)
	}
	return ""
}

func (p *portSearch) gap(format string, args ...any) {
	p.out.Gaps = append(p.out.Gaps, fmt.Sprintf(format, args...))
}

// askLogs asks every host that has had the address. Each one's log says when it did.
func (p *portSearch) askLogs(ctx context.Context, present, former []id.Host) error {
	hosts := slices.Compact(slices.Sorted(slices.Values(slices.Concat(present, former))))
	all := len(hosts)
	hosts = slices.DeleteFunc(hosts, func(h id.Host) bool { return p.st.Ledger().Host(h) == nil })
	why := "its agent was down or could not write, no host had the address, or the time is past the 31 days that are kept"
	var lost []vm.Period
	if len(hosts) < all {
		var err error
		if lost, err = p.beforeLastLeave(ctx); err != nil {
			return err
		}
		why = "a machine that had the address has been removed or installed anew, and its log with it; or " + why
	}
	if len(hosts) > frame.HostsAskedAtOnce {
		p.gap("%d hosts have had the address, and only %d were asked", len(hosts), frame.HostsAskedAtOnce)
		hosts = hosts[:frame.HostsAskedAtOnce]
	}
	answers := map[id.Host]*vm.PortUsers{}
	err := p.AskHosts(ctx, hosts, vm.Call{Port: p.query}, vm.CallTimeout, func(h id.Host, a vm.Answer, err error) {
		if err == nil && a.Port != nil {
			answers[h] = a.Port
		} else if host, _ := p.st.Host(h); errors.Is(err, context.DeadlineExceeded) {
			p.gap("host %s, which keeps a log of the address, did not answer", host.Name)
		} else {
			p.gap("host %s could not search its log of the address: %v", host.Name, err)
		}
	})
	if err != nil {
		return err
	}
	for _, h := range hosts {
		if answers[h] != nil {
			p.addFlows(ctx, h, answers[h])
		}
	}
	slices.SortStableFunc(p.out.Masqueraded, func(a, b client.PortOwner) int { return a.First.Compare(b.First) })
	if len(answers) > 0 || len(hosts) == 0 {
		during := p.query.During
		whole := during.Without(append(lost, uncovered(during, present, answers)...))
		for _, left := range during.Without(whole) {
			p.gap("the log may lack flows from %s to %s: %s", p.Calendar().Date(model.Time(left.From)), p.Calendar().Date(model.Time(left.Until)), why)
		}
	}
	return nil
}

// beforeLastLeave gives the part of the period, if any, before a machine last gave the address up.
// A log that is gone may have had flows until then, whatever the logs of hosts that shared the address say.
func (p *portSearch) beforeLastLeave(ctx context.Context) (part []vm.Period, err error) {
	nat := policy.Endpoint{Addr: p.query.Public.Addr}
	err = trail.InHistory(ctx, p.Server, func(ctx context.Context, v *history.View, newest id.Version) error {
		q := history.Query{Keys: []history.Key{history.Machines}, Through: newest, Since: model.Time(p.query.During.From), NewestFirst: true}
		if lacksVersions(v, q) {
			part = []vm.Period{p.query.During}
			return nil
		}
		return v.Scan(ctx, q, func(r *model.Record) bool {
			if slices.Contains(r.Machines.Left, nat) && !slices.Contains(r.Machines.Came, nat) {
				part = []vm.Period{{From: p.query.During.From, Until: policy.Time(r.At)}}
			}
			return part == nil
		})
	})
	return part, err
}

// lacksVersions reports whether a query reaches into versions that the history lacks for all tenants.
func lacksVersions(v *history.View, q history.Query) bool {
	return slices.ContainsFunc(v.Gaps(q), func(g history.Gap) bool { return !g.Thinned() })
}

// uncovered finds the times for which no log speaks. Hosts on separate networks may have one address at once, and then neither speaks for the other.
func uncovered(during vm.Period, present []id.Host, answers map[id.Host]*vm.PortUsers) (left []vm.Period) {
	var ofFormer []vm.Period
	var ofPresent [][]vm.Period
	for h, a := range answers {
		if slices.Contains(present, h) {
			ofPresent = append(ofPresent, a.Covered)
		} else {
			ofFormer = append(ofFormer, a.Covered...)
		}
	}
	if len(ofPresent) == 0 {
		return during.Without(ofFormer)
	}
	for _, covered := range ofPresent {
		left = append(left, during.Without(slices.Concat(covered, ofFormer))...)
	}
	return left
}

func (p *portSearch) addFlows(ctx context.Context, h id.Host, found *vm.PortUsers) {
	for _, f := range found.Flows {
		o := client.PortOwner{
			NamedVM: p.name(ctx, f.Sender), Protocol: ruletext.Describe(policy.Rule{Proto: policy.Proto(f.Proto)}).Protocol, Peer: f.Peer.Addr.String(),
			SourcePort: int(f.Caller), Port: int(f.Public.Port), First: p.DateOf(model.Time(f.From)), Last: p.DateOf(model.Time(f.Until)), Host: client.HostID(h.String()),
		}
		if ruletext.HasPorts(policy.Proto(f.Proto)) {
			o.Peer = f.Peer.String()
		}
		p.out.Masqueraded = append(p.out.Masqueraded, o)
	}
	if found.More {
		p.gap("every tenant that was found is listed, but only %d flows of a VM and %d in all: name the port, the peer or a shorter period", vm.MaxPortUsesOfVM, vm.MaxPortUsers)
	}
	for _, sender := range found.Unlogged {
		n := p.name(ctx, sender)
		p.gap("some flows of VM %s of tenant %s are not logged in those hours, and may have had the port: it went over its share of the log, or its file is damaged",
			cmp.Or(n.VMName, string(n.VM)), cmp.Or(n.TenantName, string(n.Tenant)))
	}
}

// name finds the last names of a VM and its tenant. The ids are the answer, so a history that fails costs only the names.
func (p *portSearch) name(ctx context.Context, s vm.Sender) client.NamedVM {
	if n, known := p.names[s]; known {
		return n
	}
	tenant, _ := p.st.Tenant(s.Tenant)
	n := client.NamedVM{Tenant: client.TenantID(s.Tenant.String()), TenantName: tenant.Name, VM: client.VMID(s.VM.String())}
	if v := p.st.VM(s.Tenant, model.VMRef{ID: s.VM}); v != nil {
		n.VMName = v.Name
	} else {
		_ = trail.InHistory(ctx, p.Server, func(ctx context.Context, v *history.View, _ id.Version) error {
			last, err := v.Last(ctx, history.VM(s.Tenant, s.VM))
			for _, c := range cmp.Or(last, &model.Record{}).VMs {
				if c.ID == s.VM {
					n.VMName = cmp.Or(c.After, c.Before).Name
				}
			}
			if err == nil && n.TenantName == "" {
				n.TenantName, err = nameOfDeleted(ctx, v, s.Tenant)
			}
			return err
		})
	}
	p.names[s] = n
	return n
}
