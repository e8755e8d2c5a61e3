package state

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// RescueVM restarts a VM from a new scratch disk over an image, with its own disk attached. It replaces any rescue that the VM is in.
type RescueVM struct {
	VM    VMRef  `cbor:"1,keyasint"`
	Image string `cbor:"2,keyasint"`
	// The rest are those of vm.Rescue.
	SSHKeys      []string `cbor:"3,keyasint,omitempty"`
	UserData     string   `cbor:"4,keyasint,omitempty"`
	AttachAtBoot bool     `cbor:"5,keyasint,omitempty"`
}

func (e *RescueVM) check() *Error {
	if tooLong(e.Image) {
		return noImage(e.Image)
	}
	return cmp.Or(e.VM.check(), refusal(cleanSSHKeys(e.SSHKeys)), refusal(cleanUserData(e.UserData)))
}

func (*RescueVM) weigh(*scale) {}

func (e *RescueVM) apply(ed *editor) *Error {
	v, err := ed.handleVM(e.VM)
	if err != nil {
		return err
	}
	image := ed.base.Image(e.Image)
	switch disk := ed.base.Disk(v.Disk); {
	case !v.hasDisk():
		return noDisk(v)
	case v.DiskLost:
		return v.checkHasData()
	case disk == nil || disk.State != vm.DiskReady:
		return refuse(CodeConflict, "vm", "VM %s has never been started on its present disk, so that holds nothing to rescue", v.Name)
	case v.NextDisk != 0:
		return inTransfer(v)
	case e.Image == "":
		return refuse(CodeInvalid, "image", "a rescue needs the image to boot")
	case image == nil:
		return noImage(e.Image)
	}
	keys, keysErr := cleanSSHKeys(e.SSHKeys)
	userData, dataErr := cleanUserData(e.UserData)
	if err := cmp.Or(keysErr, dataErr, ed.checkRoomToAsk(v), ed.startElsewhere(v)); err != nil {
		return err
	}
	v.Rescue = &Rescue{
		ID: vm.RescueID(mix(mix(uint64(ed.at))^uint64(ed.version)) | 1), Image: image.Name,
		SSHKeys: keys, UserData: userData, AttachAtBoot: e.AttachAtBoot,
	}
	v.Rescue.takeSizeOf(image)
	v.restartKeepingForce()
	v.Stopped, v.Force = false, v.Force || ed.force
	return nil
}

// unrescueVMEdit deletes a VM's rescue disk. The VM boots its own disk again, unless it is stopped.
type unrescueVMEdit VMRef

func (ref *unrescueVMEdit) check() *Error { return (*VMRef)(ref).check() }

func (*unrescueVMEdit) weigh(*scale) {}

func (ref *unrescueVMEdit) apply(ed *editor) *Error {
	v, err := ed.handleVM(VMRef(*ref))
	if err != nil {
		return err
	}
	// A guest that has yet to shut down may be the VM's own, which then runs on. It may also be a rescue system whose end is now forced.
	lingers := v.Reported == vm.Ignored || v.Rescue == nil && v.Reported == 0 && ed.force
	// Or it may be one that began after a restored backup, unless this change restarts it anyway.
	lingers = lingers || v.Restored && v.Boot == ed.base.FindVM(v.ID).Boot
	if v.Rescue != nil || lingers {
		v.restartKeepingForce()
		v.Rescue, v.Force, v.Resumes = nil, v.Force || ed.force, lingers && !v.Stopped
	}
	return ed.checkRoomToAsk(v)
}
