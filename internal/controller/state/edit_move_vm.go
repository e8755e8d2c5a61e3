package state

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// MoveVM takes a VM to another host, with its address and its disk. It is for operators.
// To repeat it resumes a move that is under way, and to name the VM's own host calls that off.
type MoveVM struct {
	VM       VMRef   `cbor:"1,keyasint"`
	Host     id.Host `cbor:"2,keyasint,omitempty"` // zero lets placement choose
	LoseDisk bool    `cbor:"3,keyasint,omitempty"`
	// Force cuts the guest's power, where the move would ask it to shut down.
	Force bool `cbor:"4,keyasint,omitempty"`
	// Live moves a running guest without shutting it down, or else fails.
	Live bool `cbor:"5,keyasint,omitempty"`
}

func (m *MoveVM) check() *Error {
	return m.VM.check()
}

func (*MoveVM) weigh(s *scale) {
	s.Revokes = true
	s.grant()
}

func (m *MoveVM) apply(ed *editor) *Error {
	if !ed.operator {
		return refuse(CodeForbidden, "", "only an operator can move a VM")
	}
	v, err := ed.handleVM(m.VM)
	if err != nil {
		return err
	}
	switch {
	case m.Host != 0 && m.Host == v.Host && v.mayHaveLeft():
		v.Transfer.Step, v.Transfer.Recalled = TransferRecalling, "a later change has called off its move"
		ed.askTransfer(v)
		ed.staying = append(ed.staying, v.ID)
	case m.Host != 0 && m.Host == v.Host:
		if v.Transfer.To != 0 || v.NextDisk == unnamedDisk {
			ed.base.endTransfer(v)
		}
		if v.Second.Former {
			ed.askArrival(v)
		}
	case m.LoseDisk || !ed.base.takesDiskAlong(v):
		ed.leaveDisk(v, m.Host, m.Host != 0)
	case (m.Host != 0 && m.Host == v.Transfer.To || m.Host == 0 && ed.base.isBoundForLiveHost(v)) && !ed.base.wouldShutDown(v, m.Live):
		ed.resumeMove(v, m.Force, m.Live)
	default:
		if err := ed.base.checkCopyable(v, v.Name, m.Live); err != nil {
			return err
		}
		ed.stageMove(v, Transfer{To: m.Host, Pin: m.Host != 0, Force: m.Force, Live: m.Live})
	}
	return nil
}

// takesDiskAlong reports whether a VM has data that a move would have to copy.
func (s *State) takesDiskAlong(v *VM) bool {
	return v.Disk != 0 && (s.Disk(v.Disk).mayHoldData() || v.NextDisk != 0)
}

// isBoundForLiveHost reports whether a VM has a move that is worth resuming. One whose target is down is better begun again for another.
func (s *State) isBoundForLiveHost(v *VM) bool {
	return v.Transfer.To != 0 && s.hosts.Get(v.Transfer.To).reachesStore()
}

// wouldShutDown reports whether a live move, by resuming the one under way, would end a guest that runs.
func (s *State) wouldShutDown(v *VM, live bool) bool {
	return live && v.Transfer.To != 0 && !v.Transfer.Live && !v.Stopped && v.mayRun()
}

// checkCopyable refuses to begin a move that could not copy the disk.
func (s *State) checkCopyable(v *VM, name string, live bool) *Error {
	const discard = "a move that discards the disk leaves the VM off until its owner restores or resets that"
	switch d := s.Disk(v.Disk); {
	case v.NextDisk != 0 && v.NextDisk != unnamedDisk && v.Transfer.To == 0:
		return inTransfer(v)
	case !s.hosts.Get(v.Host).reachesStore():
		return refuse(CodeWouldLoseDisks, "", "the host of VM %s is down or lacks its store, so the disk cannot be copied until it is back; %s", name, discard)
	case v.mayHaveLeft():
		return refuse(CodeConflict, "", "VM %s is being handed to another host; wait for that, or call it off by moving the VM to the host that it is on", name)
	case s.wouldShutDown(v, live) && v.Reported != vm.Ignored:
		return refuse(CodeConflict, "", "VM %s is being moved cold; repeat that move to wait for it, or call it off by moving the VM to the host that it is on", name)
	case v.Rescue != nil && live:
		return refuse(CodeConflict, "", "VM %s is in rescue, and so can only be moved cold; that restarts its rescue system", name)
	case v.Signs.Has(vm.RescueBegan) && live:
		return refuse(CodeConflict, "", "VM %s cannot be moved live, since %s", name, v.Reason)
	case d.Fault != "":
		return refuse(CodeWouldLoseDisks, "", "the disk of VM %s cannot be copied, since %s; %s", name, d.Fault, discard)
	}
	return nil
}

// stageMove begins to move a VM of the draft with its disk. With no host, placeMoves chooses one.
func (d *draft) stageMove(v *VM, t Transfer) {
	t.Step = TransferPreparing
	d.stageTransfer(v, t, t.To, v.DiskMiB, d.base.Disk(v.Disk).baseFile(), vm.Source{Disk: v.Disk, Host: v.Host})
}

// resumeMove asks a guest that has yet to stop once more, if it has ignored the last request or is now to be forced.
func (d *draft) resumeMove(v *VM, force, live bool) {
	if v.Transfer.Step == TransferStopping && (v.Reported == vm.Ignored || force && !v.Transfer.Force) {
		v.restartKeepingForce()
	}
	v.Transfer.Force = v.Transfer.Force || force
	v.Transfer.Live = v.Transfer.Live && live
	d.askTransfer(v)
}

// placeMoves reserves room for the moves that a change begins.
func (ed *editor) placeMoves(p *placer) *Error {
	for _, staged := range ed.staged {
		v := ed.vms.get(staged.VM, ed.base.FindVM)
		if v == nil || v.NextDisk != unnamedDisk || v.Disk == 0 || staged.Source.Disk != v.Disk {
			continue
		}
		staged.SizeMiB = v.DiskMiB
		if v.Transfer.To != 0 {
			arriving := *v
			arriving.Host = v.Transfer.To
			if err := p.bind(Diff[VM]{v, &arriving}); err != nil {
				return err
			}
			continue
		}
		staged.Host = p.choose(v, v.Host)
		v.Transfer.To = staged.Host
		if staged.Host == 0 {
			return p.noRoom(v, v.Host)
		}
	}
	return nil
}
