package fleet

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func (s routes) networkRoutes() {
	frame.Route(s.Server, frame.Op("get-network", "GET /v1/network", frame.Operators, "List the open and closed networks, and show the network's settings"),
		func(ctx context.Context, _ *struct{}) (*frame.Reply[client.Network], error) {
			return frame.Show(ctx, s.Server, func(st *store.View, _ *frame.Caller) (client.Network, error) { return describeNetwork(st), nil })
		})
	type networkInput struct {
		frame.Keyed
		frame.Waiting
		Body client.NetworkSpec
	}
	decide := func(d apply.DecideNetwork) func(context.Context, *networkInput) (*frame.Reply[client.Change], error) {
		return func(ctx context.Context, in *networkInput) (*frame.Reply[client.Change], error) {
			return s.commitPrefix(ctx, in.Waiting, in.Body.CIDR, func(p policy.Prefix) *apply.Command {
				return &apply.Command{DecideNetwork: &apply.DecideNetwork{Prefix: p, Open: d.Open, Forget: d.Forget}}
			})
		}
	}
	frame.Route(s.Server, frame.Op("open-network", "POST /v1/network/open", frame.Operators, "Let tenants' rules reach a network, and wait until every host does"),
		decide(apply.DecideNetwork{Open: true}))
	frame.Route(s.Server, frame.Op("close-network", "POST /v1/network/close", frame.Operators, "Keep every VM from a network, and wait until every host does"),
		decide(apply.DecideNetwork{}))
	frame.Route(s.Server, frame.Op("forget-network", "POST /v1/network/forget", frame.Operators, "Take a network off the list, so that the one around it decides, and wait until every host knows"),
		decide(apply.DecideNetwork{Forget: true}))
	frame.Route(s.Server, frame.Op("set-network", "PATCH /v1/network", frame.Operators, "Change the network's settings"),
		func(ctx context.Context, in *struct {
			frame.Keyed
			frame.Waiting
			Body client.NetworkSettings
		}) (*frame.Reply[client.Change], error) {
			set := &apply.SetNetwork{MTU: in.Body.MTU, DNSZones: in.Body.DNSZones}
			if seconds := in.Body.FloatingRestSeconds; seconds != nil {
				set.FloatingRest = new(time.Duration(*seconds) * time.Second)
			}
			return s.Commit(ctx, in.Waiting, &apply.Command{SetNetwork: set}, edits.AwaitFleet)
		})
}

func describeNetwork(st *store.View) client.Network {
	network, at := st.Ledger().Network()
	out := client.Network{
		Resolvers: []string{}, MTU: network.GuestMTU() + policy.TunnelOverhead, GuestMTU: network.GuestMTU(), FloatingRestSeconds: int(st.FloatingRest().Seconds()),
		Enforced: st.Enforced(id.Fleet, at), ReplacingSecret: st.Ledger().ReplacingSecret(),
	}
	out.DNSZones = names.Domains(network.Outside.Delegation.Zones)
	for _, kept := range network.Outside.Delegation.Kept {
		out.KeptNames = append(out.KeptNames, client.KeptName{Tenant: client.TenantID(kept.Tenant.String()), Name: kept.Text})
	}
	decided := st.OutsideNetworks()
	all := slices.Clone(decided)
	for _, p := range policy.PrivateBlocks {
		if !slices.ContainsFunc(decided, func(n model.OutsideNetwork) bool { return n.Prefix == p }) {
			all = append(all, model.OutsideNetwork{Prefix: p})
		}
	}
	slices.SortFunc(all, func(a, b model.OutsideNetwork) int { return a.Prefix.IP().Compare(b.Prefix.IP()) })
	for _, n := range all {
		out.Networks = append(out.Networks, client.OutsideNetwork{CIDR: n.Prefix.String(), Open: n.Open, Default: n.Since == 0, Suspended: n.Suspended})
	}
	for _, a := range network.Outside.Resolvers {
		out.Resolvers = append(out.Resolvers, a.String())
	}
	return out
}

// NetworkProblems names the hosts that VMs could reach, those that cannot join from where they are, and those whose filters report a fault.
func NetworkProblems(st *store.View) (problems []string) {
	if exposed := st.ExposedHosts(); len(exposed) > 0 {
		problems = append(problems, "hosts with addresses that VMs can reach (close the networks that hold them, with `palisade network close CIDR`): "+view.FirstFew(exposed))
	}
	if n := st.ClosedForWantOfRoom(); n > 0 {
		problems = append(problems, fmt.Sprintf("the hosts' further addresses are too scattered to list, so %d others between them are closed to VMs too "+
			"(close the networks that hold the hosts' addresses, with `palisade network close CIDR`)", n))
	}
	if barred := st.BarredResolvers(); len(barred) > 0 {
		problems = append(problems, "guests are given resolvers that no VM may call (give --guest-dns addresses that are no host's, controller's or VM's): "+view.FirstFew(barred))
	}
	if st.ZonesUnnamed() {
		problems = append(problems, "guests no longer get your own names under .internal until you name their zones, with `palisade network set --dns-zones corp.internal`, or with `none` if you have none")
	}
	var misplaced, faulty []string
	for h := range st.Ledger().Hosts() {
		if record, _ := st.Host(h.ID); h.Live() != nil {
			for _, fault := range record.Faults {
				faulty = append(faulty, fmt.Sprintf("host %s: %s", record.Name, fault))
			}
		}
		if h.Misplaced != 0 && !h.Off {
			misplaced = append(misplaced, fmt.Sprintf("%s (%s)", frame.HostName(st, h.ID), h.Misplaced))
		}
	}
	if len(misplaced) > 0 {
		problems = append(problems, "hosts that are refused, since they have moved to an address in a pool (give each another address, or another --nat-address): "+view.FirstFew(misplaced))
	}
	slices.Sort(faulty)
	if more := len(faulty) - view.NamedInProblem; more > 0 {
		faulty = append(faulty[:view.NamedInProblem], fmt.Sprintf("hosts report %d more such faults: `palisade host list -o json` has them all", more))
	}
	return append(problems, faulty...)
}
