package flow

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

const (
	// AnswerGrace is how long after its TTL an answer still opens flows, since programs keep addresses for longer than they are told to.
	AnswerGrace = 5 * time.Minute
	// MostAnswers is what one VM may have. An address takes one for each pattern that could cover its name, so three for api.github.com.
	MostAnswers = 1 << 14
	// ShownLength is how much of a name's end is kept, for people to read.
	ShownLength = 123
	// firstSweep is how many answers a VM has before any is looked at again.
	firstSweep = 1 << 10
)

// ErrTooManyAnswers says that a VM has MostAnswers that its rules need, none of which is over.
var ErrTooManyAnswers = errors.New("the VM has too many addresses in use under its rules' names")

// AnswerKey is an address, and a pattern that covers a name for which it was given.
type AnswerKey struct {
	Addr   policy.Addr
	Digest domain.Digest
}

// Answer is a fact on one host. It is kept whatever the rules are, so that a later rule finds the flows and the cached addresses that it covers.
type Answer struct {
	AnswerKey
	// Until is the last moment at which it opens a flow.
	Until policy.Moment
	// Name is the latest that was asked for.
	Name string
}

// Resolution is what a resolver is about to tell a VM.
type Resolution struct {
	Name  domain.Name
	Addrs []policy.Addr
	TTL   time.Duration
}

// Uses tells Answers which of them must stay. Each method may be slow.
type Uses interface {
	// Domains are the patterns that the VM's rules have.
	Domains() map[domain.Digest]bool
	// Opened has, for each outside address to which the VM has flows, when it opened the oldest.
	Opened() (map[policy.Addr]policy.Moment, error)
}

// Answers are one VM's. The zero value has none.
type Answers struct {
	held map[AnswerKey]Answer
	// swept is how many the last sweep left.
	swept int
	// Until crowdedUntil, a sweep would free too little, and only answers that rules need are taken.
	crowdedUntil time.Duration
}

// Until implements policy.Answers.
func (as *Answers) Until(a policy.Addr, d domain.Digest) policy.Moment {
	return as.held[AnswerKey{a, d}].Until
}

// All lists them in no order.
func (as *Answers) All() []Answer { return slices.Collect(maps.Values(as.held)) }

// Edit makes what Plan has returned.
func (as *Answers) Edit(put []Answer, gone []AnswerKey) {
	for _, k := range gone {
		delete(as.held, k)
	}
	if as.held == nil && len(put) > 0 {
		as.held = map[AnswerKey]Answer{}
	}
	for _, a := range put {
		as.held[a.AnswerKey] = a
	}
}

// Plan returns the edits that take in a resolution. When room is short it gives up what no rule needs, and never what a rule allows a flow by.
func (as *Answers) Plan(r Resolution, uses Uses, now time.Duration) (put []Answer, gone []AnswerKey, err error) {
	put = as.news(r, now)
	if n := len(as.held) + as.lacking(put); n > min(max(2*as.swept, firstSweep), MostAnswers) && now >= as.crowdedUntil {
		if gone, err = as.sweep(uses, put, now); err != nil {
			return nil, nil, err
		}
	}
	room := MostAnswers - len(as.held) + len(gone)
	if now < as.crowdedUntil || as.lacking(put) > room {
		needed := uses.Domains()
		put = slices.DeleteFunc(put, func(a Answer) bool { return !needed[a.Digest] })
	}
	if as.lacking(put) > room {
		return nil, gone, ErrTooManyAnswers
	}
	return put, gone, nil
}

// news leaves out the answers that last long enough already.
func (as *Answers) news(r Resolution, now time.Duration) (news []Answer) {
	until, shown := policy.MomentOf(now+r.TTL+AnswerGrace), Shown(r.Name.Text)
	for _, addr := range r.Addrs {
		covering := r.Name.Covering
		if addr.IsPrivate() { // Whoever can add a name beneath a wildcard could otherwise point it at any network that the operator has opened.
			covering = covering[:1]
		}
		for _, d := range covering {
			if as.Until(addr, d) < until {
				news = append(news, Answer{AnswerKey{addr, d}, until, shown})
			}
		}
	}
	return news
}

// Shown cuts a name to ShownLength.
func Shown(name string) string {
	const cut = "..."
	if len(name) <= ShownLength {
		return name
	}
	return cut + name[len(name)-ShownLength+len(cut):]
}

func (as *Answers) lacking(answers []Answer) (n int) {
	for _, a := range answers {
		if _, held := as.held[a.AnswerKey]; !held {
			n++
		}
	}
	return n
}

// sweep picks the answers that are over and have no flow and then, until a quarter of the room is free, those that no rule needs.
// Of those, the ones with a flow go last, since the next change may hand that flow to their name. It spares the renewed.
func (as *Answers) sweep(uses Uses, renewed []Answer, now time.Duration) (gone []AnswerKey, _ error) {
	const roomy = MostAnswers * 3 / 4
	opened, err := uses.Opened()
	if err != nil {
		return nil, err
	}
	spared := make(map[AnswerKey]bool, len(renewed))
	for _, a := range renewed {
		spared[a.AnswerKey] = true
	}
	var needless []Answer
	needed, last := uses.Domains(), policy.MomentOf(now)-1 // A packet that is being judged may have read the clock a moment ago.
	for k, a := range as.held {
		switch first, inUse := opened[k.Addr]; {
		case spared[k]:
		case a.Until < last && (!inUse || a.Until < first):
			gone = append(gone, k)
		case !needed[k.Digest]:
			needless = append(needless, a)
		}
	}
	if excess := len(as.held) - len(gone) - roomy; excess > 0 {
		hasFlow := func(a Answer) int {
			if first, inUse := opened[a.Addr]; inUse && a.Until >= first {
				return 1
			}
			return 0
		}
		slices.SortFunc(needless, func(a, b Answer) int {
			return cmp.Or(hasFlow(a)-hasFlow(b), cmp.Compare(a.Until, b.Until), cmp.Compare(a.Addr, b.Addr), slices.Compare(a.Digest[:], b.Digest[:]))
		})
		for _, a := range needless[:min(excess, len(needless))] {
			gone = append(gone, a.AnswerKey)
		}
	}
	if as.swept = len(as.held) - len(gone); as.swept > roomy {
		as.crowdedUntil = now + sweepGap
	}
	return gone, nil
}

// NoteOpened adds a record to what Uses.Opened returns.
func NoteOpened(opened map[policy.Addr]policy.Moment, c *Carried, now time.Duration) {
	if first, known := opened[c.PeerAddr]; c.Outbound && c.lives(now) && (!known || c.Opened < first) {
		opened[c.PeerAddr] = c.Opened
	}
}

// roomUses are those of a Room.
type roomUses struct {
	*Room
	table *policy.Table
	now   time.Duration
}

func (u roomUses) Domains() map[domain.Digest]bool { return u.table.DomainsOf(u.VM.Addr) }

func (u roomUses) Opened() (map[policy.Addr]policy.Moment, error) {
	opened := map[policy.Addr]policy.Moment{}
	for _, c := range u.Records(u.now, (*Carried).lives) {
		NoteOpened(opened, &c, u.now)
	}
	return opened, nil
}

// Learn lets the VM's rules match the resolution's addresses by its name.
func (r *Room) Learn(res Resolution, set *policy.Set, now time.Duration) error {
	put, gone, err := r.Answers.Plan(res, roomUses{r, set.Table(r.Tenant), now}, now)
	r.Answers.Edit(put, gone)
	return err
}

// naming is that of a flow that was opened at a moment. Most flows have none, and so share what is noted of their verdicts.
func (r *Room) naming(p *Passage, k key, opened policy.Moment) policy.Naming {
	if k.way != outbound || len(r.Answers.held) == 0 || !p.Policy.Table(r.Tenant).HasDomains() {
		return policy.Naming{}
	}
	return policy.Naming{Answers: &r.Answers, Opened: opened}
}

// opened is when the packet's flow to the outside began. A SYN begins it again, or a VM could call for ever from the port of an old connection.
func (r *Room) opened(p *Passage, k key) policy.Moment {
	if k.way != outbound {
		return 0
	}
	if rec, ok := r.records.find(k, p.Now); ok && !isSYN(&p.Header) {
		return rec.opened
	}
	return policy.MomentOf(p.Now)
}
