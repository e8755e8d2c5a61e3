// Package lease is the whole of leases: how a host keeps one, how a witness extends one, and how the leader
// knows that one is over. It does no I/O and reads no clock. Every time given to it must count suspends and never step.
//
// A lease runs from the moment that its host asked. It comes from a replica's grant, which the leader
// notes first, or from a majority of witnesses, who say when they last vouched as they acknowledge
// a fence. So the wait for a fenced lease counts from the last of those, and not from the fence.
package lease

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Leader fences sessions and writes their leases off, for one term.
type Leader struct {
	tracker *rollout.Tracker
	ledger  *rollout.Ledger
	// elected is no earlier than any grant of an earlier leader.
	elected time.Time
	book    *Book
	// early are its notes for sessions that the tracker has yet to see.
	early []note
	// demanded says since when this leader's grants have needed each version. An earlier leader's may have needed none.
	demanded rollout.Timeline
	// witnesses has the latest word from each seat, and lastWords the latest that it gave on being unseated.
	witnesses, lastWords map[rollout.Seat]*witnessReport
	dependants           map[rollout.Seat]dependants
	readings             readings
	// answered has, by slot, the time until which each host is known to have had its requests answered.
	answered []time.Time

	// fencing and losing are the fences and the losses that are on their way into the log.
	fencing, losing proposed

	reviewed, scanned time.Time
	stuckAt           int32 // the last slot that Stuck looked at
	fruitless         panelSearch
	// late and live are the hosts that were late, and the number with a live session, at the last scan.
	late []int32
	live int
	// witnessesMissed is when the leader last failed to hear enough witnesses, and massFault when many hosts that show life were last late.
	witnessesMissed, massFault time.Time
	// rejoined is when the last host came back after a restore or an upgrade, or zero.
	rejoined time.Time
	// oldSecrets and oldNATs follow the ledger's SecretToRetire and NATsToRelease.
	oldSecrets, oldNATs disused
}

// witnessReport is a witness's Vouches, on the leader's clock.
type witnessReport struct {
	head   id.Version // of a last word, its UnseatedAt
	recent map[id.Session]time.Time
	others time.Time
}

func (t *witnessReport) lastFor(v *rollout.View) time.Time { return later(t.recent[v.ID], t.others) }

// NewLeader starts a term. It is called once the election is won.
func NewLeader(now time.Time, term uint64, t *rollout.Tracker) *Leader {
	t.ForgetExcuses()
	return &Leader{
		tracker: t, ledger: t.Ledger(), elected: now, witnessesMissed: now, reviewed: now,
		book: &Book{term: term, elected: now, opened: id.Forever}, demanded: rollout.NewTimeline(now, t.Version()),
		witnesses: map[rollout.Seat]*witnessReport{}, lastWords: map[rollout.Seat]*witnessReport{}, dependants: map[rollout.Seat]dependants{},
		oldSecrets: disused{}, oldNATs: disused{}, fencing: proposed{}, losing: proposed{},
	}
}

// Book is the leader's only way to grant a lease.
func (l *Leader) Book() *Book { return l.book }

// Follow must come soon after the tracker has moved on, with a time since the book could see as much.
func (l *Leader) Follow(now time.Time) {
	if v := l.tracker.Version(); v > l.demanded.Version() {
		l.demanded.Add(now, v)
	}
}

// Hear takes a witness's acknowledgement of the fences up to head. Time that it spent on its way only makes vouches look later.
func (l *Leader) Hear(now time.Time, host id.Host, head id.Version, v *wire.Vouches) {
	seat := rollout.Seat{Host: host, Addr: v.Addr}
	l.hearDependants(now, seat, v)
	reports := l.witnesses
	if v.UnseatedAt != 0 {
		reports, head = l.lastWords, v.UnseatedAt
	}
	if last := reports[seat]; last != nil && last.head > head {
		return
	}
	date := func(ago time.Duration) time.Time { return now.Add(-ago) }
	if v.Token != 0 { // a fast clock overstates every age, which would end another host's wait early
		l.readings.add(now, v.Token, v.At)
		date = func(ago time.Duration) time.Time { return l.readings.by(v.Token, v.At-int64(ago)) }
	}
	t := &witnessReport{head: head, others: date(v.Others), recent: make(map[id.Session]time.Time, len(v.Recent))}
	for _, r := range v.Recent {
		t.recent[r.Session] = later(t.recent[r.Session], date(r.Ago))
	}
	reports[seat] = t
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// Review adds what is due to the leader's next command.
// It is called every timing.Beat, and repeats what is not applied.
func (l *Leader) Review(now time.Time, cmd *rollout.Command) {
	if !l.ledger.Serves() {
		return
	}
	// A leader that was itself held up heard no one. And a fence that the witnesses cannot hear of frees no barrier.
	if now.Sub(l.reviewed) > timing.WitnessSilence || !l.tracker.WitnessesHeard(now.Add(-timing.WitnessSilence)) {
		l.witnessesMissed = now
	}
	l.reviewed = now
	l.collect()

	var over []rollout.SessionRef
	for _, slot := range l.tracker.Fenced() {
		views := l.tracker.Sessions(slot)
		for i := range views {
			if v := &views[i]; v.FencedAt != 0 && l.waitOut(now, slot, v) {
				over = append(over, rollout.SessionRef{Host: l.tracker.HostOf(slot), Session: v.ID})
			}
		}
	}
	cmd.Losses = l.losing.next(now, over, lossesAtOnce)
	// Reading every host is dear, and one that is not yet late is seconds from its fence.
	scans := now.Sub(l.scanned) >= timing.WitnessRenew
	if scans {
		l.scan(now)
	}
	cmd.Fences = l.fencing.next(now, l.fences(now), math.MaxInt)
	l.instruct(now, cmd.Fences)
	if l.ledger.Held() {
		cmd.Resume = l.mayResume(now)
	}
	for _, v := range l.oldSecrets.drained(now, l.ledger.SecretToRetire()) {
		cmd.RetireSecret = v
	}
	cmd.ReleaseNATs = l.oldNATs.drained(now, l.ledger.NATsToRelease()...)
	if scans && !l.massFault.Equal(now) {
		cmd.Panel = l.nextPanel(now)
	}
}

// maxStuck keeps other replicas from doubling a load that is merely slow.
const maxStuck = 256

// Stuck lists hosts with a live session that have held a barrier for some time. If there are many, calls go round them.
func (l *Leader) Stuck(now time.Time, after time.Duration) (hosts []id.Host) {
	upTo, slots := l.tracker.VersionAt(now.Add(-after)), int32(l.ledger.Slots())
	for n := slots; n > 0 && len(hosts) < maxStuck; n-- {
		l.stuckAt = (l.stuckAt + 1) % slots
		holds := l.tracker.Owes(l.stuckAt) <= upTo || l.tracker.StillLoads(now, l.stuckAt, after)
		if holds && l.tracker.Latest(l.stuckAt).FencedAt == 0 {
			hosts = append(hosts, l.ledger.HostAt(l.stuckAt).ID)
		}
	}
	return hosts
}

// granted is no earlier than the time from which any grant of the session runs.
func (l *Leader) granted(v *rollout.View) time.Time {
	return later(later(v.Granted, v.Seen), l.elected)
}

// waitOut reports whether a fenced session's lease is over. Until then it frees the barriers that it can.
func (l *Leader) waitOut(now time.Time, slot int32, v *rollout.View) bool {
	if vouched, known := l.lastVouch(v); known && (v.Vouched.IsZero() || vouched.Before(v.Vouched)) {
		v.Vouched = vouched
	}
	if v.Vouched.IsZero() {
		return false
	}
	wait := timing.Outlast(v.Lease)
	v.LostAt = later(l.granted(v), v.Vouched).Add(wait)
	over := !now.Before(v.LostAt)
	switch {
	case over: // its loss may have to wait for those of a whole zone
		l.tracker.Clear(slot, v, id.Forever)
	case now.Sub(later(v.Vouched, v.Waived)) >= wait:
		// Only grants are left that are of no use without their versions.
		l.tracker.Clear(slot, v, l.demanded.VersionAt(now.Add(-wait)))
	}
	return over
}

// lastVouch bounds when a majority last vouched for a fenced session, on any panel that it may know.
// It cannot know a later panel than its fence: the update that names one also says that it is fenced.
func (l *Leader) lastVouch(v *rollout.View) (last time.Time, known bool) {
	last = v.OldPanels
	// A slow host is late to say that it has left a panel. That panel's witnesses can tell better.
	if vouched, known := l.vouchedBy(l.tracker.RetiredPanel(), v); known && vouched.Before(last) {
		last = later(vouched, v.OlderPanels)
	}
	for _, panel := range [...]rollout.Panel{l.ledger.Panel(), l.ledger.PreviousPanel()} {
		if len(panel.Seats) == 0 || panel.ID > v.FencedAt {
			continue
		}
		vouched, known := l.vouchedBy(panel, v)
		if !known {
			return last, false
		}
		last = later(last, vouched)
	}
	return last, true
}

// vouchedBy is lastVouch for one panel.
func (l *Leader) vouchedBy(panel rollout.Panel, v *rollout.View) (last time.Time, known bool) {
	var times []time.Time
	for _, seat := range panel.Seats {
		if at, known := l.vouchedAt(seat, panel.ID, v); known {
			times = append(times, at)
		}
	}
	enough := rollout.Blocking(len(panel.Seats)) // any so many will do, and so the earliest
	if len(times) == 0 || len(times) < enough {
		return last, false
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[enough-1], true
}

// vouchedAt bounds the last vouch that a fenced session can use from one seat of a panel.
func (l *Leader) vouchedAt(seat rollout.Seat, panel id.Version, v *rollout.View) (last time.Time, known bool) {
	if h := l.ledger.Host(seat.Host); seat.Off || h != nil && (h.Off || h.ShutDownAt == seat.Addr) {
		return l.tracker.DeclaredOff(seat.Host), true
	}
	if t := l.witnesses[seat]; t != nil && t.head >= v.FencedAt {
		return t.lastFor(v), true
	}
	if t := l.lastWords[seat]; t != nil && t.head > panel {
		return t.lastFor(v), true
	}
	return last, false
}

// mayResume reports whether every lease from before a restore or an upgrade has run out.
// A host can hold one until it has joined again, and so can any that it vouched for.
func (l *Leader) mayResume(now time.Time) bool {
	listed := true
	for h := range l.ledger.Hosts() {
		if l.ledger.HoldsFor(h) {
			l.rejoined = time.Time{}
			return false
		}
		listed = listed && !l.ledger.AwaitsAddresses(h)
	}
	l.rejoined = cmp.Or(l.rejoined, now)
	if !listed {
		return false
	}
	return now.Sub(l.rejoined) >= timing.Outlast(timing.Lease)
}
