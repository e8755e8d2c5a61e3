package daemon

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/node"
)

func sealStoreCommand() *cobra.Command {
	cmd := guestsCommand("seal-store", "Make this host's store read-only for every program but the agent", func(_ *cobra.Command, dir string) error {
		return store.Seal(qemuDir(dir))
	})
	cmd.Long = cmd.Short + ". The host's boot does that, and so does the agent of real guests. A folder that holds no store is left alone."
	return cmd
}

// unsealStoreCommand needs no host.json, since the operator may have erased all of the folder but its store.
func unsealStoreCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use: "unseal-store", Short: "Let other programs unmount, repair or remove this host's store", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			folder, err := node.LockFolder(dir)
			if err != nil {
				return fmt.Errorf("the store stays sealed: %w", err)
			}
			defer folder.Close()
			return store.Unseal(qemuDir(dir))
		},
	}
	cmd.Long = cmd.Short + ". It is refused while the agent or a guest runs. The agent seals the store again when it starts."
	cmd.Flags().StringVar(&dir, "dir", hostDir, "the agent's folder")
	return cmd
}
