package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Host is an enrolled server. The ledger holds its sessions.
type Host struct {
	ID       id.Host  `cbor:"1,keyasint"`
	Name     string   `cbor:"2,keyasint"`
	Rack     string   `cbor:"3,keyasint,omitempty"`
	Zone     string   `cbor:"840,keyasint,omitempty"`
	Enrolled Time     `cbor:"4,keyasint"`
	Capacity Size     `cbor:"5,keyasint"`
	Key      [32]byte `cbor:"6,keyasint"`
	Cordoned bool     `cbor:"7,keyasint,omitempty"`
	// Maintenance says that no tenant may start a VM there. It ends with the cordon.
	Maintenance bool `cbor:"190,keyasint,omitempty"`
	Revoked     bool `cbor:"8,keyasint,omitempty"`
	// Suspended says that it may have been revoked after the backup that was restored. It is not served until the operator resumes it.
	Suspended bool `cbor:"730,keyasint,omitempty"`
	// CertificateEnds is as its agent last said, or zero.
	CertificateEnds Date `cbor:"731,keyasint,omitempty"`
	// FormerKeys are revoked ones whose machines may still have sat as witnesses at the latest enrolment. It is replaced whole.
	FormerKeys [][32]byte `cbor:"191,keyasint,omitempty"`
	// Reassigned is the version at which its Assignments last changed.
	Reassigned id.Version `cbor:"9,keyasint,omitempty"`
	// JoinsFrom is where its enrolment said that its tunnel will be, until it has joined.
	JoinsFrom policy.Endpoint `cbor:"510,keyasint,omitzero"`
	// Exposed, Sheltered and Resolvers are as the host last reported them in a wire.Request. Each is replaced whole.
	Exposed   []policy.Addr `cbor:"370,keyasint,omitempty"`
	Sheltered []policy.Addr `cbor:"511,keyasint,omitempty"`
	Resolvers []policy.Addr `cbor:"371,keyasint,omitempty"`
	// Unreported says that its pages so far do not add up to its present addresses.
	Unreported bool `cbor:"590,keyasint,omitempty"`
	// Faults are what its agent last said that the operator must mend. They are replaced whole.
	Faults []string `cbor:"380,keyasint,omitempty"`
	// Live follows the ledger: the host has a session that may hold a lease.
	Live bool `cbor:"10,keyasint,omitempty"`
	// Release is that of its agent. Agents before 0.3.0 did not say.
	Release string `cbor:"11,keyasint,omitempty"`
	// CutOff says that it reaches the controllers only through witnesses, and so cannot start a new VM.
	CutOff bool     `cbor:"12,keyasint,omitempty"`
	Slow   Slowness `cbor:"841,keyasint,omitzero"`
	// UnboundAt is a version since which no address has left its VMs.
	UnboundAt id.Version `cbor:"60,keyasint,omitempty"`
	// DetachedAt is zero, or one since which no floating address has.
	DetachedAt id.Version `cbor:"580,keyasint,omitempty"`
	// FloatingAt is zero, or one since which none has come or left. Unlike those two, it outlasts a restore.
	// It has no order, since an imported one may be a digest.
	FloatingAt id.Version `cbor:"582,keyasint,omitempty"`
	// Darkening are the commands whose records wait for its leases to end. It is replaced whole.
	Darkening []id.Version `cbor:"62,keyasint,omitempty"`
	// Maintenances are the commands that count on it to end the guests on its discarded disks. It is replaced whole.
	Maintenances []id.Version `cbor:"69,keyasint,omitempty"`
	// Drained are the VMs that its latest drain waits for. It is replaced whole.
	Drained []id.VM `cbor:"61,keyasint,omitempty"`

	// Kind is zero until its agent has said.
	Kind  vm.Kind `cbor:"73,keyasint,omitempty"`
	Store Store   `cbor:"74,keyasint,omitzero"`
	// Heard is of the last note that was applied.
	Heard Sent `cbor:"72,keyasint,omitzero"`
	// Used includes what its guests' QEMUs take. ReservedMiB is the room of its disks, of which KeptDisks have no VM.
	Used                        Size `cbor:"-"`
	VMs, ReservedMiB, KeptDisks int  `cbor:"-"`
}

type host struct {
	cow.Editable
	Host
	vms   cow.Sorted[id.VM, struct{}]
	disks cow.Sorted[id.Disk, *Disk]
	bases cow.Map[baseFile, int] // how many of them lie on each
}

// storeHost takes a host that is being loaded, or one that has yet to join and so is not open.
func (s *fleet) storeHost(record Host) {
	h := &host{Host: record}
	cow.Add(&s.hosts, s.gen, h.ID, h)
	s.hostNames.Set(s.gen, fold.Text(h.Name), h.ID)
	s.countInZone(h.Zone, +1)
	s.setSlowness(h, h.Slow)
}

// editHost returns a host for writing, or nil. What hosts.Get returns may be in a frozen copy too.
func (s *fleet) editHost(target id.Host) *host { return cow.Edit(&s.hosts, s.gen, target) }

// updateHost keeps the place among the open hosts of a host from editHost in step with an edit.
func (s *fleet) updateHost(h *host, edit func()) {
	if s.loading { // Load places each host once, at its end
		edit()
		return
	}
	was, wasOpen := h.slot(), h.open()
	edit()
	now := h.slot()
	if now == was && h.open() == wasOpen {
		return
	}
	if wasOpen {
		s.openHosts.remove(s.gen, was)
	}
	s.listIfOpen(h)
}

func (s *fleet) listIfOpen(h *host) {
	if h.open() {
		s.openHosts.add(s.gen, h.slot())
	}
}

// Host returns a host by id.
func (s *fleet) Host(target id.Host) (Host, bool) {
	if h := s.hosts.Get(target); h != nil {
		return h.Host, true
	}
	return Host{}, false
}

// HostNamed returns a host by name.
func (s *fleet) HostNamed(name string) (Host, bool) {
	h := s.hostNames.Get(fold.Text(name))
	return s.Host(h)
}

// Hosts lists the hosts.
func (s *fleet) Hosts(cursor string, limit int) Page[Host] {
	return page(&s.hostNames, cursor, limit, fold.Text, func(_ string, h id.Host) (Host, bool) { return s.Host(h) })
}

// Admits reports whether the host is enrolled with that key, and neither revoked nor suspended.
func (s *fleet) Admits(target id.Host, key [32]byte) bool {
	h := s.hosts.Get(target)
	return h != nil && !h.Revoked && !h.Suspended && h.Key == key
}

func noHost(h id.Host) *Error { return refuse(CodeNotFound, "host", "there is no host %s", h) }

func (w *write) onHost(target id.Host, handle func(*host) *Error) *Error {
	if h := w.editHost(target); h != nil {
		return handle(h)
	}
	return noHost(target)
}

func (w *write) enrolHost(e *EnrolHost) *Error {
	name, err := cleanName(e.Name, id.ParseHost)
	if err != nil {
		return err
	}
	rack, err := cleanText("rack", e.Rack, MaxNameLength)
	if err != nil {
		return err
	}
	zone, err := cleanZone(e.Zone)
	if err != nil {
		return err
	}
	if err := e.Capacity.check(); err != nil {
		return err
	}
	known := w.hostNames.Get(fold.Text(name))
	h := w.editHost(known)
	switch {
	case h == nil:
	case h.Key == e.Key && h.Revoked:
		return refuse(CodeForbidden, "key", "this key of host %s is revoked; enrol it with a new one", name)
	case h.Key == e.Key && (h.Zone != cmp.Or(zone, h.Zone) || h.Rack != rack || h.Capacity != e.Capacity):
		return refuse(CodeConflict, "name", "an earlier attempt enrolled host %[1]s with --zone %[2]q --rack %[3]q --cpus %[4]d --memory-mib %[5]d; "+
			"join with those, or run `palisade host revoke %[1]s`, delete this machine's host.key, and join again", h.Name, h.Zone, h.Rack, h.Capacity.CPUs, h.Capacity.MemoryMiB)
	case h.Key == e.Key:
		w.result.Host = h.ID
		return nil
	case !h.Revoked:
		return refuse(CodeNameTaken, "name", "there is a host called %s already; choose another name, or revoke that host first", name)
	}
	if err := cmp.Or(w.checkStoreIsFree(e.Store, name), w.checkZoneFor(h, zone)); err != nil {
		return err
	}
	if err := w.spendJoinToken(); err != nil {
		return err
	}
	if h == nil {
		known = issue(w.State, &w.issued.Hosts, 32, func(h id.Host) bool { return w.hosts.Get(h) != nil })
		w.storeHost(Host{ID: known, Name: name, Rack: rack, Enrolled: w.at, Capacity: e.Capacity, Key: e.Key, Reassigned: w.version})
	} else {
		h.FormerKeys, h.CertificateEnds = w.keysOfSeats(h), 0
		w.updateHost(h, func() { h.Key, h.Rack, h.Capacity, h.Enrolled, h.Revoked = e.Key, rack, e.Capacity, w.at, false })
	}
	w.ledger.AddHost(known, rack)
	if zone != "" {
		w.setZone(w.editHost(known), zone)
	}
	w.unbind(w.editHost(known))
	w.enrolStore(w.editHost(known), e.Store)
	w.result.Host = known
	w.record(id.Fleet, fmt.Sprintf("enrol host %s (%s)", name, known))
	return nil
}

// keysOfSeats returns the keys to keep as a revoked host is enrolled again. A machine that has a seat vouches until it
// is told that it is revoked, which takes its key.
func (w *write) keysOfSeats(h *host) [][32]byte {
	if !w.ledger.Sits(h.ID) {
		return nil
	}
	return append(slices.Clone(h.FormerKeys), h.Key)
}

// unbind notes that addresses may leave the host, which is told so in the same update.
func (w *write) unbind(h *host) {
	h.UnboundAt, w.result.Reassigned = w.version, append(w.result.Reassigned, h.ID)
	h.DetachedAt, h.FloatingAt = w.version, w.version
}

// unbindVM is unbind for the addresses of one VM.
func (w *write) unbindVM(h *host, v *VM) {
	detached, floating := h.DetachedAt, h.FloatingAt
	if w.unbind(h); v.Floating == 0 {
		h.DetachedAt, h.FloatingAt = detached, floating
	}
}

func (w *write) cordonHost(h *host, cordoned bool) *Error {
	if h.Cordoned == cordoned {
		return nil
	}
	w.updateHost(h, func() { h.Cordoned, h.Maintenance, h.Drained = cordoned, false, nil })
	w.followTransfersOfHost(h.ID)
	if cordoned {
		w.record(id.Fleet, "cordon host "+h.Name)
	} else {
		w.record(id.Fleet, "uncordon host "+h.Name)
	}
	return nil
}

// commitMoves stores a draft that only moves VMs, and tells their tenants why.
func (w *write) commitMoves(d *draft, why string) (tenants []id.Tenant) {
	e, moved := w.commit(d), map[id.Tenant][]Diff[VM]{}
	for _, diff := range e.vms {
		moved[diff.After.Tenant] = append(moved[diff.After.Tenant], diff)
	}
	for _, o := range e.ops {
		tenants = append(tenants, o.tenant)
	}
	// A VM that only begins to move, with its disk, alters nothing on the network yet.
	for _, diff := range e.vms {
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
func (w *write) revokeHost(h *host) *Error {
	if !h.Revoked {
		w.record(id.Fleet, "revoke host "+h.Name)
		w.ledger.ReplaceSecret()
	}
	w.updateHost(h, func() { h.Revoked, h.Suspended = true, false })
	w.ledger.Shut(h.ID)
	w.awaitDarkness(h)
	w.followLease(h)
	return nil
}

func (w *write) declareHostOff(h *host) *Error {
	if !w.ledger.Host(h.ID).Off {
		w.record(id.Fleet, "declare host "+h.Name+" off")
	}
	w.ledger.DeclareOff(h.ID)
	h.Unreported = false // Its addresses stay closed, since it would take calls at them from its next boot.
	w.followLease(h)
	w.rescue([]id.Host{h.ID})
	if h.Store.Census != 0 {
		w.followCensus()
	}
	return nil
}

func (w *write) removeHost(h *host) *Error {
	if h.VMs > 0 {
		return refuse(CodeInUse, "host", "host %s still has %d VMs; drain it first", h.Name, h.VMs)
	}
	if err := h.checkKeepsNothing(); err != nil {
		return err
	}
	addrs, natAddr := w.tunnelOf(h.ID), w.natOf(h.ID)
	if err := w.ledger.RemoveHost(h.ID); err != nil {
		return refuse(CodeInUse, "host", "host %s cannot be removed yet: %s", h.Name, err)
	}
	for _, d := range w.stagedAt(h.ID) {
		w.abandonTransfer(w.FindVM(d.VM), "one of its hosts has been removed")
	}
	w.dismiss(h)
	w.releaseSnapshotsAt(h)
	forgotten := h.disks.Values()
	for _, d := range forgotten {
		w.storeDisk(Diff[Disk]{Before: d})
		w.markUnlisted(d.Tenant, d.VM)
		w.followNotesOfDisk(d, nil)
	}
	w.followNotesOfHost(h.ID)
	if h.open() {
		w.openHosts.remove(w.gen, h.slot())
	}
	w.forgetExposed(h)
	w.countInZone(h.Zone, -1)
	w.slowHosts.Delete(w.gen, h.ID)
	w.hostNames.Delete(w.gen, fold.Text(h.Name))
	w.hosts.Delete(w.gen, h.ID)
	w.markWalls(w.clock.Walls)
	if h.Store.Census != 0 {
		w.followCensus()
	}
	w.indexAddresses(h.ID)
	if !h.Revoked {
		w.ledger.ReplaceSecret()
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
func (w *write) dismiss(h *host) {
	w.updateHost(h, func() { h.Live = false }) // so that nothing is handed back to it
	for _, waiting := range h.Darkening {
		w.complete(id.Fleet, waiting)
	}
	if w.repository.Marker == h.ID {
		w.replaceMarker()
	}
}

func (w *write) replaceMarker() {
	if w.repository.Marked {
		w.repository.Marker = 0
	} else {
		w.chooseMarker(w.anyHostForSnapshots())
	}
}

func (s *tenancy) vmsOn(h *host) []*VM {
	vms := make([]*VM, 0, h.VMs)
	cow.GetEach(&s.vms, h.vms.Keys(), func(key *id.VM) id.VM { return *key }, func(_ *id.VM, v *VM) { vms = append(vms, v) })
	return vms
}
