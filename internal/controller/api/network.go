package api

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func (s *Server) networkRoutes() {
	route(s, op("get-network", "GET /v1/network", operators, "List the open and closed networks, and show the network's settings"),
		func(ctx context.Context, _ *struct{}) (*reply[client.Network], error) {
			return view(ctx, s, func(st *state.State, _ *caller) (client.Network, error) { return describeNetwork(st), nil })
		})
	type networkInput struct {
		Keyed
		Waiting
		Body client.NetworkSpec
	}
	decide := func(d state.DecideNetwork) func(context.Context, *networkInput) (*reply[client.Change], error) {
		return func(ctx context.Context, in *networkInput) (*reply[client.Change], error) {
			return s.commitPrefix(ctx, in.Waiting, in.Body.CIDR, func(p policy.Prefix) *state.Command {
				return &state.Command{DecideNetwork: &state.DecideNetwork{Prefix: p, Open: d.Open, Forget: d.Forget}}
			})
		}
	}
	route(s, op("open-network", "POST /v1/network/open", operators, "Let tenants' rules reach a network, and wait until every host does"),
		decide(state.DecideNetwork{Open: true}))
	route(s, op("close-network", "POST /v1/network/close", operators, "Keep every VM from a network, and wait until every host does"),
		decide(state.DecideNetwork{}))
	route(s, op("forget-network", "POST /v1/network/forget", operators, "Take a network off the list, so that the one around it decides, and wait until every host knows"),
		decide(state.DecideNetwork{Forget: true}))
	route(s, op("set-network", "PATCH /v1/network", operators, "Change the network's settings"),
		func(ctx context.Context, in *struct {
			Keyed
			Waiting
			Body client.NetworkSettings
		}) (*reply[client.Change], error) {
			set := &state.SetNetwork{MTU: in.Body.MTU, DNSZones: in.Body.DNSZones}
			if seconds := in.Body.FloatingRestSeconds; seconds != nil {
				set.FloatingRest = new(time.Duration(*seconds) * time.Second)
			}
			return s.commit(ctx, in.Waiting, &state.Command{SetNetwork: set}, awaitFleet)
		})
}

func describeNetwork(st *state.State) client.Network {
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
		if !slices.ContainsFunc(decided, func(n state.OutsideNetwork) bool { return n.Prefix == p }) {
			all = append(all, state.OutsideNetwork{Prefix: p})
		}
	}
	slices.SortFunc(all, func(a, b state.OutsideNetwork) int { return a.Prefix.IP().Compare(b.Prefix.IP()) })
	for _, n := range all {
		out.Networks = append(out.Networks, client.OutsideNetwork{CIDR: n.Prefix.String(), Open: n.Open, Default: n.Since == 0, Suspended: n.Suspended})
	}
	for _, a := range network.Outside.Resolvers {
		out.Resolvers = append(out.Resolvers, a.String())
	}
	return out
}

// networkProblems names the hosts that VMs could reach, those that cannot join from where they are, and those whose filters report a fault.
func networkProblems(st *state.State) (problems []string) {
	if exposed := st.ExposedHosts(); len(exposed) > 0 {
		problems = append(problems, "hosts with addresses that VMs can reach (close the networks that hold them, with `palisade network close CIDR`): "+firstFew(exposed))
	}
	if n := st.ClosedForWantOfRoom(); n > 0 {
		problems = append(problems, fmt.Sprintf("the hosts' further addresses are too scattered to list, so %d others between them are closed to VMs too "+
			"(close the networks that hold the hosts' addresses, with `palisade network close CIDR`)", n))
	}
	if barred := st.BarredResolvers(); len(barred) > 0 {
		problems = append(problems, "guests are given resolvers that no VM may call (give --guest-dns addresses that are no host's, controller's or VM's): "+firstFew(barred))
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
			misplaced = append(misplaced, fmt.Sprintf("%s (%s)", hostName(st, h.ID), h.Misplaced))
		}
	}
	if len(misplaced) > 0 {
		problems = append(problems, "hosts that are refused, since they have moved to an address in a pool (give each another address, or another --nat-address): "+firstFew(misplaced))
	}
	slices.Sort(faulty)
	if more := len(faulty) - namedInProblem; more > 0 {
		faulty = append(faulty[:namedInProblem], fmt.Sprintf("hosts report %d more such faults: `palisade host list -o json` has them all", more))
	}
	return append(problems, faulty...)
}
