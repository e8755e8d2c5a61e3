package vm

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A live move hands a running guest over, with its disk. QEMU would let both copies run, and the log must not be needed while the guest
// stands still. So the log allows the handover beforehand, and the source alone decides it. journal/details/moves.md has the whole design.

// Verdict is the source's decision on one handover. The source stores it before it tells anyone, and never changes it unasked.
type Verdict struct {
	// On is the staged disk that the handover was for.
	On id.Disk `cbor:"1,keyasint"`
	// Left says that the source has given its copy up. Otherwise it never will, for that disk.
	Left bool `cbor:"2,keyasint,omitempty"`
	// To and At are those of the Departure for which it Left. They make the verdict a Note, which is all that the guest's pause has time for.
	To id.Host    `cbor:"1060,keyasint,omitempty"`
	At id.Version `cbor:"1061,keyasint,omitempty"`
}

// GivenUp reports whether the disk's guest has left for another disk, so that this one must not boot.
func (f *Folder) GivenUp() bool { return f.Verdict.Left && f.Verdict.On != f.Disk }

// Superseded reports whether the log wants a disk to boot that its guest has left, as a log that is restored or rolled back may.
func (f *Folder) Superseded(spec *DiskSpec) bool {
	return spec.Superseded != "" || f.GivenUp() && spec.State == DiskReady && spec.Departure == Departure{}
}

// Departure is what the log tells the source of a live move about its disk. It gives one order at most.
type Departure struct {
	// Offer is the staged disk for which the guest may leave.
	Offer id.Disk `cbor:"1,keyasint,omitempty"`
	// To is the host of that disk, and At is the version of its Note.
	To id.Host    `cbor:"1060,keyasint,omitempty"`
	At id.Version `cbor:"1061,keyasint,omitempty"`
	// Recall withdraws that offer, and asks for the Verdict on it.
	Recall id.Disk `cbor:"2,keyasint,omitempty"`
	// Reclaim lets the disk boot even if it has been given up, since the target is declared off, its disk is gone, or the operator has accepted this one.
	Reclaim bool `cbor:"3,keyasint,omitempty"`
	// Linger puts off the disk's deletion, at which the host ceases to relay the VM's floating traffic.
	Linger bool `cbor:"4,keyasint,omitempty"`
}

// Verdict is the one by which the guest leaves for the Offer.
func (d Departure) Verdict() Verdict { return Verdict{On: d.Offer, Left: true, To: d.To, At: d.At} }

// Arrival is what the target of a live move must know of the VM. The source tells it the rest.
type Arrival struct {
	Addr policy.Addr `cbor:"1,keyasint"`
	Size Size        `cbor:"2,keyasint"`
}

// Arrives reports whether the disk is filled by a live move.
func (d *DiskSpec) Arrives() bool {
	return d != nil && d.State == DiskStaged && d.Source != nil && d.Source.Guest != Arrival{}
}
