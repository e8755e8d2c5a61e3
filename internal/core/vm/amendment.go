package vm

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Amendment brings a host's Assignment up to date. It says how things stand, and not what was done to them, so it can be applied twice.
type Amendment struct {
	// Assignment has the specs and the disks of VMs alone, and all of the rest.
	Assignment
	// VMs are in order. One that has no spec has left the host.
	VMs []id.VM `cbor:"1,keyasint,omitempty"`
	// Whole says that the amendment speaks of all VMs, and names none.
	Whole bool `cbor:"2,keyasint,omitempty"`
	// Beyond says that something has changed which is no one VM's. Disks then has all of them.
	Beyond bool `cbor:"3,keyasint,omitempty"`
	// After is the oldest version of the assignment that it can amend. A VM that was placed by then comes without its keys and user data.
	After id.Version `cbor:"4,keyasint,omitempty"`
}

// CoversDisksOf reports whether the amendment replaces those that an assignment has of a VM.
func (m *Amendment) CoversDisksOf(v id.VM) bool {
	_, named := slices.BinarySearch(m.VMs, v)
	return named || m.Whole || m.Beyond
}

// LeaveOutText makes the amendment one for a host that has its assignment of a version. Keys and user data can come to megabytes, and never change.
func (m *Amendment) LeaveOutText(after id.Version) {
	m.After = after
	for i := range m.Specs {
		if s := &m.Specs[i]; m.lacksText(s) {
			s.SSHKeys, s.UserData = nil, ""
		}
	}
}

func (m *Amendment) lacksText(s *Spec) bool { return m.After != 0 && s.Placed <= m.After }

// FillText undoes LeaveOutText. It returns false if the assignment lacks one of those VMs.
func (m *Amendment) FillText(from *Assignment) bool {
	for i := range m.Specs {
		if s := &m.Specs[i]; m.lacksText(s) {
			was := from.Spec(s.ID)
			if was == nil {
				return false
			}
			s.SSHKeys, s.UserData = was.SSHKeys, was.UserData
		}
	}
	return true
}

// Amend overwrites the assignment's Specs and Disks, and does not keep the amendment's.
func (a *Assignment) Amend(m *Amendment) {
	specs, disks := a.Specs, a.Disks
	if m.Whole {
		specs = slices.Clone(m.Specs)
	}
	for _, v := range m.VMs {
		switch i, had := searchSpecs(specs, v); {
		case m.Spec(v) == nil && had:
			specs = slices.Delete(specs, i, i+1)
		case had:
			specs[i] = *m.Spec(v)
		case m.Spec(v) != nil:
			specs = slices.Insert(specs, i, *m.Spec(v))
		}
	}
	if len(specs) < cap(specs)/4 {
		specs = slices.Clone(specs)
	}
	disks = append(slices.DeleteFunc(disks, func(d DiskSpec) bool { return m.CoversDisksOf(d.VM) }), m.Disks...)
	slices.SortFunc(disks, func(a, b DiskSpec) int { return cmp.Compare(a.ID, b.ID) })
	*a = m.Assignment
	a.Specs, a.Disks = specs, disks
}

// Only returns an assignment with copies of the specs and disks of some VMs, which are in order.
func (a *Assignment) Only(vms ...id.VM) Assignment {
	part := *a
	part.Specs, part.Disks = nil, nil
	for _, v := range vms {
		if spec := a.Spec(v); spec != nil {
			part.Specs = append(part.Specs, *spec)
		}
	}
	for i := range a.Disks {
		if _, named := slices.BinarySearch(vms, a.Disks[i].VM); named {
			part.Disks = append(part.Disks, a.Disks[i])
		}
	}
	return part
}
