package lease

import (
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Book is where one term's leader notes the leases that it grants. It is safe for concurrent use, so that no grant waits for
// the Leader's other work, or for the commands that have yet to be applied.
//
// A grant therefore rests on a ledger that may lack committed commands. That is safe for three reasons:
//
//   - The book opens only once the ledger has all that earlier leaders logged. So any wait that is over was this Leader's.
//   - This Leader waits only for sessions that the ledger shows as fenced, and reads the notes after it has seen that.
//     A request is judged and noted under one lock, so it is either refused or waited for.
//   - A barrier counts from when this Leader saw its version, and every later grant names that version or is noted as waived.
//
// A session that joined after the book opened can have had no grant but those in it. Until it has one, the Leader excuses it from
// barriers, up to a version that it saw before it read the notes. The first grant names no older one, and a first lease needs its version.
type Book struct {
	term    uint64
	elected time.Time

	mu    sync.Mutex
	pages []page // by slot
	notes []note // since the Leader last read them
	// newest is when the latest request came, and read when the read began that has last completed.
	newest, read time.Time
	// opened is no older than any version that an earlier leader logged. It is id.Forever until the book opens.
	opened id.Version
	// The rest is as of the Leader's last review.
	reviewed time.Time
	// prompt is the Leader's, and massFault says that many hosts have lately been late.
	prompt, massFault bool
	// overdue is the newest version that a host has had to acknowledge for timing.Shed.
	overdue id.Version
}

// page is what the book knows of one host.
type page struct {
	// asked is that of the newest request that was noted, which was session's.
	session id.Session
	asked   int64
	// condemned is zero, or a session whose fence the Leader has proposed.
	condemned id.Session
	// owed is the oldest version that a barrier waits for from the host, or zero.
	owed id.Version
}

type note struct {
	Renewal
	came   time.Time
	waived bool
}

// Renewal is what the leader needs of a wire.Request.
type Renewal struct {
	_       struct{} `cbor:",toarray"`
	Host    id.Host
	Token   id.Token
	Session id.Session
	// Asked is on the host's clock.
	Asked      int64
	Unanswered time.Duration
	RoundTrip  time.Duration
	Term       uint64
	Behind     bool
}

// Term is the one that the book is for.
func (b *Book) Term() uint64 { return b.term }

// CaughtUp says that the ledger, which is at a version, has all that was committed at a time in the book's term. The first call opens the book.
func (b *Book) CaughtUp(to time.Time, version id.Version) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.read, b.opened = later(b.read, to), min(b.opened, version)
}

// lag is about how far the ledger is behind the log.
func (b *Book) lag() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.newest.Sub(b.read)
}

// Grant judges requests that came at a time, by the newest ledger. It returns that ledger, whose version the grants need, or nil
// if the book is not open. No grant may leave until a quorum has confirmed, after this call, that the book's term lasts.
func (b *Book) Grant(came time.Time, newest func() *rollout.Ledger, requests []Renewal) (*rollout.Ledger, []wire.Verdict) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.read.IsZero() {
		return nil, nil
	}
	b.newest = later(b.newest, came)
	ledger, verdicts := newest(), make([]wire.Verdict, len(requests))
	for i := range requests {
		r := &requests[i]
		if h := ledger.Host(r.Host); h != nil {
			if live := h.Live(); live != nil && live.ID == r.Session && live.Token == r.Token {
				verdicts[i] = b.judge(came, b.page(h.Slot()), r)
			}
		}
	}
	return ledger, verdicts
}

func (b *Book) page(slot int32) *page {
	b.pages = rollout.Grown(b.pages, slot)
	return &b.pages[slot]
}

// judge takes a request of a live session.
func (b *Book) judge(came time.Time, p *page, r *Renewal) wire.Verdict {
	if p.condemned == r.Session {
		return wire.Verdict{}
	}
	v := wire.Verdict{Session: r.Session}
	if b.prompt && p.owed != 0 && p.owed <= b.overdue {
		v.Overdue = b.overdue
	}
	// A request no newer than one already noted gives no later lease, so a replay adds to no wait.
	if p.session == r.Session && r.Asked <= p.asked {
		return v
	}
	// The network may have kept it since before the election, and its host may have fallen silent since.
	if r.Term != b.term && came.Sub(b.elected) > firstHeard {
		return wire.Verdict{}
	}
	v.Waived = b.waives(came, p, r)
	p.session, p.asked = r.Session, r.Asked
	b.notes = append(b.notes, note{*r, came, v.Waived})
	return v
}

// firstHeard is how soon a new leader hears a host that is asking. Until then, a request need not repeat its term.
const firstHeard = timing.Renew * 3 / 2

// waives reports whether a host may keep its lease while it catches up. One that is on its way to a fence may not: that would add a lease to the wait.
// Nor may one that may have gone deaf.
func (b *Book) waives(came time.Time, p *page, r *Renewal) bool {
	patient := !b.prompt || came.Sub(b.reviewed) > timing.WitnessSilence
	return r.Behind && (patient || p.owed == 0) || b.massFault && r.Unanswered == 0
}

// collect brings the tracker's views up to the notes, and excuses the sessions that have none. It must follow the tracker's sight of a fence, and come before the wait is judged.
func (l *Leader) collect() {
	b := l.book
	b.mu.Lock()
	notes, opened := b.notes, b.opened
	b.notes = nil
	b.mu.Unlock()

	notes, l.early = append(l.early, notes...), nil
	for i := range notes {
		n := &notes[i]
		if n.Session.Joined() > l.tracker.Version() {
			l.early = append(l.early, *n)
		} else if slot, ok := l.tracker.SlotOf(n.Host); ok {
			l.take(slot, n)
		}
	}
	l.tracker.Excuse(opened)
}

func (l *Leader) take(slot int32, n *note) {
	views := l.tracker.Sessions(slot)
	for i := range views {
		v := &views[i]
		if v.ID != n.Session {
			continue
		}
		v.Granted, v.Asked, v.RoundTrip = later(v.Granted, n.came), n.Asked, n.RoundTrip
		if n.waived {
			v.Waived = later(v.Waived, n.came)
		}
		l.readings.add(n.came, v.Token, n.Asked) // any host may be given a seat
		l.answered = rollout.Grown(l.answered, slot)
		l.answered[slot] = n.came.Add(-n.Unanswered)
	}
}

// instruct tells the book who holds a barrier, and whose fence is about to be proposed.
func (l *Leader) instruct(now time.Time, fences []rollout.SessionRef) {
	b := l.book
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reviewed, b.overdue = now, l.tracker.VersionAt(now.Add(-timing.Shed))
	b.prompt, b.massFault = l.prompt(now), now.Sub(l.massFault) < timing.Renew
	for slot := range int32(l.ledger.Slots()) {
		p := b.page(slot)
		if p.owed = l.tracker.Owes(slot); p.owed == id.Forever {
			p.owed = 0
		}
	}
	for _, ref := range fences {
		slot, _ := l.tracker.SlotOf(ref.Host)
		b.page(slot).condemned = ref.Session
	}
}

// reprieve undoes the condemnations, since their fences may not be on their way after all.
func (b *Book) reprieve() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.pages {
		b.pages[i].condemned = 0
	}
}
