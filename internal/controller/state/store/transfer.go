package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// MaxTurns is how many guests a host's moves copy at a time, in each direction. More would only share its disk and its link.
const MaxTurns = 2

// HoldsStartBack reports whether only its transfer keeps a VM from being started on a host in maintenance.
func (s *View) HoldsStartBack(v *model.VM) bool {
	return v.Transfer.Started && !v.Stopped && s.hosts.Get(v.Host).Maintenance
}

// EndTransfer gives up a draft's VM's transfer, if it has one, and lets its guest run again.
func (s *View) EndTransfer(v *model.VM) {
	if v.Halted() {
		v.Stopped = v.Stopped || s.HoldsStartBack(v)
		v.RestartKeepingForce()
		v.Resumes = !v.Stopped // A guest that has yet to shut down need not.
	}
	v.NextDisk, v.Transfer = 0, model.Transfer{}
}

// indexStaged follows StoreDisk.
func (s *Txn) indexStaged(diff model.Diff[model.Disk]) {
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

// CopyOf returns the staged disk that is being filled from a disk, or nil.
func (s *View) CopyOf(d *model.Disk) *model.Disk { return s.Disk(s.copies.Get(d.ID)) }

// Copies lists the staged disks that are filled from a host: all, or those that leave or reach one host.
func (s *View) Copies(of id.Host, cursor string, limit int) model.Page[*model.Disk] {
	after, _ := id.ParseDisk(cursor)
	all := page(&s.staged, after, limit, id.Disk.String, func(_ id.Disk, d *model.Disk) (*model.Disk, bool) { return d, true })
	all.Items = slices.DeleteFunc(all.Items, func(d *model.Disk) bool { return d.Source.Disk == 0 || of != 0 && of != d.Host && of != d.Source.Host })
	return all
}

// StagedAt returns the staged disks that a host fills, or is the source of.
func (s *View) StagedAt(target id.Host) (staged []*model.Disk) {
	h := s.hosts.Get(target)
	if h == nil || s.staged.Len() == 0 {
		return nil
	}
	for _, d := range h.disks.All() {
		if d.State == vm.DiskStaged {
			staged = append(staged, d)
		} else if to := s.CopyOf(d); to != nil {
			staged = append(staged, to)
		}
	}
	return staged
}

// DiskServer says where a host serves its disks, and by which key it is known.
func (s *View) DiskServer(target id.Host) (addr policy.Endpoint, key vm.HostKey, up bool) {
	h := s.hosts.Get(target)
	if h == nil || !h.ReachesStore() || h.Revoked || s.ledger.Host(target).Live() == nil {
		return addr, key, false
	}
	return s.ledger.Host(target).Live().Witness, h.Key, true
}

// addOrders completes the spec of a disk that is copied, or that is filled.
func (s *View) addOrders(spec *vm.DiskSpec, d *model.Disk) {
	if to := s.CopyOf(d); to != nil && !s.hosts.Get(to.Host).Revoked {
		spec.Reader = s.hosts.Get(to.Host).Key
	}
	spec.Departure = s.Departure(d)
	if d.ReadsSnapshot() {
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
	if v := s.FindVM(d.VM); v.MayHaveLeft() {
		spec.Limits, spec.Ranged = s.LimitsOf(v), v.Ranged
		source.Guest = vm.Arrival{Addr: v.Addr, Size: vm.Size{CPUs: uint32(v.Size.CPUs), MemoryMB: uint32(v.Size.MemoryMiB)}}
	}
	spec.Source = &source
}

// HasTurn reports whether a move's hosts are both up, and are copying few enough guests. It also waits for a snapshot of its VM.
func (s *View) HasTurn(v *model.VM) bool {
	leaving, arriving := s.turnsBefore(v)
	return s.Capturing(v.ID) == nil && s.hosts.Get(v.Host).ReachesStore() && s.hosts.Get(v.Transfer.To).ReachesStore() && max(len(leaving), len(arriving)) < MaxTurns
}

// turnsBefore returns the moves that have the turns of a move's source, and those that have its target's.
func (s *View) turnsBefore(v *model.VM) (leaving, arriving []*model.VM) {
	at := func(target id.Host, isTurnOf func(*model.VM) bool) (moves []*model.VM) {
		for _, d := range s.StagedAt(target) {
			if other := s.FindVM(d.VM); (other.IsHeldOff() || other.Transfer.Step >= model.TransferBinding) && other.Transfer.To != 0 && isTurnOf(other) {
				moves = append(moves, other)
			}
		}
		return moves
	}
	return at(v.Host, func(other *model.VM) bool { return other.Host == v.Host }), at(v.Transfer.To, func(other *model.VM) bool { return other.Transfer.To == v.Transfer.To })
}

// isBehindStuckMoves reports whether all turns at one end of a move are taken by moves that may never end.
func (s *View) isBehindStuckMoves(v *model.VM) bool {
	stuck := func(moves []*model.VM) bool {
		return len(slices.DeleteFunc(moves, func(other *model.VM) bool { return s.TransferTrouble(other) == "" })) >= MaxTurns
	}
	leaving, arriving := s.turnsBefore(v)
	return stuck(leaving) || stuck(arriving)
}

// KeepCrash follows a step of a move, which would otherwise outdate the report of a crash.
func (s *View) KeepCrash(was, now *model.VM) {
	if s.OffByCrash(was) && was.Stopped && (was.Transfer.To != 0 || !was.HasDisk()) {
		now.Reported, now.Reason, now.Signs = was.Reported, was.Reason, was.Signs
	}
}

// countTransfer reserves a moving VM's CPUs and memory on its target.
func (s *Txn) countTransfer(was, now *model.VM) {
	count := func(v *model.VM, by int) {
		if to := v.Transfer.To; to != 0 {
			h := s.EditHost(to)
			s.UpdateHost(h, func() { h.Used = h.Used.Plus(v.Size.WithOverhead().Times(by)) })
		}
	}
	count(was, -1)
	count(now, +1)
}

// IsDown reports whether a host is of no use for its disks. One that is only fenced joins again within a lease, or else loses it.
func (s *View) IsDown(target id.Host) bool {
	h := s.hosts.Get(target)
	return h != nil && (h.Store.Lost || !h.Live && len(s.ledger.Host(target).Sessions) == 0)
}

// TransferTrouble says what a VM's transfer waits for, if that may never come. It names no host, since a tenant may be waiting.
func (s *View) TransferTrouble(v *model.VM) string {
	down := s.IsDown
	switch staged := s.Disk(v.NextDisk); {
	case staged == nil:
		return ""
	case v.MayHaveLeft() && s.HasLeft(v) && (down(staged.Host) || staged.Signs.Has(vm.Missing)):
		return fmt.Sprintf("the guest of VM %s has been handed to a host that is down or lacks its disk; it runs once that host is back, or is declared off", v.Name)
	case v.MayHaveLeft() && down(v.Host):
		return fmt.Sprintf("the host of VM %s is down or lacks its store, and only it can say whether the guest has left; the move ends once it is back", v.Name)
	case v.Transfer.Step == model.TransferRecalling && !s.HasLeft(v) && s.Disk(v.Disk).Fault != "":
		return fmt.Sprintf("only the disk of VM %s can show whether its guest has left, and %s; the move ends once that disk is back", v.Name, s.Disk(v.Disk).Fault)
	case v.MayHaveLeft():
	case down(staged.Host):
		return fmt.Sprintf("the host that gets the disk of VM %s is down or lacks its store; the copy goes on once it is back", v.Name)
	case down(cmp.Or(staged.Source.Host, v.Host)):
		return fmt.Sprintf("the host that has the disk of VM %s is down or lacks its store; the copy goes on once it is back", v.Name)
	case v.Halted() && v.Reported == vm.Ignored && v.Signs.Has(vm.NoRoom):
		return fmt.Sprintf("the guest of VM %s is paused, since its host's store is full, and so cannot shut down; the copy goes on once it has had room to do so, or once force cuts its power", v.Name)
	case v.Halted() && v.Reported == vm.Ignored:
		return fmt.Sprintf("the guest of VM %s has not obeyed the power button; the copy goes on once it has, or once force cuts its power", v.Name)
	case v.Transfer.Step == model.TransferPreparing && v.StaysUp() && v.Reported == 0 && s.noteTrouble(v) != "":
		return describeVM(v, model.StatusStarting, s.noteTrouble(v))
	case v.Transfer.Step == model.TransferPreparing && s.isBehindStuckMoves(v):
		return fmt.Sprintf("the move of VM %s waits for its turn behind moves that cannot go on; it begins once those have ended", v.Name)
	case v.Transfer.To != 0:
		return s.censusTrouble(v)
	}
	return ""
}

// TakesDiskAlong reports whether a VM has data that a move would have to copy.
func (s *View) TakesDiskAlong(v *model.VM) bool {
	return v.Disk != 0 && (s.Disk(v.Disk).MayHoldData() || v.NextDisk != 0)
}

// IsBoundForLiveHost reports whether a VM has a move that is worth resuming. One whose target is down is better begun again for another.
func (s *View) IsBoundForLiveHost(v *model.VM) bool {
	return v.Transfer.To != 0 && s.hosts.Get(v.Transfer.To).ReachesStore()
}

// WouldShutDown reports whether a live move, by resuming the one under way, would end a guest that runs.
func (s *View) WouldShutDown(v *model.VM, live bool) bool {
	return live && v.Transfer.To != 0 && !v.Transfer.Live && !v.Stopped && v.MayRun()
}

// CheckCopyable refuses to begin a move that could not copy the disk.
func (s *View) CheckCopyable(v *model.VM, name string, live bool) *model.Error {
	const discard = "`palisade host drain --from-snapshots` recovers the VMs of a dead host, and a move that discards the disk leaves the VM off until its owner restores or resets that"
	switch d := s.Disk(v.Disk); {
	case v.NextDisk != 0 && v.NextDisk != UnnamedDisk && v.Transfer.To == 0:
		return InTransfer(v)
	case !s.hosts.Get(v.Host).ReachesStore():
		return model.Refuse(model.CodeWouldLoseDisks, "", "the host of VM %s is down or lacks its store, so the disk cannot be copied until it is back; %s", name, discard)
	case v.MayHaveLeft():
		return model.Refuse(model.CodeConflict, "", "VM %s is being handed to another host; wait for that, or call it off by moving the VM to the host that it is on", name)
	case s.WouldShutDown(v, live) && v.Reported != vm.Ignored:
		return model.Refuse(model.CodeConflict, "", "VM %s is being moved cold; repeat that move to wait for it, or call it off by moving the VM to the host that it is on", name)
	case v.Rescue != nil && live:
		return model.Refuse(model.CodeConflict, "", "VM %s is in rescue, and so can only be moved cold; that restarts its rescue system", name)
	case v.Signs.Has(vm.RescueBegan) && live:
		return model.Refuse(model.CodeConflict, "", "VM %s cannot be moved live, since %s", name, v.Reason)
	case d.Fault != "":
		return model.Refuse(model.CodeWouldLoseDisks, "", "the disk of VM %s cannot be copied, since %s; %s", name, d.Fault, discard)
	}
	return nil
}

// HasLeft and HasStayed are for a VM that MayHaveLeft. The target repeats the source's word, so either host's report will do.
func (s *View) HasLeft(v *model.VM) bool {
	return s.Disk(v.Disk).Verdict.Left || s.Disk(v.NextDisk).Verdict.Left
}

func (s *View) HasStayed(v *model.VM) bool {
	return s.Disk(v.Disk).Verdict == vm.Verdict{On: v.NextDisk}
}

// isBetweenHosts reports whether the source has given the guest up, and the target has not spoken for it.
func (s *View) isBetweenHosts(v *model.VM) bool {
	return v.MayHaveLeft() && s.HasLeft(v) || v.Second.Former && v.Reported == 0 && v.Heard == model.Sent{} && !v.Stopped && s.ledger.Live(v.Host)
}

func (s *View) Departure(d *model.Disk) vm.Departure {
	if d.Handover == 0 || d.Reclaimed {
		return vm.Departure{Reclaim: d.Reclaimed && d.InUse()}
	}
	switch v := s.FindVM(d.VM); {
	case v == nil:
	case v.Disk == d.ID && v.Transfer.Step == model.TransferMirroring:
		staged := s.Disk(v.NextDisk)
		return vm.Departure{Offer: staged.ID, To: staged.Host, At: staged.Since}
	case v.Disk == d.ID && v.Transfer.Step == model.TransferRecalling:
		return vm.Departure{Recall: v.NextDisk}
	case d.State == vm.DiskDeleting && d.Handover == v.Disk:
		return vm.Departure{Linger: v.Second.Host == d.Host && v.Floating != 0}
	}
	return vm.Departure{}
}

func (s *Txn) indexSecond(v, was, now *model.VM) {
	switch key := (tenantVM{v.Tenant, v.ID}); {
	case now.Second.Since != 0:
		s.seconded.Add(s.gen, key)
	case was.Second.Since != 0:
		s.seconded.Delete(s.gen, key)
	}
}

// AppendSeconded appends a tenant's VMs that have a second host.
func (s *View) AppendSeconded(vms []id.VM, t id.Tenant) []id.VM {
	if s.seconded.Len() == 0 {
		return vms
	}
	for key := range s.seconded.From(tenantVM{Tenant: t}) {
		if key.Tenant != t {
			break
		}
		vms = append(vms, key.VM)
	}
	return vms
}
