package state

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Before revision.SignsStored, reports and records had only the words of a sign. Nothing else reads a decision from words.

func signsInWords(words string) vm.Signs {
	for sign := vm.Signs(1); words != "" && sign <= vm.WriterAway; sign <<= 1 {
		if sign.String() == words {
			return sign
		}
	}
	return 0
}

// signs returns those of a report or a record.
func (s *State) signs(stored vm.Signs, words string) vm.Signs {
	if s.holds(revision.SignsStored) {
		return stored
	}
	return signsInWords(words)
}

// storable returns as much of some signs as the record of a disk or a snapshot can hold.
func (s *State) storable(signs vm.Signs) vm.Signs {
	if s.holds(revision.SignsStored) {
		return signs
	}
	return 0
}

func (s *State) blamedBy(status vm.SnapshotStatus) id.Version {
	if !s.holds(revision.SignsStored) {
		_, _ = fmt.Sscanf(status.Failure, vm.KeptDamagedFormat, &status.Blamed) // Any other failure blames none.
	}
	return status.Blamed
}

// migrateSigns leaves out VMs, which get theirs as they are loaded or reported.
func (w *write) migrateSigns() {
	for _, d := range w.disks.Values() {
		marked := *d
		if marked.Signs = signsInWords(d.Fault); marked.Signs != 0 {
			w.storeDisk(Diff[Disk]{d, &marked})
		}
	}
	for _, s := range w.snapshots.all.Values() {
		marked := *s
		if marked.Signs = signsInWords(s.Problem); marked.Signs != 0 {
			w.storeSnapshot(Diff[DiskSnapshot]{s, &marked})
		}
	}
}
