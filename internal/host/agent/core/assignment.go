package core

import (
	"errors"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// assignment is what the host has been told of its VMs.
type assignment struct {
	vm.Assignment
	// known says that this agent has had one, which is that of the version at. There is a later one if latest is later.
	known      bool
	at, latest id.Version
	// waiting has the VMs that make their tenants Unloaded.
	waiting []id.VM
}

// lacksVMs is true of a new agent too, since no datagram repeats what the last one had.
func (c *Core) lacksVMs() bool { return c.profile == nil || !c.vms.known || c.vms.latest > c.vms.at }

var errTextGone = errors.New("its answer rests on a list of VMs that a reset has since replaced")

// wantsAmendment reports whether one that leads to a version would be news.
func (a *assignment) wantsAmendment(at id.Version) bool { return !a.known || at > a.at }

// amend takes word that the assignment changed at a version, once the filter has that. m is nil if it must be pulled.
func (c *Core) amend(at id.Version, m *vm.Amendment) error {
	a := &c.vms
	a.latest = max(a.latest, at)
	if m == nil || !a.wantsAmendment(at) || m.After > a.at || !a.known && !m.Whole {
		c.pulls.unplanned = c.pulls.unplanned || c.lacksVMs()
		return nil
	}
	if !m.FillText(&a.Assignment) {
		*a, c.pulls.unplanned = assignment{Assignment: a.Assignment}, true
		return errTextGone
	}
	c.reports.doubt(m, &a.Assignment)
	a.Amend(m)
	a.known, a.at = true, at
	c.noteWaiting(m.Specs)
	m.Unloaded = c.unloaded()
	a.Unloaded = m.Unloaded
	c.Env.Assign(m)
	return nil
}

// waits reports that the filter lacks a VM's tenant, or has it only from before the VM was placed here.
// Such a table may still name this host as the target of a live move, and would let the VM's packets pass before the floor does.
func (c *Core) waits(spec *vm.Spec) bool {
	return !has(c.held, spec.Tenant) || c.headOf(spec.Tenant) < spec.Placed
}

func (c *Core) noteWaiting(specs []vm.Spec) {
	a := &c.vms
	for i := range specs {
		if c.waits(&specs[i]) {
			a.waiting = append(a.waiting, specs[i].ID)
		}
	}
	slices.Sort(a.waiting)
	a.waiting = slices.Compact(a.waiting)
}

// unloaded ends the waits that are over, and lists the tenants of the others.
func (c *Core) unloaded() (tenants []id.Tenant) {
	a := &c.vms
	var still []id.VM
	for _, v := range a.waiting {
		if spec := a.Spec(v); spec != nil && c.waits(spec) {
			still, tenants = append(still, v), append(tenants, spec.Tenant)
		}
	}
	a.waiting = still
	for i := range a.Disks {
		if disk := &a.Disks[i]; disk.Arrives() && !has(c.held, disk.Tenant) {
			tenants = append(tenants, disk.Tenant)
		}
	}
	slices.Sort(tenants)
	return slices.Compact(tenants)
}

// followLoads follows an update of the filter, which may have ended some of the waits.
func (c *Core) followLoads() {
	if len(c.vms.Unloaded) > 0 {
		c.assignUnloaded()
	}
}

// followShed makes the VMs of a tenant that the filter has dropped wait for it.
func (c *Core) followShed() {
	c.noteWaiting(c.vms.Specs)
	c.assignUnloaded()
}

func (c *Core) assignUnloaded() {
	a := &c.vms
	if tenants := c.unloaded(); !slices.Equal(tenants, a.Unloaded) {
		a.Unloaded = tenants
		c.Env.Assign(&vm.Amendment{Assignment: a.Only()})
	}
}
