package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A folder's label says whose disk it holds. It is the name of an empty file, so that
// it cannot be half written, needs no room, and outlasts damage to the record.
const labelFormat = "owner-t-%06x-%016x"

var errDiskMissing = errors.New("its disk is missing from its host: the operator must put it back, or move the VM and discard the disk")

func missing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// readLabel returns the zero value for a folder that has none.
func readLabel(dir string) (vm.Disk, error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		var disk vm.Disk
		if _, err := fmt.Sscanf(e.Name(), labelFormat, &disk.Tenant, &disk.Serial); err == nil {
			return disk, nil
		}
	}
	return vm.Disk{}, err
}

// folders lists the VMs that have one in guests/.
func (d *Driver) folders() (vms []id.VM, err error) {
	entries, err := os.ReadDir(GuestsDir(d.cfg.Dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, e := range entries {
		if vmID, ok := id.ParseVM(e.Name()); ok {
			vms = append(vms, vmID)
		}
	}
	return vms, err
}

// Rescan implements driver.Disks. Such a guest is stopped, since one that ran would have had a port when the driver opened.
func (d *Driver) Rescan() error {
	if err := d.checkMount(); errors.Is(err, errNotMounted) { // a disk that cannot be seen is not gone
		return err
	}
	folders, err := d.folders()
	for _, vmID := range folders {
		if d.find(vmID) != nil {
			continue
		}
		g := newGuest(d, vmID)
		label, err := readLabel(g.dir)
		if err != nil || !label.Named() && missing(g.path(diskFile)) || g.beingWritten() {
			continue
		}
		g.note(func(r *record) { r.disk = label })
		d.mu.Lock()
		d.guests[vmID] = cmp.Or(d.guests[vmID], g)
		d.mu.Unlock()
	}
	return err
}

// Claim implements driver.Disks. It reads the folder afresh, since an operator may have mounted it or put it back.
func (d *Driver) Claim(ctx context.Context, spec vm.Spec) error {
	g := d.guest(spec.ID)
	return g.step(ctx, func() error {
		err := g.claim(ctx, spec)
		if err != nil && missing(g.dir) && !g.running() && g.cutPower(ctx) == nil {
			d.forget(spec.ID)
		}
		return err
	})
}

func (g *guest) claim(ctx context.Context, spec vm.Spec) error {
	if missing(g.dir) {
		if err := g.takeBack(spec.Disk()); err != nil {
			return err
		}
	}
	label, err := readLabel(g.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	g.note(func(r *record) { r.disk = label })
	blank := missing(g.path(diskFile))
	// A disk beneath a missing mount is an old copy, and none there is no sign of a loss. Only a new one needs the mount noted.
	if err := g.driver.checkMount(); err != nil && (blank || errors.Is(err, errNotMounted)) {
		return err
	}
	switch {
	case !label.Fits(spec.Disk()):
		return errors.New("its folder holds another VM's disk")
	case blank && spec.DiskRestored:
		return fmt.Errorf("%w. If it never had one, the backup that was restored cannot show that", errDiskMissing)
	// A console's log shows that the guest has had a disk. So may a label, in a folder that is only half copied.
	case blank && (!missing(g.path(consoleFile)) || spec.HasDisk && !label.Named() || label.Named() && missing(g.path(unusedFile))):
		return errDiskMissing
	}
	if err := g.checkAtRest(ctx); err != nil || label.Named() {
		return err
	}
	if err := g.label(spec.Disk(), blank); err != nil && blank {
		return errors.Join(err, os.RemoveAll(g.dir))
	} else if err != nil {
		g.log.Warn("cannot label a guest's folder", "err", err) // its next start tries again
	}
	g.note(func(r *record) { r.disk = spec.Disk() })
	return nil
}

func (g *guest) label(disk vm.Disk, unused bool) error {
	if err := os.MkdirAll(g.dir, 0o700); err != nil {
		return err
	}
	if unused {
		if err := errors.Join(os.WriteFile(g.path(unusedFile), nil, 0o600), g.driver.syncDir(g.dir)); err != nil {
			return err
		}
	}
	if disk.Named() {
		if err := os.WriteFile(g.path(fmt.Sprintf(labelFormat, uint32(disk.Tenant), disk.Serial)), nil, 0o600); err != nil {
			return err
		}
	}
	d, dir := g.driver, g.driver.cfg.Dir
	return errors.Join(d.syncDir(g.dir), d.syncDir(GuestsDir(dir)), d.syncDir(dir), d.syncDir(filepath.Dir(dir)))
}

// markUsed ends a folder's right to a blank disk. It is the last step before a guest first runs.
func (g *guest) markUsed() error {
	if missing(g.path(unusedFile)) {
		return nil
	}
	return errors.Join(os.Remove(g.path(unusedFile)), g.driver.syncDir(g.dir))
}

// removeFolder takes the disk first, so that it never outlasts its label.
func (d *Driver) removeFolder(dir string) error {
	if missing(dir) {
		return nil
	}
	if err := os.RemoveAll(filepath.Join(dir, diskFile)); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(dir), d.syncDir(filepath.Dir(dir)))
}

func (d *Driver) keptDir() string { return filepath.Join(d.cfg.Dir, "kept") }

// move takes a guest's folder from guests/ to kept/, or back.
func (d *Driver) move(from, to string) error {
	if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return errors.Join(d.syncDir(filepath.Dir(to)), d.syncDir(d.cfg.Dir), d.syncDir(filepath.Dir(from)))
}

// SetAside implements driver.Disks. The guest is cut off first, since its address may be another's before it has shut down.
// One that ignores the button runs on without a network.
func (d *Driver) SetAside(ctx context.Context, vmID id.VM) error {
	g := d.find(vmID)
	if g == nil {
		return nil
	}
	// The button is pressed in the same step, or the loss of its tap would count as a crash.
	if err := g.step(ctx, func() error { return errors.Join(d.cfg.Network.Unplug(vmID), g.askToStop(ctx)) }); err != nil {
		return err
	}
	if err := g.stop(ctx); err != nil {
		return err
	}
	if err := g.step(ctx, g.keep); err != nil {
		return err
	}
	d.forget(vmID)
	return nil
}

func (g *guest) keep() error {
	// A folder with no disk yet is kept if a log may have its claim, since the VM cannot start here without it.
	if missing(g.path(diskFile)) && !g.record.Load().disk.Named() {
		return g.driver.removeFolder(g.dir)
	}
	kept := filepath.Join(g.driver.keptDir(), g.id.String()+time.Now().UTC().Format("-20060102T150405.000Z"))
	err := g.driver.move(g.dir, kept)
	if err == nil {
		g.log.Warn("the cluster does not have this guest here, so it is stopped and its disk is kept", "folder", kept)
	}
	return err
}

type keptFolder struct {
	vm.Stored
	path string
}

// keptFolders lists those of each VM from the oldest.
func (d *Driver) keptFolders() ([]keptFolder, error) {
	entries, err := os.ReadDir(d.keptDir())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var folders []keptFolder
	for _, e := range entries {
		if vmID, ok := id.ParseVM(e.Name()[:max(0, strings.LastIndexByte(e.Name(), '-'))]); ok && e.IsDir() {
			path := filepath.Join(d.keptDir(), e.Name())
			label, _ := readLabel(path) // without one it is neither taken back nor deleted
			folders = append(folders, keptFolder{vm.Stored{VM: vmID, Disk: label}, path})
		}
	}
	return folders, err
}

// Kept implements driver.Disks.
func (d *Driver) Kept() ([]vm.Stored, error) {
	folders, err := d.keptFolders()
	var kept []vm.Stored
	for _, f := range folders {
		kept = append(kept, f.Stored)
	}
	return kept, err
}

// Discard implements driver.Disks.
func (d *Driver) Discard(disk vm.Stored) error {
	folders, err := d.keptFolders()
	for _, f := range folders {
		if f.Stored == disk && f.Disk.Named() {
			err = errors.Join(err, d.removeFolder(f.path))
		}
	}
	return err
}

// takeBack does nothing if the disk is not kept.
func (g *guest) takeBack(disk vm.Disk) error {
	folders, err := g.driver.keptFolders()
	for _, f := range slices.Backward(folders) {
		if f.Stored == (vm.Stored{VM: g.id, Disk: disk}) && disk.Named() {
			g.log.Info("the cluster has this guest here again, so its disk is taken back", "folder", f.path)
			return g.driver.move(f.path, g.dir)
		}
	}
	return err
}
