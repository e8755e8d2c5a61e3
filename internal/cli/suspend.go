package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

func tenantSuspend() *cobra.Command {
	edit := client.Edit{SuspendTenant: new(client.SuspendTenant)}
	cmd := writeCommand("suspend TENANT", "Cut a tenant off, stop its VMs and refuse its writes", func(s *Session, args []string) error {
		if err := s.useTenantOrOwner(args[0]); err != nil {
			return err
		}
		return s.write(func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
			change, err := s.Tenant.Change(ctx, []client.Edit{edit}, opts...)
			if client.CodeOf(err) == client.CodeVMFailed {
				err = fmt.Errorf("the tenant is suspended, and none of its packets pass, but: %w", err)
			}
			return change, err
		})
	})
	cmd.Long = cmd.Short + ". Its disks, addresses and rules are kept, and it can still read them. An address of the tenant's may stand for its name."
	cmd.Flags().StringVar(&edit.SuspendTenant.Reason, "reason", "", "why; the tenant sees it")
	cmd.Flags().BoolVar(&edit.Force, "force", false, "cut the VMs' power without asking the guests, which lose what they have not yet written")
	return cmd
}

func tenantResume() *cobra.Command {
	return writeCommand("resume TENANT", "End a tenant's suspension, and start the VMs that it stopped", func(s *Session, args []string) error {
		if err := s.useTenantOrOwner(args[0]); err != nil {
			return err
		}
		return s.lift([]client.Edit{{ResumeTenant: true}})
	})
}
