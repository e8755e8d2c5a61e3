package qemu

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
)

// Survey implements driver.Disks. Unused images give way as soon as a disk could need their room.
func (d *Driver) Survey(want *vm.Assignment) *vm.Inventory {
	d.checkHalted()
	d.images.Follow(want.Specs)
	d.followLimits(want.Specs)
	d.images.Forget(want.RemovedImages)
	found := d.store.Survey(want)
	d.addUnstored(found)
	var err error
	if found.Notes, found.NotesLost, err = d.store.Notes(); err != nil {
		found.NotesUnread = err.Error()
	}
	found.Repository = d.transfers.Repository.Status(d.ctx, &want.Snapshots)
	// Nothing is read from a store that may be an old copy, since a disk that is copied out of it would boot.
	if want.Store.Admits(found) {
		d.transfers.Assign(want.Disks)
	} else {
		d.transfers.Assign(nil)
	}
	found.Renewal = d.followRenewals(want.Specs, want.Store.Admits(found))
	if found.ID != 0 && d.store.Spare() < 0 {
		d.images.Evict()
	}
	for _, s := range d.List() {
		if s.Signs.Has(vm.WritesFail) {
			found.Problem = cmp.Or(found.Problem, "its store has failed a write of "+s.ID.String()+", which is paused")
		}
		if s.Signs.Has(vm.BootUnknown) {
			found.Problem = "it cannot read the " + recordFile + " of a running guest, which can only be stopped until then"
		}
	}
	if lacksDirectIO(store.IdentityPath(d.store.Dir())) {
		found.Problem = cmp.Or(found.Problem, "its store's file system lacks O_DIRECT, so one failed sync would pause a guest until it is rebooted")
	}
	if err := findTools(); err != nil {
		found.Problem = "it cannot run QEMU: " + err.Error()
	}
	return found
}

// Adopt implements driver.Disks. The disks of guests that are off get their first generation at once, and the others when their guests end.
func (d *Driver) Adopt(ctx context.Context, want *vm.Assignment) error {
	if err := d.store.Adopt(want); err != nil {
		return err
	}
	for _, folder := range d.store.Survey(want).Folders {
		g := d.find(folder.VM)
		if g == nil || !folder.Attached || folder.Blank || folder.Generation != 0 {
			continue
		}
		err := g.step(ctx, func() error {
			if g.alive() {
				return nil
			}
			disk, err := d.store.Find(folder.Disk)
			if err != nil || disk.Generation != 0 {
				return err
			}
			return disk.Advance()
		})
		if err != nil {
			g.log.Warn("cannot give a guest's disk its first generation", "err", err)
		}
	}
	return nil
}

// Raise implements driver.Disks.
func (d *Driver) Raise(ctx context.Context) error { return d.store.Raise(ctx) }

// Accept implements driver.Disks.
func (d *Driver) Accept(spec vm.DiskSpec) error { return d.forTenant(d.store.Accept(spec)) }

// Reserve implements driver.Disks.
func (d *Driver) Reserve(ctx context.Context, spec vm.DiskSpec, image vm.Image) error {
	defer d.store.Stay()()
	disk, err := d.store.Stage(spec)
	if err == nil && spec.Unmeasured {
		_, err = d.images.Link(ctx, image, disk.Path(store.BaseFile))
	}
	return d.forTenant(err)
}

// Make implements driver.Disks.
func (d *Driver) Make(ctx context.Context, spec vm.DiskSpec, image vm.Image) error {
	defer d.store.Stay()()
	return d.forTenant(d.makeDisk(ctx, spec, image))
}

func (d *Driver) makeDisk(ctx context.Context, spec vm.DiskSpec, image vm.Image) error {
	disk, err := d.store.Find(spec.ID)
	if err != nil {
		return err
	}
	if !disk.Blank {
		return fmt.Errorf("disk %s has held data, and is not made again", spec.ID)
	}
	base, err := d.images.Link(ctx, image, disk.Path(store.BaseFile))
	if err != nil {
		return err
	}
	if err := createLayer(ctx, disk.Path(store.IncomingFile), max(int64(spec.SizeMiB), (base.Size+1<<20-1)>>20)<<20); err != nil {
		return err
	}
	return d.store.Commit(spec.ID, image.SHA256)
}

// createLayer makes a file that names no backing file, since QEMU's command line joins the two.
func createLayer(ctx context.Context, path string, size int64) error {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	create := exec.CommandContext(ctx, diskTool, "create", "-q", "-f", "qcow2", "/proc/self/fd/3", fmt.Sprint(size))
	create.ExtraFiles = []*os.File{file}
	if out, err := create.CombinedOutput(); err != nil {
		return fmt.Errorf("creating the disk: %w: %s", err, bytes.TrimSpace(out))
	}
	return nil
}

// Fill implements driver.Disks. A host that is shutting down could not start a guest, so it fails a move before that stops one.
func (d *Driver) Fill(ctx context.Context, spec vm.DiskSpec) error {
	defer d.store.Stay()()
	if from := spec.Source; from != nil && from.Disk != 0 && !from.Frozen && d.shuttingDown() {
		return errTargetShutdown
	}
	return d.forTenant(d.transfers.Fill(ctx, spec.ID))
}

// Attach implements driver.Disks.
func (d *Driver) Attach(spec vm.DiskSpec) error {
	if err := d.store.Attach(spec); err != nil {
		return d.forTenant(err)
	}
	d.guest(spec.VM).note(func(r *record) { r.instance = vm.Instance{Tenant: spec.Tenant, Serial: uint64(spec.ID)} })
	return nil
}

// SetAside implements driver.Disks. The guest is cut off first, since its address may be another's before it has shut down.
// One that ignores the button runs on without a network.
func (d *Driver) SetAside(ctx context.Context, vmID id.VM, disk id.Disk) error {
	g := d.guest(vmID)
	// The button is pressed in the same step, or the loss of its tap would count as a crash.
	if err := g.step(ctx, func() error { return errors.Join(d.cfg.Network.Unplug(vmID), g.askToStop(ctx)) }); err != nil {
		return err
	}
	if err := g.stop(ctx); err != nil {
		return err
	}
	if err := d.store.Detach(disk); err != nil {
		return err
	}
	g.log.Warn("the cluster does not have this guest here, so it is stopped and its disk is kept", "disk", disk)
	d.forget(vmID)
	return nil
}

// Delete implements driver.Disks.
func (d *Driver) Delete(disk id.Disk) error { return d.store.Delete(disk) }

// Note implements driver.Disks.
func (d *Driver) Note(switches []vm.Note, all bool) error { return d.store.Note(switches, all) }

// Grow implements driver.Disks.
func (d *Driver) Grow(ctx context.Context, spec vm.Spec) error {
	g := d.guest(spec.ID)
	return g.step(ctx, func() error {
		if !g.running() {
			return nil
		}
		return g.grow(ctx, spec)
	})
}

// grow leaves the work to the guest's own QEMU, so that nothing with privileges parses a file that it has written.
func (g *guest) grow(ctx context.Context, spec vm.Spec) error {
	arguments := map[string]any{"node-name": diskNode, "size": int64(spec.DiskMiB) << 20}
	return g.execute(ctx, startTimeout, "block_resize", arguments, new(struct{}))
}
