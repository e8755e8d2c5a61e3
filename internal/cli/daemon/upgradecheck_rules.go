package daemon

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func checkRulesCommand() *cobra.Command {
	var plan networkPlan
	cmd := cli.Command("rules", "Name the private networks that tenants' rules allow, and that release 0.4 would close", func(s *cli.Session, _ []string) error {
		outside, err := plan.outside()
		if err != nil {
			return err
		}
		pools, err := client.All(s.Client.Pools(s.Context()))
		if err != nil {
			return err
		}
		var f findings
		var blocks []policy.Prefix
		for _, p := range pools {
			block := prefixOf(p.CIDR)
			blocks = append(blocks, block)
			if p.Floating && new(policy.Outside).Closes(block.Addr) {
				f.note("the floating pool %s is private, so its callers probably are: open their networks", block)
			}
		}
		named, err := namedNetworks(s)
		if err != nil {
			return err
		}
		for _, block := range slices.SortedFunc(maps.Keys(named), func(a, b policy.Prefix) int { return a.IP().Compare(b.IP()) }) {
			switch inPool := func(p policy.Prefix) bool { return p.Covers(block) }; {
			case slices.ContainsFunc(blocks, inPool), !closesPart(&outside, block):
			case slices.ContainsFunc(blocks, block.Covers), block.Bits == 0:
				f.note("rules for %s, which may be meant for VMs or the Internet, will no longer reach the private networks in it: %s", block, someOf(named[block]))
			default:
				f.problem("%s would be closed, and rules name it: %s", block, someOf(named[block]))
			}
		}
		return f.report(s.OutOrStdout(), "rules")
	})
	plan.register(cmd)
	return cmd
}

func prefixOf(cidr string) policy.Prefix { return policy.PrefixFrom(netip.MustParsePrefix(cidr)) }

// namedNetworks returns the groups whose rules name each block of addresses.
func namedNetworks(s *cli.Session) (map[policy.Prefix][]string, error) {
	named := map[policy.Prefix][]string{}
	for tenant, err := range s.Client.Tenants(s.Context()) {
		if err != nil {
			return nil, err
		}
		groups, err := client.All(s.Client.Tenant(tenant.ID).Groups(s.Context()))
		if err != nil && client.CodeOf(err) != client.CodeNotFound { // The tenant may have been deleted meanwhile.
			return nil, err
		}
		for _, g := range groups {
			for _, r := range g.Rules {
				if r.CIDR != "" {
					named[prefixOf(r.CIDR)] = append(named[prefixOf(r.CIDR)], fmt.Sprintf("%s/%s", tenant.Name, g.Name))
				}
			}
		}
	}
	return named, nil
}

func closesPart(outside *policy.Outside, block policy.Prefix) bool {
	for first, last := range outside.ClosedRanges {
		if first <= block.Last() && block.Addr <= last {
			return true
		}
	}
	return false
}
