package state

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Store is the folder in which a host keeps its disks.
type Store struct {
	ID         id.Store      `cbor:"1,keyasint,omitempty"`
	Generation vm.Generation `cbor:"2,keyasint,omitempty"`
	Adopt      vm.Adoption   `cbor:"3,keyasint,omitempty"`
	// HoldsMiB and Problem are the host's last word. Lost says that it does not find this very store.
	HoldsMiB int    `cbor:"4,keyasint,omitempty"`
	Problem  string `cbor:"5,keyasint,omitempty"`
	Lost     bool   `cbor:"6,keyasint,omitempty"`
	// OfferMiB is what the operator offers to disks, or zero for nine tenths of what it holds. With Overcommit it may be more than that.
	OfferMiB   int  `cbor:"7,keyasint,omitempty"`
	Overcommit bool `cbor:"8,keyasint,omitempty"`
	// Census and CensusAfter are its vm.StoreSpec's. CensusOf is how many hosts of guests the last restore asked, if it asked this one.
	Census      id.Version `cbor:"9,keyasint,omitempty"`
	CensusAfter id.Version `cbor:"1060,keyasint,omitempty"`
	CensusOf    int        `cbor:"1061,keyasint,omitempty"`
	// Accepted is the version at which an operator last accepted a store. A disk from before then may lie in another.
	Accepted id.Version `cbor:"1020,keyasint,omitempty"`
	// Repository is the host's last word on the snapshot repository.
	Repository vm.RepositoryStatus `cbor:"420,keyasint,omitzero"`
	// Renewal is its last word on the guests that an earlier release started. It means nothing on a host of another kind.
	Renewal string `cbor:"1040,keyasint,omitempty"`
}

// OfferedMiB is how much of its store placement may reserve.
func (h *Host) OfferedMiB() int {
	switch s := h.Store; {
	case h.Kind != vm.Guests:
		return 0
	case s.OfferMiB == 0:
		return s.HoldsMiB * 9 / 10
	case s.Overcommit:
		return s.OfferMiB
	default:
		return min(s.OfferMiB, s.HoldsMiB)
	}
}

// StoreProblem says why a host of real guests can take no new one, or could not keep its promises to those that it has.
func (h *Host) StoreProblem() string {
	switch s := h.Store; {
	case h.Kind != vm.Guests:
		return ""
	case s.Problem != "":
		return s.Problem
	case s.HoldsMiB > 0 && h.ReservedMiB > s.HoldsMiB && !s.Overcommit:
		return fmt.Sprintf("its store holds %d MiB, and its disks may grow to %d MiB", s.HoldsMiB, h.ReservedMiB)
	}
	return ""
}

// reachesStore reports whether the host can be expected to act on its disks now.
func (h *Host) reachesStore() bool { return h.Live && !h.Store.Lost }

// heard returns the store as a host's word on it leaves it.
func (s Store) heard(status vm.StoreStatus) Store {
	switch {
	case status == vm.StoreStatus{}:
		return s
	case status.ID == 0:
		s.Lost = true
	case s.Adopt != 0:
		s.ID, s.Generation, s.Adopt = status.ID, status.Generation, 0
		fallthrough
	case status.ID == s.ID:
		s.Generation, s.HoldsMiB, s.Lost = max(s.Generation, status.Generation), int(min(status.HoldsMiB, maxStoreMiB)), false
	default: // the host has yet to hear which store is its own
		return s
	}
	if status.Census == s.Census {
		s.Census = 0
	}
	s.Problem, s.Renewal = cut(status.Problem, maxReasonLength), cut(status.Renewal, maxReasonLength)
	if found := status.Repository; found.Version != 0 {
		s.Repository = vm.RepositoryStatus{Version: found.Version, Problem: cut(found.Problem, maxReasonLength), ReadOnly: found.ReadOnly}
	}
	return s
}

const maxStoreMiB = 1 << 40

func (s *State) noteChangesStore(h *host, n *HostNote) bool {
	return n.Kind != 0 && n.Kind != h.Kind || h.Store.heard(n.Store) != h.Store
}

func (w *write) noteStore(h *host, n *HostNote) {
	if !w.noteChangesStore(h, n) {
		return
	}
	was := h.Store
	w.updateHost(h, func() { h.Kind, h.Store = cmp.Or(n.Kind, h.Kind), was.heard(n.Store) })
	if h.Store.ID != was.ID || h.Store.Generation != was.Generation || h.Store.Adopt != was.Adopt || h.Store.Census != was.Census {
		w.reassign(h)
	}
	if h.Store.Lost {
		w.keepDiscarded(h)
	}
	if was.Census != 0 && !w.owesCensus(h) {
		w.followCensus()
	}
	w.followSnapshotsOfHost(h)
	if h.Store.Lost != was.Lost {
		w.followTransfersOfHost(h.ID)
		for _, t := range w.ledger.Host(h.ID).Tenants() { // A wait for a disk to grow may end with this.
			w.touch(t)
		}
	}
	w.touch(id.Fleet)
}

// checkStoreIsFree refuses to enrol a folder under a second name, which would take its disks from their VMs.
func (s *State) checkStoreIsFree(store id.Store, name string) *Error {
	if store == 0 {
		return nil
	}
	for _, target := range s.hostNames.All() {
		if h := s.hosts.Get(target); h.Store.ID == store && h.disks.Len() > 0 && !strings.EqualFold(h.Name, name) {
			return refuse(CodeConflict, "name", "this folder's qemu/ holds the disks of host %s: revoke that host and enrol under its name, or move qemu/ away", h.Name)
		}
	}
	return nil
}

// enrolStore takes the store that a host was enrolled with. With none, the host adopts the folder of an earlier release.
// A host that has VMs keeps the store that holds their disks, since the new one may only lie beneath a missing mount.
func (w *write) enrolStore(h *host, store id.Store) {
	switch {
	case h.Store.ID != 0 && h.VMs > 0:
	case store == 0:
		h.Store.Adopt = vm.AdoptEarlier
		w.reassign(h)
	case store != h.Store.ID:
		h.Store.ID, h.Store.Generation, h.Store.Adopt = store, 0, 0
		w.reassign(h)
	}
}

// UpdateHost changes what a host offers. What is in use beyond that stays, and cannot grow.
type UpdateHost struct {
	Host id.Host `cbor:"1,keyasint"`
	// A zero field of Capacity is left as it is.
	Capacity Size `cbor:"2,keyasint,omitzero"`
	// DiskMiB, unless nil, becomes the store's OfferMiB, and Overcommit goes with it.
	DiskMiB    *int `cbor:"3,keyasint,omitzero"`
	Overcommit bool `cbor:"4,keyasint,omitempty"`
	// AcceptStore takes whatever is in the store's place for the store. Old copies of disks in there stay old.
	AcceptStore bool `cbor:"5,keyasint,omitempty"`
	// An empty Zone is left as it is.
	Zone string `cbor:"840,keyasint,omitempty"`
}

func (w *write) updateHostOffer(h *host, u *UpdateHost) *Error {
	capacity, store := u.Capacity.or(h.Capacity), h.Store
	if err := capacity.check(); err != nil {
		return err
	}
	if u.DiskMiB != nil {
		store.OfferMiB, store.Overcommit = *u.DiskMiB, u.Overcommit
	}
	switch {
	case store.OfferMiB < 0 || store.OfferMiB > maxStoreMiB:
		return refuse(CodeInvalid, "disk_mib", "a host can offer from 0 to %d MiB of disk", maxStoreMiB)
	case u.Overcommit && (u.DiskMiB == nil || *u.DiskMiB == 0):
		return refuse(CodeInvalid, "overcommit", "to overcommit a store, say how much disk it is to offer")
	case u.DiskMiB != nil && !u.Overcommit && store.HoldsMiB > 0 && store.OfferMiB > store.HoldsMiB:
		return refuse(CodeInvalid, "disk_mib", "the store of host %s holds only %d MiB; to offer more, say that it may be overcommitted", h.Name, store.HoldsMiB)
	}
	zone, err := cleanZone(cmp.Or(u.Zone, h.Zone))
	if err != nil {
		return err
	}
	if err := w.checkZoneFor(h, zone); err != nil {
		return err
	}
	var did []string
	if zone != h.Zone {
		did = append(did, "put it in zone "+zone)
		w.setZone(h, zone)
	}
	if capacity != h.Capacity {
		did = append(did, fmt.Sprintf("offer %d CPUs and %d MiB of memory", capacity.CPUs, capacity.MemoryMiB))
	}
	if store != h.Store {
		did = append(did, store.offer())
	}
	if u.AcceptStore {
		did, store.Adopt, store.Accepted = append(did, "accept the store that it has now"), vm.AdoptAnything, w.version
		w.forgetAcceptances(h)
	}
	if len(did) > 0 {
		w.updateHost(h, func() { h.Capacity, h.Store = capacity, store })
		w.reassign(h)
		w.record(id.Fleet, fmt.Sprintf("update host %s: %s", h.Name, strings.Join(did, ", and ")))
	}
	return nil
}

func (s Store) offer() string {
	switch {
	case s.OfferMiB == 0:
		return "offer nine tenths of its store"
	case s.Overcommit:
		return fmt.Sprintf("offer %d MiB of disk, whatever its store holds", s.OfferMiB)
	}
	return fmt.Sprintf("offer %d MiB of disk", s.OfferMiB)
}
