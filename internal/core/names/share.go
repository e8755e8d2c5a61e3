package names

import (
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// An Asker is a VM, or with none its whole tenant.
type Asker struct {
	Tenant id.Tenant
	VM     id.VM
}

// shares divides something so that a tenant gets half of what the others leave, and a VM a third.
type shares struct {
	free int
	held map[Asker]int
}

func newShares(n int) shares { return shares{n, map[Asker]int{}} }

func (s *shares) hasRoom(a Asker) bool { return s.room(a) > 0 }

// room is how much the asker could yet take, one at a time.
func (s *shares) room(a Asker) int {
	room := (s.free - s.held[Asker{Tenant: a.Tenant}] + 1) / 2
	if a.VM != 0 {
		room = min(room, (s.free-2*s.held[a]+2)/3)
	}
	return max(room, 0)
}

func (s *shares) count(a Asker, by int) {
	s.held[a] += by
	if s.held[a] == 0 {
		delete(s.held, a)
	}
	if a.VM == 0 {
		s.free -= by
	} else {
		s.count(Asker{Tenant: a.Tenant}, by)
	}
}

// Places are shared, and given back. Any goroutine may use them.
type Places struct {
	mu sync.Mutex
	shares
}

// NewPlaces returns so many.
func NewPlaces(n int) *Places { return &Places{shares: newShares(n)} }

// Take reports false if the asker has its share.
func (p *Places) Take(a Asker) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	may := p.hasRoom(a)
	if may {
		p.count(a, +1)
	}
	return may
}

// Give returns one.
func (p *Places) Give(a Asker) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.count(a, -1)
}

// A Ration is work that is shared anew each second. Any goroutine may use it.
type Ration struct {
	// Each tenant gets Assured, even if the others have left nothing of PerSecond.
	PerSecond, Assured int

	mu   sync.Mutex
	ends time.Time
	shares
	// owed is the work that each asker has had beyond its share. It comes out of its own next shares, and never out of the others'.
	owed map[Asker]int
}

// Take returns zero, or if the asker has had its share, how long it must wait for the next.
func (r *Ration) Take(now time.Time, a Asker, work int) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.renew(now)
	if !r.hasRoom(a) && r.held[Asker{Tenant: a.Tenant}] >= r.Assured {
		return r.ends.Sub(now)
	}
	r.charge(a, work)
	return 0
}

// Charge follows a Take whose work has turned out to be more.
func (r *Ration) Charge(now time.Time, a Asker, work int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.renew(now)
	r.charge(a, work)
}

func (r *Ration) charge(a Asker, work int) {
	paid := min(work, max(r.room(a), r.Assured-r.held[Asker{Tenant: a.Tenant}]))
	r.count(a, paid)
	if paid < work {
		r.owed[a] += work - paid
	}
}

func (r *Ration) renew(now time.Time) {
	if now.Before(r.ends) {
		return
	}
	owed := r.owed
	r.ends, r.shares, r.owed = now.Add(time.Second), newShares(r.PerSecond), map[Asker]int{}
	for debtor, work := range owed {
		r.charge(debtor, work)
	}
}
