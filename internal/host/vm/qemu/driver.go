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

// Driver implements driver.Driver and driver.Disks.
type Driver struct {
	cfg      Config
	images   *imageCache
	accel    accelerator
	hostBoot string
	grace    time.Duration
	syncDir  func(string) error

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	watches sync.WaitGroup

	mu     sync.Mutex
	guests map[id.VM]*guest
}

var (
	_ driver.Driver = (*Driver)(nil)
	_ driver.Disks  = (*Driver)(nil)
)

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
	hostBoot, err := readHostBoot()
	if err != nil {
		return nil, err
	}
	d := &Driver{cfg: cfg, hostBoot: hostBoot, grace: shutdownGrace, syncDir: fsync.Dir, guests: map[id.VM]*guest{}}
	if d.accel, err = kvm(); err != nil {
		cfg.Log.Warn("guests will be emulated, which is slow", "because", err)
		d.accel = emulation
	}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	if d.images, err = openImageCache(d.ctx, filepath.Join(cfg.Dir, "images")); err != nil {
		cfg.Log.Error("cannot tidy the cache of images", "err", err)
	}
	d.watches.Go(func() { d.images.keepTidy(time.Tick(time.Minute), cfg.Log) })
	if err := d.adoptAll(); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// GuestsDir has a folder for each guest of the driver whose Config.Dir is dir.
func GuestsDir(dir string) string { return filepath.Join(dir, "guests") }

// adoptAll finds every guest that has a folder or a port. It waits for none of them.
func (d *Driver) adoptAll() error {
	if err := d.checkMount(); err != nil {
		d.cfg.Log.Error("cannot make new disks", "err", err)
	}
	ports, err := d.cfg.Network.Ports()
	if err != nil {
		return err
	}
	folders, err := d.folders()
	if err != nil {
		return err
	}
	plugged := map[id.VM]bool{}
	for _, vmID := range folders {
		plugged[vmID] = false
	}
	for _, vmID := range ports {
		plugged[vmID] = true
	}
	for vmID, hasPort := range plugged {
		d.guest(vmID).adopt(hasPort)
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
		list = append(list, vm.Status{ID: g.id, Boot: r.Boot, Phase: r.Phase, Reason: r.Reason, Disk: r.disk, Size: r.Size})
	}
	return list
}

// Start implements driver.Driver. It returns once QEMU runs, not once the guest has booted.
func (d *Driver) Start(ctx context.Context, spec vm.Spec) error {
	if spec.Image == nil {
		return errors.New("this host runs real guests, so the VM needs an image")
	}
	if d.shuttingDown() {
		return driver.ErrHostShutdown
	}
	if err := d.Claim(ctx, spec); err != nil {
		return err
	}
	return d.guest(spec.ID).start(ctx, spec)
}

// Destroy implements driver.Driver.
func (d *Driver) Destroy(ctx context.Context, vmID id.VM) error {
	g := d.find(vmID)
	if g == nil {
		return nil
	}
	if err := g.destroy(ctx); err != nil {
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
