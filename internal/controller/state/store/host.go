package store

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// HostEntry is a host, with the indexes of what it holds.
type HostEntry struct {
	cow.Editable
	model.Host
	residents cow.Tree // its VMs, each with its tenant
	disks     cow.Sorted[id.Disk, *model.Disk]
	bases     cow.Map[model.BaseFile, int] // how many of them lie on each
}

// StoreHost takes a host that is being loaded, or one that has yet to join and so is not open.
func (s *Txn) StoreHost(record model.Host) {
	h := &HostEntry{Host: record}
	cow.Add(&s.hosts, s.gen, h.ID, h)
	s.hostNames.Set(s.gen, fold.Text(h.Name), h.ID)
	s.CountInZone(h.Zone, +1)
	s.SetSlowness(h, h.Slow)
}

// EditHost returns a host for writing, or nil. What HostEntry returns may be in a frozen copy too.
func (s *Txn) EditHost(target id.Host) *HostEntry { return cow.Edit(&s.hosts, s.gen, target) }

// UpdateHost keeps the place among the open hosts of a host from EditHost in step with an edit.
func (s *Txn) UpdateHost(h *HostEntry, edit func()) {
	if s.loading { // Load places each host once, at its end
		edit()
		return
	}
	was, wasOpen := SlotOf(&h.Host), h.Open()
	s.missedHosts -= model.CountTrue(h.IsMissed())
	edit()
	s.missedHosts += model.CountTrue(h.IsMissed())
	now := SlotOf(&h.Host)
	if now == was && h.Open() == wasOpen {
		return
	}
	if wasOpen {
		s.openHosts.Remove(s.gen, was)
	}
	s.listIfOpen(h)
}

func (s *Txn) listIfOpen(h *HostEntry) {
	if h.Open() {
		s.openHosts.Add(s.gen, SlotOf(&h.Host))
	}
}

// Host returns a host by id.
func (s *View) Host(target id.Host) (model.Host, bool) {
	if h := s.hosts.Get(target); h != nil {
		return h.Host, true
	}
	return model.Host{}, false
}

// HostNamed returns a host by name.
func (s *View) HostNamed(name string) (model.Host, bool) {
	h := s.hostNames.Get(fold.Text(name))
	return s.Host(h)
}

// Hosts lists the hosts.
func (s *View) Hosts(cursor string, limit int) model.Page[model.Host] {
	return page(&s.hostNames, cursor, limit, fold.Text, func(_ string, h id.Host) (model.Host, bool) { return s.Host(h) })
}

// Admits reports whether the host is enrolled with that key, and neither revoked nor suspended.
func (s *View) Admits(target id.Host, key [32]byte) bool {
	h := s.hosts.Get(target)
	return h != nil && !h.Revoked && !h.Suspended && h.Key == key
}

// OpenMaintenances returns those of the host's Maintenances that are not yet done.
func (s *View) OpenMaintenances(h *HostEntry) []id.Version {
	return slices.DeleteFunc(slices.Clone(h.Maintenances), func(v id.Version) bool { return !s.IsOpen(id.Fleet, v) && len(s.RollingOut(v)) == 0 })
}

// StrayGuestOn returns the failure of a drain whose host may run a guest that no VM has. Its disk may be the newest that there is.
// A silent host fails only its maintenance, since a plain drain is how its VMs are recovered.
func (s *View) StrayGuestOn(h *HostEntry, maintenance bool) *model.Failure {
	if s.OwesCensus(h) {
		return &model.Failure{Why: fmt.Sprintf("host %s has yet to say whether it runs a guest that the restored backup lacks; drain it again once it has rejoined with its store, or is declared off", h.Name)}
	}
	for _, d := range h.disks.Values() {
		switch {
		case d.State != vm.DiskKept || s.ledger.Host(h.ID).Off:
		case d.MayBeOccupied && maintenance:
			return &model.Failure{VM: d.VM, Why: fmt.Sprintf("host %s has yet to say whether a guest still runs on the kept disk %s; ask again once its agent is back, or it is declared off", h.Name, d.ID)}
		case d.Signs.Has(vm.Occupied):
			return &model.Failure{VM: d.VM, Why: fmt.Sprintf("host %s still runs a guest on the kept disk %s; drain it again once that has shut down, or after `palisade disk cut-power %[2]s`", h.Name, d.ID)}
		}
	}
	return nil
}

// SlowHosts lists them, the slowest first.
func (s *View) SlowHosts() (slow []rollout.SlowHost) {
	for host := range s.slowHosts.Keys() {
		slow = append(slow, rollout.SlowHost{Host: host, Delay: s.hosts.Get(host).Slow.Delay})
	}
	slices.SortFunc(slow, rollout.SlowestFirst)
	return slow
}

// SlowHostsChange reports whether the command is worth logging: it has other hosts, or a delay that differs by half.
func (s *View) SlowHostsChange(c *model.SlowHosts) bool {
	return len(c.Hosts) != s.slowHosts.Len() || slices.ContainsFunc(c.Hosts, func(found rollout.SlowHost) bool {
		h := s.hosts.Get(found.Host)
		return h != nil && 2*max(h.Slow.Delay, found.Delay) > 3*min(h.Slow.Delay, found.Delay)
	})
}

func (s *Txn) SetSlowness(h *HostEntry, slow model.Slowness) {
	s.UpdateHost(h, func() { h.Slow = slow })
	if slow.Delay != 0 {
		s.slowHosts.Set(s.gen, h.ID, struct{}{})
	} else {
		s.slowHosts.Delete(s.gen, h.ID)
	}
}

func (s *View) NoteChangesStore(h *HostEntry, n *model.HostNote) bool {
	return n.Kind != 0 && n.Kind != h.Kind || h.Store.Heard(n.Store) != h.Store
}

// CheckStoreIsFree refuses to enrol a folder under a second name, which would take its disks from their VMs.
func (s *View) CheckStoreIsFree(store id.Store, name string) *model.Error {
	if store == 0 {
		return nil
	}
	for _, target := range s.hostNames.All() {
		if h := s.hosts.Get(target); h.Store.ID == store && h.disks.Len() > 0 && !strings.EqualFold(h.Name, name) {
			return model.Refuse(model.CodeConflict, "name", "this folder's qemu/ holds the disks of host %s: revoke that host and enrol under its name, or move qemu/ away", h.Name)
		}
	}
	return nil
}

// HostEntry returns a host for reading, or nil.
func (s *View) HostEntry(target id.Host) *HostEntry { return s.hosts.Get(target) }

// HostCount is how many hosts there are.
func (s *View) HostCount() int { return s.hosts.Len() }

// EachHost yields the hosts, in no order.
func (s *View) EachHost() iter.Seq[*HostEntry] { return s.hosts.Values() }

// AllHosts lists the hosts by id.
func (s *View) AllHosts() []*HostEntry { return byKey(&s.hosts) }

// HostsByName lists the hosts' ids in the order of their names.
func (s *View) HostsByName() []id.Host { return s.hostNames.Values() }

// Disks lists the host's disks by id.
func (h *HostEntry) Disks() []*model.Disk { return h.disks.Values() }

// HasBase reports whether one of the host's disks lies on a file.
func (h *HostEntry) HasBase(base model.BaseFile) bool { return h.bases.Get(base) > 0 }

// DropHost forgets a host that has no VMs or disks.
func (s *Txn) DropHost(h *HostEntry) {
	if h.Open() {
		s.openHosts.Remove(s.gen, SlotOf(&h.Host))
	}
	s.missedHosts -= model.CountTrue(h.IsMissed())
	s.CountInZone(h.Zone, -1)
	s.slowHosts.Delete(s.gen, h.ID)
	s.hostNames.Delete(s.gen, fold.Text(h.Name))
	s.hosts.Delete(s.gen, h.ID)
}

// HostIDNamed returns the host that has a name, or zero.
func (s *View) HostIDNamed(name string) id.Host { return s.hostNames.Get(fold.Text(name)) }
