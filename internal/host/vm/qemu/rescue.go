package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
)

// MakeRescue implements driver.Disks.
func (d *Driver) MakeRescue(ctx context.Context, spec vm.Spec) error {
	defer d.store.Stay()()
	// The download comes first, so that the folder is unfinished only for a moment.
	if _, err := d.images.Get(ctx, spec.Rescue.Image); err != nil {
		return fmt.Errorf("its rescue image: %w", err)
	}
	disk, err := d.store.Find(spec.Disk)
	if err != nil {
		return err
	}
	if err := disk.BeginRescue(); err != nil {
		return err
	}
	if err := d.fillRescue(ctx, disk, spec.Rescue); err != nil {
		return errors.Join(err, disk.DropRescue())
	}
	return nil
}

func (d *Driver) fillRescue(ctx context.Context, disk *store.Disk, rescue *vm.Rescue) error {
	base, err := d.images.Link(ctx, rescue.Image, disk.RescuePath(store.BaseFile))
	if err != nil {
		return err
	}
	if err := createLayer(ctx, disk.RescuePath(store.LayerFile), base.Size); err != nil {
		return err
	}
	return disk.CommitRescue(rescue.ID, base.Size, base.Length)
}

// DropRescue implements driver.Disks.
func (d *Driver) DropRescue(of id.Disk) error {
	disk, err := d.store.Find(of)
	if err != nil {
		return err
	}
	return disk.DropRescue()
}

// A boot loader and a kernel look for their file systems by UUID or label, and two disks from one image have the same of both.
// So a rescue system starts without the VM's own disk. That is plugged in when the system asks for its address, by when it has mounted its root.
const (
	// These are QEMU's names for the rescue disk, for the device of the VM's own disk, and for the slot that takes that.
	rescueNode, ownDevice, ownSlot = "rescue", "own", "own-slot"
	// ownSerial names the VM's own disk to the rescue system, as /dev/disk/by-id/virtio-palisade-disk under Linux.
	ownSerial = "palisade-disk"
)

// rescueArguments come after those of the other disks. A strict firmware shows the boot loader no disk but the rescue disk.
// A reboot from within ends the guest, since it would start again with both disks.
func rescueArguments(rescue *vm.Rescue) []string {
	args := []string{"-boot", "strict=on", "-action", "reboot=shutdown", "-device", "pcie-root-port,chassis=1,id=" + ownSlot}
	if rescue.AttachAtBoot {
		args = append(args, "-device", fmt.Sprintf("virtio-blk-pci,werror=stop,id=%s,bus=%s,drive=%s,serial=%s", ownDevice, ownSlot, diskNode, ownSerial))
	}
	return args
}

const reasonRescueEnded = "its rescue system powered off or rebooted; `palisade vm start` starts that again"

// attachOwnDisk comes before each answer to a guest's DHCP, so that no restart of the agent can fall between the two.
func (g *guest) attachOwnDisk(ctx context.Context) {
	if !g.record.Load().DiskWithheld {
		return
	}
	err := g.talk(ctx, func(q *qmp) error {
		if !q.hasOwnDisk() {
			q.do("device_add", object{"driver": "virtio-blk-pci", "werror": "stop", "id": ownDevice, "bus": ownSlot, "drive": q.topNode(), "serial": ownSerial})
		}
		if err := cmp.Or(q.failed, g.throttle(q)); err != nil {
			return err
		}
		return g.update(func(r *record) { r.DiskWithheld = false })
	})
	if err != nil && ctx.Err() == nil {
		g.log.Error("cannot give a rescue system its VM's own disk", "err", err)
	}
}

func (q *qmp) hasOwnDisk() bool {
	type property struct{ Name string }
	var devices []property
	q.failed = q.run("qom-list", object{"path": "/machine/peripheral"}, &devices)
	return slices.Contains(devices, property{ownDevice})
}

// seedOf returns what cloud-init is told. A rescue system is an instance of its own, even if its image was once this VM's disk.
func seedOf(spec vm.Spec) (instance string, keys []string, userData string) {
	if r := spec.Rescue; r != nil {
		return fmt.Sprintf("%s-rescue-%x", spec.ID, r.ID), slices.Concat(spec.SSHKeys, r.SSHKeys), r.UserData
	}
	return spec.ID.String(), spec.SSHKeys, spec.UserData
}
