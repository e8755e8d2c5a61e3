package change

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/place"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// MoveVM takes a VM to another host, with its address and its disk. It is for operators.
// To repeat it resumes a move that is under way, and to name the VM's own host calls that off.
type MoveVM struct {
	VM       model.VMRef `cbor:"1,keyasint"`
	Host     id.Host     `cbor:"2,keyasint,omitempty"` // zero lets placement choose
	LoseDisk bool        `cbor:"3,keyasint,omitempty"`
	// Force cuts the guest's power, where the move would ask it to shut down.
	Force bool `cbor:"4,keyasint,omitempty"`
	// Live moves a running guest without shutting it down, or else fails.
	Live bool `cbor:"5,keyasint,omitempty"`
}

func (m *MoveVM) check() *model.Error {
	return m.VM.Check()
}

func (m *MoveVM) weigh(s *scale) {
	s.carriesGroupsOf(&m.VM)
	s.Revokes = true
	s.grant()
}

func (m *MoveVM) apply(ed *Editor) *model.Error {
	if !ed.Operator {
		return model.Refuse(model.CodeForbidden, "", "only an operator can move a VM")
	}
	v, err := ed.handleVM(m.VM)
	if err == nil && v.HasDisk() {
		err = ed.checkAsStored(v, "move")
	}
	if err != nil {
		return err
	}
	switch {
	case m.Host != 0 && m.Host == v.Host && v.MayHaveLeft():
		v.Transfer.Step, v.Transfer.Recalled = model.TransferRecalling, "a later change has called off its move"
		ed.askTransfer(v)
		ed.Staying = append(ed.Staying, v.ID)
	case m.Host != 0 && m.Host == v.Host:
		if v.Transfer.To != 0 || v.NextDisk == store.UnnamedDisk {
			ed.base.EndTransfer(v)
		}
		if v.Second.Former {
			ed.AskArrival(v)
		}
	case m.LoseDisk && v.Safeguards.Protected && ed.base.TakesDiskAlong(v):
		return v.CheckNotProtected("be moved without its disk")
	case m.LoseDisk || !ed.base.TakesDiskAlong(v):
		ed.LeaveDisk(v, m.Host, m.Host != 0)
	case (m.Host != 0 && m.Host == v.Transfer.To || m.Host == 0 && ed.base.IsBoundForLiveHost(v)) && !ed.base.WouldShutDown(v, m.Live):
		ed.ResumeMove(v, m.Force, m.Live)
	default:
		if err := ed.base.CheckCopyable(v, v.Name, m.Live); err != nil {
			return err
		}
		ed.StageMove(v, model.Transfer{To: m.Host, Pin: m.Host != 0, Force: m.Force, Live: m.Live})
	}
	return nil
}

// StageMove begins to move a VM of the draft with its disk. With no host, placeMoves chooses one.
func (d *Draft) StageMove(v *model.VM, t model.Transfer) {
	t.Step = model.TransferPreparing
	d.stageTransfer(v, t, t.To, v.DiskMiB, d.base.Disk(v.Disk).BaseFile(), vm.Source{Disk: v.Disk, Host: v.Host})
}

// ResumeMove asks a guest that has yet to stop once more, if it has ignored the last request or is now to be forced.
func (d *Draft) ResumeMove(v *model.VM, force, live bool) {
	if v.Transfer.Step == model.TransferStopping && (v.Reported == vm.Ignored || force && !v.Transfer.Force) {
		v.RestartKeepingForce()
	}
	v.Transfer.Force = v.Transfer.Force || force
	v.Transfer.Live = v.Transfer.Live && live
	d.askTransfer(v)
}

// placeMoves reserves room for the moves that a change begins.
func (ed *Editor) placeMoves(p *place.Placer) *model.Error {
	for _, staged := range ed.Staged {
		v := ed.VMs.get(staged.VM, ed.base.FindVM)
		if v == nil || v.NextDisk != store.UnnamedDisk || v.Disk == 0 || staged.Source.Disk != v.Disk {
			continue
		}
		staged.SizeMiB = v.DiskMiB
		if v.Transfer.To != 0 {
			arriving := *v
			arriving.Host = v.Transfer.To
			if err := p.Bind(model.Diff[model.VM]{Before: v, After: &arriving}); err != nil {
				return err
			}
			continue
		}
		staged.Host = p.Choose(v, v.Host)
		v.Transfer.To = staged.Host
		if staged.Host == 0 {
			return p.NoRoom(v, v.Host)
		}
	}
	return nil
}
