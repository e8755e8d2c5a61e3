package lease

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Holder is a host's side: when to ask, whom, and what an answer is worth. Make a new one for each session.
type Holder struct {
	salt uint64
	rand *rand.Rand
	// Seated says that the host is a witness, and so asks more often.
	Seated bool

	// Due is when to ask next. tries counts the requests since the last answer, of which the last was made at last.
	Due, last time.Time
	tries     int
	// missed counts those since a replica last served the host in full. Vouches do not end the search for one.
	missed int
	// These are when the host asked for its newest lease, for the newest grant that it has heard, for the newest
	// that was waived, for the newest that a replica served in full, and for the newest that ended its repeats.
	from, heard, waived, served, settled time.Time
	// updated is when it asked for the newest update that has answered it. Due is recall while it misses that of a grant, and was regular.
	updated, recall, regular time.Time
	// began is when it first asked, and waiting when it first did since it last heard an answer, or zero.
	began, waiting time.Time
	// took is how long the first answer from a replica took, to the newest request that has had one, made at timed.
	took  time.Duration
	timed time.Time
	// lag is how long after its request the last grant was of use.
	lag time.Duration
	// relay is the seat that passes the next request on.
	relay int
	// vouched is, for each seat of the panel, when the host made the newest request that it vouched for.
	vouched []time.Time
	// appealed is when it first asked the witnesses, since it has been waiting. replies has each seat's latest.
	appealed time.Time
	replies  map[int]reply
	// doubted says that it has seemed deaf since it was last Refused.
	doubted bool
}

// reply is a witness's vouch or receipt.
type reply struct{ asked, came time.Time }

// NewHolder returns one that asks at once. Answers to any other's requests mean nothing to it.
func NewHolder(rand *rand.Rand) *Holder {
	return &Holder{salt: rand.Uint64(), rand: rand, relay: rand.IntN(rollout.PanelSize), replies: map[int]reply{}}
}

// Attempt says whom to send a request to.
type Attempt struct {
	ID wire.RequestID
	// Replica counts on from the one that served the host last.
	Replica int
	// Witnesses says to ask the panel too, as the host has been doing for Waited.
	Witnesses bool
	Waited    time.Duration
	// Overdue says that a whole renewal has brought no answer that the host could use.
	Overdue bool
	// Unanswered is the request's.
	Unanswered time.Duration
}

// Ask arms a lease that runs from now. While no answer comes, attempts try other replicas, and then the witnesses too.
// They come ever less often, and never sooner than an answer can be expected, or a slow cluster would be asked more than a quick one.
func (h *Holder) Ask(now time.Time) Attempt {
	a := Attempt{ID: wire.RequestID{Salt: h.salt, At: now.UnixNano()}, Replica: h.missed}
	if h.began.IsZero() {
		h.began = now
	}
	if h.waiting.IsZero() {
		h.waiting = now
	}
	a.Unanswered = now.Sub(h.waiting)
	a.Overdue = now.Sub(later(h.began, h.served)) > timing.Renew*3/2
	// A host whose lease came from the witnesses expects no replica to answer.
	if h.tries >= 2 || h.tries == 1 && a.Unanswered >= timing.MaxRetry || h.from.After(h.heard) {
		h.Appeal(now, &a)
	}
	longest, late := timing.Renew, time.Duration(0)
	if h.Seated {
		longest = timing.MaxRetry
	}
	if !h.Due.IsZero() { // a host that is late to ask is as late to read
		late = min(2*now.Sub(h.Due), timing.Renew/2)
	}
	h.Due = now.Add(min(max(timing.Backoff(timing.Retry, h.tries/2, longest), h.expected(now, h.took), late), longest))
	h.last, h.tries, h.missed = now, h.tries+1, h.missed+1
	return a
}

// Appeal sends the attempt that Ask has just returned to the witnesses too.
func (h *Holder) Appeal(now time.Time, a *Attempt) {
	if h.appealed.Before(h.waiting) {
		h.appealed = now
	}
	a.Witnesses, a.Waited = true, time.Duration(now.UnixNano()-h.appealed.UnixNano())
}

// expected is how long to wait for something that took a time, up to a whole period. What took long before an outage says nothing of the replicas that end it.
func (h *Holder) expected(now time.Time, took time.Duration) time.Duration {
	if now.Sub(h.timed) >= timing.Lease {
		return 0
	}
	return min(2*took, h.period())
}

func (h *Holder) period() time.Duration {
	if h.Seated {
		return timing.WitnessRenew
	}
	return timing.Renew
}

// Relay picks the one seat that passes an attempt on to a replica: the last to bring an answer, and then the others in turn.
func (h *Holder) Relay(seats int) int {
	h.relay++
	return (h.relay - 1) % seats
}

// RelayedBy says that a seat has brought a replica's answer.
func (h *Holder) RelayedBy(seat int) { h.relay = seat }

// Hurry asks at once, unless a request is already being repeated.
func (h *Holder) Hurry() {
	if h.tries <= 1 {
		h.Due, h.tries, h.missed = time.Time{}, 0, h.missed-h.tries
	}
}

// Asked returns when a request was made, or false if it is not this holder's.
func (h *Holder) Asked(request wire.RequestID) (time.Time, bool) {
	return time.Unix(0, request.At), request.Salt == h.salt
}

// Heard takes a grant as it comes, which may be long before its version. The witnesses can add nothing to that.
// While the lease has long to run, the version is worth waiting for, unless the update with it stays away. Otherwise the host asks again, for that or for a waiver.
func (h *Holder) Heard(now, asked time.Time) (newest bool) {
	if !asked.After(h.heard) {
		return false
	}
	h.heard, h.tries = asked, 0
	h.time(now, asked)
	again := h.last.Add(min(max(timing.MaxRetry, h.expected(now, h.lag)), h.period()))
	if asked.Sub(h.from) >= timing.Renew*3/2 {
		h.Due = again
	} else if h.settle(now, asked); asked.After(h.updated) && again.Before(h.Due) {
		h.Due, h.recall, h.regular = again, again, h.Due
	}
	return true
}

// stopMissing says that the newest grant needs no more of its update, which nothing else would repeat if it were lost.
func (h *Holder) stopMissing(asked time.Time) {
	if !asked.Before(h.heard) && !h.recall.IsZero() && h.Due.Equal(h.recall) {
		h.Due = h.regular
	}
}

// time notes how long a replica has taken to answer.
func (h *Holder) time(now, asked time.Time) {
	if asked.After(h.timed) {
		h.timed, h.took, h.waiting = asked, now.Sub(asked), time.Time{}
	}
}

// Took is how long a replica took to answer the newest request that has had an answer.
func (h *Holder) Took() time.Duration { return h.took }

// Rest takes an answer that is worth no lease, so that the host waits before it asks again.
func (h *Holder) Rest(now time.Time, pause time.Duration) {
	h.Due, h.tries, h.missed = now.Add(pause), 0, 0
}

// Proposed takes a replica's word that it has sent the host's join to the log. That may yet be lost, so the host asks again
// once it should have heard of its session. A replica that is slow to answer is given longer, so that no join is doubled for that.
func (h *Holder) Proposed(now, asked time.Time) {
	h.Rest(now, min(timing.Retry+4*now.Sub(asked), timing.Renew))
}

// Granted takes a replica's grant, once the filter holds the version that came with it. It returns the lease's end.
func (h *Holder) Granted(now, asked time.Time) time.Time {
	until := h.extend(now, asked)
	h.lag = now.Sub(asked)
	h.stopMissing(asked)
	h.serve(asked)
	return until
}

// Waived takes a grant that needs no version. It returns the lease's end.
func (h *Holder) Waived(now, asked time.Time) time.Time {
	h.waived = later(h.waived, asked)
	h.stopMissing(asked)
	return h.extend(now, asked)
}

// Updated takes the update that a replica sends after its grant. If the grant was waived, that replica can do no more for the host.
func (h *Holder) Updated(asked time.Time) {
	h.updated = later(h.updated, asked)
	h.stopMissing(asked)
	if !asked.After(h.waived) {
		h.serve(asked)
	}
}

func (h *Holder) serve(asked time.Time) {
	if asked.After(h.served) {
		h.served, h.missed = asked, h.tries
	}
}

// Vouched takes the vouch of one of a panel's seats. It returns the lease's end, if the vouch moves that.
// Vouches for different requests add up: the lease runs from the oldest request among a majority.
func (h *Holder) Vouched(now time.Time, seat, seats int, asked time.Time) (time.Time, bool) {
	if len(h.vouched) != seats {
		h.vouched = make([]time.Time, seats)
	}
	h.vouched[seat] = later(h.vouched[seat], asked)
	from := slices.SortedFunc(slices.Values(h.vouched), time.Time.Compare)[seats-rollout.Majority(seats)]
	if !from.After(h.from) {
		return time.Time{}, false
	}
	return h.extend(now, from), true
}

// NewPanel forgets the vouches of the last one.
func (h *Holder) NewPanel() {
	h.vouched = nil
	clear(h.replies)
}

// Replied takes a seat's vouch or receipt.
func (h *Holder) Replied(now time.Time, seat int, asked time.Time) {
	if asked.After(h.replies[seat].asked) {
		h.replies[seat] = reply{asked, now}
	}
}

// replyTime is how long a witness may take to reply. It is shorter than a witness gives the replicas before it vouches.
const replyTime = timing.WitnessSilence - timing.WitnessRenew

// MayHear reports whether to ask a seat for its vouch, in the attempt that Ask has just returned. A witness replies
// to every request, so a host that has had no reply would not hear a vouch either. That would only lengthen the wait for it.
func (h *Holder) MayHear(now time.Time, seat int) bool {
	return now.Sub(h.appealed) < replyTime || now.Sub(h.replies[seat].came) < timing.Late
}

// SeemsDeaf reports whether the attempt that Ask has just returned should ask for no lease at all.
func (h *Holder) SeemsDeaf(now time.Time, seats int) bool {
	if seats == 0 || h.appealed.Before(h.waiting) {
		return false
	}
	heard := 0
	for seat := range seats {
		if h.MayHear(now, seat) {
			heard++
		}
	}
	h.doubted = h.doubted || heard < rollout.Majority(seats)
	return heard < rollout.Majority(seats)
}

// Refused takes the leader's refusal, which no witness should make up for. The host asks again at once
// if the request lacked the leader's term, which it now has, or if it seemed deaf, which it is not.
// The first refusal after a cut ends the back-off. A replica that was cut off too passes it on long before it can send the update that explains it.
func (h *Holder) Refused(now, asked time.Time, newTerm bool) {
	if !asked.After(h.timed) {
		return
	}
	if now.Sub(h.timed) >= timing.Lease {
		h.Due, h.tries = now.Add(timing.Retry), 0
	}
	if h.time(now, asked); h.doubted || newTerm {
		h.doubted, h.Due = false, time.Time{}
		h.missed = max(h.missed-1, 0) // which picks the same replica again
	}
}

func (h *Holder) extend(now, from time.Time) time.Time {
	if from.After(h.from) {
		h.from, h.waiting = from, time.Time{}
		h.settle(now, from)
	}
	return from.Add(timing.Lease)
}

// settle ends the repeats of a request that was made at a time. A later one that is on its way is given the time that this one took.
func (h *Holder) settle(now, asked time.Time) {
	if !asked.After(h.settled) {
		return
	}
	// The jitter keeps hosts that started together from asking together for ever.
	jitter := time.Duration(h.rand.Int64N(int64(h.period() / 10)))
	due := later(asked.Add(h.period()), h.last.Add(h.expected(now, now.Sub(asked))))
	h.settled, h.tries, h.Due = asked, 0, due.Add(-jitter)
}

// Unserved reports whether a witness's own requests find no replica, so that it need not relay another host's.
func (h *Holder) Unserved(now time.Time) bool { return now.Sub(h.heard) > timing.WitnessSilence }

// Probe has a witness ask at once, unless it is waiting for an answer, so that Unanswered will soon tell.
func (h *Holder) Probe() {
	if h.waiting.IsZero() {
		h.Due = time.Time{}
	}
}

// Unanswered is an early sign of Unserved, which is enough for a host that cannot wait for that.
func (h *Holder) Unanswered(now time.Time) bool {
	return !h.waiting.IsZero() && now.Sub(h.waiting) >= max(timing.Retry/2, 2*h.took)
}
