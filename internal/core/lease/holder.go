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

	// Due is when to ask next. tries counts the requests since the last answer.
	Due   time.Time
	tries int
	// missed counts those since a replica's last answer. Vouches do not end the search for one.
	missed int
	// These are when the host asked for its newest lease, for its newest from a replica, and for its newest answer.
	from, granted, answered time.Time
	// began is when it first asked, and waiting when it first did since it last heard an answer, or zero.
	began, waiting time.Time
	// took is how long the first answer from a replica took, to the newest request that has had one, made at timed.
	took  time.Duration
	timed time.Time
	// vouched is, for each seat of the panel, when the host made the newest request that it vouched for.
	vouched []time.Time
	// appealed is when it first asked the witnesses, since it has been waiting. replies has each seat's latest.
	appealed time.Time
	replies  map[int]reply
	// doubted says that it has seemed deaf since the last Ungranted.
	doubted bool
}

// reply is a witness's vouch or receipt.
type reply struct{ asked, came time.Time }

// NewHolder returns one that asks at once. Answers to any other's requests mean nothing to it.
func NewHolder(rand *rand.Rand) *Holder {
	return &Holder{salt: rand.Uint64(), rand: rand, replies: map[int]reply{}}
}

// Attempt says whom to send a request to.
type Attempt struct {
	ID wire.RequestID
	// Replica counts on from the one that served the host last.
	Replica int
	// Witnesses says to ask the panel too.
	Witnesses bool
	// Overdue says that a whole renewal has brought no grant that the host could use.
	Overdue bool
	// Unanswered is the request's.
	Unanswered time.Duration
}

// Ask arms a lease that runs from now. While no answer comes, attempts try other replicas, and then the witnesses too.
func (h *Holder) Ask(now time.Time) Attempt {
	a := Attempt{ID: wire.RequestID{Salt: h.salt, At: now.UnixNano()}, Replica: h.missed, Witnesses: h.tries >= 2}
	if h.began.IsZero() {
		h.began = now
	}
	if h.waiting.IsZero() {
		h.waiting = now
	}
	if a.Witnesses && h.appealed.Before(h.waiting) {
		h.appealed = now
	}
	a.Unanswered = now.Sub(h.waiting)
	a.Overdue = now.Sub(later(h.began, h.granted)) > timing.Renew*3/2
	first := timing.Retry
	if !h.Seated && now.Sub(h.timed) < timing.Lease { // an answer from before an outage says nothing of the replicas that end it
		first = max(first, 2*h.took) // or thousands of hosts would multiply their requests just as replicas became slow
	}
	h.Due = now.Add(timing.Backoff(first, h.tries/2, timing.MaxRetry))
	h.tries, h.missed = h.tries+1, h.missed+1
	return a
}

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

// Time notes how long a replica has taken to answer.
func (h *Holder) Time(now, asked time.Time) {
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
func (h *Holder) Granted(asked time.Time) time.Time {
	until := h.extend(asked)
	if asked.After(h.granted) {
		h.granted, h.missed = asked, h.tries
	}
	return until
}

// Vouched takes the vouch of one of a panel's seats. It returns the lease's end, if the vouch moves that.
// Vouches for different requests add up: the lease runs from the oldest request among a majority.
func (h *Holder) Vouched(seat, seats int, asked time.Time) (time.Time, bool) {
	if len(h.vouched) != seats {
		h.vouched = make([]time.Time, seats)
	}
	h.vouched[seat] = later(h.vouched[seat], asked)
	from := slices.SortedFunc(slices.Values(h.vouched), time.Time.Compare)[seats-rollout.Majority(seats)]
	if !from.After(h.from) {
		return time.Time{}, false
	}
	return h.extend(from), true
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

// Ungranted takes a replica's answer that has no grant for the session. The host asks again at once
// if the request lacked the leader's term, which it now has, or if it seemed deaf, which it is not.
func (h *Holder) Ungranted(now, asked time.Time, newTerm bool) {
	if (h.doubted || newTerm) && asked.After(h.timed) {
		h.Time(now, asked)
		h.doubted, h.Due = false, time.Time{}
		h.missed = max(h.missed-1, 0) // which picks the same replica again
	}
}

func (h *Holder) extend(from time.Time) time.Time {
	if from.After(h.from) {
		h.from, h.waiting = from, time.Time{}
		h.settle(from)
	}
	return from.Add(timing.Lease)
}

// Promised takes a grant whose version a round will bring. While the lease has long to run, that is worth waiting for.
func (h *Holder) Promised(asked time.Time) {
	if asked.Sub(h.from) < timing.Late {
		h.settle(asked)
		h.missed = h.tries
	}
}

// settle ends the repeats of a request that was made at a time.
func (h *Holder) settle(asked time.Time) {
	if !asked.After(h.answered) {
		return
	}
	period := timing.Renew
	if h.Seated {
		period = timing.WitnessRenew
	}
	// The jitter keeps hosts that started together from asking together for ever.
	h.answered, h.tries, h.Due = asked, 0, asked.Add(period-time.Duration(h.rand.Int64N(int64(period/10))))
}

// Unserved reports whether a witness's own requests find no replica, so that it need not relay another host's.
func (h *Holder) Unserved(now time.Time) bool { return now.Sub(h.granted) > timing.WitnessSilence }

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
