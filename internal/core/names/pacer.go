package names

import (
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	// questionRate is how many questions a controller shares among tenants in a second. It takes one more in each excessGap.
	questionRate, excessGap = 4000, time.Millisecond
	longestPause            = 10 * time.Minute
)

// A Pacer bounds the questions that one controller gets, however many tenants and hosts ask.
// A refusal would cost it as much as an answer. So it answers a tenant that is over its share too, and has that host queue for its next turn.
type Pacer struct {
	ration Ration

	mu       sync.Mutex
	lastTurn time.Time
}

// NewPacer returns one that any goroutine may use.
func NewPacer() *Pacer { return &Pacer{ration: Ration{PerSecond: questionRate, Assured: 1}} }

// Pause counts a question, and gives its Answer.Pause.
func (p *Pacer) Pause(now time.Time, t id.Tenant) time.Duration {
	wait := p.ration.Take(now, Asker{Tenant: t}, 1)
	if wait == 0 {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	wait = min(max(wait, p.lastTurn.Sub(now))+excessGap, longestPause)
	p.lastTurn = now.Add(wait)
	return wait
}
