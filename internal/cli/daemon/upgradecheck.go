package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/masquerade"
	"github.com/palisade-cloud/palisade/internal/host/vm/qemu"
	"github.com/palisade-cloud/palisade/internal/node"
)

// networkPlan is what the operator means to open and close during the upgrade.
type networkPlan struct{ opened, closed []string }

func (p *networkPlan) register(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&p.opened, "open", nil, "the private `CIDR`s that you will open during the upgrade")
	cmd.Flags().StringSliceVar(&p.closed, "close", nil, "the `CIDR`s that you will close during the upgrade")
}

func (p *networkPlan) outside() (outside policy.Outside, _ error) {
	for list, texts := range map[*[]policy.Prefix][]string{&outside.Opened: p.opened, &outside.Closed: p.closed} {
		for _, text := range texts {
			prefix, err := ruletext.ParseCIDR(text)
			if err != nil {
				return outside, errors.New(err.Message)
			}
			*list = append(*list, prefix)
		}
	}
	return outside, nil
}

// findings is what a check has found. Only problems make it fail.
type findings struct{ problems, notes []string }

func (f *findings) problem(format string, args ...any) {
	f.problems = append(f.problems, fmt.Sprintf(format, args...))
}

func (f *findings) note(format string, args ...any) {
	f.notes = append(f.notes, fmt.Sprintf(format, args...))
}

func (f *findings) report(out io.Writer, subject string) error {
	for _, line := range f.problems {
		fmt.Fprintln(out, cli.Harmless(subject+": "+line))
	}
	for _, line := range f.notes {
		fmt.Fprintln(out, cli.Harmless(subject+": note: "+line))
	}
	if len(f.problems) > 0 {
		return errors.New("mend these before the upgrade, or name what you will do about them with this command's flags")
	}
	fmt.Fprintln(out, subject+": the upgrade cuts off nothing that is known to be in use")
	return nil
}

func upgradeCheckCommand() *cobra.Command {
	var (
		dir        string
		plan       networkPlan
		natPlan    natFlags
		resolvers  []net.IP
		zones      []string
		management []string
	)
	cmd := &cobra.Command{
		Use:   "upgrade-check",
		Short: "Name what the upgrade to this release would break on this host",
		Long: "Name what the upgrade to this release would break on this host, and fail if there is anything. On a host of a release\n" +
			"before 0.4.0, that includes the ports and the private networks that it would cut off.\n" +
			"Run it as root, beside the old agent, with the flags that the new agent will have.\n" +
			"It changes nothing, and tries QEMU on blank disks in a temporary folder.",
		Example: "  palisade upgrade-check --open 10.20.0.0/16 --host-ports 27017",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			name, network, err := node.ReadHost(dir)
			if err != nil {
				return err
			}
			var f findings
			// A host of release 0.4.0 or later has closed those networks and taken those ports already.
			if flows, err := kernel.OutsideFlows(); !errors.Is(err, kernel.ErrLaterFilter) {
				config, natErr := natPlan.config(dir, network, false)
				outside, planErr := plan.outside()
				if errors.Is(err, kernel.ErrNoRecords) {
					f.note("its VMs' flows cannot be listed, since %s", err)
					err = nil
				}
				if err := errors.Join(err, natErr, planErr); err != nil {
					return err
				}
				outside.Resolvers = addrsOf(resolvers)
				fleet := &policy.Fleet{Network: policy.Network{Outside: outside}}
				fleet.Route(policy.Route{Host: 1, Tunnel: policy.EndpointFrom(network.Tunnel), NAT: config.Addr})
				f.checkFlows(fleet, flows)
				if err := errors.Join(f.checkPorts(config), f.checkAddresses(fleet), f.checkRoutes(&outside)); err != nil {
					return err
				}
			}
			if err := f.checkZones(resolvers, zones); err != nil {
				return err
			}
			routes, err := netlink.RouteList(nil, netlink.FAMILY_V4)
			if err := errors.Join(err, f.checkRoutingPeers(routes, management)); err != nil {
				return err
			}
			f.checkStore(qemuDir(dir))
			if err := qemu.TryStart(cmd.Context(), dir); err != nil {
				f.problem("it could start or renew no guest: %v", err)
			}
			return f.report(cmd.OutOrStdout(), name)
		},
	}
	cmd.Flags().StringVar(&dir, "dir", hostDir, "the agent's folder")
	cmd.Flags().IPSliceVar(&resolvers, "guest-dns", nil, "the agent's flag of that name")
	cmd.Flags().StringSliceVar(&zones, "dns-zones", nil, "the `ZONE`s under .internal that you will delegate to those resolvers during the upgrade, or none")
	cmd.Flags().StringSliceVar(&management, "management", nil, "the shield's flag of that name")
	plan.register(cmd)
	natPlan.register(cmd)
	cmd.AddCommand(checkRulesCommand())
	return cmd
}

func (f *findings) checkStore(place string) {
	for _, vmID := range qemu.Displaced(place) {
		f.problem("%s runs on a file that qemu/ no longer shows; unmount what hides it, or save its disk as docs/operators/upgrade.md says", vmID)
	}
	if qemu.LacksDirectIO(place) {
		f.problem("it would get no new VM, since the file system of qemu/ lacks O_DIRECT; drain the host, and give it another")
	}
}

// checkZones has the operator say which names under .internal the guests get from their resolvers, since no host can tell.
func (f *findings) checkZones(resolvers []net.IP, zones []string) error {
	if len(resolvers) > 0 && len(zones) == 0 {
		f.problem("guests would lose your resolvers' names under .internal: name their zones with --dns-zones, such as corp.internal, or say none")
	}
	for _, zone := range cli.DNSZones(zones) {
		if _, err := names.ParseZone(zone); err != nil {
			return err
		}
	}
	return nil
}

// checkFlows names, for each /24, the flows of the host's VMs that the new release would cut.
func (f *findings) checkFlows(fleet *policy.Fleet, flows []policy.Flow) {
	cut := map[policy.Addr][]string{}
	for _, flow := range flows {
		if fleet.Judge(flow) != policy.Closed {
			continue
		}
		peer := cmp.Or(flow.To.Addr, flow.From.Addr)
		service := serviceOf(flow)
		text := fmt.Sprintf("%s calls %s on %s", flow.From.VM, peer, service)
		if flow.From.VM == 0 {
			text = fmt.Sprintf("%s calls %s on %s", peer, flow.To.VM, service)
		}
		cut[peer&^0xff] = append(cut[peer&^0xff], text)
	}
	for _, block := range slices.Sorted(maps.Keys(cut)) {
		f.problem("%s would be closed, and VMs have flows with it: %s", policy.Prefix{Addr: block, Bits: 24}, someOf(cut[block]))
	}
}

func (f *findings) checkPorts(config nat.Config) error {
	faults, err := masquerade.Check(config)
	f.problems = append(f.problems, faults...)
	f.note("its VMs will be masqueraded as %s", config.Addr)
	return err
}

func serviceOf(f policy.Flow) string {
	protocol := string(ruletext.Describe(policy.Rule{Direction: policy.Egress, Proto: f.Proto, Hi: math.MaxUint16}).Protocol)
	if ruletext.HasPorts(f.Proto) {
		return fmt.Sprintf("%s/%d", protocol, f.Port)
	}
	return "protocol " + protocol
}

// checkAddresses names those for which status would fail.
func (f *findings) checkAddresses(fleet *policy.Fleet) error {
	addrs, err := machineAddresses()
	for _, a := range addrs {
		if fleet.Bars(a, policy.AnyProto, 0) == policy.Allow {
			f.problem("other hosts' VMs could reach its address %s: close a network that holds it", a)
		}
	}
	return err
}

// checkRoutes names the networks that a VM may use too seldom to have a flow with now.
func (f *findings) checkRoutes(outside *policy.Outside) error {
	routes, err := netlink.RouteList(nil, netlink.FAMILY_V4)
	var closed []string
	for _, r := range routes {
		if r.Dst == nil {
			continue
		}
		// The agent's own routes, to its VMs, are for single addresses.
		if p, err := netip.ParsePrefix(r.Dst.String()); err == nil && !p.IsSingleIP() && outside.Closes(policy.AddrFrom(p.Addr())) {
			closed = append(closed, p.String())
		}
	}
	if len(closed) > 0 {
		f.note("it has routes to these networks, which will be closed to VMs: %s", strings.Join(closed, ", "))
	}
	return err
}

// someOf names the first few different items.
func someOf(items []string) string {
	const most = 3
	slices.Sort(items)
	items = slices.Compact(items)
	if len(items) > most {
		items = append(items[:most], fmt.Sprintf("and %d more", len(items)-most))
	}
	return strings.Join(items, "; ")
}
