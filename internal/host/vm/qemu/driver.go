// Package qemu runs real guests, each on a tap device behind the kernel filter.
//
// A guest outlives the agent. All that a later agent needs is in the guest's
// folders, and QEMU itself is asked for the rest.
package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/transfer"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/host/vm/images"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	emulator   = "qemu-system-x86_64"
	diskTool   = "qemu-img"
	pollEvery  = 500 * time.Millisecond
	trialEvery = 5 * time.Second
)

// Config describes a host. The driver needs root.
type Config struct {
	// Dir is the place of the host's store.
	Dir     string
	Network driver.Network
	// DiskAddr, unless it is the zero value, is where the host serves its disks, with its Credentials.
	DiskAddr    netip.AddrPort
	Credentials transfer.Credentials
	Log         *slog.Logger
	// emulator, unless empty, is a program that tests run in QEMU's place.
	emulator string
}

// Driver implements driver.Driver and driver.Disks.
type Driver struct {
	cfg       Config
	store     *store.Store
	images    *images.Cache
	transfers *transfer.Service
	accel     accelerator
	run       runFolder
	hostBoot  string
	grace     time.Duration

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	watches sync.WaitGroup

	// renewing is set during a renewal, since a host makes one at a time.
	renewing        atomic.Bool
	availableMemory func() (bytes uint64, err error)

	unstored sync.Map // from id.Disk to vm.Verdict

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
	if err := findTools(); err != nil {
		return nil, fmt.Errorf("%w (on Debian, install qemu-system-x86 and qemu-utils)", err)
	}
	run, hostBoot, err := findRunFolder(cfg.Dir)
	if err != nil {
		return nil, err
	}
	disks, err := store.OpenSealed(cfg.Dir)
	if err != nil {
		return nil, err
	}
	d := &Driver{cfg: cfg, run: run, hostBoot: hostBoot, grace: shutdownGrace, availableMemory: availableMemory, store: disks, guests: map[id.VM]*guest{}}
	d.accel, err = kvm()
	if err != nil {
		cfg.Log.Warn("guests will be emulated, which is slow", "because", err)
		d.accel = emulation
	}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	d.images = images.Open(images.Config{Dir: store.ImagesDir(d.store.Dir()), Spare: d.store.Spare, Log: cfg.Log})
	d.transfers = transfer.New(transfer.Config{Store: d.store, Images: d.images, UploadsDir: store.UploadsDir(d.store.Dir()), Credentials: cfg.Credentials, Log: cfg.Log})
	if cfg.DiskAddr.IsValid() {
		d.watches.Go(func() { d.transfers.Run(d.ctx, cfg.DiskAddr) })
	}
	d.watches.Go(func() {
		for pause.For(d.ctx, trialEvery) == nil {
			d.store.TryWriting(d.ctx)
		}
	})
	if err := d.adoptAll(); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func findTools() error {
	_, emulatorErr := exec.LookPath(emulator)
	_, toolErr := exec.LookPath(diskTool)
	return cmp.Or(emulatorErr, toolErr)
}

func missing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// adoptAll finds every guest that has a folder or a port. It waits for none of them.
func (d *Driver) adoptAll() error {
	ports, err := d.cfg.Network.Ports()
	if err != nil {
		return err
	}
	folders, err := vmsIn(store.GuestsDir(d.store.Dir()))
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
		list = append(list, g.status())
	}
	return list
}

// Find implements driver.Driver.
func (d *Driver) Find(vmID id.VM) (vm.Status, bool) {
	if g := d.find(vmID); g != nil {
		return g.status(), true
	}
	return vm.Status{}, false
}

func (g *guest) status() vm.Status {
	r := g.record.Load()
	status := vm.Status{ID: g.id, Boot: r.Boot, Phase: r.Phase, Reason: r.Reason, Instance: r.instance, Size: r.Size, Rescue: r.Rescue}
	for sign, shown := range map[vm.Signs]bool{
		vm.Arriving: r.Arriving, vm.NoRoom: g.paused.Load(), vm.WritesFail: g.writesFail.Load(),
		vm.Unplugged: r.Unplugged, vm.DiskWithheld: r.DiskWithheld, vm.BootUnknown: r.unread,
	} {
		if shown && r.Phase == vm.Running {
			status.Mark(sign)
		}
	}
	if r.Phase == vm.Crashed && (r.Reason == endings[stateShutdown] || r.Reason == reasonRescueEnded) {
		status.Signs = vm.PoweredOff
	}
	return status
}

// Start implements driver.Driver. It returns once QEMU runs, not once the guest has booted.
func (d *Driver) Start(ctx context.Context, spec vm.Spec) error {
	if d.shuttingDown() {
		return driver.ErrHostShutdown
	}
	return d.forTenant(d.guest(spec.ID).start(ctx, spec))
}

// Destroy implements driver.Driver.
func (d *Driver) Destroy(ctx context.Context, vmID id.VM) error {
	g := d.find(vmID)
	if g == nil {
		return nil
	}
	if err := g.step(ctx, func() error { return g.cutPower(ctx) }); err != nil {
		return err
	}
	d.forget(vmID)
	return nil
}

func (d *Driver) forget(vmID id.VM) {
	_ = os.RemoveAll(d.run.path(vmID.String())) // At worst it stays until the host's next boot.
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
	// The console lies in the disk's folder, which may not yet be that of the VM that was asked for.
	if disk, err := d.store.Attached(call.VM); err == nil && disk.Listed() && call.Instance.Serial != 0 && uint64(disk.Disk) != call.Instance.Serial {
		return vm.Answer{}, vm.ErrNotRunning
	}
	text, err := readTail(filepath.Join(g.dir, consoleFile), vm.MaxConsole)
	return vm.Answer{Console: text}, err
}

// Close leaves the guests running.
func (d *Driver) Close() error {
	d.cancel()
	d.watches.Wait()
	d.images.Close()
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
