package state

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Disk names what the VM keeps on its host. One that was placed before revision.NamedDisks has no Serial, and is told by when that was.
func (v *VM) Disk() vm.Disk {
	return vm.Disk{Tenant: v.Tenant, Serial: cmp.Or(v.Serial, mix(mix(uint64(v.Created))^uint64(v.Placed))|1)}
}

// Discards returns the disks that a host has yet to delete. Callers only read them.
func (s *fleet) Discards(target id.Host) []vm.Discard {
	if h := s.hosts.Get(target); h != nil {
		return h.Discards
	}
	return nil
}

// claimsFirst reports whether the host's agent waits with a VM that is Unclaimed.
func (h *Host) claimsFirst() bool { return h.Release != "" && h.Release != "0.3.0" }

// mayHaveRun reports whether moving the VM could cost its tenant data. That no report says so proves nothing.
func (w *write) mayHaveRun(v *VM) bool {
	return v.HasRun || w.holds(revision.NamedDisks) && v.Image != "" && (!v.Unclaimed || !w.hosts.Get(v.Host).claimsFirst())
}

// unshown is that of the VM's spec. Only the log knows it: a host's report of a crash is dropped if a stop or a reboot overtakes it.
func (s *State) unshown(v *VM) uint32 {
	if v.Image == "" || v.Boot <= v.LastCrash {
		return 0
	}
	return v.Boot - v.LastCrash - 1
}

// bootJump bounds the numbers that a VM's Boot skips after a restore.
const bootJump = 1 << 20

// followDisk completes a VM's diff before it is stored: each placement is a new disk, and whoever asked to end one has its disk deleted.
func (w *write) followDisk(d *draft, was, now *VM) {
	if !w.holds(revision.NamedDisks) {
		return
	}
	random := mix(w.nonce ^ mix(uint64(w.version)))
	placed := now != nil && now.Placed == w.version
	if was != nil && was.Image != "" && (now == nil || placed) && !d.unasked {
		h := w.editHost(was.Host)
		h.Discards = append(h.Discards, vm.Discard{Stored: vm.Stored{VM: was.ID, Disk: was.Disk()}, LastBoot: was.Boot})
	}
	if placed {
		now.Serial = mix(now.Disk().Serial^random^uint64(now.ID)) | 1
		now.Unclaimed, now.DiskRestored = now.Image != "" && w.hosts.Get(now.Host).claimsFirst(), false
	}
	// The lost history has used the next numbers, and the VM may be running under any of them.
	if was != nil && now != nil && was.Restored && now.Boot != was.Boot {
		now.Boot, now.Restored = now.Boot+uint32(random%bootJump), false
	}
	if was != nil && now != nil && was.Image != "" && was.Reported == vm.Crashed && now.Boot != was.Boot {
		now.LastCrash = now.Boot - 1 // the crash of a restored VM may be under any number that was skipped
	}
}

// restoreVMs forgets what a backup cannot know: what has become of each VM since it was taken.
func (w *write) restoreVMs(h *host) {
	if !w.holds(revision.NamedDisks) {
		return
	}
	h.Discards = nil // an earlier restore may have put their disks back in use
	for _, v := range w.vmsOn(h) {
		restored := *v
		restored.Restored, restored.HasRun, restored.Unclaimed = true, v.HasRun || v.Image != "", false
		restored.DiskRestored = v.Image != ""
		w.setPhase(restored, 0, "")
	}
}

// discarded ends an order that its host has carried out. The host is told, or it would obey it again if the disk were put back.
func (w *write) discarded(h *host, report vm.Status) {
	h.Discards = slices.DeleteFunc(slices.Clone(h.Discards), answeredBy(report))
	w.reassign(h)
}

func answeredBy(report vm.Status) func(vm.Discard) bool {
	return func(order vm.Discard) bool { return order.Stored == vm.Stored{VM: report.ID, Disk: report.Disk} }
}
