package store

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Assignment returns all that a host is told of its VMs, its disks and its store.
func (s *View) Assignment(target id.Host) vm.Assignment {
	return s.Amendment(target, []model.Amended{{Whole: true}}).Assignment
}

// Assignments returns the VMs that a host should have, by id, and the version at which they last changed.
func (s *View) Assignments(target id.Host) (specs []vm.Spec, changedAt id.Version) {
	h := s.hosts.Get(target)
	if h == nil {
		return nil, 0
	}
	specs = slices.Grow(specs, h.VMs)
	for _, v := range s.VMsOn(h) {
		specs = append(specs, s.specOf(v))
	}
	return specs, h.Reassigned
}

// Amendment says how some parts of a host's assignment stand.
func (s *View) Amendment(target id.Host, parts []model.Amended) (m vm.Amendment) {
	h := s.hosts.Get(target)
	if h == nil {
		return m
	}
	for _, part := range parts {
		m.Whole, m.Beyond = m.Whole || part.Whole, m.Beyond || part.VM == 0
		if part.VM != 0 {
			m.VMs = append(m.VMs, part.VM)
		}
	}
	if m.VMs = model.SortedSet(m.VMs); m.Whole {
		m.VMs = nil
		m.Specs, _ = s.Assignments(target)
	}
	for _, named := range m.VMs {
		if v := s.FindVM(named); v != nil && v.Host == target {
			m.Specs = append(m.Specs, s.specOf(v))
		}
	}
	for _, d := range h.disks.All() {
		if m.CoversDisksOf(d.VM) {
			m.Disks = append(m.Disks, s.diskSpecOf(d))
		}
	}
	if h.Kind == vm.Guests {
		m.RemovedImages = s.settings.RemovedImages
	}
	m.Store = vm.StoreSpec{ID: h.Store.ID, Generation: h.Store.Generation, Adopt: h.Store.Adopt, Accepted: h.Store.Accepted, Overcommit: h.Store.Overcommit, Census: h.Store.Census, CensusAfter: h.Store.CensusAfter}
	m.Store.AllNotes = h.Store.AwaitsNotes()
	m.Snapshots, m.Notes, m.Drained = s.snapshotWork(h), s.withLostNotes(h, s.notesFor(h)), s.Drained(target)
	return m
}

func (s *View) specOf(v *model.VM) vm.Spec {
	spec := vm.Spec{
		ID: v.ID, Tenant: v.Tenant, Placed: v.Placed, Addr: v.Addr, Ranged: v.Ranged, Name: v.Name, CPUs: uint32(v.Size.CPUs), MemoryMB: uint32(v.Size.MemoryMiB),
		Stopped: v.Stopped || v.Halted(), Boot: v.Boot, Force: v.Force || v.Halted() && v.Transfer.Force, Resumes: v.Resumes, SSHKeys: v.SSHKeys, UserData: v.UserData,
		Serial: v.Instance().Serial, Restored: v.Restored, Disk: v.Disk, DiskMiB: uint32(v.DiskMiB), Rescue: s.rescueForHost(v.Rescue), Limits: s.LimitsOf(v),
		MakesDisk: v.MakesDisk && !v.Halted(),
	}
	if image := s.Image(v.Image); image != nil {
		spec.Image = image.ForHosts()
	}
	return spec
}

func (s *View) diskSpecOf(d *model.Disk) vm.DiskSpec {
	spec := vm.DiskSpec{
		ID: d.ID, Tenant: d.Tenant, VM: d.VM, State: d.State, Generation: d.Generation, SizeMiB: uint32(d.SizeMiB),
		Inherited: d.Inherited, Unmeasured: d.State == vm.DiskNew && s.ImageOf(d).DiskMiB == 0, Refusal: d.Refusal, Source: d.Source,
		AwaitsCensus: d.AwaitsCensus, Force: d.Force, Accepted: d.Accepted && d.InUse(),
		Superseded: d.Superseded, EndsGuest: s.endsGuest(d), Unnoted: d.Unnoted, Spared: s.isSpared(d),
	}
	s.addOrders(&spec, d)
	return spec
}
