package admission

import (
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Budget bounds what open requests hold, which is memory and little else. It is
// far larger than a Gate, because a change that waits out a dead host's lease
// costs no work.
type Budget struct {
	total, perTenant int

	mu   sync.Mutex
	used int
	held map[id.Tenant]int
}

// NewBudget returns a budget of total units, of which one tenant may hold perTenant.
func NewBudget(total, perTenant int) *Budget {
	return &Budget{total: total, perTenant: perTenant, held: map[id.Tenant]int{}}
}

// Take reports whether the units were free. If so, the caller must Return them.
// As the budget runs out, so does what one tenant may hold: a few heavy tenants
// cannot take the last of it from the light ones.
func (b *Budget) Take(who id.Tenant, units int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.held[who]+units > min(b.perTenant, b.total-b.used) {
		return false
	}
	b.used += units
	b.held[who] += units
	return true
}

// Return gives back units that Take granted.
func (b *Budget) Return(who id.Tenant, units int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used -= units
	if b.held[who] -= units; b.held[who] == 0 {
		delete(b.held, who)
	}
}
