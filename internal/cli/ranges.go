package cli

import (
	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

const rangeHelp = `A tenant with ranges gives its new VMs their addresses from them, and other tenants may use the same ones.
No rule reaches the outside at an address in a range, and the outside reaches those VMs only by floating addresses.`

func rangeCommand() *cobra.Command {
	var replaced []string
	add := editCommand("add CIDR...", "Give the tenant private networks for its own VMs", func(_ *Session, args []string) ([]client.Edit, error) {
		return append(each(replaced, removeRange), each(args, func(cidr string) client.Edit { return client.Edit{AddRange: cidr} })...), nil
	})
	add.Long = add.Short + ".\n\n" + rangeHelp
	add.Example = "  palisade range add 10.0.0.0/24\n  palisade vm create db --address 10.0.0.5\n  palisade range add 10.0.0.0/16 --replace 10.0.0.0/24"
	add.Flags().StringSliceVar(&replaced, "replace", nil, "a `range` to remove in the same change, whose VMs the new ones hold")
	remove := editCommand("remove CIDR...", "Remove ranges that have no VM", func(_ *Session, args []string) ([]client.Edit, error) {
		return each(args, removeRange), nil
	})
	list := Command("list", "List the tenant's ranges", func(s *Session, _ []string) error {
		tenant, err := s.Tenant.Get(s.Context())
		if err != nil {
			return err
		}
		return s.Print(append([]string{}, tenant.Ranges...), func(t Table) {
			t.Row("CIDR")
			for _, cidr := range tenant.Ranges {
				t.Row(cidr)
			}
		})
	})
	return parent("range", "Choose the addresses of the tenant's VMs", add, list, remove)
}

func removeRange(cidr string) client.Edit { return client.Edit{RemoveRange: cidr} }
