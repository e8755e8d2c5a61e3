package apply

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/place"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func (w *write) onHost(target id.Host, handle func(*store.HostEntry) *model.Error) *model.Error {
	if h := w.EditHost(target); h != nil {
		return handle(h)
	}
	return place.NoHost(target)
}

func (w *write) enrolHost(e *EnrolHost) *model.Error {
	name, err := change.CleanName(e.Name, id.ParseHost)
	if err != nil {
		return err
	}
	rack, err := model.CleanText("rack", e.Rack, model.MaxNameLength)
	if err != nil {
		return err
	}
	zone, err := model.CleanZone(e.Zone)
	if err != nil {
		return err
	}
	if err := e.Capacity.Check(); err != nil {
		return err
	}
	known := w.HostIDNamed(name)
	h := w.EditHost(known)
	switch {
	case h == nil:
	case h.Key == e.Key && h.Revoked:
		return model.Refuse(model.CodeForbidden, "key", "this key of host %s is revoked; enrol it with a new one", name)
	case h.Key == e.Key && (h.Zone != cmp.Or(zone, h.Zone) || h.Rack != rack || h.Capacity != e.Capacity):
		return model.Refuse(model.CodeConflict, "name", "an earlier attempt enrolled host %[1]s with --zone %[2]q --rack %[3]q --cpus %[4]d --memory-mib %[5]d; "+
			"join with those, or run `palisade host revoke %[1]s`, delete this machine's host.key, and join again", h.Name, h.Zone, h.Rack, h.Capacity.CPUs, h.Capacity.MemoryMiB)
	case h.Key == e.Key:
		w.result.Host = h.ID
		return nil
	case !h.Revoked:
		return model.Refuse(model.CodeNameTaken, "name", "there is a host called %s already; choose another name, or revoke that host first", name)
	}
	if err := cmp.Or(w.CheckStoreIsFree(e.Store, name), w.CheckZoneFor(h, zone)); err != nil {
		return err
	}
	if err := w.spendJoinToken(); err != nil {
		return err
	}
	if h == nil {
		known = change.Issue(w.View, &w.Settings().Issued.Hosts, 32, func(h id.Host) bool { return w.HostEntry(h) != nil })
		w.StoreHost(model.Host{ID: known, Name: name, Rack: rack, Enrolled: w.at, Capacity: e.Capacity, Key: e.Key, Reassigned: w.version})
	} else {
		h.FormerKeys, h.CertificateEnds = w.keysOfSeats(h), 0
		w.UpdateHost(h, func() { h.Key, h.Rack, h.Capacity, h.Enrolled, h.Revoked = e.Key, rack, e.Capacity, w.at, false })
	}
	w.Ledger().AddHost(known, rack)
	if zone != "" {
		w.setZone(w.EditHost(known), zone)
	}
	w.unbind(w.EditHost(known))
	w.enrolStore(w.EditHost(known), e.Store)
	w.result.Host = known
	w.record(id.Fleet, fmt.Sprintf("enrol host %s (%s)", name, known))
	return nil
}

// keysOfSeats returns the keys to keep as a revoked host is enrolled again. A machine that has a seat vouches until it
// is told that it is revoked, which takes its key.
func (w *write) keysOfSeats(h *store.HostEntry) [][32]byte {
	if !w.Ledger().Sits(h.ID) {
		return nil
	}
	return append(slices.Clone(h.FormerKeys), h.Key)
}

// unbind notes that addresses may leave the host, which is told so in the same update.
func (w *write) unbind(h *store.HostEntry) {
	h.UnboundAt, w.result.Reassigned = w.version, append(w.result.Reassigned, h.ID)
	h.DetachedAt, h.FloatingAt = w.version, w.version
}

// unbindVM is unbind for the addresses of one VM.
func (w *write) unbindVM(h *store.HostEntry, v *model.VM) {
	detached, floating := h.DetachedAt, h.FloatingAt
	if w.unbind(h); v.Floating == 0 {
		h.DetachedAt, h.FloatingAt = detached, floating
	}
}

func (w *write) cordonHost(h *store.HostEntry, cordoned bool) *model.Error {
	if h.Cordoned == cordoned {
		return nil
	}
	w.UpdateHost(h, func() { h.Cordoned, h.Maintenance, h.Drained = cordoned, false, nil })
	w.followTransfersOfHost(h.ID)
	if cordoned {
		w.record(id.Fleet, "cordon host "+h.Name)
	} else {
		w.record(id.Fleet, "uncordon host "+h.Name)
	}
	return nil
}

// commitMoves stores a draft that only moves VMs, and tells their tenants why.
func (w *write) commitMoves(d *change.Draft, why string) (tenants []id.Tenant) {
	e, moved := w.commit(d), map[id.Tenant][]model.Diff[model.VM]{}
	for _, diff := range e.VMs {
		moved[diff.After.Tenant] = append(moved[diff.After.Tenant], diff)
	}
	for _, o := range e.Ops {
		tenants = append(tenants, o.Tenant)
	}
	// A VM that only begins to move, with its disk, alters nothing on the network yet.
	for _, diff := range e.VMs {
		if t := diff.After.Tenant; diff.After.NextDisk != 0 && !slices.Contains(tenants, t) {
			tenants = append(tenants, t)
		}
	}
	for _, t := range tenants {
		w.recordDiffs(w.record(t, "move VMs: "+why), nil, moved[t])
	}
	return tenants
}

// revokeHost shuts the host out of the controllers. Its lease is then waited out as any fenced one is.
func (w *write) revokeHost(h *store.HostEntry) *model.Error {
	if !h.Revoked {
		w.record(id.Fleet, "revoke host "+h.Name)
		w.Ledger().ReplaceSecret()
	}
	w.UpdateHost(h, func() { h.Revoked, h.Suspended = true, false })
	w.Ledger().Shut(h.ID)
	w.awaitDarkness(h)
	w.followLease(h)
	return nil
}

func (w *write) declareHostOff(h *store.HostEntry) *model.Error {
	if !w.Ledger().Host(h.ID).Off {
		w.record(id.Fleet, "declare host "+h.Name+" off")
	}
	w.Ledger().DeclareOff(h.ID)
	h.Unreported = false // Its addresses stay closed, since it would take calls at them from its next boot.
	w.followLease(h)
	w.announceAbsence(h)
	w.rescue([]id.Host{h.ID})
	if h.Store.Census != 0 {
		w.followCensus()
	}
	return nil
}

func (w *write) removeHost(h *store.HostEntry) *model.Error {
	if h.VMs > 0 {
		return model.Refuse(model.CodeInUse, "host", "host %s still has %d VMs; drain it first", h.Name, h.VMs)
	}
	if err := h.CheckKeepsNothing(); err != nil {
		return err
	}
	addrs, natAddr := w.TunnelOf(h.ID), w.NATOf(h.ID)
	if err := w.Ledger().RemoveHost(h.ID); err != nil {
		return model.Refuse(model.CodeInUse, "host", "host %s cannot be removed yet: %s", h.Name, err)
	}
	for _, d := range w.StagedAt(h.ID) {
		w.abandonTransfer(w.FindVM(d.VM), "one of its hosts has been removed")
	}
	w.dismiss(h)
	w.releaseSnapshotsAt(h)
	forgotten := h.Disks()
	for _, d := range forgotten {
		w.StoreDisk(model.Diff[model.Disk]{Before: d})
		w.markUnlisted(d.Tenant, d.VM)
		w.followNotesOfDisk(d, nil)
	}
	w.followNotesOfHost(h.ID)
	w.forgetExposed(h)
	w.DropHost(h)
	w.markWalls(w.Settings().Clock.Walls)
	if h.Store.Census != 0 {
		w.followCensus()
	}
	w.IndexAddresses(h.ID)
	if !h.Revoked {
		w.Ledger().ReplaceSecret()
	}
	what := fmt.Sprintf("remove host %s (%s)", h.Name, h.ID)
	if len(forgotten) > 0 {
		what += fmt.Sprintf(", which may still hold %d disks", len(forgotten))
	}
	if change := w.followResolvers(h.Resolvers, nil); change != "" {
		w.record(id.Fleet, what+", and "+change, id.Fleet)
	} else {
		w.record(id.Fleet, what)
	}
	w.recordHost(h, addrs, natAddr)
	w.followNAT(h.ID, natAddr, 0)
	return nil
}

// dismiss ends the duties of a host that is being removed. Its lease may outlast it, but it has no tenant left whose traffic it could pass.
func (w *write) dismiss(h *store.HostEntry) {
	w.UpdateHost(h, func() { h.Live = false }) // so that nothing is handed back to it
	for _, waiting := range h.Darkening {
		w.complete(id.Fleet, waiting)
	}
	if w.Settings().Repository.Marker == h.ID {
		w.replaceMarker()
	}
}

func (w *write) replaceMarker() {
	if w.Settings().Repository.Marked {
		w.Settings().Repository.Marker = 0
	} else {
		w.chooseMarker(w.AnyHostForSnapshots())
	}
}
