package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/host/vm/qemu"
	"github.com/palisade-cloud/palisade/internal/node"
)

func stopGuestsCommand() *cobra.Command {
	var timeout time.Duration
	cmd := guestsCommand("stop-guests", "Shut this host's guests down, as its own shutdown does", func(cmd *cobra.Command, dir string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
		defer cancel()
		return qemu.ShutDown(ctx, qemuDir(dir), slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)))
	})
	cmd.Long = cmd.Short + ". They start again after the host's next boot, or after `palisade agent resume-guests`. " +
		"Until then an agent that is stopped gives the host's lease back."
	cmd.Flags().DurationVar(&timeout, "timeout", 5*time.Minute, "how long to wait; a guest that still runs then is named, and keeps its power")
	return cmd
}

func resumeGuestsCommand() *cobra.Command {
	return guestsCommand("resume-guests", "Let the agent start the guests that stop-guests shut down", func(_ *cobra.Command, dir string) error {
		return qemu.Resume(qemuDir(dir))
	})
}

// guestsCommand takes no lock on the host's folder, so it works with or without a running agent.
func guestsCommand(use, short string, run func(cmd *cobra.Command, dir string) error) *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !node.IsHost(dir) {
				return fmt.Errorf("%s is not a host's folder, or only root can read it", dir)
			}
			return run(cmd, dir)
		},
	}
	cmd.Flags().StringVar(&dir, "dir", hostDir, "the agent's folder")
	return cmd
}
