package core

import (
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// statuses are those of the host's VMs, disks and snapshots. Each is reported until a replica says that the state shows it.
// That holds until the session ends or an amendment speaks of its subject, since nothing else can make the state forget it.
type statuses struct {
	ofVMs map[id.VM]*status
	// others are those of disks and snapshots. One disk may have several.
	others []*status
	// unsent are to be reported, and withheld once their tenants are loaded.
	unsent, withheld []*status
	store            vm.StoreStatus
}

// status lasts until its subject has another, or until it is doubted.
type status struct {
	vm.Status
	other *other // nil for a VM's
	// settled says that the state shows it, or that it has ended.
	settled bool
}

// other is the status of a disk, or else of a snapshot.
type other struct {
	disk     vm.DiskStatus
	snapshot vm.SnapshotStatus
}

func isSettled(s *status) bool { return s.settled }

// maxReason is more of a failure's text than the state keeps.
const maxReason = 1024

func shortened(reason string) string { return reason[:min(len(reason), maxReason)] }

// Report gives the status of the VMs that it covers, of every disk that has one, and of the store.
func (c *Core) Report(now time.Time, seen reconcile.Report) {
	r := &c.reports
	was := r.storeStatus()
	r.followVMs(r.stamp(now), &seen)
	r.followOthers(&seen)
	r.store = seen.Store
	r.store.Problem = shortened(r.store.Problem)
	r.unsent, r.withheld = slices.DeleteFunc(r.unsent, isSettled), slices.DeleteFunc(r.withheld, isSettled)
	c.followStore(was)
}

// followStore has a request bring news of the store at once.
func (c *Core) followStore(was vm.StoreStatus) {
	if c.served && c.reports.storeStatus() != was {
		c.holder.Hurry()
	}
}

// storeStatus holds the census back while the state may lack one of the host's strays or notes.
func (ss *statuses) storeStatus() vm.StoreStatus {
	store := ss.store
	if store.Census != 0 && slices.ContainsFunc(ss.others, func(s *status) bool { return !s.settled && s.other.disk.PrecedesCensus() }) {
		store.Census = 0
	}
	return store
}

func (ss *statuses) followVMs(now int64, seen *reconcile.Report) {
	latest := make(map[id.VM]int, len(seen.VMs))
	for i := range seen.VMs {
		latest[seen.VMs[i].ID] = i
	}
	covered := slices.Values(seen.Of)
	if !seen.Partial {
		covered = maps.Keys(ss.ofVMs)
	}
	for v := range covered {
		if _, stays := latest[v]; !stays {
			ss.end(v)
		}
	}
	if ss.ofVMs == nil {
		ss.ofVMs = map[id.VM]*status{}
	}
	for i, next := range seen.VMs {
		next.Reason = shortened(next.Reason)
		was := ss.ofVMs[next.ID]
		if was != nil {
			next.Since = was.Since
		}
		if latest[next.ID] == i && (was == nil || was.Status != next) {
			ss.end(next.ID)
			next.Since = now
			ss.ofVMs[next.ID] = ss.add(status{Status: next})
		}
	}
}

func (ss *statuses) end(v id.VM) {
	if s := ss.ofVMs[v]; s != nil {
		s.settled = true
		delete(ss.ofVMs, v)
	}
}

func (ss *statuses) add(s status) *status {
	ss.unsent = append(ss.unsent, &s)
	return &s
}

func (ss *statuses) followOthers(seen *reconcile.Report) {
	ended := make(map[other]*status, len(ss.others))
	for _, s := range ss.others {
		ended[*s.other] = s
	}
	ss.others = nil
	keep := func(o other) {
		s := ended[o]
		if delete(ended, o); s == nil {
			s = ss.add(status{other: new(o)})
		}
		ss.others = append(ss.others, s)
	}
	for _, s := range seen.Disks {
		s.Reason, s.GrowthFault = shortened(s.Reason), shortened(s.GrowthFault)
		keep(other{disk: s})
	}
	for _, s := range seen.Snapshots {
		s.Failure = shortened(s.Failure)
		keep(other{snapshot: s})
	}
	for _, s := range ended {
		s.settled = true
	}
}

// again returns a status that takes the place of one, so that no answer to an earlier report settles it.
func (ss *statuses) again(s *status) *status {
	s.settled = true
	return ss.add(status{Status: s.Status, other: s.other})
}

// doubt has all that an amendment may bear on reported again. It comes before the assignment is amended.
// The log does not order the reports of disks, but each that it takes amends the assignment, so a late copy of an old one cannot stay.
func (ss *statuses) doubt(m *vm.Amendment, a *vm.Assignment) {
	vms := m.VMs
	if m.Whole {
		vms = slices.Sorted(maps.Keys(ss.ofVMs))
	}
	for _, v := range vms {
		if s := ss.ofVMs[v]; s != nil && m.Spec(v) != nil {
			ss.ofVMs[v] = ss.again(s)
		} else {
			ss.end(v)
		}
	}
	for i, s := range ss.others {
		if disk := a.Disk(s.other.disk.ID); disk == nil || m.CoversDisksOf(disk.VM) || s.other.disk.Note != (vm.Note{}) {
			ss.others[i] = ss.again(s)
		}
	}
}

// doubtAll is for a new session.
func (ss *statuses) doubtAll() {
	for _, v := range slices.Sorted(maps.Keys(ss.ofVMs)) {
		ss.ofVMs[v] = ss.again(ss.ofVMs[v])
	}
	for i, s := range ss.others {
		ss.others[i] = ss.again(s)
	}
}

// followLoads gives the withheld statuses another turn.
func (ss *statuses) followLoads() { ss.unsent, ss.withheld = append(ss.unsent, ss.withheld...), nil }
