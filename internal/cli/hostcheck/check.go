// Package hostcheck tries a machine as a host of QEMU guests, on a throw-away cluster of two hosts that both run on it.
package hostcheck

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/qemu"
)

// Config describes a check.
type Config struct {
	// Binary is the palisade program.
	Binary string
	// Image is the file to boot.
	Image string
	// Parent gets a folder for the cluster, with its disks.
	Parent    string
	MemoryMiB int
	// Patience is how long each step may take.
	Patience time.Duration
	// StoreOf returns the store in a host's folder.
	StoreOf func(hostDir string) string
}

const guest = "guest"

type check struct {
	Config
	cluster *local.Cluster
	tenant  *client.TenantClient
	outside *namespace.Net
	pinger  *pinger
	// rule admits pings, and console is the guest's, as last read.
	rule    client.RuleID
	console string
}

// Run tells out the result of each step. The process must be namespace.Isolated.
// Only a failed check leaves the cluster's folder behind, for its logs.
func Run(ctx context.Context, cfg Config, out io.Writer) error {
	dir, err := os.MkdirTemp(cfg.Parent, "palisade-check-")
	if err != nil {
		return err
	}
	c := &check{Config: cfg}
	switch err = c.run(ctx, dir, out); {
	case err == nil:
		return os.RemoveAll(dir)
	case ctx.Err() != nil:
		return errors.Join(errors.New("the check was interrupted"), os.RemoveAll(dir))
	}
	err = errors.Join(err, os.WriteFile(filepath.Join(dir, "guest-console"), []byte(c.console), 0o600))
	return fmt.Errorf("%w\nThe logs are in %s", err, dir)
}

func (c *check) run(ctx context.Context, dir string, out io.Writer) (err error) {
	defer func() { err = errors.Join(err, c.unseal(dir)) }()
	c.cluster, err = local.Start(ctx, local.Config{
		Dir: dir, Binary: c.Binary, Voters: 1, Hosts: 2, Pool: "10.64.0.0/24", Kernel: true, AgentArgs: []string{"--vms", "qemu"},
	})
	if err != nil {
		return fmt.Errorf("an agent cannot start on this machine: %w", err)
	}
	defer func() { err = errors.Join(err, c.cluster.Err(), c.cluster.Stop()) }()
	if err := c.setUp(ctx); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.deleteGuest(context.WithoutCancel(ctx))) }()
	for _, step := range []struct {
		name, result string
		try          func(context.Context) error
	}{
		{"start", "QEMU runs the image", c.start},
		{"network", "the guest took its address, and answers a ping from the outside", c.allow},
		{"filter", "it answers none once its rule is removed, and again once that is back", c.revoke},
		{"disk", "it reads back what it has written", c.useDisk},
		{"live move", "it runs on in a new QEMU, with the same memory, disk and address", c.move},
		{"power", "it shuts down when its button is pressed", c.stop},
	} {
		began := time.Now()
		ctx, cancel := context.WithTimeout(ctx, c.Patience)
		err := step.try(ctx)
		cancel()
		if err != nil {
			return fmt.Errorf("the step %q failed after %.1f s: %w", step.name, time.Since(began).Seconds(), err)
		}
		fmt.Fprintf(out, "ok  %-9s %5.1f s  %s\n", step.name, time.Since(began).Seconds(), step.result)
	}
	if why := qemu.WhyEmulated(); why != nil {
		fmt.Fprintf(out, "KVM was not used, because %v. Guests here are emulated, which is slow.\n", why)
	} else {
		fmt.Fprintln(out, "KVM was used.")
	}
	return nil
}

// deleteGuest ends QEMU, which would outlive its agent.
func (c *check) deleteGuest(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	_, err := c.tenant.DeleteWithVMs(ctx)
	if err == nil {
		err = c.cluster.Await(ctx, "the guest to end", func(*client.Status) bool {
			for _, h := range c.cluster.Hosts {
				if disks, _ := os.ReadDir(store.GuestsDir(c.StoreOf(h.Dir))); len(disks) > 0 {
					return false
				}
			}
			return true
		})
	}
	return err
}

func (c *check) unseal(dir string) error {
	nodes, err := os.ReadDir(dir)
	for _, node := range nodes {
		folder := c.StoreOf(filepath.Join(dir, node.Name()))
		if _, missing := os.Stat(folder); missing == nil {
			err = errors.Join(err, store.Unseal(folder))
		}
	}
	return err
}
