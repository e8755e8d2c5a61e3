package cli

import (
	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

func vmDrops() *cobra.Command {
	cmd := Command("drops VM", "Count a VM's dropped packets, by reason", func(s *Session, args []string) error {
		drops, err := s.Tenant.Drops(s.Context(), client.VMID(args[0]))
		if err != nil {
			return err
		}
		return s.Print(drops, func(t Table) {
			if len(drops.Counts) == 0 {
				t.Line("Its host has dropped nothing since it started.")
			} else {
				t.Row("REASON", "FROM IT", "TO IT", "MEANING")
			}
			for _, c := range drops.Counts {
				t.Row(c.Reason, c.From, c.To, c.Description)
			}
			if len(drops.RefusedNames) > 0 {
				t.Line("")
				t.Row("REFUSED NAME", "QUERIES", "LAST", "REASON")
			}
			for _, n := range drops.RefusedNames {
				t.Row(n.Name, n.Queries, n.At, n.Reason)
			}
			t.Line("It has room for %d connections.", drops.FlowLimit)
		})
	})
	cmd.Long = "Count a running VM's dropped packets, by reason, and list the DNS names that its host has refused to look up for it. A call that the rules refuse between two VMs counts for the one that was called."
	return cmd
}
