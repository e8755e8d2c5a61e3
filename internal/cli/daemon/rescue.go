package daemon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/backup"
)

// offlineCommand makes a command that works on the folder of a stopped controller.
func offlineCommand(cmd *cobra.Command, run func(cmd *cobra.Command, n *home.Controller, args []string) error) *cobra.Command {
	dir := cmd.Flags().String("dir", controllerDir, "the folder of a stopped controller")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		n, err := home.OpenController(*dir)
		if err != nil {
			return err
		}
		defer n.Close()
		return run(cmd, n, args)
	}
	return cmd
}

func declareGoneCommand() *cobra.Command {
	return offlineCommand(&cobra.Command{
		Use:   "declare-gone ID",
		Short: "Let this controller start without a voter that is lost for good",
		Long: "After a restart of most voters, the cluster waits for every voter, since one of them may have come back with an old\n" +
			"disk. If a voter will never return, run this on each of the others while it is stopped, and start them again.\n" +
			"They must be a majority. If one of them does have an old disk, acknowledged changes may be lost.\n" +
			"If the voter returns before it has been removed, it counts again.",
		Args: cobra.ExactArgs(1),
	}, func(cmd *cobra.Command, n *home.Controller, args []string) error {
		voter := args[0]
		if err := n.DeclareGone(client.ControllerID(voter)); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s will not wait for %s. Do the same on the other voters, and start them all.\n", n.Name, voter)
		return nil
	})
}

func salvageCommand() *cobra.Command {
	var encryptFor recipientFlag
	cmd := offlineCommand(&cobra.Command{
		Use:   "salvage FILE",
		Short: "Make a backup from this controller's disk, when most voters are lost",
		Long: "Write all that a stopped controller holds to a file for `palisade restore`. It may lack the last acknowledged\n" +
			"changes, and may hold some that were never acknowledged.",
		Args: cobra.ExactArgs(1),
	}, func(cmd *cobra.Command, n *home.Controller, args []string) error {
		ctx, path := cmd.Context(), args[0]
		recipients, err := encryptFor.parse()
		if err != nil {
			return err
		}
		var file bytes.Buffer
		salvaged, err := n.Salvage(ctx, &file)
		if err != nil {
			return err
		}
		b, contents, err := inspect(ctx, file.Bytes())
		if err != nil {
			return err
		}
		committed := salvaged.Committed
		// Either log's end may be confirmed or overruled, so all of the file counts, and only what is committed here.
		switch held, encrypted := versionIn(ctx, path, b); {
		case encrypted:
			return fmt.Errorf("%s is encrypted, and may be newer: salvage to another file", path)
		case held > committed:
			return fmt.Errorf("%s holds version %d and may be newer, since this controller knows only %d to be committed: salvage to another file", path, held, committed)
		}
		_, secrecy, err := writeBackup(cmd, path, file.Bytes(), backup.OwnerOf(b.Authority), recipients)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s, with version %d and the state of %s. %s\n", path, committed, wordTaken(b), secrecy)
		if contents.Version > committed {
			fmt.Fprintf(cmd.OutOrStdout(), "It also holds later changes, up to %d, which may never have been committed.\n", contents.Version)
		}
		fmt.Fprint(cmd.ErrOrStderr(), wordGaps(contents))
		for _, doubt := range salvaged.Doubts {
			fmt.Fprintf(cmd.ErrOrStderr(), "Put this right before you resume the tenants: %s.\n", doubt)
		}
		if salvaged.Short {
			fmt.Fprintf(cmd.ErrOrStderr(), "The log has lost its end: this controller had applied entries past version %d, and the file lacks them. "+
				"They may be confirmed changes, revocations included. Prefer another survivor's disk, or a later backup.\n", committed)
		}
		return nil
	})
	encryptFor.register(cmd)
	return cmd
}

// versionIn returns the version in a file, if that is a good backup of the same cluster as another, with a different state.
func versionIn(ctx context.Context, path string, other *backup.Backup) (_ id.Version, encrypted bool) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() { // to read a pipe would wait
		return 0, false
	}
	b, err := backup.Read(path)
	if err != nil || !bytes.Equal(b.Authority.CertificatePEM(), other.Authority.CertificatePEM()) || bytes.Equal(b.State, other.State) {
		return 0, errors.Is(err, backup.ErrEncrypted)
	}
	contents, _ := contentsOf(ctx, b)
	return contents.Version, false
}
