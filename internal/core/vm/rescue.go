package vm

// RescueID tells one rescue of a VM from its others. It is odd, and zero stands for none.
type RescueID uint64

// UnfinishedRescue stands for the id of a rescue disk that its host did not finish making.
const UnfinishedRescue RescueID = 2

// Rescue has a VM boot a scratch disk over another image. Its own disk is attached, and is never booted meanwhile.
type Rescue struct {
	ID    RescueID `cbor:"1,keyasint"`
	Image Image    `cbor:"2,keyasint"`
	// SSHKeys are in addition to the VM's own. UserData replaces the VM's own, which might set its disks up anew.
	SSHKeys  []string `cbor:"3,keyasint,omitempty"`
	UserData string   `cbor:"4,keyasint,omitempty"`
	// AttachAtBoot gives the guest its own disk from the start. Otherwise it gets that when it asks for its address.
	AttachAtBoot bool `cbor:"5,keyasint,omitempty"`
	// Granted says that the log has reserved the rescue disk's room, without which it may not boot. Refusal is why the log will not.
	Granted bool   `cbor:"6,keyasint,omitempty"`
	Refusal string `cbor:"7,keyasint,omitempty"`
}

// RescueID is zero for a VM that is to boot its own disk.
func (s *Spec) RescueID() RescueID {
	if s.Rescue == nil {
		return 0
	}
	return s.Rescue.ID
}

// RescueDisk is one that a host has made.
type RescueDisk struct {
	ID RescueID `cbor:"1,keyasint" json:"id"`
	// SizeMiB is what the guest sees, and BaseMiB is the room that the image beneath it takes.
	SizeMiB uint32 `cbor:"2,keyasint" json:"size_mib"`
	BaseMiB uint32 `cbor:"3,keyasint" json:"base_mib"`
}
