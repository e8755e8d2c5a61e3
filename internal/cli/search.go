package cli

import (
	"fmt"

	"github.com/spf13/cobra"
)

func searchCommand() *cobra.Command {
	cmd := Command("search TEXT", "Find VMs, groups, hosts and tenants by address, id or the start of a name", func(s *Session, args []string) error {
		text := args[0]
		if tenant := tenantFlag(s.Command); tenant != "" {
			text = fmt.Sprint(tenant, "/", text)
		}
		found, err := s.Client.Search(s.Context(), text)
		if err != nil {
			return err
		}
		return s.Print(found, func(t Table) {
			t.header("KIND NAME ID TENANT ADDRESS")
			for _, hit := range found.Items {
				t.Row(hit.Kind, hit.Name, hit.ID, hit.TenantName, hit.Address)
			}
			if found.More {
				t.Line("more match: give more of the name")
			}
		})
	})
	cmd.Example = "  palisade search 10.64.0.7\n  palisade search web-"
	return cmd
}
