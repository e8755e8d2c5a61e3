package daemon

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/cli/demo"
)

func demoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Watch a revocation, a rule swap and an address reuse on a throw-away cluster",
		Long: "Start a cluster on this machine and show, through the API and with real packets: allowed traffic, a revocation,\n" +
			"a rule swap that drops nothing, and the reuse of an address while a host is cut off. It needs no root, and\n" +
			"exits with an error if anything that it sees is wrong.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			return demo.Run(cmd.Context(), binary, cmd.OutOrStdout())
		},
	}
}
