package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

func floatingCommand() *cobra.Command {
	var pool string
	take := editCommand("take [VM]", "Take a floating address, and attach it if a VM is named", func(_ *Session, args []string) ([]client.Edit, error) {
		spec := &client.FloatingSpec{Pool: pool}
		if len(args) > 0 {
			spec.VM = client.VMID(args[0])
		}
		return []client.Edit{{TakeAddress: spec}}, nil
	})
	take.Flags().StringVar(&pool, "pool", "", "the floating pool's CIDR, from \"palisade pool list\"")
	action := func(name, short string, edit func(string) client.Edit) *cobra.Command {
		return editCommand(name+" ADDRESS...", short, func(_ *Session, args []string) ([]client.Edit, error) { return each(args, edit), nil })
	}
	cmd := parent("floating", "Give VMs addresses that the outside can reach", take,
		editCommand("attach ADDRESS VM", "Attach a floating address to a VM, taking it from any other", func(_ *Session, args []string) ([]client.Edit, error) {
			return []client.Edit{{AttachAddress: &client.AttachAddress{Address: args[0], VM: client.VMID(args[1])}}}, nil
		}),
		action("detach", "Take floating addresses from their VMs, and keep them", func(a string) client.Edit { return client.Edit{DetachAddress: a} }),
		action("release", "Give floating addresses back", func(a string) client.Edit { return client.Edit{ReleaseAddress: a} }),
		Command("list", "List floating addresses", func(s *Session, _ []string) error {
			return PrintList(s, s.Tenant.FloatingAddresses(s.Context()), "ADDRESS VM POOL TAKEN", func(f client.FloatingAddress) []any {
				if f.ReturnsTo != "" {
					f.VMName = "(resting, then " + string(f.ReturnsTo) + ")"
				}
				if f.Pending {
					f.VMName = strings.TrimSpace(f.VMName + " (pending)")
				}
				return []any{f.Address, f.VMName, f.Pool, f.Taken}
			})
		}),
	)
	cmd.Aliases = nil
	return cmd
}
