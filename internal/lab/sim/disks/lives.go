package disks

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// The promises of ttls.
const (
	OwnerHadAChance Promise = "A ttl deletes its VM only if its owner could extend it at its end, and for the 30 s before"
	EndsOnTime      Promise = "Any other ttl deletes its VM on time"
)

const (
	// The manual gives these. A failover is shorter than the shortest outage.
	grace, shortestOutage = 30 * time.Second, 6 * time.Second
	longestFailover       = 3 * time.Second
	leadersTick           = 500 * time.Millisecond
)

// An absence is a time in which a tenant could not extend its ttls, or with no tenant, in which none could.
type absence struct {
	tenant   id.Tenant
	from, to time.Time
}

// lives is what owners and the operator know.
type lives struct {
	*world
	turns apply.ExpiryTurns
	ends  map[id.VM]term
	// absences has those that are over, and suspended has when the others began.
	absences  []absence
	suspended map[id.Tenant]time.Time
	// evidence has the VMs that the operator has in quarantine.
	evidence map[id.VM]bool
}

type term struct{ set, end time.Time }

// RunWithLives has owners give their VMs ttls, and extend some, through outages, stopped clocks, suspensions and quarantines.
func RunWithLives(seed uint64, trace func(string)) Outcome {
	l := &lives{world: newWorld(seed, trace), ends: map[id.VM]term{}, suspended: map[id.Tenant]time.Time{}, evidence: map[id.VM]bool{}}
	for i := 0; i < steps && l.Violation == ""; i++ {
		l.act()
		l.lead(leadersTick)
	}
	return l.Outcome
}

func (l *lives) act() {
	v, began := pick(l.world, l.vms()), l.now
	switch n := l.IntN(200); {
	case v == nil || n < 4:
		l.create(pick(l.world, l.tenants), 0)
	case n < 12:
		seconds := 1 + l.IntN(120)
		if _, refused := l.suspended[v.Tenant]; !refused && l.safeguard(v, change.SafeguardsPatch{Life: &seconds}) {
			l.ends[v.ID] = term{l.now, l.now.Add(time.Duration(seconds) * time.Second)}
		}
	case n < 15:
		l.saw("the leader changes")
		l.now = l.now.Add(time.Duration(l.Int64N(int64(longestFailover))).Truncate(leadersTick))
	case n < 16:
		l.saw("an outage")
		l.now = l.now.Add(shortestOutage + time.Duration(l.IntN(60))*time.Second)
		l.absences = append(l.absences, absence{0, began, l.now.Add(leadersTick)}) // It lasts until the leader logs again.
	case n < 17:
		l.saw("the clock stops")
		l.clockStopped = true
		for range 1 + l.IntN(40) {
			l.now = l.now.Add(time.Second)
			l.apply(apply.Command{BeginChores: &struct{}{}})
		}
		l.clockStopped = false
		l.apply(apply.Command{BeginChores: &struct{}{}})
		l.absences = append(l.absences, absence{0, began, l.now})
	case n < 18:
		if _, is := l.suspended[v.Tenant]; !is && l.edit(v, "suspend", change.Edit{SuspendTenant: &change.SuspendTenant{}}) {
			l.suspended[v.Tenant] = l.now
		}
	case n < 24:
		if since, is := l.suspended[v.Tenant]; is && l.edit(v, "resume", change.Edit{ResumeTenant: &change.ResumeTenant{}}) {
			l.absences = append(l.absences, absence{v.Tenant, since, l.now})
			delete(l.suspended, v.Tenant)
		}
	case n < 26:
		l.evidence[v.ID] = l.edit(v, "quarantine", change.Edit{Cut: &change.Cut{VM: &model.VMRef{ID: v.ID}}})
	case n < 32 && l.evidence[v.ID]:
		l.evidence[v.ID] = !l.edit(v, "lift", change.Edit{Lift: &change.Lift{VM: &model.VMRef{ID: v.ID}}})
	}
}

// lead lets some time pass, and logs what the leader would. Hosts log nothing, so only the leader shows that the cluster serves.
func (l *lives) lead(after time.Duration) {
	l.now = l.now.Add(after)
	before := l.vms()
	if c := l.turns.Next(l.log.View, model.TimeOf(l.now)); c != nil {
		l.apply(apply.Command{Expire: c})
	}
	for _, v := range before {
		t, has := l.ends[v.ID]
		_, suspended := l.suspended[v.Tenant]
		near := func(h absence) bool { return (h.tenant == 0 || h.tenant == v.Tenant) && !t.end.After(h.to.Add(grace)) }
		hindered := slices.ContainsFunc(l.absences, func(h absence) bool { return near(h) && !h.from.Before(t.set) && h.from.Add(leadersTick).Before(t.end) })
		switch now := l.log.FindVM(v.ID); {
		case now == nil && (!has || t.end.After(l.now) || hindered || suspended || l.evidence[v.ID]):
			l.fail(OwnerHadAChance, "%s is deleted at %v, with the ttl %v, after %v", v.Name, l.now, t, l.absences)
		case now == nil:
			l.saw("a ttl deletes its VM", v.Name)
			l.noteDeleted(v)
		case !has || t.end.After(l.now) || l.evidence[v.ID]:
		case !now.Stopped || now.Expires != 0 || !suspended && !slices.ContainsFunc(l.absences, near):
			l.fail(EndsOnTime, "%+v outlasts its ttl %v at %v, after %v", now, t, l.now, l.absences)
		default:
			l.saw("a ttl stops its VM", v.Name)
			delete(l.ends, v.ID)
		}
	}
}
