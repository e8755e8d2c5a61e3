package daemon

import (
	"bytes"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// offlineCommand makes a command that works on the folder of a stopped controller.
func offlineCommand(cmd *cobra.Command, run func(cmd *cobra.Command, n *home.Controller, arg string) error) *cobra.Command {
	dir := cmd.Flags().String("dir", controllerDir, "the folder of a stopped controller")
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		n, err := home.OpenController(*dir)
		if err != nil {
			return err
		}
		defer n.Close()
		return run(cmd, n, args[0])
	}
	return cmd
}

func declareGoneCommand() *cobra.Command {
	return offlineCommand(&cobra.Command{
		Use:   "declare-gone ID",
		Short: "Let this controller start without a voter that is lost for good",
		Long: "After a restart of most voters, the cluster waits for every voter, since one of them may have come back with an old\n" +
			"disk. If a voter will never return, run this on each of the others while it is stopped, and start them again.\n" +
			"They must be a majority. If one of them does have an old disk, acknowledged changes may be lost.",
	}, func(cmd *cobra.Command, n *home.Controller, id string) error {
		if err := n.DeclareGone(client.ControllerID(id)); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s will not wait for %s. Do the same on the other voters, and start them all.\n", n.Name, id)
		return nil
	})
}

func salvageCommand() *cobra.Command {
	return offlineCommand(&cobra.Command{
		Use:   "salvage FILE",
		Short: "Make a backup from this controller's disk, when most voters are lost",
		Long: "Write all that a stopped controller holds to a file for `palisade restore`. It may lack the last acknowledged\n" +
			"changes, and may hold some that were never acknowledged.",
	}, func(cmd *cobra.Command, n *home.Controller, path string) error {
		var file bytes.Buffer
		if err := n.Salvage(&file); err != nil {
			return err
		}
		if err := settings.WriteFile(path, file.Bytes()); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s. %s\n", path, keepSecret)
		return nil
	})
}
