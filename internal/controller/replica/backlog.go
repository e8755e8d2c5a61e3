package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// This file tells the scheduler what hosts have acknowledged. The median host shows whether the fleet keeps up.
// A single host that does not is charged only to the tenants that swamp it, and only while its head still advances:
// a host that is dead, deaf or cut off would gain nothing if they were held back.

const (
	// backlogEvery is the least time between two reports.
	backlogEvery = timing.Batch / 2
	// spreadSample is about how many hosts the median is taken of.
	spreadSample = 64
	// swampUpdates is how many full datagrams of edits a late host has room for. With less, they are not why it is slow.
	swampUpdates = 2
	// swampSweep is how long it takes to look at all hosts, unless over swampReads in one beat are late.
	swampSweep, swampReads = timing.Share, 64
	// manySessions are more than a rack has.
	manySessions = 64
)

// backlog is what Step keeps for those reports.
type backlog struct {
	reportedAt, sweptAt time.Time
	// leader is the version of the leader's last beat, if that was behind this replica. It was heard at leaderAt.
	leader   id.Version
	leaderAt time.Time
	// unreached are the leader's beats whose versions this replica has yet to apply, oldest first. The last of all came at beatAt.
	unreached []heardBeat
	beatAt    time.Time
	// leadersSpread is of the whole fleet. So it stands in where a replica has no racks, or faulty ones.
	leadersSpread id.Version
	fenced        int // hosts, at the last report

	progress []progress // by slot
	next     int32      // the slot to look at
	swampers []swamper
	rooms    []scheduler.Swamper // as of the last sweep
}

type heardBeat struct {
	version id.Version
	at      time.Time
}

// progress is a host's token and head, as of the last look.
type progress struct {
	token id.Token
	head  id.Version
	// at is when either last changed. slowAt is when the host last joined, or advanced its head and was still late.
	at, slowAt time.Time
}

// swamper is a tenant that has lately swamped a host. To stop it only while the host is
// late would not do, since each release lets in as much again before that shows.
type swamper struct {
	tenant id.Tenant
	until  time.Time
	// host is the slot that is furthest behind, and room the bytes of the tenant's that it may lack.
	host int32
	room int
}

// noteLeader takes a beat.
func (r *Replica) noteLeader(now time.Time, beat *heartbeat) {
	b := &r.stepper.backlog
	b.leader, b.leaderAt, b.leadersSpread = beat.Version, time.Time{}, beat.Spread
	if r.tracker.Age(now, beat.Version+1) > timing.Beat {
		b.leaderAt = now
	}
	if b.beatAt = now; len(b.unreached) < int(timing.Lease/timing.Beat) {
		b.unreached = append(b.unreached, heardBeat{beat.Version, now})
	}
}

// lag is how long ago the leader had a version that this replica lacks. It is zero if no leader is heard.
func (r *Replica) lag(now time.Time) time.Duration {
	b := &r.stepper.backlog
	b.unreached = slices.DeleteFunc(b.unreached, func(beat heardBeat) bool {
		return beat.version <= r.tracker.Version() || now.Sub(b.beatAt) > timing.SlowCommit
	})
	if len(b.unreached) == 0 {
		return 0
	}
	return now.Sub(b.unreached[0].at)
}

// reportBacklog returns nil if it is too soon after the last report.
func (r *Replica) reportBacklog(now time.Time) *scheduler.Backlog {
	b := &r.stepper.backlog
	if now.Sub(b.reportedAt) < backlogEvery {
		return nil
	}
	b.reportedAt = now
	if now.Sub(b.sweptAt) >= timing.Beat {
		b.sweptAt = now
		r.findSwampers(now)
		b.rooms = r.swampersRooms(now)
	}
	report := &scheduler.Backlog{Spread: max(r.spread(now, r.orders.Load().senders), b.leadersSpread), Leader: id.Forever, Swampers: b.rooms, Lag: r.lag(now)}
	fenced := r.tracker.CountFenced()
	report.WritesOff, b.fenced = max(fenced-b.fenced, b.fenced-fenced) >= manySessions, fenced
	if now.Sub(b.leaderAt) < timing.SlowCommit {
		report.Leader = b.leader
	}
	return report
}

// spread is the version up to which the median host owes nothing. If this replica is among some senders, it takes only its own hosts.
func (r *Replica) spread(now time.Time, s senders) id.Version {
	hosts, sends := len(r.hosts), slices.Contains(s.Live, r.cfg.Self)
	if sends {
		hosts /= len(s.Live)
	}
	owed := make([]id.Version, 0, 4*spreadSample)
	for slot := 0; slot < len(r.hosts); slot += hosts/spreadSample | 1 {
		if h := r.hosts[slot]; h == nil || sends && s.of(h.rackHash, h.Zone) != r.cfg.Self {
			continue
		}
		if r.tracker.HeardSince(int32(slot), now.Add(-timing.Renew-timing.MaxRetry)) {
			owed = append(owed, r.tracker.Owes(int32(slot)))
		}
	}
	if len(owed) == 0 {
		return r.tracker.Version()
	}
	slices.Sort(owed)
	return min(owed[len(owed)/2]-1, r.tracker.Version())
}

// findSwampers looks at the next beat's part of the hosts.
func (r *Replica) findSwampers(now time.Time) {
	b, slots := &r.stepper.backlog, len(r.hosts)
	b.progress = rollout.Grown(b.progress, int32(slots-1))
	b.swampers = slices.DeleteFunc(b.swampers, func(s swamper) bool { return now.After(s.until) })
	late := r.tracker.VersionAt(now.Add(-timing.Behind))
	for n, reads := min(slots, slots/int(swampSweep/timing.Beat)+swampReads), 0; n > 0 && reads < swampReads; n-- {
		b.next = (b.next + 1) % int32(slots)
		token, head := r.tracker.Head(b.next)
		p, heard := &b.progress[b.next], r.tracker.Heard(b.next)
		advanced := head != p.head
		switch {
		case token != p.token:
			*p = progress{token, head, now, now}
		case advanced:
			p.head, p.at = head, heard
		case now.Sub(p.at) > timing.Renew:
			continue
		}
		if owes := r.tracker.Owes(b.next); token != 0 && owes <= late && owes <= r.tracker.VersionAt(heard.Add(-timing.Behind)) {
			if advanced {
				p.slowAt = now
			}
			r.chargeTenants(now, b.next, head, r.tracker.VersionAt(heard))
			reads++
		}
	}
}

// chargeTenants limits each that has more than its share of what a late host lacks up to a version.
func (r *Replica) chargeTenants(now time.Time, slot int32, head, upTo id.Version) {
	b, tenants := &r.stepper.backlog, r.edition.logsOf(r.hosts[slot])
	lacks := make([]int, len(tenants))
	for i, log := range tenants {
		if log.touched > head {
			lacks[i] = log.bytesFor(slot, head, upTo)
		}
	}
	share := fairShare(lacks, swampUpdates*r.cfg.MaxUpdate)
	for i, log := range tenants {
		if lacks[i] <= share {
			continue
		}
		found := swamper{tenant: log.tenant, until: now.Add(timing.Recovery), host: slot, room: share}
		known := slices.IndexFunc(b.swampers, func(s swamper) bool { return s.tenant == found.tenant })
		if known < 0 {
			b.swampers = append(b.swampers, found)
		} else if other, works := r.working(now, b.swampers[known].host); !works || head <= other {
			b.swampers[known] = found
		}
	}
}

// working returns a host's head, and whether it has lately shown that it works.
// One that has yet to show itself slow may have gone deaf instead, and so is believed only briefly.
func (r *Replica) working(now time.Time, slot int32) (id.Version, bool) {
	token, head := r.tracker.Head(slot)
	p, patience := &r.stepper.backlog.progress[slot], timing.Renew
	if now.Sub(p.slowAt) < timing.Recovery {
		patience = timing.Fence
	}
	return head, token != 0 && now.Sub(p.at) < patience
}

// swampersRooms works out how much more each may send.
func (r *Replica) swampersRooms(now time.Time) (rooms []scheduler.Swamper) {
	for i := range r.stepper.backlog.swampers {
		s := &r.stepper.backlog.swampers[i]
		head, works := r.working(now, s.host)
		if !works {
			continue
		}
		held, holds := slices.BinarySearch(r.hosts[s.host].Tenants(), s.tenant)
		if !holds {
			continue
		}
		room := s.room - r.hosts[s.host].feeds[held].newest.Load().bytesFor(s.host, head, r.tracker.Version())
		if room < 0 && head < r.tracker.VersionAt(now.Add(-timing.Behind)) {
			s.until = now.Add(timing.Recovery)
		}
		rooms = append(rooms, scheduler.Swamper{Tenant: s.tenant, Room: room / rollout.OpBytes})
	}
	return rooms
}

// fairShare is the most that any may have if the sum is to fit in a room, and those that have less keep theirs.
func fairShare(amounts []int, room int) int {
	left := room
	for i, amount := range slices.Sorted(slices.Values(amounts)) {
		if share := left / (len(amounts) - i); amount > share {
			return share
		}
		left -= amount
	}
	return room
}

// bytesFor is the size of a host's edits after one version and up to another, or of those that are kept.
func (f *tenantLog) bytesFor(slot int32, after, upTo id.Version) int {
	size := len(f.since(after)) - len(f.since(upTo))
	for i := len(f.locals) - 1; i >= 0 && f.locals[i].version > after; i-- {
		if f.locals[i].version <= upTo {
			size += f.locals[i].SizeFor(slot)
		}
	}
	return size
}
