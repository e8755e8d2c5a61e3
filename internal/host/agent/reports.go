package agent

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// reports are the VMs' statuses. They travel with requests until a replica says that the state shows them.
type reports struct {
	vmsAt      id.Version // of the assignment
	assignment vm.Assignment
	tenantOf   map[id.VM]id.Tenant
	statuses   []vm.Status
	kept       *int // how many disks are set aside, once that is known
	// unconfirmed is what is left to send. Only an answer to a request made after changedAt speaks of it.
	unconfirmed []vm.Status
	changedAt   time.Time
}

// maxReason is more of a failure's text than the state keeps.
const maxReason = 1024

func (c *Core) assign(now time.Time, at id.Version, a vm.Assignment) {
	r := &c.reports
	r.vmsAt, r.tenantOf = at, make(map[id.VM]id.Tenant, len(a.Specs))
	for _, spec := range a.Specs {
		r.tenantOf[spec.ID] = spec.Tenant
	}
	c.reportAgain(now, false)
	c.handOver(a)
}

var errTextGone = errors.New("its answer rests on a list of VMs that a reset has since replaced")

// fillText gives some VMs of a new list the keys and user data that they have in the last.
func (r *reports) fillText(specs []vm.Spec, kept []id.VM) error {
	for _, v := range kept {
		was, now := findSpec(r.assignment.Specs, v), findSpec(specs, v)
		if was == nil || now == nil {
			return errTextGone
		}
		now.SSHKeys, now.UserData = was.SSHKeys, was.UserData
	}
	return nil
}

func findSpec(sorted []vm.Spec, v id.VM) *vm.Spec {
	if i, ok := slices.BinarySearchFunc(sorted, v, func(s vm.Spec, v id.VM) int { return cmp.Compare(s.ID, v) }); ok {
		return &sorted[i]
	}
	return nil
}

// handOver passes an assignment on, with the tenants that its VMs must wait for.
func (c *Core) handOver(a vm.Assignment) {
	a.Unloaded = nil
	for _, spec := range a.Specs {
		if !has(c.held, spec.Tenant) {
			a.Unloaded = append(a.Unloaded, spec.Tenant)
		}
	}
	slices.Sort(a.Unloaded)
	c.reports.assignment = a
	c.Env.Assign(a)
}

// Report gives the status of every VM that has one, and the number of disks that are set aside.
func (c *Core) Report(now time.Time, statuses []vm.Status, kept int) {
	since := make(map[vm.Status]int64, len(c.reports.statuses))
	for _, s := range c.reports.statuses {
		at := s.Since
		s.Since = 0
		since[s] = at
	}
	statuses = slices.SortedFunc(slices.Values(statuses), func(a, b vm.Status) int { return cmp.Compare(a.ID, b.ID) })
	for i := range statuses {
		s := &statuses[i]
		s.Reason = s.Reason[:min(len(s.Reason), maxReason)]
		s.Since = cmp.Or(since[*s], now.UnixNano())
	}
	c.reports.statuses, c.reports.kept = statuses, &kept
	c.reportAgain(now, true)
}

// reportAgain holds back a VM whose tenant the filter lacks, since "running" must mean that packets pass.
func (c *Core) reportAgain(now time.Time, atOnce bool) {
	r := &c.reports
	r.changedAt, r.unconfirmed = now, slices.DeleteFunc(slices.Clone(r.statuses), func(s vm.Status) bool {
		return s.Phase == vm.Running && !has(c.held, r.tenantOf[s.ID])
	})
	if atOnce && c.served && len(r.unconfirmed) > 0 {
		c.holder.Hurry()
	}
}

// unreported returns as many as fit in a request, and none while the host is dark.
func (c *Core) unreported(now time.Time) []vm.Status {
	if !c.served || now.After(c.leasedUntil) {
		return nil
	}
	const overhead = 56 // of one in CBOR
	list, room := c.reports.unconfirmed, wire.MaxUpdate
	for i, s := range list {
		if room -= overhead + len(s.Reason); room < 0 {
			return list[:i]
		}
	}
	return list
}

func (c *Core) reported(now, asked time.Time, count int) {
	if r := &c.reports; asked.After(r.changedAt) && count > 0 && count <= len(r.unconfirmed) {
		r.unconfirmed, r.changedAt = r.unconfirmed[count:], now
	}
}
