package daemon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/cli/hostcheck"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

func agentCheckCommand() *cobra.Command {
	cfg := hostcheck.Config{StoreOf: qemuDir}
	cmd := &cobra.Command{
		Use:   "check IMAGE",
		Short: "Try this machine with a real guest, before it takes tenants",
		Long: "Boot the image in this file on a throw-away cluster, check the guest's network, filter and disk, move it live into\n" +
			"a new QEMU, and say whether KVM was used. It needs root and QEMU, and leaves this machine's own network alone.",
		Example: "  palisade agent check debian-12-genericcloud-amd64.qcow2",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			cfg.Image = args[0]
			switch file, err := os.Stat(cfg.Image); {
			case err != nil:
				return fmt.Errorf("give the image as a file on this machine: %w", err)
			case !file.Mode().IsRegular():
				return fmt.Errorf("%s is not a file", cfg.Image)
			case os.Geteuid() != 0:
				return errors.New("the check needs root, as an agent does")
			}
			if !namespace.Isolated() {
				return runIsolated()
			}
			if cfg.Binary, err = os.Executable(); err != nil {
				return err
			}
			if cfg.Parent, err = filepath.Abs(cfg.Parent); err != nil {
				return err
			}
			return hostcheck.Run(cmd.Context(), cfg, cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&cfg.Parent, "dir", "/var/tmp", "a folder on the file system that is to hold disks, with room for four times the unpacked image")
	cmd.Flags().IntVar(&cfg.MemoryMiB, "memory", 1024, "the guest's memory, in MiB")
	cmd.Flags().DurationVar(&cfg.Patience, "timeout", 10*time.Minute, "how long each step may take")
	return cmd
}
