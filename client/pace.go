package client

import (
	"context"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// PaceHeader comes with any answer while a tenant is near its budget of a controller's time. It says how many microseconds
// apart the token's requests to that controller must be. Reads, revocations and other writes each have a pace of their own.
const PaceHeader = "Palisade-Pace-Us"

const (
	// paceLife is how long a pace holds after it was last given.
	paceLife = 2 * time.Second
	// A call waits for up to paceWait for its place, and is otherwise refused. A caller that has been quiet may be paceLead ahead, or two calls.
	paceWait, paceLead = 40 * time.Millisecond, 100 * time.Millisecond
)

// paces keep a client within its budgets. To refuse a read costs a controller most of what it costs to serve it, so only the client can do it cheaply.
type paces struct {
	began time.Time
	until atomic.Int64 // when the last ends, as a time.Duration since began

	mu      sync.Mutex
	current map[paceKey]*pace
	sweptAt time.Time
}

type paceKey struct {
	token, tenant  string
	reads, revokes bool
	at             *endpoint
}

type pace struct {
	gap         time.Duration
	next, until time.Time
}

// paceKey is false for a call that is always sent: a quarantine, a wait for a change that has been made, or one that may have been applied.
func (r *call) paceKey(authorization []string, at *endpoint) (paceKey, bool) {
	if authorization == nil || r.inDoubt || r.method == http.MethodGet && r.follow != "" || r.quarantines() {
		return paceKey{}, false
	}
	key := paceKey{token: authorization[0], reads: r.key == "", revokes: r.urgent(), at: at}
	if rest, ok := strings.CutPrefix(r.path, "/v1/tenants/"); ok {
		key.tenant = rest[:strings.IndexAny(rest+"/", "/?")]
	}
	return key, true
}

// note takes an answer's header.
func (p *paces) note(r *call, authorization []string, from *endpoint, header http.Header) {
	if header[PaceHeader] == nil {
		return
	}
	micros, err := strconv.ParseUint(header.Get(PaceHeader), 10, 32)
	key, ok := r.paceKey(authorization, from)
	if err != nil || !ok {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now, gap := time.Now(), min(time.Duration(micros)*time.Microsecond, paceLife)
	if now.Sub(p.sweptAt) > paceLife {
		live := map[paceKey]*pace{}
		maps.DeleteFunc(p.current, func(_ paceKey, old *pace) bool { return now.After(old.until) })
		maps.Copy(live, p.current)
		p.current, p.sweptAt = live, now
	}
	if p.current[key] == nil {
		p.current[key] = &pace{next: now}
	}
	known := p.current[key]
	known.gap, known.until = gap, now.Add(paceLife+gap)
	p.until.Store(int64(now.Add(2 * paceLife).Sub(p.began)))
}

// take returns how long a call must wait before it goes to an endpoint. It has then taken its place, unless that is over paceWait.
func (p *paces) take(r *call, authorization []string, to *endpoint) time.Duration {
	now := time.Now()
	if now.Sub(p.began) >= time.Duration(p.until.Load()) {
		return 0
	}
	key, ok := r.paceKey(authorization, to)
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.current[key]
	if !ok || known == nil || now.After(known.until) {
		return 0
	}
	wait := max(known.next.Sub(now), -max(paceLead, 2*known.gap))
	if wait <= paceWait {
		known.next = now.Add(wait + known.gap)
	}
	return max(wait, 0)
}

// keepPace returns the endpoint to which a call may now go, which is the given one if that has room, or else the refusal that it would get.
func (c *Client) keepPace(ctx context.Context, r *call, to *endpoint) (*endpoint, *Error) {
	wait := c.paces.take(r, c.authorization, to)
	for _, other := range c.endpoints {
		if wait > paceWait && other != to && other.standing.Load() == working {
			if theirs := c.paces.take(r, c.authorization, other); theirs <= paceWait {
				to, wait = other, theirs
			}
		}
	}
	if wait > paceWait {
		return to, &Error{
			Status: http.StatusTooManyRequests, Code: CodeOverloaded, RetryAfter: time.Second,
			Message: "the controllers are short of time, and this request is past your share, so it was not sent: send fewer, and retry in a second",
		}
	}
	if wait > 0 {
		sleep(ctx, wait) // if ctx ends, the attempt says so
	}
	return to, nil
}

// retries bounds a token's retries after a 429 by its answers, so that they fall as more is refused.
type retries struct {
	// backingOff counts the calls that wait out a 429.
	backingOff atomic.Int32

	mu sync.Mutex
	// owed is the retries that were sent, less two for each that was served and one for each retryGap until at.
	owed float64
	at   time.Time
}

const retryGap, retryBurst = 50 * time.Millisecond, 100

// take reports whether a retry may be sent.
func (r *retries) take() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	r.owed, r.at = max(r.owed-float64(now.Sub(r.at))/float64(retryGap), 0), now
	if r.owed >= retryBurst {
		return false
	}
	r.owed++
	return true
}

// served follows a retry that was not refused.
func (r *retries) served() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owed -= 2
}
