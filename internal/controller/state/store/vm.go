package store

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// VM returns one of a tenant's VMs, or nil.
func (s *View) VM(owner id.Tenant, ref model.VMRef) *model.VM {
	t := s.TenantOrNone(owner)
	if ref.ID == 0 {
		ref.ID = t.VMNames().Get(fold.Text(ref.Name))
	}
	return t.VM(ref.ID)
}

// VMAt returns the tenant's VM that has the address, or nil.
func (s *View) VMAt(owner id.Tenant, addr policy.Addr) *model.VM {
	for _, v := range s.HoldersIn(owner, addr) {
		if v.Addr == addr {
			return v
		}
	}
	return nil
}

// VMs lists a tenant's VMs, or those of them that keep accepts if it is not nil.
func (s *View) VMs(owner id.Tenant, cursor string, limit int, keep func(*model.VM) bool) model.Page[*model.VM] {
	t := s.tenants.Get(owner)
	if t == nil {
		return model.Page[*model.VM]{}
	}
	var refused *model.VM // whose memory serves for the next
	return pageByName(s, t.VMNames(), &t.vmRenames, cursor, limit, func(_ string, key id.VM) (*model.VM, bool) {
		v := unpackVM(t.PackedVM(key), refused)
		if v == nil || keep != nil && !keep(v) {
			refused = v
			return nil, false
		}
		refused = nil
		return v, true
	})
}

// PackedVMs is VMs for a caller that reads one at a time: see UnpackVM.
func (s *View) PackedVMs(owner id.Tenant, cursor string, limit int) model.Page[model.PackedVM] {
	t := s.TenantOrNone(owner)
	return pageByName(s, t.VMNames(), &t.vmRenames, cursor, limit, func(_ string, key id.VM) (model.PackedVM, bool) {
		packed := t.PackedVM(key)
		return packed, packed != nil
	})
}

// UnpackVM fills v with one of PackedVMs, and returns it.
func UnpackVM(packed model.PackedVM, v *model.VM) *model.VM { return unpackVM(packed, v) }

// CheckConsole says why a token cannot have a VM's console, be it to open a session or to go on with one.
func (s *View) CheckConsole(t *model.Token, tenant id.Tenant, target id.VM) *model.Error {
	if err := s.CheckNotSuspended(t); err != nil {
		return err
	}
	switch v := s.VM(tenant, model.VMRef{ID: target}); {
	case v == nil || !t.Reaches(tenant):
		return model.Refuse(model.CodeNotFound, "vm", "VM %s has been deleted", target)
	case t.ReadOnly:
		return model.Refuse(model.CodeForbidden, "", "this token is read-only, and a console needs one that may write")
	case t.Tasks != 0:
		return t.CheckTask(0)
	case !t.Handles(v):
		return model.Refuse(model.CodeForbidden, "vm", "this token is limited to some groups, and VM %s is not in those alone", v.Name)
	case v.Disk == 0:
		return model.Refuse(model.CodeConflict, "vm", "VM %s is not a real guest, and so has no serial port; `palisade vm console-log` shows its output", v.Name)
	case v.Stopped && v.IsOff():
		return model.Refuse(model.CodeConflict, "vm", "VM %s is off; `palisade vm console-log` shows its last output", v.Name)
	case v.Reported == vm.Failed:
		return model.Refuse(model.CodeConflict, "vm", "VM %s has failed to start; `palisade vm show` says why", v.Name)
	}
	return nil
}

// LostConsoles returns the commands that end the sessions of a controller's other runs. It looks at every VM.
func (s *View) LostConsoles(controller string, run uint64) (ends []*model.CloseConsole) {
	eachPacked(s.AllTenants(), keyVM, func(packed []byte) bool {
		if c := model.PackedVM(packed).Console(); c != nil && c.Relay.Controller == controller && c.Relay.Run != run {
			v := unpackVM(packed, nil)
			ends = append(ends, &model.CloseConsole{Tenant: v.Tenant, VM: v.ID, Opened: c.Opened, Why: "it ended when its controller stopped, which has now started again"})
		}
		return true
	})
	return ends
}

func (s *View) rescueForHost(r *model.Rescue) *vm.Rescue {
	if r == nil {
		return nil
	}
	return &vm.Rescue{
		ID: r.ID, Image: *s.Image(r.Image).ForHosts(), SSHKeys: r.SSHKeys, UserData: r.UserData, AttachAtBoot: r.AttachAtBoot,
		Granted: r.SizeMiB != 0, Refusal: r.Refusal,
	}
}

// countRescue adds a VM's rescue to the totals of its host and of the image, or takes it away.
func (s *Txn) countRescue(v *model.VM, by int) {
	if v.Rescue != nil {
		h := s.EditHost(v.Host)
		s.UpdateHost(h, func() { s.reserve(h, v.Rescue.Disk(), by) })
		cow.Count(&s.imageUses, s.gen, v.Rescue.Image, by)
	}
}

// MeasuresRescue reports whether a host's word on a disk brings the size for which the rescue of its VM waits.
func (s *View) MeasuresRescue(d *model.Disk, made vm.RescueDisk) bool {
	if made.SizeMiB == 0 || !d.InUse() {
		return false
	}
	r := s.FindVM(d.VM).Rescue
	return r != nil && r.ID == made.ID && r.SizeMiB == 0 && r.Refusal == ""
}
