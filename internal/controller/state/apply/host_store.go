package apply

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (w *write) noteStore(h *store.HostEntry, n *model.HostNote) {
	if !w.NoteChangesStore(h, n) {
		return
	}
	was := h.Store
	w.UpdateHost(h, func() { h.Kind, h.Store = cmp.Or(n.Kind, h.Kind), was.Heard(n.Store) })
	if h.Store.ID != was.ID || h.Store.Generation != was.Generation || h.Store.Adopt != was.Adopt || h.Store.Census != was.Census || h.Store.NotesLost != was.NotesLost {
		w.reassign(h)
	}
	if h.Store.Lost {
		w.keepDiscarded(h)
	}
	if was.Census != 0 && !w.OwesCensus(h) {
		w.followCensus()
	}
	w.followSnapshotsOfHost(h)
	if h.Store.Lost != was.Lost {
		w.followTransfersOfHost(h.ID)
		for _, t := range w.Ledger().Host(h.ID).Tenants() { // A wait for a disk to grow may end with this.
			w.touch(t)
		}
	}
	w.touch(id.Fleet)
}

// enrolStore takes the store that a host was enrolled with. With none, the host adopts the folder of an earlier release.
// A host that has VMs keeps the store that holds their disks, since the new one may only lie beneath a missing mount.
func (w *write) enrolStore(h *store.HostEntry, store id.Store) {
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
	Capacity model.Size `cbor:"2,keyasint,omitzero"`
	// DiskMiB, unless nil, becomes the store's OfferMiB, and Overcommit goes with it.
	DiskMiB    *int `cbor:"3,keyasint,omitzero"`
	Overcommit bool `cbor:"4,keyasint,omitempty"`
	// AcceptStore takes whatever is in the store's place for the store. Old copies of disks in there stay old.
	AcceptStore bool `cbor:"5,keyasint,omitempty"`
	// An empty Zone is left as it is.
	Zone string `cbor:"840,keyasint,omitempty"`
}

func (w *write) updateHostOffer(h *store.HostEntry, u *UpdateHost) *model.Error {
	capacity, store := u.Capacity.Or(h.Capacity), h.Store
	if err := capacity.Check(); err != nil {
		return err
	}
	if u.DiskMiB != nil {
		store.OfferMiB, store.Overcommit = *u.DiskMiB, u.Overcommit
	}
	switch {
	case store.OfferMiB < 0 || store.OfferMiB > model.MaxStoreMiB:
		return model.Refuse(model.CodeInvalid, "disk_mib", "a host can offer from 0 to %d MiB of disk", model.MaxStoreMiB)
	case u.Overcommit && (u.DiskMiB == nil || *u.DiskMiB == 0):
		return model.Refuse(model.CodeInvalid, "overcommit", "to overcommit a store, say how much disk it is to offer")
	case u.DiskMiB != nil && !u.Overcommit && store.HoldsMiB > 0 && store.OfferMiB > store.HoldsMiB:
		return model.Refuse(model.CodeInvalid, "disk_mib", "the store of host %s holds only %d MiB; to offer more, say that it may be overcommitted", h.Name, store.HoldsMiB)
	}
	zone, err := model.CleanZone(cmp.Or(u.Zone, h.Zone))
	if err != nil {
		return err
	}
	if err := w.CheckZoneFor(h, zone); err != nil {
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
		did = append(did, store.Offer())
	}
	if u.AcceptStore {
		did, store.Adopt, store.Accepted = append(did, "accept the store that it has now"), vm.AdoptAnything, w.version
		w.forgetAcceptances(h)
	}
	if len(did) > 0 {
		w.UpdateHost(h, func() { h.Capacity, h.Store = capacity, store })
		w.reassign(h)
		w.record(id.Fleet, fmt.Sprintf("update host %s: %s", h.Name, strings.Join(did, ", and ")))
	}
	return nil
}
