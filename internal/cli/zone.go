package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

const spreadOverUsage = "what the VMs of the spread group never share: `hosts` (the default) or zones"

func zoneCommand() *cobra.Command {
	return parent("zone", "List the zones that a VM can ask for",
		Command("list", "List zones, and whether they take new VMs", func(s *Session, _ []string) error {
			return PrintList(s, s.Client.Zones(s.Context()), "NAME OPEN", func(z client.Zone) []any { return []any{z.Name, z.Open} })
		}))
}

func vmSpreadGroups() *cobra.Command {
	return Command("spread-groups", "List spread groups", func(s *Session, _ []string) error {
		return PrintList(s, s.Tenant.SpreadGroups(s.Context()), "NAME OVER VMS", func(g client.SpreadGroup) []any { return []any{g.Name, g.Over, g.VMs} })
	})
}

func drawPlacement(t Table, v *client.VM) {
	if v.ZoneRequired {
		t.Row("zone", v.Zone+", as asked")
	} else if v.Zone != "" {
		t.Row("zone", v.Zone)
	}
	if v.SpreadGroup != "" {
		t.Row("spread group", fmt.Sprintf("%s, over %s", v.SpreadGroup, v.SpreadOver))
	}
}

func hostFailedVMs() *cobra.Command {
	return Command("failed-vms", "List the crashed and the failed VMs of all hosts", func(s *Session, _ []string) error {
		return PrintList(s, s.Client.FailedVMs(s.Context()), "TENANT NAME ID STATE HOST ZONE REASON", func(v client.FailedVM) []any {
			return []any{v.TenantName, v.Name, v.ID, v.State, v.HostName, v.Zone, v.Reason}
		})
	})
}
