// Package reconcile decides what a host does to bring its VMs and disks to what the log wants.
//
// Decide is a function of what is wanted and what is seen, and of nothing else. A Tracker remembers which of its actions
// are under way or have failed. The agent and the simulation both carry the actions out.
package reconcile

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Seen is what a host finds. It must have been read after the assignment arrived, or a disk could seem to be behind the log.
type Seen struct {
	VMs []vm.Status
	// Store is nil if the host's VMs hold no data.
	Store *vm.Inventory
}

func (s Seen) runs(v id.VM) bool {
	return slices.ContainsFunc(s.VMs, func(listed vm.Status) bool { return listed.ID == v && listed.Phase == vm.Running })
}

// Task is a kind of action.
type Task uint8

// The tasks.
const (
	// Start boots a VM that is not running.
	Start Task = iota + 1
	// Stop asks a VM to shut down, or clears away one that has ended.
	Stop
	// CutPower is Stop without asking.
	CutPower
	// Destroy ends a VM at once and forgets it. It also deletes Disk, unless that is zero.
	Destroy
	// SetAside takes a VM off the network, shuts it down and forgets it. Its disk is detached, and kept.
	SetAside

	// Reserve makes a blank folder for a disk, and fetches its image if that is unmeasured.
	Reserve
	// Make gives a blank folder an empty layer over its VM's image, or the content of its snapshot.
	Make
	// Fill gives a blank folder the content of a staged disk's source.
	Fill
	// Attach puts a disk in the place from which its VM boots.
	Attach
	// Grow enlarges the disk of a running guest. One that is off grows when it starts.
	Grow
	// Delete removes a disk that is not attached.
	Delete
	// Accept raises an old copy of a disk above the generation that the log has.
	Accept
	// NoteSwitches syncs the assignment's notes.
	NoteSwitches

	// MakeRescue puts a rescue disk in the folder of a VM's own disk.
	MakeRescue
	// DropRescue deletes one that no guest runs on.
	DropRescue

	// Adopt makes a store of what is in the store's place.
	Adopt
	// Raise adds one to the store's generation.
	Raise

	// HandOver sends a running guest to the target that asks for it. It ends with the guest running here, or with its disk given up.
	HandOver
	// Keep stores the verdict that a disk's guest stays.
	Keep
	// Receive fills a staged disk from a running guest, and takes that guest over. It resumes the guest only on the source's word.
	Receive
	// Resume lets a guest go on that has been received, and that the log now has here.
	Resume

	// Capture stores one instant of a disk in the repository.
	Capture
	// Sweep deletes from the repository what only one snapshot needed.
	Sweep
)

func (t Task) String() string {
	return [...]string{
		"", "start", "stop", "cut power", "destroy", "set aside", "reserve", "make", "fill", "attach", "grow", "delete", "accept", "note switches",
		"make rescue", "drop rescue", "adopt", "raise", "hand over", "keep", "receive", "resume", "capture", "sweep",
	}[t]
}

// Action is one piece of work. Two that share a VM, a disk or a snapshot never run at the same time.
type Action struct {
	Task Task
	VM   id.VM
	Disk id.Disk
	// Serial and Boot are those of the spec that it is a step towards, if any.
	Serial uint64
	Boot   uint32
	// For is the staged disk of a HandOver or a Keep, or the disk that a Capture reads.
	For      id.Disk
	Snapshot vm.SnapshotJob
}

// Report is all that a host has to say. A VM or a disk that is between two states is left out.
type Report struct {
	VMs       []vm.Status
	Disks     []vm.DiskStatus
	Snapshots []vm.SnapshotStatus
	// Store is zero if the host has none, or has yet to know what to say of it.
	Store vm.StoreStatus
	// Partial says that VMs speaks only of those in Of, which are in order.
	Partial bool
	Of      []id.VM
}

// Covers reports whether a VM has no other status than the report gives it.
func (r *Report) Covers(v id.VM) bool {
	_, named := slices.BinarySearch(r.Of, v)
	return named || !r.Partial
}

// Plan has the next step for each VM and disk that needs one, and the status of the others.
type Plan struct {
	Actions []Action
	// Waiting are the VMs that have neither, since their tenants are not loaded.
	Waiting []id.VM
	Report
}

// decision is one run of Decide.
type decision struct {
	Plan
	want *vm.Assignment
	seen Seen
	// trusted says that the store is the one that the log has. fault is why it is not, and is empty while it is being adopted.
	trusted bool
	fault   string

	listed   map[id.VM]vm.Status
	folders  map[id.Disk]*vm.Folder
	occupant map[id.VM]*vm.Folder // the attached ones
}

// Decide never has a disk that holds data deleted, unless the log orders that by the disk's id. That an assignment lacks
// a disk is no sign that anyone deleted it, since the log may have been restored or rolled back.
//
// unadoptable is why the last Adopt failed, if one did.
func Decide(want *vm.Assignment, seen Seen, unadoptable string) Plan {
	d := decision{want: want, seen: seen, listed: make(map[id.VM]vm.Status, len(seen.VMs))}
	for _, s := range seen.VMs {
		d.listed[s.ID] = s
	}
	if seen.Store != nil {
		d.indexFolders()
		d.decideStore(unadoptable)
		d.decideNotes()
	}
	d.clearUnwanted()
	for i := range want.Specs {
		d.decideVM(&want.Specs[i])
	}
	if d.trusted {
		d.decideDisks()
	} else if d.fault != "" {
		d.reportVacant()
	}
	d.decideSnapshots()
	return d.Plan
}

func (d *decision) do(a Action) { d.Actions = append(d.Actions, a) }
