package core

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// reports are the statuses of the VMs and the disks. They travel with requests until a replica says that the state shows them.
type reports struct {
	vmsAt      id.Version // of the assignment
	assignment vm.Assignment
	tenantOf   map[id.VM]id.Tenant
	statuses   []*report
	store      vm.StoreStatus
	// census joins store once the state shows the strays.
	census id.Version
	// unconfirmed is what is left to send. Only an answer to a request made after changedAt speaks of it.
	unconfirmed []*report
	changedAt   time.Time
	// sent is what the requests that may yet be answered have carried.
	sent []part
	// more says that the next part should not wait for a renewal.
	more bool
}

// subject is the status of a VM, or else of a disk or a snapshot.
type subject struct {
	vm.Status
	disk     vm.DiskStatus
	snapshot vm.SnapshotStatus
}

// report lasts for as long as its VM or disk keeps the status.
type report struct {
	subject
	// These are when the host made the last request with it that was answered, and the last whose answer confirmed it.
	answered, confirmed time.Time
}

// part is the reports of one request.
type part struct {
	asked   time.Time
	reports []*report
	partial bool // others did not fit
	// early says that the request acknowledged a version from before the VMs. A replica that lacks them finds nothing to log, and cannot tell.
	early bool
}

// maxReason is more of a failure's text than the state keeps.
const maxReason = 1024

func shortened(reason string) string { return reason[:min(len(reason), maxReason)] }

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
		was, now := r.assignment.Spec(v), vm.FindSpec(specs, v)
		if was == nil || now == nil {
			return errTextGone
		}
		now.SSHKeys, now.UserData = was.SSHKeys, was.UserData
	}
	return nil
}

// handOver passes an assignment on, with the tenants that its VMs must wait for.
func (c *Core) handOver(a vm.Assignment) {
	a.Unloaded = c.unloaded(&a)
	c.reports.assignment = a
	c.Env.Assign(a)
}

// handOverAgain follows an update of the filter, which may have ended some of those waits.
func (c *Core) handOverAgain() {
	if a := &c.reports.assignment; len(a.Unloaded) > 0 && !slices.Equal(a.Unloaded, c.unloaded(a)) {
		c.handOver(*a)
	}
}

// unloaded lists the tenants that the filter lacks, or has only from before one of their VMs was placed here.
// Such a table may still name this host as the target of a live move, and would let the VM's packets pass before the floor does.
func (c *Core) unloaded(a *vm.Assignment) (tenants []id.Tenant) {
	for i := range a.Specs {
		if spec := &a.Specs[i]; !has(c.held, spec.Tenant) || c.headOf(spec.Tenant) < spec.Placed {
			tenants = append(tenants, spec.Tenant)
		}
	}
	for _, disk := range a.Disks {
		if disk.Arrives() && !has(c.held, disk.Tenant) {
			tenants = append(tenants, disk.Tenant)
		}
	}
	slices.Sort(tenants)
	return tenants
}

// Report gives the status of every VM and disk that has one, and of the store.
func (c *Core) Report(now time.Time, all reconcile.Report) {
	known := make(map[subject]*report, len(c.reports.statuses))
	for _, r := range c.reports.statuses {
		s := r.subject
		s.Since = 0
		known[s] = r
	}
	list := make([]*report, 0, len(all.VMs)+len(all.Disks))
	add := func(s subject) {
		s.Reason, s.disk.Reason, s.disk.GrowthFault = shortened(s.Reason), shortened(s.disk.Reason), shortened(s.disk.GrowthFault)
		r := known[s]
		if r == nil {
			s.Since = now.UnixNano()
			r = &report{subject: s}
		}
		list = append(list, r)
	}
	for _, s := range all.VMs {
		add(subject{Status: s})
	}
	for _, s := range all.Disks {
		add(subject{disk: s})
	}
	for _, s := range all.Snapshots {
		s.Failure = shortened(s.Failure)
		add(subject{snapshot: s})
	}
	slices.SortStableFunc(list, func(a, b *report) int { return cmp.Compare(a.ID, b.ID) })
	c.reports.statuses = list
	all.Store.Problem = shortened(all.Store.Problem)
	was := c.reports.store
	c.reports.store, c.reports.census = all.Store, all.Store.Census
	c.reportAgain(now, true)
	if c.reports.store != was && c.served {
		c.holder.Hurry()
	}
}

// reportAgain holds back a VM whose tenant the filter lacks, since "running" must mean that packets pass.
func (c *Core) reportAgain(now time.Time, atOnce bool) {
	r := &c.reports
	r.changedAt, r.unconfirmed = now, slices.DeleteFunc(slices.Clone(r.statuses), func(s *report) bool {
		return s.Phase == vm.Running && !s.Signs.Has(vm.Isolated) && !has(c.held, r.tenantOf[s.ID])
	})
	r.weighCensus()
	if atOnce && c.served && len(r.unconfirmed) > 0 {
		c.holder.Hurry()
	}
}

// weighCensus holds the census back while the state may lack one of the host's strays or notes.
func (r *reports) weighCensus() {
	r.store.Census = r.census
	if r.census != 0 && slices.ContainsFunc(r.unconfirmed, func(s *report) bool { return s.disk.PrecedesCensus() }) {
		r.store.Census = 0
	}
}

// unreported returns as many as fit in the request that is made now, and none while the host is dark.
// If some must wait, news goes first, and the others take turns. The turns go by answers and not by confirmations,
// since one VM that keeps changing keeps every request from being confirmed.
func (c *Core) unreported(now time.Time) (vms []vm.Status, disks []vm.DiskStatus, snapshots []vm.SnapshotStatus) {
	r := &c.reports
	r.sent = slices.DeleteFunc(r.sent, func(p part) bool { return now.Sub(p.asked) > timing.Lease })
	if !c.served || now.After(c.leasedUntil) || len(r.unconfirmed) == 0 {
		return nil, nil, nil
	}
	partial := len(c.fitting(r.unconfirmed)) < len(r.unconfirmed)
	if partial {
		slices.SortStableFunc(r.unconfirmed, func(a, b *report) int {
			return cmp.Or(a.answered.Compare(b.answered), cmp.Compare(a.Since, b.Since), cmp.Compare(a.ID, b.ID))
		})
	}
	p := part{now, slices.Clone(c.fitting(r.unconfirmed)), partial, c.complete < r.vmsAt}
	r.sent = append(r.sent, p)
	for _, s := range p.reports {
		switch {
		case s.disk.ID != 0:
			disks = append(disks, s.disk)
		case s.snapshot.ID != 0:
			snapshots = append(snapshots, s.snapshot)
		default:
			vms = append(vms, s.Status)
		}
	}
	return vms, disks, snapshots
}

// fitting returns the first of a list, as many as a request has room for.
func (c *Core) fitting(list []*report) []*report {
	const overhead = 56                             // of one in CBOR
	const loadingSize, rest = 6, wire.MaxUpdate / 4 // of a tenant in the acknowledgement, and of all else
	room := max(min(wire.MaxUpdate, wire.MaxDatagram-rest-loadingSize*len(c.loading)), overhead+2*maxReason)
	for i, s := range list {
		room -= overhead + len(s.Reason) + len(s.disk.Reason) + len(s.disk.GrowthFault)
		if s.snapshot.ID != 0 {
			room -= len(s.snapshot.Stored.Sum) + len(s.snapshot.Failure)
		}
		if room < 0 {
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
		if count == len(p.reports) && !p.early && asked.After(s.confirmed) {
			s.confirmed = asked
		}
	}
	r.unconfirmed = slices.DeleteFunc(r.unconfirmed, func(s *report) bool { return s.confirmed.After(r.changedAt) })
	r.weighCensus()
	r.more = p.partial && slices.ContainsFunc(r.unconfirmed, func(s *report) bool { return s.answered.Before(r.changedAt) })
}

// reportMore must follow the use of a grant, which puts the next request off.
func (c *Core) reportMore() {
	if c.reports.more {
		c.reports.more = false
		c.holder.Hurry()
	}
}
