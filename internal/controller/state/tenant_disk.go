package state

import (
	"cmp"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Instance names the VM's stay on its host. One that was placed before release 0.3.1 has no Serial, and is told by when that was.
func (v *VM) Instance() vm.Instance {
	return vm.Instance{Tenant: v.Tenant, Serial: cmp.Or(v.Serial, mix(mix(uint64(v.Created))^uint64(v.Placed))|1)}
}

// hasDisk reports whether the VM is a real guest.
func (v *VM) hasDisk() bool { return v.Image != "" || v.Snapshot != 0 }

// originGone is why a VM can have no blank disk.
const originGone = "the snapshot that it was created from is deleted; restore another, or import a disk"

// hasOrigin reports whether a new disk can be made for a VM that has one.
func (s *State) hasOrigin(v *VM) bool {
	origin := s.snapshots.all.Get(v.Snapshot)
	return v.Snapshot == 0 || origin != nil && origin.State == SnapshotReady
}

// mayHaveRun reports whether moving the VM could cost its tenant data. That no report says so proves nothing.
func (w *write) mayHaveRun(v *VM) bool {
	return v.HasRun || v.Disk != 0 && w.Disk(v.Disk).mayHoldData()
}

// blankDisk has the VM start again from its image, on a disk that is made when the draft is stored.
func (v *VM) blankDisk() { v.Disk, v.NextDisk, v.Transfer, v.HasRun = 0, 0, Transfer{}, false }

// diskLost is why a VM whose data was discarded stays off.
const diskLost = "its data is gone, since an operator has moved it off its host without its disk; " +
	"restore a snapshot (`palisade vm restore`), import a disk, or ask for a blank one (`palisade disk reset`), and then start it"

// leaveDisk is move for a VM that may have data. One that has does not start again unasked, since it would answer at its addresses with none.
func (d *draft) leaveDisk(v *VM, to id.Host, pinned bool) (lost bool) {
	lost = v.Disk != 0 && d.base.Disk(v.Disk).mayHoldData()
	if lost {
		v.DiskLost, v.Stopped, v.Suspended, v.MakesDisk = true, true, false, false
	}
	d.move(v, to, pinned)
	return lost
}

func (v *VM) checkHasData() *Error {
	if v.DiskLost {
		return refuse(CodeConflict, "vm", "VM %s cannot start: %s", v.Name, diskLost)
	}
	return nil
}

// stageDisk reserves a second disk for a VM of the draft, which the host then fills from the source.
// The caller has checked that the host has the room. Setting NextDisk to zero gives the disk up.
func (d *draft) stageDisk(v *VM, on id.Host, sizeMiB int, base baseFile, from vm.Source) {
	d.staged = append(d.staged, &Disk{
		Host: on, Tenant: v.Tenant, VM: v.ID, VMName: v.Name, State: vm.DiskStaged, Created: d.at, SizeMiB: sizeMiB,
		BaseMiB: base.sizeMiB, Shared: base.image, Source: &from,
	})
	v.NextDisk = unnamedDisk
}

// unnamedDisk stands in a draft for the id that a staged disk gets when it is stored. Real ids are odd.
const unnamedDisk id.Disk = 2

// switchDisk makes a VM's staged disk the one from which it boots, and moves the VM to that disk's host.
// Its former disk is released. The caller has checked that the guest is off, and that the staged disk is whole.
func (d *draft) switchDisk(v *VM) {
	next := d.base.Disk(v.NextDisk)
	v = d.vms.edit(v.ID, v)
	if next.Host != v.Host {
		rescue := v.Rescue.elsewhere()
		d.move(v, next.Host, false)
		v.Rescue = rescue
	} else {
		v.restart()
	}
	v.Disk, v.NextDisk, v.DiskMiB, v.HasRun = next.ID, 0, max(v.DiskMiB, next.SizeMiB), true
	v.DiskLost = false
}

// bootJump bounds the numbers that a VM's Boot skips after a restore.
const bootJump = 1 << 20

// random is the same on every replica, and no other history of the log repeats it.
func (w *write) random() uint64 { return mix(w.nonce ^ mix(uint64(w.version))) }

// followDisk completes a VM's diff before it is stored, and makes the records of its disks agree with it.
func (w *write) followDisk(d *draft, was, now *VM) {
	random := w.random()
	// The lost history has used the next numbers, and the VM may be running under any of them.
	if was != nil && now != nil && was.Restored && now.Boot != was.Boot {
		now.Boot, now.Restored = now.Boot+uint32(random%bootJump), false
	}
	if now != nil && now.Placed == w.version {
		now.Serial = mix(now.Instance().Serial^random^uint64(now.ID)) | 1
	}
	if !cmp.Or(now, was).hasDisk() {
		return
	}
	origin := w.originFor(was, now)
	since := w.version
	if was != nil && now != nil && was.Disk != now.Disk {
		old := w.Disk(was.Disk)
		since, now.HasUnlistedDisk = w.nextNote(old), now.HasUnlistedDisk || w.mayHaveUnlisted(old)
	}
	if was != nil {
		w.followReplacedTransfer(d, was, now)
		w.releaseDisks(was, cmp.Or(now, &noVM))
	}
	if now != nil {
		w.provideDisks(d, cmp.Or(was, &noVM), now, origin, since, random)
	}
}

// releaseDisks ends the disks that a VM no longer names.
func (w *write) releaseDisks(was, now *VM) {
	undecided := was.mayHaveLeft() && !w.hasStayed(was) // The guest may have written to the staged disk.
	if was.Disk != now.Disk {
		discarded := now != &noVM && now.Disk == 0
		old := new(*w.Disk(was.Disk))
		old.MayBeOccupied = discarded && (was.mayRun() || !was.Stopped)
		w.retireDisk(old, discarded)
		w.keepIfUnproved(old, w.Disk(now.Disk))
		w.failCaptureOf(was)
	}
	if now == &noVM {
		w.deleteReplacedOf(was)
	}
	if was.NextDisk != 0 && was.NextDisk != now.NextDisk && was.NextDisk != now.Disk {
		staged := w.Disk(was.NextDisk)
		w.retireDisk(staged, false)
		if undecided && now != &noVM {
			w.keepDisk(staged)
		}
	}
}

// provideDisks makes the records that a VM has come to need, and brings that of its disk up to date. Every switch of disks ends here, and has the version since.
func (w *write) provideDisks(d *draft, was, now *VM, origin id.Snapshot, since id.Version, random uint64) {
	draw := func() id.Disk {
		for {
			random = mix(random ^ now.Serial ^ uint64(now.ID))
			if drawn := id.Disk(random | 1); w.Disk(drawn) == nil {
				return drawn
			}
		}
	}
	for _, staged := range d.staged {
		if staged.VM == now.ID && now.NextDisk == unnamedDisk {
			staged.ID = draw()
			now.NextDisk = staged.ID
			w.putDisk(staged)
		}
	}
	if now.Disk == 0 {
		now.Disk = draw()
		base := w.originOf(now).baseFile()
		blank := &Disk{ID: now.Disk, Host: now.Host, Tenant: now.Tenant, VM: now.ID, State: vm.DiskNew, Created: w.at, BaseMiB: base.sizeMiB, Shared: base.image}
		blank.Snapshot = origin
		w.putDisk(blank)
	}
	now.Serial = uint64(now.Disk)
	disk := *w.Disk(now.Disk)
	if disk.State == vm.DiskStaged {
		disk.State, disk.Source, disk.Prepared, disk.Filled, disk.Unproved = vm.DiskReady, nil, false, false, false
	}
	if now.Disk != was.Disk {
		disk.Since, disk.Unnoted = since, w.hasOtherDisk(now)
	}
	if disk.Unnoted { // It may have waited for the VM's start.
		w.toNote = append(w.toNote, now.ID)
	}
	now.MakesDisk = now.MakesDisk && disk.State != vm.DiskReady
	if now.Boot != was.Boot || now.DiskMiB != was.DiskMiB {
		disk.Refusal = "" // the host's claim is judged afresh
	}
	switch {
	case disk.State != vm.DiskNew:
	case now.DiskLost:
		disk.Refusal = diskLost
	case !w.hasOrigin(now):
		disk.Refusal = originGone
	case disk.Snapshot == 0 && now.Snapshot != 0:
		disk.Refusal = originWithheld
	}
	disk.SizeMiB, disk.VMName = now.DiskMiB, now.Name
	w.putDisk(&disk)
}

// restoreVMs forgets what a backup cannot know: what has become of each VM and disk since it was taken.
func (w *write) restoreVMs(h *host) {
	for _, v := range w.vmsOn(h) {
		v = w.forgetTransfer(v)
		w.wake(v)
		restored := *v
		restored.Restored, restored.HasRun, restored.MakesDisk = true, v.HasRun || v.hasDisk(), false
		restored.Force = false // The guest may be a later one, which nobody has forced.
		w.setPhase(restored, 0, "", 0)
	}
	w.restoreDisks(h)
}

// maxDiskMiB is the size of the largest disk that a host takes.
const maxDiskMiB = 2 << 20

// sizeDisk gives a VM of the draft the size of disk that was asked for. Zero asks only that it hold the VM's image.
func (ed *editor) sizeDisk(v *VM, sizeMiB int) *Error {
	image := ed.base.originOf(v)
	switch {
	case sizeMiB == 0 && image != nil:
		v.DiskMiB = max(v.DiskMiB, image.DiskMiB)
	case sizeMiB == 0 || sizeMiB == v.DiskMiB:
	case image == nil:
		return refuse(CodeInvalid, "disk_mib", "only a VM with an image has a disk")
	case v.NextDisk != 0:
		return inTransfer(v)
	case sizeMiB < 0 || sizeMiB > maxDiskMiB:
		return refuse(CodeInvalid, "disk_mib", "a disk must have from 1 to %d MiB", maxDiskMiB)
	case sizeMiB < v.DiskMiB:
		return refuse(CodeInvalid, "disk_mib", "the disk of VM %s has %d MiB, and a disk can only grow", v.Name, v.DiskMiB)
	case sizeMiB < image.DiskMiB && !v.HasRun:
		return refuse(CodeInvalid, "disk_mib", "%s", tooSmallFor(image, sizeMiB))
	default:
		v.DiskMiB = sizeMiB
		return ed.base.checkNotCapturing(v)
	}
	return nil
}

// growDisk makes the write wait for a guest that runs. The disk of any other grows as it starts.
func (ed *editor) growDisk(v *VM, sizeMiB int) *Error {
	was := v.DiskMiB
	if err := ed.sizeDisk(v, sizeMiB); err != nil {
		return err
	}
	if v.Stopped || v.Reported != vm.Running || v.DiskMiB == was && !ed.base.diskGrows(v) {
		return ed.awaitRestart(v)
	}
	ed.ask(v)
	return ed.checkRoomToAsk(v)
}

// diskGrows reports whether a running guest has yet to see the size that its disk is to have.
func (s *State) diskGrows(v *VM) bool {
	d := s.Disk(v.Disk)
	return d != nil && v.Reported == vm.Running && d.SeenMiB != 0 && d.SeenMiB < v.DiskMiB
}

// growthTrouble says why a running guest's disk does not grow, if its host has given a cause.
func (s *State) growthTrouble(v *VM) string {
	if !s.diskGrows(v) {
		return ""
	}
	d := s.Disk(v.Disk)
	cause := cmp.Or(d.Fault, d.GrowthFault)
	if s.hosts.Get(v.Host).Store.Lost {
		cause = "its host lacks its store"
	}
	if cause == "" {
		return ""
	}
	return fmt.Sprintf("its disk still has %d of %d MiB, and its host keeps trying to grow it: %s", d.SeenMiB, v.DiskMiB, cause)
}

// DiskChange is what a change did to the disk of a VM that lives on.
type DiskChange struct {
	// Erased, unless zero, is the disk whose data the VM has lost. Kept says that this stays on its host for the operator.
	Erased id.Disk `cbor:"1,keyasint,omitempty"`
	Kept   bool    `cbor:"2,keyasint,omitempty"`
	// FromMiB and ToMiB are its sizes, if they differ.
	FromMiB int `cbor:"3,keyasint,omitempty"`
	ToMiB   int `cbor:"4,keyasint,omitempty"`
}

// diskChange reads the records as the change has left them. It is nil if there is nothing to say.
func (s *State) diskChange(was, now *VM) *DiskChange {
	var c DiskChange
	if old := s.Disk(was.Disk); old != nil && old.Discarded {
		c.Erased, c.Kept = old.ID, old.State == vm.DiskKept
	}
	if was.DiskMiB != now.DiskMiB {
		c.FromMiB, c.ToMiB = was.DiskMiB, now.DiskMiB
	}
	if c == (DiskChange{}) {
		return nil
	}
	return &c
}
