package lease

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// This file decides when a late session is fenced. Safety does not rest on it: however early a fence comes,
// the wait for the lease ends only once the witnesses have acknowledged it.
//
// Many hosts that are late together point to a fault of the controllers, and to fence them would darken a sound fleet.
// So the leader has patience with them, but only while they show life: they hear the replicas' answers, or the witnesses
// keep their leases. A host that does neither is going dark anyway, and is fenced on time however many share its fate.

// dependants is a witness's latest word on the hosts that rely on it.
type dependants struct {
	hosts []id.Host // sorted
	came  time.Time
	// token and at tell a copy of an older word from a newer one.
	token id.Token
	at    int64
}

func (l *Leader) hearDependants(now time.Time, seat rollout.Seat, v *wire.Vouches) {
	if last := l.dependants[seat]; v.Dependants != nil && (v.Token != last.token || v.At > last.at) {
		l.dependants[seat] = dependants{*v.Dependants, now, v.Token, v.At}
	}
}

// showsLife reports whether a host has had its requests answered within a time, or a majority of witnesses may be keeping its lease.
func (l *Leader) showsLife(now time.Time, slot int32, within time.Duration) bool {
	if l.hears(now, slot, within) {
		return true
	}
	host := l.tracker.HostOf(slot)
	disowns := func(seat rollout.Seat) bool {
		word := l.dependants[seat]
		_, listed := slices.BinarySearch(word.hosts, host)
		return !listed && now.Sub(word.came) < timing.WitnessSilence
	}
	return !l.ledger.Panel().Blocked(disowns) || !l.ledger.PreviousPanel().Blocked(disowns)
}

// hears reports whether a host has had its requests answered within a time.
func (l *Leader) hears(now time.Time, slot int32, within time.Duration) bool {
	return int(slot) < len(l.answered) && now.Sub(l.answered[slot]) < within
}

// lateness is how long a host has gone without a grant or a lease, or held a barrier. It is zero unless the host has a live session.
func (l *Leader) lateness(now time.Time, slot int32) time.Duration {
	v := l.tracker.Latest(slot)
	if v == nil || v.FencedAt != 0 {
		return 0
	}
	return max(now.Sub(l.granted(v)), v.Dark(now), l.tracker.Age(now, l.tracker.Owes(slot)))
}

func (l *Leader) scan(now time.Time) {
	l.scanned, l.late, l.live = now, l.late[:0], 0
	// One that will be late before the next scan is listed too.
	since := now.Add(timing.WitnessRenew - timing.Late)
	upTo := l.tracker.VersionAt(since)
	for slot := range int32(l.ledger.Slots()) {
		v := l.tracker.Latest(slot)
		if v == nil || v.FencedAt != 0 {
			continue
		}
		l.live++
		if !l.granted(v).After(since) || v.Dark(now) > 0 || l.tracker.Owes(slot) <= upTo {
			l.late = append(l.late, slot)
		}
	}
}

// prompt reports whether a host that holds a barrier will soon be fenced for it. It is true from before the leader's
// patience ends, so that such a host has as long to shed a tenant as at any other time.
func (l *Leader) prompt(now time.Time) bool {
	return now.Sub(later(l.massFault, l.witnessesMissed)) >= timing.Shed
}

// manyLiveHostsAreLate reports whether the controllers are likelier at fault than the hosts.
// A host that fell silent or went deaf as it became late has not been answered for a renewal, and so does not count.
func (l *Leader) manyLiveHostsAreLate(now time.Time) bool {
	late := 0
	for _, slot := range l.late {
		if l.lateness(now, slot) >= timing.Late && l.showsLife(now, slot, timing.Renew) {
			late++
		}
		if late > max(2, l.live/20) {
			return true
		}
	}
	return false
}

func (l *Leader) fences(now time.Time) (due []rollout.SessionRef) {
	// No host can pull what it lacks, or join again, while the leader's state is behind its log.
	if l.manyLiveHostsAreLate(now) || l.book.lag() > timing.WitnessSilence {
		l.massFault = now
	}
	// The stragglers of a mass return get the time that any host gets.
	patient := now.Sub(l.massFault) < timing.Fence
	for _, slot := range l.late {
		blamed := min(l.lateness(now, slot), now.Sub(l.witnessesMissed))
		if blamed < timing.Fence {
			continue
		}
		// The leader's clock may be slow, and the wait must end in time by the true one.
		if timing.Outlast(blamed) >= timing.MassFence || !patient || !l.showsLife(now, slot, timing.Fence) {
			due = append(due, rollout.SessionRef{Host: l.tracker.HostOf(slot), Session: l.tracker.Latest(slot).ID})
		}
	}
	return due
}
