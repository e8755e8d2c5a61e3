package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A transfer gives a VM another disk that holds data: a copy of its own on another host, or an import. That disk is staged,
// and the VM goes through the steps below. Only the last command switches the VM, so until then its old disk is the one
// that may boot, and afterwards the new one is. The log takes every step itself, as hosts report, so no client has to stay.

// TransferStep is how far a transfer has come. The numbers are stored, and never change.
type TransferStep uint8

// The steps.
const (
	// TransferPreparing lets the guest run on, until the target is prepared and both hosts have a turn free.
	TransferPreparing TransferStep = 1
	// TransferStopping holds the guest off, whatever its owner wants, and waits until its host says that it is.
	TransferStopping TransferStep = 2
	// TransferCopying still holds it off, so the source is frozen. It ends when the target says that it has the disk.
	TransferCopying TransferStep = 3

	// A live move takes these in place of the last two. TransferBinding waits until the VM's second host is enforced.
	TransferBinding TransferStep = 4
	// TransferMirroring lets the hosts hand the guest over. Only the source's verdict ends that.
	TransferMirroring TransferStep = 5
	// TransferRecalling asks for that verdict.
	TransferRecalling TransferStep = 6
)

// Transfer is zero unless its VM has a NextDisk.
type Transfer struct {
	Step TransferStep `cbor:"1,keyasint"`
	// To is the host that a move is bound for, where the VM's CPUs and memory are reserved meanwhile. It is zero for an import.
	To id.Host `cbor:"2,keyasint,omitempty"`
	// Force cuts the guest's power, and Pin says that an operator chose To.
	Force bool `cbor:"3,keyasint,omitempty"`
	Pin   bool `cbor:"4,keyasint,omitempty"`
	// Live says that a guest which runs must not be shut down for the move.
	Live bool `cbor:"5,keyasint,omitempty"`
	// Boot is the VM's when its handover was allowed.
	Boot uint32 `cbor:"6,keyasint,omitempty"`
	// Recalled is why the move fails if the guest has stayed. If it is empty, the move then begins again.
	Recalled string `cbor:"7,keyasint,omitempty"`
	// Started says that the VM's guest was off, and that a start now waits for the transfer.
	Started bool `cbor:"8,keyasint,omitempty"`
}

// String is empty for the zero value.
func (t Transfer) String() string {
	step := map[TransferStep]string{
		TransferPreparing: "preparing", TransferStopping: "stopping", TransferCopying: "copying",
		TransferBinding: "binding", TransferMirroring: "mirroring", TransferRecalling: "recalling",
	}[t.Step]
	if t.Live {
		return step + ", live"
	}
	if t.Force {
		return step + ", with force"
	}
	return step
}

// maxTurns is how many guests a host's moves copy at a time, in each direction. More would only share its disk and its link.
const maxTurns = 2

// halted reports whether a transfer holds the guest off.
func (v *VM) halted() bool {
	return v.Transfer.Step == TransferStopping || v.Transfer.Step == TransferCopying
}

// isHeldOff is halted, but for a guest that has not obeyed its power button. Its transfer goes on waiting, since it may only be slow,
// and would otherwise be left off by that very press.
func (v *VM) isHeldOff() bool { return v.halted() && v.Reported != vm.Ignored }

// holdsStartBack reports whether only its transfer keeps a VM from being started on a host in maintenance.
func (s *State) holdsStartBack(v *VM) bool {
	return v.Transfer.Started && !v.Stopped && s.hosts.Get(v.Host).Maintenance
}

// endTransfer gives up a draft's VM's transfer, if it has one, and lets its guest run again.
func (s *State) endTransfer(v *VM) {
	if v.halted() {
		v.Stopped = v.Stopped || s.holdsStartBack(v)
		v.restartKeepingForce()
		v.Resumes = !v.Stopped // A guest that has yet to shut down need not.
	}
	v.NextDisk, v.Transfer = 0, Transfer{}
}

// restartKeepingForce is restart for a step that must not soften the owner's forced stop.
func (v *VM) restartKeepingForce() {
	force := v.Force && v.Stopped && !v.isOff()
	v.restart()
	v.Force = force
}

// stageTransfer replaces any transfer that the draft's copy of a VM has.
func (d *draft) stageTransfer(v *VM, t Transfer, on id.Host, sizeMiB int, base baseFile, from vm.Source) {
	if d.base.holdsStartBack(v) {
		t.Step, t.Started, v.Transfer.Started = max(t.Step, TransferStopping), true, false
	}
	d.base.endTransfer(v)
	d.staged = slices.DeleteFunc(d.staged, func(earlier *Disk) bool { return earlier.VM == v.ID })
	d.stageDisk(v, on, sizeMiB, base, from)
	v.Transfer = t
	if v.halted() {
		v.restartKeepingForce()
	}
	d.askTransfer(v)
}

// indexStaged follows storeDisk.
func (s *fleet) indexStaged(diff Diff[Disk]) {
	if was := diff.Before; was != nil && was.State == vm.DiskStaged {
		s.staged.Delete(s.gen, was.ID)
		if s.copies.Get(was.Source.Disk) == was.ID {
			s.copies.Delete(s.gen, was.Source.Disk)
		}
	}
	if now := diff.After; now != nil && now.State == vm.DiskStaged {
		s.staged.Set(s.gen, now.ID, now)
		if now.Source.Disk != 0 {
			s.copies.Set(s.gen, now.Source.Disk, now.ID)
		}
	}
}

// copyOf returns the staged disk that is being filled from a disk, or nil.
func (s *fleet) copyOf(d *Disk) *Disk { return s.Disk(s.copies.Get(d.ID)) }

// Copies lists the staged disks that are filled from a host: all, or those that leave or reach one host.
func (s *fleet) Copies(of id.Host, cursor string, limit int) Page[*Disk] {
	after, _ := id.ParseDisk(cursor)
	all := page(&s.staged, after, limit, id.Disk.String, func(_ id.Disk, d *Disk) (*Disk, bool) { return d, true })
	all.Items = slices.DeleteFunc(all.Items, func(d *Disk) bool { return d.Source.Disk == 0 || of != 0 && of != d.Host && of != d.Source.Host })
	return all
}

// stagedAt returns the staged disks that a host fills, or is the source of.
func (s *fleet) stagedAt(target id.Host) (staged []*Disk) {
	h := s.hosts.Get(target)
	if h == nil || s.staged.Len() == 0 {
		return nil
	}
	for _, d := range h.disks.All() {
		if d.State == vm.DiskStaged {
			staged = append(staged, d)
		} else if to := s.copyOf(d); to != nil {
			staged = append(staged, to)
		}
	}
	return staged
}

// DiskServer says where a host serves its disks, and by which key it is known.
func (s *State) DiskServer(target id.Host) (addr policy.Endpoint, key vm.HostKey, up bool) {
	h := s.hosts.Get(target)
	if h == nil || !h.reachesStore() || h.Revoked || s.ledger.Host(target).Live() == nil {
		return addr, key, false
	}
	return s.ledger.Host(target).Live().Witness, h.Key, true
}

// LeastGeneration is the oldest copy of the disk that may be read. An old copy of a kept disk may be all that is left, and the operator asks for it by name.
func (d *Disk) LeastGeneration() vm.Generation {
	if d.State == vm.DiskKept {
		return 0
	}
	return d.Generation
}

// addOrders completes the spec of a disk that is copied, or that is filled.
func (s *State) addOrders(spec *vm.DiskSpec, d *Disk) {
	if to := s.copyOf(d); to != nil && !s.hosts.Get(to.Host).Revoked {
		spec.Reader = s.hosts.Get(to.Host).Key
	}
	spec.Departure = s.departure(d)
	if d.readsSnapshot() {
		spec.Snapshot = new(s.snapshots.all.Get(d.Snapshot).Ref())
	}
	if d.Source == nil || d.Source.Disk == 0 {
		return
	}
	source := *d.Source
	// A disk that its host is still making is left in peace until its guest is off.
	if original := s.Disk(source.Disk); original.State != vm.DiskClaimed || source.Frozen {
		source.Addr, source.Key, _ = s.DiskServer(source.Host)
		source.Generation = original.LeastGeneration()
	}
	if v := s.FindVM(d.VM); v.mayHaveLeft() {
		spec.Limits = s.LimitsOf(v)
		source.Guest = vm.Arrival{Addr: v.Addr, Size: vm.Size{CPUs: uint32(v.Size.CPUs), MemoryMB: uint32(v.Size.MemoryMiB)}}
	}
	spec.Source = &source
}

// followTransfersOfDisk follows any change of a disk's record, and keeps the other host of a copy informed.
func (w *write) followTransfersOfDisk(was, now *Disk) {
	for _, d := range [...]*Disk{was, now} {
		if d == nil {
			continue
		}
		if to := w.copyOf(d); to != nil {
			w.reassign(w.editHost(to.Host))
			w.toAdvance = append(w.toAdvance, to.Host)
		}
		if d.Handover != 0 {
			w.toWake = append(w.toWake, d.VM)
		}
		if d.State != vm.DiskStaged {
			continue
		}
		w.toAdvance = append(w.toAdvance, d.Host, d.Source.Host)
		if source := w.editHost(d.Source.Host); source != nil {
			w.reassign(source)
		}
	}
}

// followTransfersOfHost follows a change in whether, or where, a host can be reached.
func (w *write) followTransfersOfHost(target id.Host) {
	for _, t := range w.ledger.Host(target).Tenants() {
		w.wakeSeconded(t)
	}
	for _, d := range w.stagedAt(target) {
		w.reassign(w.editHost(d.Host))
		w.followTransfersOfDisk(nil, d)
		w.touch(d.Tenant)
	}
}

// advanceTransfers is among the last steps of every command. One transfer's end may give another its turn.
func (w *write) advanceTransfers() {
	for len(w.toAdvance)+len(w.toWake) > 0 {
		hosts, woken := sortedSet(w.toAdvance), sortedSet(w.toWake)
		w.toAdvance, w.toWake = nil, nil
		for _, v := range woken {
			w.advanceSeconded(v)
		}
		for _, h := range hosts {
			for _, d := range w.stagedAt(h) {
				if v := w.FindVM(d.VM); v != nil && v.NextDisk == d.ID {
					w.advance(v, w.Disk(d.ID))
				}
			}
		}
	}
}

// advance takes a transfer's next step, if it can.
func (w *write) advance(v *VM, staged *Disk) {
	step := v.Transfer.Step
	switch why := w.obstacle(v, staged); {
	case v.mayHaveLeft():
		w.advanceHandover(v, staged, why)
	case step == TransferCopying && w.ledger.Floor(v.Tenant) == w.version:
		w.awaitOwnVersion(v)
	case staged.Signs.Has(vm.NeverMade) && v.Transfer.To != 0 && w.Disk(v.Disk).State == vm.DiskClaimed && staged.Source.Frozen:
		w.finishTransfer(v, "its disk had yet to be made", func(d *draft, v *VM) { d.move(v, v.Transfer.To, v.Transfer.Pin) })
	case why != "":
		w.abandonTransfer(v, why)
	case v.Transfer.To != 0 && w.Disk(v.Disk).AwaitsCensus:
	case step == TransferBinding || step == TransferPreparing && v.staysUp():
		w.approachHandover(v, staged)
	case step == TransferPreparing && (staged.Prepared || w.Disk(v.Disk).State == vm.DiskClaimed) && w.hasTurn(v):
		w.stepTransfer(v, "ask the guest of VM "+v.Name+" to shut down, to move it with its disk", func(v *VM) {
			v.Transfer.Step = TransferStopping
			v.restartKeepingForce()
		})
	case step == TransferStopping && v.isOff():
		w.stepTransfer(v, "copy the disk of VM "+v.Name+", whose guest is off", func(v *VM) { v.Transfer.Step = TransferCopying })
		frozen := *w.Disk(staged.ID)
		frozen.Source = new(*staged.Source)
		frozen.Source.Frozen = true
		w.putDisk(&frozen)
	case step == TransferCopying && staged.Filled:
		w.switchToStaged(v, staged)
	}
}

// obstacle returns why a transfer cannot be finished, however long it waits.
func (w *write) obstacle(v *VM, staged *Disk) string {
	target, original := w.hosts.Get(staged.Host), w.Disk(staged.Source.Disk)
	switch {
	case staged.Fault != "":
		return staged.Fault
	case v.Transfer.To != 0 && (target.Cordoned || target.Revoked || w.ledger.Host(target.ID).Off):
		return "the host that it was bound for has been cordoned, revoked or declared off"
	case staged.Source.Disk != 0 && (original == nil || v.Transfer.To == 0 && original.State != vm.DiskKept):
		return "the kept disk is gone"
	case original != nil && original.Superseded != "":
		return original.Superseded
	}
	return ""
}

// hasTurn reports whether a move's hosts are both up, and are copying few enough guests. It also waits for a snapshot of its VM.
func (s *State) hasTurn(v *VM) bool {
	leaving, arriving := s.turnsBefore(v)
	return s.capturing(v.ID) == nil && s.hosts.Get(v.Host).reachesStore() && s.hosts.Get(v.Transfer.To).reachesStore() && max(len(leaving), len(arriving)) < maxTurns
}

// turnsBefore returns the moves that have the turns of a move's source, and those that have its target's.
func (s *State) turnsBefore(v *VM) (leaving, arriving []*VM) {
	at := func(target id.Host, isTurnOf func(*VM) bool) (moves []*VM) {
		for _, d := range s.stagedAt(target) {
			if other := s.FindVM(d.VM); (other.isHeldOff() || other.Transfer.Step >= TransferBinding) && other.Transfer.To != 0 && isTurnOf(other) {
				moves = append(moves, other)
			}
		}
		return moves
	}
	return at(v.Host, func(other *VM) bool { return other.Host == v.Host }), at(v.Transfer.To, func(other *VM) bool { return other.Transfer.To == v.Transfer.To })
}

// isBehindStuckMoves reports whether all turns at one end of a move are taken by moves that may never end.
func (s *State) isBehindStuckMoves(v *VM) bool {
	stuck := func(moves []*VM) bool {
		return len(slices.DeleteFunc(moves, func(other *VM) bool { return s.TransferTrouble(other) == "" })) >= maxTurns
	}
	leaving, arriving := s.turnsBefore(v)
	return stuck(leaving) || stuck(arriving)
}

// stepTransfer stores a step that is no edit of the owner's, so the VM's Version stays.
func (w *write) stepTransfer(v *VM, what string, step func(*VM)) {
	next := *v
	step(&next)
	w.keepCrash(v, &next)
	w.followDebt(v, &next)
	w.followDisk(w.newDraft(), v, &next)
	w.storeVM(Diff[VM]{v, &next})
	w.reassign(w.editHost(v.Host))
	w.touch(v.Tenant)
	w.toAdvance = append(w.toAdvance, v.Host)
	w.wake(v)
	w.recordDiffs(w.record(v.Tenant, what), nil, []Diff[VM]{{v, &next}})
}

// keepCrash follows a step of a move, which would otherwise outdate the report of a crash.
func (s *State) keepCrash(was, now *VM) {
	if s.offByCrash(was) && was.Stopped && (was.Transfer.To != 0 || was.Image == "") {
		now.Reported, now.Reason, now.Signs = was.Reported, was.Reason, was.Signs
	}
}

func (w *write) switchToStaged(v *VM, staged *Disk) {
	p := w.newPlacer()
	switch refusal := cmp.Or(w.checkDiskQuota(v, staged.SizeMiB), w.checkMayKeep(v, staged.Unproved)); {
	case refusal != nil:
		w.abandonTransfer(v, refusal.Message)
	case v.Transfer.To != 0 && p.crowded(p.slot(v.Transfer.To)):
		w.abandonTransfer(v, targetCrowded)
	case v.Transfer.To != 0:
		w.finishTransfer(v, "its disk has been copied and verified", func(d *draft, v *VM) {
			pin := v.Transfer.Pin
			d.switchDisk(v)
			v.Pinned = pin
		})
	default:
		w.finishTransfer(v, "", (*draft).switchDisk)
	}
}

// finishTransfer ends a transfer that has done its work. The writes that waited for it then wait for the VM to start.
func (w *write) finishTransfer(v *VM, why string, finish func(*draft, *VM)) {
	d := w.newDraft()
	d.finishes = true
	now := d.vms.edit(v.ID, v)
	finish(d, now)
	w.keepCrash(v, now)
	now.Transfer = Transfer{}
	if now.Host != v.Host {
		w.commitMoves(d, why)
		return
	}
	diffs, replacement := w.commit(d).vms, fmt.Sprint("the imported disk ", now.Disk)
	if snapshot := w.snapshots.all.Get(w.Disk(now.Disk).Snapshot); snapshot != nil {
		replacement = fmt.Sprintf("disk %s, made of %s", now.Disk, snapshot)
	}
	fate := "deleted"
	if old := w.Disk(v.Disk); old != nil && old.Replaced {
		fate = "kept"
	}
	w.recordDiffs(w.record(v.Tenant, fmt.Sprintf("replace disk %s of VM %s, which is %s, with %s", v.Disk, v.Name, fate, replacement)), nil, diffs)
	w.touch(v.Tenant)
}

// abandonTransfer leaves the VM as it was before, with its old disk.
func (w *write) abandonTransfer(v *VM, why string) {
	what := v.Transfer.failure(v.Name, why)
	w.failTransferAsks(v.ID, what)
	w.stepTransfer(v, what, w.endTransfer)
}

// followReplacedTransfer comes before an edit of a VM is stored, and fails the writes that waited for a transfer which the edit ends.
// A VM that is deleted fails no drain, since that wants only that it leave.
func (w *write) followReplacedTransfer(d *draft, was, now *VM) {
	if was.Transfer.To != 0 && now == nil {
		isMove := func(a ask) bool { return a.Staged == was.NextDisk && !w.AwaitsVMs(id.Fleet, a.Version) }
		w.endDebt(was.ID, isMove, func(ask) *Failure {
			return &Failure{was.ID, fmt.Sprintf("VM %s was deleted before it had moved", was.Name)}
		})
	}
	if w.holdsStartBack(was) && now != nil && now.Stopped && now.NextDisk == 0 {
		w.abandon(was.ID, inMaintenance(was).Message)
	}
	if was.NextDisk != 0 && now != nil && now.NextDisk != was.NextDisk && !d.finishes {
		w.failTransferAsks(was.ID, fmt.Sprintf("a later change has called off the copy of the disk of VM %s", was.Name))
	}
}

// forgetTransfer is for a restore, which cannot know how far a transfer has come since the backup. It leaves the VM's Boot to the caller.
func (w *write) forgetTransfer(v *VM) *VM {
	if v.NextDisk == 0 {
		return v
	}
	what := v.Transfer.failure(v.Name, "the cluster has been restored")
	w.failTransferAsks(v.ID, what)
	plain := *v
	plain.NextDisk, plain.Transfer = 0, Transfer{}
	w.storeVM(Diff[VM]{v, &plain})
	w.recordDiffs(w.record(v.Tenant, what), nil, []Diff[VM]{{v, &plain}})
	return &plain
}

// countTransfer reserves a moving VM's CPUs and memory on its target.
func (s *State) countTransfer(was, now *VM) {
	if was.Transfer.To == now.Transfer.To {
		return
	}
	count := func(v *VM, by int) {
		if h := s.editHost(v.Transfer.To); h != nil {
			s.updateHost(h, func() { h.Used = h.Used.plus(v.Size.withOverhead().times(by)) })
		}
	}
	count(was, -1)
	count(now, +1)
}

func (t Transfer) failure(name, why string) string {
	if t.To != 0 {
		return fmt.Sprintf("VM %s stays where it is, with its disk: %s", name, why)
	}
	return fmt.Sprintf("VM %s keeps the disk that it had: %s", name, why)
}

// isDown reports whether a host is of no use for its disks. One that is only fenced joins again within a lease, or else loses it.
func (s *State) isDown(target id.Host) bool {
	h := s.hosts.Get(target)
	return h != nil && (h.Store.Lost || !h.Live && len(s.ledger.Host(target).Sessions) == 0)
}

// TransferTrouble says what a VM's transfer waits for, if that may never come. It names no host, since a tenant may be waiting.
func (s *State) TransferTrouble(v *VM) string {
	down := s.isDown
	switch staged := s.Disk(v.NextDisk); {
	case staged == nil:
		return ""
	case v.mayHaveLeft() && s.hasLeft(v) && (down(staged.Host) || staged.Signs.Has(vm.Missing)):
		return fmt.Sprintf("the guest of VM %s has been handed to a host that is down or lacks its disk; it runs once that host is back, or is declared off", v.Name)
	case v.mayHaveLeft() && down(v.Host):
		return fmt.Sprintf("the host of VM %s is down or lacks its store, and only it can say whether the guest has left; the move ends once it is back", v.Name)
	case v.Transfer.Step == TransferRecalling && !s.hasLeft(v) && s.Disk(v.Disk).Fault != "":
		return fmt.Sprintf("only the disk of VM %s can show whether its guest has left, and %s; the move ends once that disk is back", v.Name, s.Disk(v.Disk).Fault)
	case v.mayHaveLeft():
	case down(staged.Host):
		return fmt.Sprintf("the host that gets the disk of VM %s is down or lacks its store; the copy goes on once it is back", v.Name)
	case down(cmp.Or(staged.Source.Host, v.Host)):
		return fmt.Sprintf("the host that has the disk of VM %s is down or lacks its store; the copy goes on once it is back", v.Name)
	case v.halted() && v.Reported == vm.Ignored && v.Signs.Has(vm.NoRoom):
		return fmt.Sprintf("the guest of VM %s is paused, since its host's store is full, and so cannot shut down; the copy goes on once it has had room to do so, or once force cuts its power", v.Name)
	case v.halted() && v.Reported == vm.Ignored:
		return fmt.Sprintf("the guest of VM %s has not obeyed the power button; the copy goes on once it has, or once force cuts its power", v.Name)
	case v.Transfer.Step == TransferPreparing && v.staysUp() && v.Reported == 0 && s.noteTrouble(v) != "":
		return describeVM(v, StatusStarting, s.noteTrouble(v))
	case v.Transfer.Step == TransferPreparing && s.isBehindStuckMoves(v):
		return fmt.Sprintf("the move of VM %s waits for its turn behind moves that cannot go on; it begins once those have ended", v.Name)
	case v.Transfer.To != 0:
		return s.censusTrouble(v)
	}
	return ""
}
