package reconcile

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// decideNotes needs no store, since notes lie beside it.
func (d *decision) decideNotes() {
	lacking := d.seen.Store.NotesLost && d.want.Store.AllNotes
	for _, n := range d.want.Notes {
		if d.seen.Store.Notes.Has(n) {
			d.tell(n)
		} else {
			lacking = true
		}
	}
	if lacking {
		d.do(Action{Task: NoteSwitches})
	}
}

func (d *decision) tell(n vm.Note) {
	d.Disks = append(d.Disks, vm.DiskStatus{ID: n.Disk, Condition: vm.DiskNoted, Note: n})
}

// tellForgotten reports the switches that a restored log may lack. A stray's note goes without a census too, since the backup may lack this host.
func (d *decision) tellForgotten() {
	found, store := d.seen.Store, d.want.Store
	d.Store.NotesLost = found.NotesLost
	if found.NotesUnread != "" {
		d.Store.Census, d.Store.Problem = 0, vm.NotesUnread+found.NotesUnread
	}
	var forgotten []vm.Note
	for i := range found.Folders {
		folder := &found.Folders[i]
		disk := d.want.Disk(folder.Disk)
		if disk == nil {
			forgotten = append(forgotten, found.Notes[folder.Disk], folder.Note())
		} else if store.Census != 0 && disk.State == vm.DiskReady {
			forgotten = append(forgotten, folder.Note())
		}
	}
	if store.Census != 0 {
		for _, n := range found.Notes {
			if n.Version > store.CensusAfter {
				forgotten = append(forgotten, n)
			}
		}
	}
	slices.SortFunc(forgotten, func(a, b vm.Note) int { return cmp.Or(cmp.Compare(a.Disk, b.Disk), cmp.Compare(a.Version, b.Version)) })
	for _, n := range slices.Compact(forgotten) {
		if n.Disk != 0 && !slices.Contains(d.want.Notes, n) {
			d.tell(n)
		}
	}
}

// isSpared reports whether an action would delete a disk before the host has noted its successor.
func isSpared(a Action, planned []Action, want *vm.Assignment) bool {
	disk := want.Disk(a.Disk)
	return (a.Task == Destroy || a.Task == Delete) && disk != nil && disk.Spared && slices.Contains(planned, Action{Task: NoteSwitches})
}

// addUnnoted tells the log that it must do without this host's notes, if the last attempt has failed or this one hangs.
func (t *Tracker) addUnnoted(s *Step, now time.Time, want *vm.Assignment, seen Seen) {
	f, failed := t.failed[Action{Task: NoteSwitches}]
	if since, busy := t.busy[Action{Task: NoteSwitches}]; busy && now.Sub(since) >= vm.StorePatience {
		f.Reason, failed = "its folder does not answer", true
	}
	if !failed {
		return
	}
	if s.Store.ID != 0 {
		s.Store.Problem = cmp.Or(s.Store.Problem, "it cannot write its notes of disks: "+f.Reason)
	}
	for _, n := range want.Notes {
		if !seen.Store.Notes.Has(n) {
			s.Disks = append(s.Disks, vm.DiskStatus{ID: n.Disk, Condition: vm.DiskUnnoted, Note: n})
		}
	}
}
