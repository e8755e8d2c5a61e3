package model

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Seconds is a length of time in a VM's record, where room is dear.
type Seconds uint32

func (s Seconds) Duration() time.Duration { return time.Duration(s) * time.Second }

// Safeguards are what a VM's owner has asked for against the loss of its data. Most VMs have the zero value.
type Safeguards struct {
	// SnapshotEvery, unless zero, gives the VM a Schedule, which keeps the newest Keep of its snapshots that are sound.
	SnapshotEvery Seconds `cbor:"1,keyasint,omitempty"`
	Keep          uint8   `cbor:"2,keyasint,omitempty"`
	// Protected refuses whatever would delete the VM, or reset, replace or discard its disk.
	Protected bool `cbor:"3,keyasint,omitempty"`
	// RecoverAfter, unless zero, has the log recover the VM once its host has been lost for so long. That needs a Schedule.
	RecoverAfter Seconds `cbor:"4,keyasint,omitempty"`
}

const (
	ShortestSnapshotInterval, LongestSnapshotInterval = time.Minute, 366 * 24 * time.Hour
	// MaxKeep leaves room in MaxSnapshotsPerVM for those that are being taken or deleted, and for some by hand.
	DefaultKeep, MaxKeep = 24, 180
)

// AddValues gives the trail its values.
func (g Safeguards) AddValues(out Values) {
	out.Number("snapshot_every_seconds", int(g.SnapshotEvery))
	out.Number("snapshot_keep", int(g.Keep))
	out.Flag("protected", g.Protected)
	out.Number("recover_after_seconds", int(g.RecoverAfter))
}

// CheckNotProtected takes what would be done, as in "be deleted".
func (v *VM) CheckNotProtected(deed string) *Error {
	if v.Safeguards.Protected {
		return Refuse(CodeProtected, "vm", "VM %s is protected, and cannot %s; lift that with `palisade vm update %s --protect=false`", v.Name, deed, v.ID)
	}
	return nil
}

// Schedule is how far the log has come with a VM's scheduled snapshots. Only a VM that has asked for those has one. A stored one is never written to.
type Schedule struct {
	// These are as the VM has them.
	VM           id.VM     `cbor:"1,keyasint"`
	Tenant       id.Tenant `cbor:"2,keyasint"`
	Host         id.Host   `cbor:"3,keyasint"`
	Every        Seconds   `cbor:"4,keyasint"`
	RecoverAfter Seconds   `cbor:"12,keyasint,omitempty"`
	// Began is the version that gave the VM this schedule. Earlier snapshots are another's, and stay.
	Began id.Version `cbor:"15,keyasint,omitempty"`
	// Paused says that the VM has KeepDoubted or RecoveryDoubted.
	Paused bool `cbor:"14,keyasint,omitempty"`
	// Due is when the next snapshot is owed. Turn is when the log next looks at the schedule, which is later while something is in the way.
	Due  Time `cbor:"5,keyasint"`
	Turn Time `cbor:"6,keyasint"`
	// Since is when it began or last rested. Saved is when the VM's newest sound snapshot was asked for, or zero.
	Since Time `cbor:"7,keyasint"`
	Saved Time `cbor:"8,keyasint,omitempty"`
	// Queued says that it waits only for another snapshot on its host to end.
	Queued bool `cbor:"9,keyasint,omitempty"`
	// Failures counts the attempts since its last snapshot. Problem is why the last one failed, or what it waits for.
	Failures int    `cbor:"10,keyasint,omitempty"`
	Problem  string `cbor:"11,keyasint,omitempty"`
	// ByTenant says that the last failure was the tenant's own doing: it was at a quota, or its guest broke the snapshot off.
	ByTenant bool `cbor:"13,keyasint,omitempty"`
}

// NextSlot is the first of the VM's times after a moment. Each VM has its own place in the interval, so that hosts and the repository get an even load.
func (s *Schedule) NextSlot(after Time) Time {
	every := Time(s.Every.Duration().Milliseconds())
	return after + every - (after+Time(Mix(uint64(s.VM))%uint64(every)))%every
}

// LateAt allows half an interval for the next snapshot to be stored.
func (s *Schedule) LateAt() Time { return max(s.Since, s.Saved).Add(s.Every.Duration() * 3 / 2) }

// IsFailing allows one failure, since any reboot of the guest can cause that.
func (s *Schedule) IsFailing() bool { return s.Failures > 1 }
