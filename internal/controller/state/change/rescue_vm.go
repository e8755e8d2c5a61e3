package change

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// RescueVM restarts a VM from a new scratch disk over an image, with its own disk attached. It replaces any rescue that the VM is in.
type RescueVM struct {
	VM    model.VMRef `cbor:"1,keyasint"`
	Image string      `cbor:"2,keyasint"`
	// The rest are those of vm.Rescue.
	SSHKeys      []string `cbor:"3,keyasint,omitempty"`
	UserData     string   `cbor:"4,keyasint,omitempty"`
	AttachAtBoot bool     `cbor:"5,keyasint,omitempty"`
}

func (e *RescueVM) check() *model.Error {
	if model.TooLong(e.Image) {
		return NoImage(e.Image)
	}
	return cmp.Or(e.VM.Check(), model.Refusal(cleanSSHKeys(e.SSHKeys)), model.Refusal(cleanUserData(e.UserData)))
}

func (*RescueVM) weigh(*scale) {}

func (e *RescueVM) apply(ed *Editor) *model.Error {
	v, err := ed.handleVM(e.VM)
	if err != nil {
		return err
	}
	image := ed.base.Image(e.Image)
	switch disk := ed.base.Disk(v.Disk); {
	case !v.HasDisk():
		return store.NoDisk(v)
	case v.DiskLost:
		return v.CheckHasData()
	case disk == nil || disk.State != vm.DiskReady:
		return model.Refuse(model.CodeConflict, "vm", "VM %s has never been started on its present disk, so that holds nothing to rescue", v.Name)
	case v.NextDisk != 0:
		return store.InTransfer(v)
	case ed.checkAsStored(v, "rescue") != nil:
		return ed.checkAsStored(v, "rescue")
	case e.Image == "":
		return model.Refuse(model.CodeInvalid, "image", "a rescue needs the image to boot")
	case image == nil:
		return NoImage(e.Image)
	}
	keys, keysErr := cleanSSHKeys(e.SSHKeys)
	userData, dataErr := cleanUserData(e.UserData)
	if err := cmp.Or(keysErr, dataErr, ed.checkRoomToAsk(v), ed.startElsewhere(v)); err != nil {
		return err
	}
	v.Rescue = &model.Rescue{
		ID: vm.RescueID(model.Mix(model.Mix(uint64(ed.at))^uint64(ed.version)) | 1), Image: image.Name,
		SSHKeys: keys, UserData: userData, AttachAtBoot: e.AttachAtBoot,
	}
	v.Rescue.TakeSizeOf(image)
	v.RestartKeepingForce()
	v.Stopped, v.Suspended, v.Force = false, false, v.Force || ed.force
	return nil
}

// unrescueVMEdit deletes a VM's rescue disk. The VM boots its own disk again, unless it is stopped.
type unrescueVMEdit model.VMRef

func (ref *unrescueVMEdit) check() *model.Error { return (*model.VMRef)(ref).Check() }

func (*unrescueVMEdit) weigh(*scale) {}

func (ref *unrescueVMEdit) apply(ed *Editor) *model.Error {
	v, err := ed.handleVM(model.VMRef(*ref))
	if err != nil {
		return err
	}
	// A start or a stop that is under way ends any rescue system that still runs. It may be a reboot, which a new Boot that Resumes would call off.
	if v.Rescue == nil && v.Reported == 0 && (!v.Restored || v.Boot != ed.storedVM(v).Boot) {
		v.Force = v.Force || ed.force
		return ed.checkRoomToAsk(v)
	}
	if err := ed.checkAsStored(v, "end the rescue of"); err != nil {
		return err
	}
	// A guest that has ignored its button may be the VM's own, which then runs on. So may one that has run since a restored backup.
	lingers := v.Reported == vm.Ignored || v.Restored
	if v.Rescue != nil || lingers {
		v.RestartKeepingForce()
		v.Rescue, v.Force, v.Resumes = nil, v.Force || ed.force, lingers && !v.Stopped
	}
	return ed.checkRoomToAsk(v)
}
