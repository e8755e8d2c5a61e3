// Package qemu runs real guests, each on a tap device behind the kernel filter.
//
// A guest outlives the agent. All that a later agent needs is in the guest's
// folder, and QEMU itself is asked for the rest.
package qemu

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

const (
	emulator  = "qemu-system-x86_64"
	diskTool  = "qemu-img"
	pollEvery = 500 * time.Millisecond
	// shutdownGrace is how long a guest has to shut down before its power is cut.
	shutdownGrace = time.Minute
)

// Config describes a host. The driver needs root.
type Config struct {
	// Dir holds the cached images and the guests' disks.
	Dir string
	// DNS lists the resolvers that DHCP names.
	DNS     []net.IP
	Network driver.Network
	Log     *slog.Logger
}

// Driver implements driver.Driver.
type Driver struct {
	cfg      Config
	images   *imageCache
	accel    accelerator
	hostBoot string
	grace    time.Duration

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	watches sync.WaitGroup

	mu     sync.Mutex
	guests map[id.VM]*guest
}

var _ driver.Driver = (*Driver)(nil)

// Open takes over the guests that an earlier agent left in cfg.Dir.
func Open(cfg Config) (*Driver, error) {
	if runtime.GOARCH != "amd64" {
		return nil, errors.New("QEMU guests need an amd64 host")
	}
	if i := slices.IndexFunc(cfg.DNS, func(ip net.IP) bool { return ip.To4() == nil }); i >= 0 {
		return nil, fmt.Errorf("guests have only IPv4, so they cannot use the resolver %s", cfg.DNS[i])
	}
	for _, tool := range []string{emulator, diskTool} {
		if _, err := exec.LookPath(tool); err != nil {
			return nil, fmt.Errorf("%w (on Debian, install qemu-system-x86 and qemu-utils)", err)
		}
	}
	hostBoot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	d := &Driver{cfg: cfg, hostBoot: string(hostBoot), grace: shutdownGrace, guests: map[id.VM]*guest{}}
	if d.accel, err = kvm(); err != nil {
		cfg.Log.Warn("guests will be emulated, which is slow", "because", err)
		d.accel = emulation
	}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	if d.images, err = openImageCache(d.ctx, filepath.Join(cfg.Dir, "images")); err == nil {
		err = d.adoptAll()
	}
	if err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// GuestsDir has a folder for each guest of the driver whose Config.Dir is dir.
func GuestsDir(dir string) string { return filepath.Join(dir, "guests") }

func (d *Driver) adoptAll() error {
	if err := os.MkdirAll(GuestsDir(d.cfg.Dir), 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(GuestsDir(d.cfg.Dir))
	if err != nil {
		return err
	}
	for _, e := range entries {
		vmID, ok := id.ParseVM(e.Name())
		if !ok {
			continue
		}
		g := d.guest(vmID)
		if err := g.adopt(); err != nil {
			return fmt.Errorf("taking over %s: %w", vmID, err)
		}
	}
	return nil
}

// guest returns the VM's entry, which it makes if need be.
func (d *Driver) guest(vmID id.VM) *guest {
	d.mu.Lock()
	defer d.mu.Unlock()
	g := d.guests[vmID]
	if g == nil {
		g = newGuest(d, vmID)
		d.guests[vmID] = g
	}
	return g
}

func (d *Driver) find(vmID id.VM) *guest {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.guests[vmID]
}

// List implements driver.Driver.
func (d *Driver) List() []vm.Status {
	d.mu.Lock()
	defer d.mu.Unlock()
	list := make([]vm.Status, 0, len(d.guests))
	for _, g := range d.guests {
		r := g.record.Load()
		list = append(list, vm.Status{ID: g.id, Boot: r.Boot, Phase: r.Phase, Reason: r.Reason})
	}
	return list
}

// Start implements driver.Driver. It returns once QEMU runs, not once the guest has booted.
func (d *Driver) Start(ctx context.Context, spec vm.Spec) error {
	if spec.Image == nil {
		return errors.New("this host runs real guests, so the VM needs an image")
	}
	return d.guest(spec.ID).start(ctx, spec)
}

// Stop implements driver.Driver. It presses the power button, and cuts the power after shutdownGrace.
func (d *Driver) Stop(ctx context.Context, vmID id.VM) error {
	if g := d.find(vmID); g != nil {
		return g.stop(ctx)
	}
	return nil
}

// Destroy implements driver.Driver.
func (d *Driver) Destroy(_ context.Context, vmID id.VM) error {
	g := d.find(vmID)
	if g == nil {
		return nil
	}
	if err := g.destroy(); err != nil {
		return err
	}
	d.forget(vmID)
	return d.images.prune(time.Now())
}

// SetAside takes a guest off the network at once, shuts it down, and moves its
// folder to where the driver never looks again.
func (d *Driver) SetAside(ctx context.Context, vmID id.VM) error {
	g := d.find(vmID)
	if g == nil {
		return nil
	}
	if err := g.unplug(); err != nil {
		return err
	}
	if err := g.stop(ctx); err != nil {
		return err
	}
	// The same VM can be set aside by two restores.
	kept := filepath.Join(d.cfg.Dir, "kept", vmID.String()+time.Now().UTC().Format("-20060102T150405Z"))
	if err := os.MkdirAll(filepath.Dir(kept), 0o700); err != nil {
		return err
	}
	if err := os.Rename(g.dir, kept); err == nil {
		g.log.Warn("the restored cluster does not have this guest here, so it is stopped and its disk is kept", "folder", kept)
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	// If a power cut undid the move, the guest would pass for a deleted one.
	if err := errors.Join(fsync.Dir(filepath.Dir(kept)), fsync.Dir(d.cfg.Dir), fsync.Dir(GuestsDir(d.cfg.Dir))); err != nil {
		return err
	}
	d.forget(vmID)
	return nil
}

func (d *Driver) forget(vmID id.VM) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.guests, vmID)
}

// Call implements driver.Driver. A real guest sends no probes.
func (d *Driver) Call(_ context.Context, call vm.Call) (vm.Answer, error) {
	g := d.find(call.VM)
	switch {
	case g == nil:
		return vm.Answer{}, vm.ErrNotRunning
	case !call.Console:
		return vm.Answer{}, vm.ErrUnsupported
	}
	text, err := readTail(g.path(consoleFile), vm.MaxConsole)
	return vm.Answer{Console: text}, err
}

// Close leaves the guests running.
func (d *Driver) Close() error {
	d.cancel()
	d.watches.Wait()
	return nil
}

// Each guest's QEMU runs as a user of its own, so that one that breaks out of
// its guest cannot trace or signal another. The range is above those that
// distributions and container managers hand out.
const (
	firstUID = 0x70000000
	uidCount = 1 << 24
)

// assignUID gives the guest a user that no other guest of the host has.
func (d *Driver) assignUID(g *guest) {
	d.mu.Lock()
	defer d.mu.Unlock()
	others := slices.Collect(maps.Values(d.guests))
	r := *g.record.Load()
	for n := uint32(g.id); r.UID == 0; n++ {
		uid := firstUID + n%uidCount
		if !slices.ContainsFunc(others, func(o *guest) bool { return o.record.Load().UID == uid }) {
			r.UID = uid
		}
	}
	g.record.Store(&r)
}
