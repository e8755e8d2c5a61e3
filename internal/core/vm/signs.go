package vm

import "errors"

// Signs are the facts about a VM, a disk or a snapshot on which something is decided, beside its phase or state.
// The text that goes with them is only for people. The numbers are stored and sent, and never change.
type Signs uint32

// The signs, of which the lowest gives the words.
const (
	// Arriving is a guest that stands still on its target until it is known that the source has given it up.
	Arriving Signs = 1 << iota
	// WritesFail goes with NoRoom, if the store has given another error than that it is full.
	WritesFail
	// NoRoom is a guest that is Paused.
	NoRoom
	// Unplugged is a guest that has lost its network device. It is asked to shut down.
	Unplugged
	// RescueBegan and RescueEnded are guests that run on after a restore, whose backup has them otherwise.
	RescueBegan
	RescueEnded
	// DiskWithheld is a running rescue system that does not have the VM's own disk yet.
	DiskWithheld
	// AtFlowLimit is a running VM for which its host has lately refused a flow.
	AtFlowLimit
	// BootUnknown is a guest of which its driver knows only that it runs. Agents say nothing of it, unless it is to stop.
	BootUnknown

	// NeverMade is a copy that fails because its source is only a reserved place.
	NeverMade
	// Missing is a disk that its host does not find.
	Missing
	// SnapshotDamaged is why no disk can be made of a snapshot. SnapshotUnread is the same for a part of which nothing is known.
	SnapshotDamaged
	SnapshotUnread
	// WriterAway is a snapshot whose deletion waits for the host that was taking it.
	WriterAway
	// Occupied is a disk that no VM has, and on which a guest still runs.
	Occupied
	// AwaitsCensus is a guest that is off, and boots by itself once a restore's census allows. The log keeps only that it is off.
	AwaitsCensus
	// OldCopy is a disk whose file may lack later writes. LeftBehind is one whose guest may have gone on with another disk. The operator can accept either.
	OldCopy
	LeftBehind
	// Isolated is a guest that has run on through a restore, and whose host passes none of its traffic yet.
	Isolated
	// BrokenOff is a snapshot that its guest has ended, with no fault of its host or the repository.
	BrokenOff
	// PoweredOff is a guest that is Crashed only in that nobody asked it to end. Its owner sees it as stopped.
	PoweredOff
)

// Tenants read these, so they name no host.
var signWords = map[Signs]string{
	Arriving:        "it waits for its former host to give it up",
	WritesFail:      "its host's store is over a quota, or has failed a write; if the guest does not go on once that is mended, reboot it with force",
	NoRoom:          "its host's store is full, and it goes on once there is room",
	Unplugged:       "its network device is gone",
	RescueBegan:     "it runs a rescue system that a restored backup lacks, which `palisade vm unrescue` ends",
	RescueEnded:     "it runs its own disk, though a restored backup has it in rescue from its next start, which `palisade vm unrescue` calls off",
	DiskWithheld:    "its rescue system gets the VM's own disk once it has asked for its address by DHCP",
	AtFlowLimit:     "it is at its limit of connections, and new ones are refused",
	BootUnknown:     "its host cannot read its record",
	NeverMade:       "the disk has never been booted, and holds nothing",
	Missing:         "it is missing from its host's store",
	Isolated:        "its guest runs, and has no network until its host has loaded its policy, which after a restore may wait until every host has rejoined or is declared off",
	BrokenOff:       "its guest was started, stopped or rebooted before the snapshot was whole",
	Occupied:        "a guest still runs on it",
	SnapshotDamaged: "the snapshot is damaged: a part of it is missing from the repository, or does not match its checksum",
	SnapshotUnread:  "the snapshot may be damaged: the repository answers, but keeps failing to give a part of it",
	WriterAway: "the host that was taking it is down or lacks its store or the repository, and may still write to it; " +
		"the deletion goes on once that host is back, or the operator has declared it off or removed it",
}

// Has reports whether any of some signs is among them.
func (s Signs) Has(some Signs) bool { return s&some != 0 }

// String words the foremost, and is empty if there is none.
func (s Signs) String() string { return signWords[s&-s] }

// SignError is a failure that has a sign, which outlasts any wrapping.
type SignError Signs

func (e SignError) Error() string { return Signs(e).String() }

// SignsOf returns those of an error, if it has any.
func SignsOf(err error) Signs {
	signs, _ := errors.AsType[SignError](err)
	return Signs(signs)
}

// Mark gives a running VM a sign, and words its status anew.
func (s *Status) Mark(sign Signs) {
	s.Signs |= sign
	s.Reason = s.Signs.String()
}
