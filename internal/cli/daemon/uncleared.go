package daemon

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/controller/home"
)

func unclearedCommand() *cobra.Command {
	var accept bool
	cmd := offlineCommand(&cobra.Command{
		Use:   "uncleared",
		Short: "List the tenants that release 0.4.0 may have altered, which stop an upgrade",
		Long: "After a host's maintenance, a restart of release 0.4.0 could undo a change that it had confirmed, or carry out one that it\n" +
			"had refused. The upgrade stops unless the history rules that out. Compare each listed tenant's rules, members and VMs\n" +
			"with what its owner wants, and then run this with --accept.",
		Args: cobra.NoArgs,
	}, func(cmd *cobra.Command, n *home.Controller, _ []string) error {
		found, err := n.Uncleared(cmd.Context())
		if err != nil {
			return err
		}
		if len(found.Tenants) == 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "No tenant stops the upgrade of %s.\n", n.Name)
			return nil
		}
		for _, tenant := range found.Tenants {
			fmt.Fprintln(cmd.OutOrStdout(), tenant)
		}
		if !accept {
			return errors.New("release 0.4.0 may have altered these tenants, since " + found.Why + `; see "Uncleared tenants" in upgrade.md, and then add --accept`)
		}
		if err := n.AcceptUncleared(); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "%s will upgrade these tenants as they are. Do the same on any other voter that has stopped, and start them all.\n", n.Name)
		return nil
	})
	cmd.Flags().BoolVar(&accept, "accept", false, "let the upgrade go on with the listed tenants as they are")
	return cmd
}
