package agent

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// reports are the VMs' statuses. They travel with requests until a replica says that the state shows them.
type reports struct {
	vmsAt      id.Version // of the assignment
	assignment vm.Assignment
	tenantOf   map[id.VM]id.Tenant
	statuses   []*report
	kept       *int // how many disks are set aside, once that is known
	// unconfirmed is what is left to send. Only an answer to a request made after changedAt speaks of it.
	unconfirmed []*report
	changedAt   time.Time
	// sent is what the requests that may yet be answered have carried.
	sent []part
	// more says that the next part should not wait for a renewal.
	more bool
}

// report lasts for as long as its VM keeps the status.
type report struct {
	vm.Status
	// These are when the host made the last request with it that was answered, and the last whose answer confirmed it.
	answered, confirmed time.Time
}

// part is the reports of one request.
type part struct {
	asked   time.Time
	reports []*report
	partial bool // others did not fit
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
	known := make(map[vm.Status]*report, len(c.reports.statuses))
	for _, r := range c.reports.statuses {
		s := r.Status
		s.Since = 0
		known[s] = r
	}
	list := make([]*report, len(statuses))
	for i, s := range statuses {
		s.Reason = s.Reason[:min(len(s.Reason), maxReason)]
		if list[i] = known[s]; list[i] == nil {
			s.Since = now.UnixNano()
			list[i] = &report{Status: s}
		}
	}
	slices.SortFunc(list, func(a, b *report) int { return cmp.Compare(a.ID, b.ID) })
	c.reports.statuses, c.reports.kept = list, &kept
	c.reportAgain(now, true)
}

// reportAgain holds back a VM whose tenant the filter lacks, since "running" must mean that packets pass.
func (c *Core) reportAgain(now time.Time, atOnce bool) {
	r := &c.reports
	r.changedAt, r.unconfirmed = now, slices.DeleteFunc(slices.Clone(r.statuses), func(s *report) bool {
		return s.Phase == vm.Running && !has(c.held, r.tenantOf[s.ID])
	})
	if atOnce && c.served && len(r.unconfirmed) > 0 {
		c.holder.Hurry()
	}
}

// unreported returns as many as fit in the request that is made now, and none while the host is dark.
// If some must wait, news goes first, and the others take turns. The turns go by answers and not by confirmations,
// since one VM that keeps changing keeps every request from being confirmed.
func (c *Core) unreported(now time.Time) []vm.Status {
	r := &c.reports
	r.sent = slices.DeleteFunc(r.sent, func(p part) bool { return now.Sub(p.asked) > timing.Lease })
	if !c.served || now.After(c.leasedUntil) || len(r.unconfirmed) == 0 {
		return nil
	}
	partial := len(fitting(r.unconfirmed)) < len(r.unconfirmed)
	if partial {
		slices.SortFunc(r.unconfirmed, func(a, b *report) int {
			return cmp.Or(a.answered.Compare(b.answered), cmp.Compare(a.Since, b.Since), cmp.Compare(a.ID, b.ID))
		})
	}
	p := part{now, slices.Clone(fitting(r.unconfirmed)), partial}
	r.sent = append(r.sent, p)
	statuses := make([]vm.Status, len(p.reports))
	for i, s := range p.reports {
		statuses[i] = s.Status
	}
	return statuses
}

// fitting returns the first of a list, as many as a request has room for.
func fitting(list []*report) []*report {
	const overhead = 56 // of one in CBOR
	room := wire.MaxUpdate
	for i, s := range list {
		if room -= overhead + len(s.Reason); room < 0 {
			return list[:i]
		}
	}
	return list
}

// reported takes an answer. count is that of its request's reports if the state shows them all.
func (c *Core) reported(asked time.Time, count int) {
	r := &c.reports
	i := slices.IndexFunc(r.sent, func(p part) bool { return p.asked.Equal(asked) })
	if i < 0 {
		return
	}
	p := r.sent[i]
	for _, s := range p.reports {
		if asked.After(s.answered) {
			s.answered = asked
		}
		if count == len(p.reports) && asked.After(s.confirmed) {
			s.confirmed = asked
		}
	}
	r.unconfirmed = slices.DeleteFunc(r.unconfirmed, func(s *report) bool { return s.confirmed.After(r.changedAt) })
	r.more = p.partial && slices.ContainsFunc(r.unconfirmed, func(s *report) bool { return s.answered.Before(r.changedAt) })
}

// reportMore must follow the use of a grant, which puts the next request off.
func (c *Core) reportMore() {
	if c.reports.more {
		c.reports.more = false
		c.holder.Hurry()
	}
}
