package apply

import (
	"cmp"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// mayHaveRun reports whether moving the VM could cost its tenant data. That no report says so proves nothing.
func (w *write) mayHaveRun(v *model.VM) bool {
	return v.HasRun || v.Disk != 0 && w.Disk(v.Disk).MayHoldData()
}

// bootJump bounds the numbers that a VM's Boot skips after a restore.
const bootJump = 1 << 20

// random is the same on every replica, and no other history of the log repeats it.
func (w *write) random() uint64 { return model.Mix(w.nonce ^ model.Mix(uint64(w.version))) }

// followDisk completes a VM's diff before it is stored, and makes the records of its disks agree with it.
func (w *write) followDisk(d *change.Draft, was, now *model.VM) {
	random := w.random()
	// The lost history has used the next numbers, and the VM may be running under any of them.
	if was != nil && now != nil && was.Restored && now.Boot != was.Boot {
		now.Boot, now.Restored = now.Boot+uint32(random%bootJump), false
	}
	if now != nil && now.Placed == w.version {
		now.Serial = model.Mix(now.Instance().Serial^random^uint64(now.ID)) | 1
	}
	if !cmp.Or(now, was).HasDisk() {
		return
	}
	since := w.version
	if was != nil && now != nil && was.Disk != now.Disk {
		old := w.Disk(was.Disk)
		since, now.HasUnlistedDisk = w.nextNote(old), now.HasUnlistedDisk || w.MayHaveUnlisted(old)
	}
	if was != nil {
		w.followReplacedTransfer(d, was, now)
		w.releaseDisks(was, cmp.Or(now, &store.NoVM))
	}
	if now != nil {
		w.provideDisks(d, cmp.Or(was, &store.NoVM), now, since, random)
	}
}

// releaseDisks ends the disks that a VM no longer names.
func (w *write) releaseDisks(was, now *model.VM) {
	undecided := was.MayHaveLeft() && !w.HasStayed(was) // The guest may have written to the staged disk.
	if was.Disk != now.Disk {
		discarded := now != &store.NoVM && now.Disk == 0
		old := new(*w.Disk(was.Disk))
		old.MayBeOccupied = discarded && (was.MayRun() || !was.Stopped)
		w.retireDisk(old, discarded)
		w.keepIfUnproved(old, w.Disk(now.Disk))
		w.failCaptureOf(was)
	}
	if now == &store.NoVM {
		w.deleteReplacedOf(was)
	}
	if was.NextDisk != 0 && was.NextDisk != now.NextDisk && was.NextDisk != now.Disk {
		staged := w.Disk(was.NextDisk)
		w.retireDisk(staged, false)
		if undecided && now != &store.NoVM {
			w.keepDisk(staged)
		}
	}
}

// provideDisks makes the records that a VM has come to need, and brings that of its disk up to date. Every switch of disks ends here, and has the version since.
func (w *write) provideDisks(d *change.Draft, was, now *model.VM, since id.Version, random uint64) {
	draw := func() id.Disk {
		for {
			random = model.Mix(random ^ now.Serial ^ uint64(now.ID))
			if drawn := id.Disk(random | 1); w.Disk(drawn) == nil {
				return drawn
			}
		}
	}
	for _, staged := range d.Staged {
		if staged.VM == now.ID && now.NextDisk == store.UnnamedDisk {
			staged.ID = draw()
			now.NextDisk = staged.ID
			w.putDisk(staged)
		}
	}
	if now.Disk == 0 {
		now.Disk = draw()
		base := w.OriginOf(now).BaseFile()
		blank := &model.Disk{ID: now.Disk, Host: now.Host, Tenant: now.Tenant, VM: now.ID, State: vm.DiskNew, Created: w.at, BaseMiB: base.SizeMiB, Shared: base.Image}
		blank.Snapshot = d.BlankOrigin(now)
		if from := w.FindSnapshot(now.Recovering); from != nil {
			blank.RecoveredTo = from.Created
			w.toTell = append(w.toTell, tiding{now.Tenant, now.ID, fmt.Sprintf("recover VM %s to %s, from %s", now.Name, w.Calendar().Date(from.Created), from)})
		}
		w.putDisk(blank)
	}
	now.Serial = uint64(now.Disk)
	disk := *w.Disk(now.Disk)
	if disk.State == vm.DiskStaged {
		disk.State, disk.Source, disk.Prepared, disk.Filled, disk.Unproved = vm.DiskReady, nil, false, false, false
	}
	if now.Disk != was.Disk {
		disk.Since, disk.Unnoted = since, w.HasOtherDisk(now)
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
		disk.Refusal = model.DiskLost
	case !w.HasOrigin(now):
		disk.Refusal = change.OriginGone
	case disk.Snapshot == 0 && now.Snapshot != 0:
		disk.Refusal = originWithheld
	}
	disk.SizeMiB, disk.VMName = now.DiskMiB, now.Name
	w.putDisk(&disk)
}

// restoreVMs forgets what a backup cannot know: what has become of each VM and disk since it was taken.
func (w *write) restoreVMs(h *store.HostEntry) {
	for _, v := range w.VMsOn(h) {
		v = w.forgetTransfer(v)
		w.wake(v)
		restored := *v
		restored.Restored, restored.HasRun, restored.MakesDisk = true, v.HasRun || v.HasDisk(), false
		restored.Recovering = 0
		restored.ExpiryDoubted = v.Expires != 0
		restored.KeepDoubted, restored.RecoveryDoubted = v.Safeguards.Keep != 0, v.Safeguards.RecoverAfter != 0
		w.editSchedule(v.ID, func(s *model.Schedule) { s.Paused = true })
		restored.Force = false // The guest may be a later one, which nobody has forced.
		w.setPhase(restored, 0, "", 0)
	}
	w.restoreDisks(h)
}
