// Package meter gives each tenant one budget of a controller's time, while that is short. docs/design/admission.md has the design.
//
// Use and budgets are in cores: seconds of work for each second. The package has no clock of its own.
package meter

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

const (
	// Request is about what the least request costs.
	Request = 150 * time.Microsecond
	// Refusal is what one costs that is refused, among many.
	Refusal = Request / 2

	// memory is how long use takes to fade to 1/e.
	memory = timing.Turn
	// slack lets a tenant make a few requests in a row, however low the budget.
	slack = float64(4*Request) / float64(memory)
	// mostOwed is how many budgets of use are remembered, so that nobody is shut out for over a second.
	mostOwed = 3
	// heeded is how long a pace takes to reach a client, and to slow what arrives from it.
	heeded     = timing.Retry / 2
	longestGap = 2 * memory
	// In an overload, ever lighter tenants are refused as the queue of reads grows from shedFrom to shedAll. One that is quiet, or has half an equal part, is spared
	// unless so many tenants wait that even it would be late.
	shedFrom, shedAll = 3 * standing / 2, 7 * standing / 2
	quiet             = float64(Request/4) / float64(memory)

	// Processors are short once input waits for shortWait on average. They are taken to stay so for shortFor, since the budget itself ends the waits.
	shortWait, shortFor = 500 * time.Microsecond, 10 * time.Second
	// While they are, and another tenant writes, a tenant is served with one part in servedParts of them, and may waste one in wastedParts.
	servedParts, wastedParts = 4, 16
	// longestPause is under the client's AttemptTimeout.
	longestPause = 1500 * time.Millisecond
)

// Config sets up a Meter. Its functions must not block.
type Config struct {
	Processors int
	// RunQueue is how long input has lately waited for a processor.
	RunQueue func() time.Duration
	// Reads, if set, is how long the reads that have been admitted will take, and how long one for each of their tenants will.
	Reads func() (all, round time.Duration)
	// Backlog reports that writes have piled up in an outage, which is no overload.
	Backlog func() bool
}

// Kind parts requests, so that a flood of one kind is cut down before another is.
type Kind uint8

// Revocations also have a budget of their own while processors are short, so that a tenant can revoke whatever else it floods with.
const (
	Read Kind = iota
	Write
	Revocation
	kinds
)

// Payer is whom time is charged to.
type Payer struct {
	share.Holder
	Kind Kind
}

// Meter is safe for concurrent use.
type Meter struct {
	cfg Config

	mu         sync.Mutex
	lanes      [kinds]lane
	wasted     recent[share.Holder, time.Time] // when each one's waste is paid for
	reviewedAt time.Time
	forgotAt   time.Time
	shortUntil time.Time
	// writers are the last two tenants that wrote, the later first.
	writers [2]writer
}

type writer struct {
	tenant id.Tenant
	at     time.Time
}

type lane struct {
	governor
	overloaded atomic.Bool
	tenants    recent[id.Tenant, account]
	tokens     recent[share.Holder, account]
}

// account has sums that fade. light is the part of a tenant's use that its quiet tokens made while it was over its budget.
type account struct {
	use, requests, light float64
	at                   time.Time
	// A tenant has been told its pace from firstTold to lastTold.
	firstTold, lastTold time.Time
	counted             time.Time // in the census that began then
}

func (a *account) fade(now time.Time) *account {
	if passed := now.Sub(a.at); passed > 0 {
		left := math.Exp(-float64(passed) / float64(memory))
		a.use, a.requests, a.light, a.at = a.use*left, a.requests*left, a.light*left, now
	}
	return a
}

// New returns a meter on which nothing is short.
func New(cfg Config) *Meter { return &Meter{cfg: cfg} }

// Verdict is the answer to a request.
type Verdict struct {
	Refused bool
	// Gap, unless zero, is how far apart the payer's requests must be to stay within its budget.
	Gap time.Duration
}

// Admit charges for a request that has lain unread for some time, unless its payer has used up its budget.
func (m *Meter) Admit(now time.Time, p Payer, cost, unread time.Duration) Verdict {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.review(now)
	v, l := m.judge(now, p, cost, unread), &m.lanes[p.Kind]
	if !v.Refused {
		m.charge(now, p, cost, 1)
		l.noteServed(now, unread, &l.tenants.get(p.Tenant).counted)
	}
	return v
}

// Overloaded reports, with no lock, whether requests of a kind come faster than they are served.
func (m *Meter) Overloaded(k Kind) bool { return m.lanes[k].overloaded.Load() }

// Screen is Admit for a request that will be put to Admit unless it is refused now.
func (m *Meter) Screen(now time.Time, p Payer, unread time.Duration) Verdict {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.review(now)
	return m.judge(now, p, 0, unread)
}

// Judge is Admit for a request that has been charged for, and has since waited while its payer's others ran.
func (m *Meter) Judge(now time.Time, p Payer) Verdict {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.judge(now, p, Request, 0)
}

// Charge adds work that an admitted request has turned out to need.
func (m *Meter) Charge(now time.Time, p Payer, cost time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.charge(now, p, cost, 0)
}

// NoteWrite says that a tenant has made a change, which another's flood could delay.
func (m *Meter) NoteWrite(now time.Time, tenant id.Tenant) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.writers[0].tenant != tenant {
		m.writers[1] = m.writers[0]
	}
	m.writers[0] = writer{tenant, now}
}

// Waste charges for what served no request, such as refusals and handshakes. It returns for how long the connection that brought it should not be read.
func (m *Meter) Waste(now time.Time, who share.Holder, cost time.Duration) (pause time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.review(now)
	if !m.contested(now, who.Tenant) {
		return 0
	}
	paidAt := m.wasted.get(who)
	pause = min(max(paidAt.Sub(now), -timing.Retry)+cost*wastedParts/time.Duration(m.cfg.Processors), longestPause)
	*paidAt = now.Add(pause)
	return max(pause, 0)
}

// contested reports whether a tenant's use of the processors may delay another's changes.
func (m *Meter) contested(now time.Time, tenant id.Tenant) bool {
	other := m.writers[0]
	if other.tenant == tenant {
		other = m.writers[1]
	}
	return now.Before(m.shortUntil) && now.Sub(other.at) < shortFor
}

func (m *Meter) budget(now time.Time, p Payer) float64 {
	budget := m.lanes[p.Kind].budget()
	if !m.contested(now, p.Tenant) {
		return budget
	}
	whole := float64(m.cfg.Processors) / servedParts
	left := whole
	if p.Kind != Revocation {
		left -= m.lanes[Read+Write-p.Kind].tenants.get(p.Tenant).fade(now).use
	}
	return min(budget, max(left, whole/4))
}

func (m *Meter) judge(now time.Time, p Payer, cost, unread time.Duration) Verdict {
	l, budget := &m.lanes[p.Kind], m.budget(now, p)
	if math.IsInf(budget, 1) {
		return Verdict{}
	}
	tenant, token := l.tenants.get(p.Tenant).fade(now), l.tokens.get(p.Holder).fade(now)
	if tenant.use >= budget/2 {
		l.nearAt = now
	} else if l.fair == 0 { // in an overload all are told, since they may be far over by their next answer
		return Verdict{}
	}
	if now.Sub(tenant.lastTold) > memory+unread {
		tenant.firstTold = now
	}
	tenant.lastTold = now
	// What was sent before the pace was known is served, since to refuse it would save little, and come late. Nor does anybody owe for it.
	if now.Add(-unread).Before(tenant.firstTold.Add(heeded)) {
		tenant.limit(budget)
		token.limit(budget)
	}
	over := tenant.use / (1.25*budget + slack)
	// A runaway token must not shut out the one that would revoke it.
	if token.use < tenant.use/16 && tenant.light < budget/4+slack {
		tenant.light += cores(cost)
		over = 0
	}
	each := (token.use + cores(max(cost, Request))) / (token.requests + 1)
	gap := time.Duration(each / budget * max(over*over, 1) * float64(memory)) // several clients may each keep to the pace
	// Clients that heed no pace must not turn all the controller's work into refusals, unless service has a queue to work on. Their connections are paused for what they waste.
	queued, round := m.queued(p.Kind)
	mayRefuse := l.refused <= l.served || queued > standing
	refused := over > 1.2 && (budget < l.budget() || mayRefuse)
	// A budget takes a while to follow the load, and says little of tenants that send a request a second. This bounds the delay meanwhile.
	// What lies unread is left there, since to refuse it would take the time that service needs.
	if l.fair > 0 && !refused && queued > shedFrom {
		room := 1 - float64(queued-shedFrom)/float64(shedAll-shedFrom)
		if refused = round > shedAll || over > max(1.2*room, 0) && tenant.use > max(l.equalPart()/2, quiet); refused {
			l.shed++
		}
	}
	if refused {
		l.refused++
	}
	return Verdict{Refused: refused, Gap: min(gap, longestGap)}
}

// queued leaves writes out, since the scheduler bounds their queue.
func (m *Meter) queued(k Kind) (all, round time.Duration) {
	if k != Read || m.cfg.Reads == nil {
		return 0, 0
	}
	return m.cfg.Reads()
}

// cores is what some work adds to a sum that fades.
func cores(cost time.Duration) float64 { return float64(cost) / float64(memory) }

func (m *Meter) charge(now time.Time, p Payer, cost time.Duration, requests float64) {
	l, most := &m.lanes[p.Kind], mostOwed*(m.budget(now, p)+slack)
	l.spent += cost
	for _, a := range [...]*account{l.tenants.get(p.Tenant), l.tokens.get(p.Holder)} {
		a.fade(now)
		a.use, a.requests = a.use+cores(cost), a.requests+requests
		a.limit(most)
	}
}

// limit forgives use, and keeps what a request costs on average.
func (a *account) limit(most float64) {
	if a.use > most {
		a.use, a.requests = most, a.requests*most/a.use
	}
}

func (m *Meter) review(now time.Time) {
	passed := now.Sub(m.reviewedAt)
	if passed < reviewGap {
		return
	}
	m.reviewedAt = now
	if m.cfg.RunQueue() > shortWait {
		m.shortUntil = now.Add(shortFor)
	}
	forget := now.Sub(m.forgotAt) > 5*memory
	if forget {
		m.forgotAt = now
		m.wasted.age()
	}
	for i := range m.lanes {
		l := &m.lanes[i]
		queued, _ := m.queued(Kind(i))
		if l.review(now, min(passed, timing.Recovery), queued) && (Kind(i) == Read || !m.cfg.Backlog()) {
			l.divide(now)
		}
		l.overloaded.Store(l.fair > 0)
		if forget {
			l.tenants.age()
			l.tokens.age()
		}
	}
}

// divide sets the first budget of an overload.
func (l *lane) divide(now time.Time) {
	var uses []float64
	for a := range l.tenants.all {
		uses = append(uses, a.fade(now).use)
	}
	l.begin(now, uses)
}

// recent is a map that forgets what is not used between two calls of age, and gives that memory back.
type recent[K comparable, V any] struct{ newer, older map[K]*V }

func (r *recent[K, V]) get(key K) *V {
	v := r.newer[key]
	if v != nil {
		return v
	}
	if v = r.older[key]; v == nil {
		v = new(V)
	}
	if r.newer == nil {
		r.newer = map[K]*V{}
	}
	delete(r.older, key)
	r.newer[key] = v
	return v
}

func (r *recent[K, V]) age() { r.newer, r.older = nil, r.newer }

func (r *recent[K, V]) all(yield func(*V) bool) {
	for _, half := range [...]map[K]*V{r.newer, r.older} {
		for _, v := range half {
			if !yield(v) {
				return
			}
		}
	}
}
