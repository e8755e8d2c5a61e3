package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/lab/bench"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
)

// partFlags are those of a part of a run that is started apart from its driver.
type partFlags struct{ driver, dir, address string }

func (f *partFlags) register(cmd *cobra.Command, address string) {
	driverFlag(cmd, &f.driver)
	cmd.Flags().StringVar(&f.dir, "dir", "", "the `FOLDER` in which to make one for disks and logs")
	cmd.Flags().StringVar(&f.address, "address", "", address)
	for _, name := range []string{"dir", "address"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

func driverFlag(cmd *cobra.Command, driver *string) {
	cmd.Flags().StringVar(driver, "driver", "", "the `IP:PORT` that the bench command was given as --listen")
	cobra.CheckErr(cmd.MarkFlagRequired("driver"))
}

// serve gives the part a fresh folder, so that parts and runs can share one --dir.
func (f *partFlags) serve(cmd *cobra.Command, makePart func(dir string) (io.Closer, error)) error {
	if err := os.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	dir, err := os.MkdirTemp(f.dir, cmd.Name()+"-")
	if err != nil {
		return err
	}
	part, err := makePart(dir)
	if err != nil {
		return fmt.Errorf("--address: %w", err)
	}
	network := "tcp"
	if strings.Contains(f.driver, "/") {
		network = "unix" // a driver that starts its own parts
	}
	return fleet.Serve(cmd.Context(), network, f.driver, part)
}

func controllerCommand() *cobra.Command {
	var f partFlags
	var palisade string
	cmd := &cobra.Command{
		Use:   "controller",
		Short: "Run one controller for a bench on another machine",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			binary, err := findPalisade(palisade)
			if err != nil {
				return err
			}
			return f.serve(cmd, func(dir string) (io.Closer, error) { return fleet.NewKeeper(binary, dir, f.address) })
		},
	}
	f.register(cmd, "the `IP[:PORT]` at which others reach the controller, which takes four ports in a row")
	palisadeFlag(cmd, &palisade)
	return cmd
}

func skewedControllerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    fleet.SkewedCommand + " FOLDER",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE:   func(cmd *cobra.Command, args []string) error { return fleet.RunSkewed(cmd.Context(), args[0]) },
	}
}

func hostsCommand() *cobra.Command {
	var kernel, witnesses bool
	var f partFlags
	cmd := &cobra.Command{
		Use:   "hosts",
		Short: "Run a share of the hosts for a bench on another machine",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			return f.serve(cmd, func(dir string) (io.Closer, error) {
				address, err := netip.ParseAddr(strings.TrimSpace(f.address))
				if err != nil || !address.Is4() || address.IsUnspecified() {
					return nil, fmt.Errorf("%q is not an IPv4 address of this machine", f.address)
				}
				worker := fleet.NewWorker(dir, address, kernel, log)
				if witnesses {
					worker.KeepForWitnesses()
				}
				return worker, nil
			})
		},
	}
	f.register(cmd, "the `IP` at which other hosts reach these")
	cmd.Flags().BoolVar(&kernel, "kernel", false, "run one host on the kernel filter, in the namespace that the bench command has made for it")
	cmd.Flags().BoolVar(&witnesses, "witnesses", false, "run the hosts that the bench command starts first, to be the witnesses")
	cobra.CheckErr(errors.Join(cmd.Flags().MarkHidden("kernel"), cmd.Flags().MarkHidden("witnesses")))
	return cmd
}

func readerCommand() *cobra.Command {
	var driver string
	cmd := &cobra.Command{
		Use:   "reader",
		Short: "Make a share of the reads for a bench on another machine",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			debug.SetGCPercent(bench.ClientsGCPercent)
			return fleet.Serve(cmd.Context(), "tcp", driver, bench.NewReader())
		},
	}
	driverFlag(cmd, &driver)
	return cmd
}
