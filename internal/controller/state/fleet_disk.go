package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Disk is one copy of a VM's data, in one host's store. Package vm says what its states mean. A stored one is never written to.
type Disk struct {
	ID   id.Disk `cbor:"1,keyasint"`
	Host id.Host `cbor:"2,keyasint"`
	// Tenant, VM and VMName are those that it is for, or was last for.
	Tenant     id.Tenant     `cbor:"3,keyasint,omitempty"`
	VM         id.VM         `cbor:"4,keyasint,omitempty"`
	VMName     string        `cbor:"5,keyasint,omitempty"`
	State      vm.DiskState  `cbor:"6,keyasint"`
	Created    Time          `cbor:"7,keyasint,omitempty"`
	Generation vm.Generation `cbor:"8,keyasint,omitempty"`
	// SizeMiB is what its guest sees, and BaseMiB is the room that the image beneath it takes. Each is zero until it is known.
	SizeMiB int `cbor:"9,keyasint,omitempty"`
	BaseMiB int `cbor:"10,keyasint,omitempty"`
	// SeenMiB is the size at which its host last found it, which is behind SizeMiB until it has grown.
	SeenMiB int `cbor:"18,keyasint,omitempty"`
	// GrowthFault is why its host last failed to grow it under its running guest.
	GrowthFault string `cbor:"19,keyasint,omitempty"`
	// Shared, unless zero, names the image whose file it shares with the host's other disks on that image.
	Shared vm.ImageKey `cbor:"17,keyasint,omitempty"`
	// Fault is why its host last found that it could not boot, or could not fill it.
	Fault string   `cbor:"11,keyasint,omitempty"`
	Signs vm.Signs `cbor:"41,keyasint,omitempty"`
	// Refusal is why the claim of a new disk was not granted.
	Refusal string `cbor:"12,keyasint,omitempty"`
	// Inherited says that an earlier release may have made it, and that its host has yet to report on it.
	Inherited bool `cbor:"13,keyasint,omitempty"`
	// Discarded says that its VM lives on without its data, of which it is therefore the only copy.
	Discarded bool `cbor:"14,keyasint,omitempty"`
	// MayBeOccupied says that its VM left it while a guest may have run on it, and that its host has yet to say whether one still does.
	MayBeOccupied bool `cbor:"43,keyasint,omitempty"`
	// Stray says that a host found it, and the log had no record. Tenant and VM are then only what its folder says.
	Stray  bool       `cbor:"15,keyasint,omitempty"`
	Source *vm.Source `cbor:"16,keyasint,omitempty"`
	// Prepared and Filled are its host's word on a staged disk: that only the frozen source is lacking, and that the disk is whole.
	Prepared bool `cbor:"30,keyasint,omitempty"`
	Filled   bool `cbor:"31,keyasint,omitempty"`
	// Handover is the staged disk of the last handover that the log has allowed from this disk, or to it. Verdict is its host's word on that.
	Handover id.Disk    `cbor:"32,keyasint,omitempty"`
	Verdict  vm.Verdict `cbor:"33,keyasint,omitzero"`
	// Reclaimed is vm.Departure's Reclaim.
	Reclaimed bool `cbor:"34,keyasint,omitempty"`
	// Unproved says that a staged disk is made of a file that may not have been whole, or replaces a disk that may be later than its successors.
	Unproved bool `cbor:"35,keyasint,omitempty"`
	// Replaced says that it is kept for its VM's owner, since an Unproved disk has taken its place.
	Replaced bool `cbor:"36,keyasint,omitempty"`
	// Since is the version of its newest note, or else that at which it became its VM's. It is zero in a backup from before release 0.6.0.
	Since id.Version `cbor:"1060,keyasint,omitempty"`
	// Unnoted is its vm.DiskSpec's. Noting is set once hosts have been asked for the note, and until they have it.
	// A disk that its VM leaves meanwhile stays Unnoted.
	Unnoted bool    `cbor:"1061,keyasint,omitempty"`
	Noting  *noting `cbor:"1062,keyasint,omitempty"`
	// Doubted says that a restored backup names it as its VM's, and that nothing has confirmed that since. The next five are set only then.
	Doubted bool        `cbor:"37,keyasint,omitempty"`
	Later   *LaterDisks `cbor:"1063,keyasint,omitempty"`
	// RanOn says that its guest has been seen running since the restore. Unvouched says that the census has ended without most hosts.
	RanOn     bool `cbor:"1066,keyasint,omitempty"`
	Unvouched bool `cbor:"1064,keyasint,omitempty"`
	// AwaitsCensus and Superseded are its vm.DiskSpec's.
	AwaitsCensus bool   `cbor:"38,keyasint,omitempty"`
	Superseded   string `cbor:"1065,keyasint,omitempty"`
	// Force and Accepted are its vm.DiskSpec's.
	Force    bool `cbor:"40,keyasint,omitempty"`
	Accepted bool `cbor:"1020,keyasint,omitempty"`
	// Snapshot, unless zero, is the one that it is made of, or was.
	Snapshot id.Snapshot `cbor:"420,keyasint,omitempty"`
}

func (d *Disk) mayHoldData() bool { return d.State != vm.DiskNew || d.Inherited }

// Problem is why the disk cannot boot, be made or grow, if it cannot.
func (d *Disk) Problem() string {
	if d.Fault == "" && d.GrowthFault != "" {
		return "it cannot grow: " + d.GrowthFault
	}
	return cmp.Or(d.Refusal, d.Fault)
}

// InUse reports whether it is the disk from which its VM boots.
func (d *Disk) InUse() bool {
	return d.State == vm.DiskNew || d.State == vm.DiskClaimed || d.State == vm.DiskReady
}

// isLeft reports whether no VM boots from it, or will.
func (d *Disk) isLeft() bool { return d.State == vm.DiskKept || d.State == vm.DiskDeleting }

// baseFile is an image in a store. All disks that share one reserve its room once.
type baseFile struct {
	image   vm.ImageKey
	sizeMiB int
}

func (i *Image) baseFile() baseFile { return baseFile{vm.KeyOfImage(i.SHA256[:]), i.FileMiB} }

func (d *Disk) baseFile() baseFile { return baseFile{d.Shared, d.BaseMiB} }

// roomFor is how much more of the store a disk of that size on that image would reserve.
func (h *host) roomFor(sizeMiB int, base baseFile) int {
	if base.image != 0 && h.bases.Get(base) > 0 {
		return vm.LayerRoomMiB(sizeMiB)
	}
	return vm.LayerRoomMiB(sizeMiB) + base.sizeMiB
}

// reserve adds a disk's room to its host's, or with by = -1 takes it off. One that is being deleted has none, so its VM's successor need not wait.
func (s *fleet) reserve(h *host, d *Disk, by int) {
	if d == nil || d.State == vm.DiskDeleting {
		return
	}
	base := d.baseFile()
	if by > 0 {
		h.ReservedMiB += h.roomFor(d.SizeMiB, base)
	}
	cow.Count(&h.bases, s.gen, base, by)
	if by < 0 {
		h.ReservedMiB -= h.roomFor(d.SizeMiB, base)
	}
}

// Disk returns a disk of any tenant, or nil.
func (s *fleet) Disk(target id.Disk) *Disk { return s.disks.Get(target) }

// Disks lists the disks of one host, or with zero of all. It looks at no more than limit, so keep may leave a page short.
func (s *fleet) Disks(on id.Host, cursor string, limit int, keep func(*Disk) bool) Page[*Disk] {
	index := &s.disks
	if h := s.hosts.Get(on); h != nil {
		index = &h.disks
	}
	after, _ := id.ParseDisk(cursor)
	all := page(index, after, limit, id.Disk.String, func(_ id.Disk, d *Disk) (*Disk, bool) { return d, true })
	all.Items = slices.DeleteFunc(all.Items, func(d *Disk) bool { return !keep(d) })
	return all
}

// storeDisk is the only writer of the disks and their indexes.
func (s *State) storeDisk(diff Diff[Disk]) {
	d := diff.either()
	h := s.editHost(d.Host)
	if diff.After == nil {
		s.disks.Delete(s.gen, d.ID)
		h.disks.Delete(s.gen, d.ID)
	} else {
		s.disks.Set(s.gen, d.ID, d)
		h.disks.Set(s.gen, d.ID, d)
	}
	s.indexStaged(diff)
	s.indexLeft(diff)
	s.indexNoting(diff)
	s.countReaders(diff)
	kept := func(d *Disk) int { return set(d != nil && d.State == vm.DiskKept) }
	s.updateHost(h, func() {
		s.reserve(h, diff.Before, -1)
		s.reserve(h, diff.After, +1)
		h.KeptDisks += kept(diff.After) - kept(diff.Before)
	})
}

// putDisk tells the host of any change. The host then reports on all its disks again, which also mends a report that was applied late.
func (w *write) putDisk(d *Disk) {
	if was := w.Disk(d.ID); was == nil || *was != *d {
		w.storeDisk(Diff[Disk]{was, d})
		w.followTransfersOfDisk(was, d)
		w.followNotesOfDisk(was, d)
		w.reassign(w.editHost(d.Host))
	}
}

// dropDisk deletes no data. A host that still has the disk reports it as a stray.
func (w *write) dropDisk(d *Disk) {
	w.locateLater(d)
	w.storeDisk(Diff[Disk]{Before: d})
	w.followTransfersOfDisk(d, nil)
	w.followNotesOfDisk(d, nil)
	w.reassign(w.editHost(d.Host))
}

// retired returns the record as an order to delete the disk.
func (d *Disk) retired(discarded bool) *Disk {
	retired := d.beyondDoubt()
	retired.State, retired.Discarded, retired.Source, retired.Refusal = vm.DiskDeleting, discarded, nil, ""
	retired.Replaced, retired.Unnoted, retired.Noting = false, d.Noting != nil, nil
	return retired
}

// retireDisk has a disk deleted that its VM no longer names. One that is discarded is kept instead if its host cannot delete it now.
func (w *write) retireDisk(d *Disk, discarded bool) {
	h, retired := w.hosts.Get(d.Host), d.retired(discarded)
	if discarded && !h.reachesStore() {
		retired.State = vm.DiskKept
	}
	if !d.mayHoldData() || h.Kind != 0 && h.Kind != vm.Guests {
		w.dropDisk(d)
	} else {
		w.putDisk(retired)
	}
}

// keepDiscarded calls off the deletion of the discarded disks of a host that has gone away. It may well have been dead when they were given up.
func (w *write) keepDiscarded(h *host) {
	var spared []string
	for _, d := range h.disks.Values() {
		if d.State == vm.DiskDeleting && d.Discarded {
			kept := *d
			kept.State = vm.DiskKept
			w.putDisk(&kept)
			spared = append(spared, fmt.Sprintf("%s of %s", d.ID, d.VM))
		}
	}
	if spared != nil {
		w.failMaintenances(w.editHost(h.ID))
		w.record(id.Fleet, fmt.Sprintf("keep the disks that host %s was to erase, since it has gone away: %s", h.Name, strings.Join(spared, ", ")))
	}
}

// checkKeepsNothing refuses to forget a kept disk, unless it has been discarded and its host is still away.
func (h *host) checkKeepsNothing() *Error {
	for _, d := range h.disks.All() {
		if d.State == vm.DiskKept && (!d.Discarded || h.reachesStore()) {
			return refuse(CodeInUse, "host", "host %s still keeps %d disks that no VM has, such as %s; export or delete them first", h.Name, h.KeptDisks, d.ID)
		}
	}
	return nil
}

// DeleteDisk has a kept disk deleted. The order waits for a host that is away.
type DeleteDisk struct {
	Disk id.Disk `cbor:"1,keyasint"`
	// Tenant, unless zero, is the one for which the disk must be kept. Only an operator may leave it out.
	Tenant id.Tenant `cbor:"2,keyasint,omitempty"`
}

func (w *write) deleteDisk(c *DeleteDisk) *Error {
	if c.Tenant != 0 {
		return w.deleteReplaced(c.Tenant, c.Disk)
	}
	d := w.Disk(c.Disk)
	switch {
	case d == nil:
		return noSuchDisk(c.Disk)
	case d.Replaced:
		return w.deleteReplaced(d.Tenant, d.ID)
	case d.State == vm.DiskDeleting:
		return nil
	case d.State != vm.DiskKept:
		return belongsToVM(d)
	}
	w.retireDisk(d, false)
	w.record(id.Fleet, fmt.Sprintf("delete disk %s, which host %s had kept of %s", d.ID, w.hosts.Get(d.Host).Name, d.VM))
	return nil
}

// cutPowerOnDisk leaves an order that stands, since no guest ever starts on a kept disk.
func (w *write) cutPowerOnDisk(target id.Disk) *Error {
	d, err := w.KeptDisk(target)
	if err != nil || d.Force {
		return err
	}
	forced := *d
	forced.Force = true
	w.putDisk(&forced)
	w.record(id.Fleet, fmt.Sprintf("cut the power of any guest on disk %s, which host %s keeps of %s", d.ID, w.hosts.Get(d.Host).Name, d.VM))
	return nil
}

func noSuchDisk(target id.Disk) *Error {
	return refuse(CodeNotFound, "disk", "there is no disk %s", target)
}

// Assignment returns all that a host is told of its VMs, its disks and its store.
func (s *State) Assignment(target id.Host) (a vm.Assignment) {
	h := s.hosts.Get(target)
	if h == nil {
		return a
	}
	a.Specs, _ = s.Assignments(target)
	a.Drained = s.Drained(target)
	if h.Kind == vm.Guests {
		a.RemovedImages = s.removedImages
	}
	a.Store = vm.StoreSpec{ID: h.Store.ID, Generation: h.Store.Generation, Adopt: h.Store.Adopt, Overcommit: h.Store.Overcommit, Census: h.Store.Census, CensusAfter: h.Store.CensusAfter}
	a.Snapshots, a.Notes = s.snapshotWork(h), s.notesFor(h)
	for _, d := range h.disks.All() {
		a.Disks = append(a.Disks, vm.DiskSpec{
			ID: d.ID, Tenant: d.Tenant, VM: d.VM, State: d.State, Generation: d.Generation, SizeMiB: uint32(d.SizeMiB),
			Inherited: d.Inherited, Unmeasured: d.State == vm.DiskNew && s.imageOf(d).DiskMiB == 0, Refusal: d.Refusal, Source: d.Source,
			AwaitsCensus: d.AwaitsCensus, Force: d.Force, Accepted: d.Accepted && d.InUse(),
			Superseded: d.Superseded, EndsGuest: s.endsGuest(d), Unnoted: d.Unnoted, Spared: s.isSpared(d),
		})
		s.addOrders(&a.Disks[len(a.Disks)-1], d)
	}
	return a
}

// imageOf is for a disk that is InUse.
func (s *State) imageOf(d *Disk) *Image { return s.originOf(s.FindVM(d.VM)) }

// originOf returns the image of a VM that has a disk. A snapshot counts as an image that has been measured, and that takes no room.
func (s *State) originOf(v *VM) *Image {
	if v.Snapshot != 0 {
		return &Image{DiskMiB: v.DiskMiB}
	}
	return s.Image(v.Image)
}
