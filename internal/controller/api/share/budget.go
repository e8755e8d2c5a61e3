// Package share divides what a controller's clients hold for a while: memory, connections and slots.
package share

import (
	"math"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/slim"
)

// Holder is one of a tenant's tokens. Clients with no valid token count as one tenant, with a token for each address.
type Holder struct {
	Tenant id.Tenant
	Token  uint64
}

const strangers id.Tenant = math.MaxUint32

// Stranger is the holder for a client at host:port that has shown no valid token.
func Stranger(remote string) Holder {
	from, _ := netip.ParseAddrPort(remote)
	h := Holder{Tenant: strangers}
	for _, b := range from.Addr().AsSlice() {
		h.Token = h.Token*257 + uint64(b)
	}
	return h
}

// Budget is an amount of which no tenant may hold more than is left free, and no token more than its
// tenant may still take. So a lone token gets a third and a lone tenant half, and however many are
// greedy, there is room for one that is not.
type Budget struct {
	total int
	// beside is what clients hold before they can be charged for it.
	beside atomic.Int64

	mu      sync.Mutex
	used    int
	tenants map[id.Tenant]int
	tokens  map[Holder]int

	mostTenants, mostTokens int
}

// NewBudget returns a budget that is all free.
func NewBudget(total int) *Budget {
	return &Budget{total: total, tenants: map[id.Tenant]int{}, tokens: map[Holder]int{}}
}

// Take reports whether n is within the holder's share. If so, the caller must Return it.
func (b *Budget) Take(who Holder, n int) bool { return b.take(who, n, b.total) }

// Overdraw is Take with half as much again, for what is too late to refuse.
func (b *Budget) Overdraw(who Holder, n int) bool { return b.take(who, n, b.total+b.total/2) }

func (b *Budget) take(who Holder, n, total int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	tenant, token := b.tenants[who.Tenant]+n, b.tokens[who]+n
	if token > total-(b.used+n)-tenant {
		return false
	}
	b.used, b.tenants[who.Tenant], b.tokens[who] = b.used+n, tenant, token
	return true
}

// Return gives back what was taken.
func (b *Budget) Return(who Holder, n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used -= n
	reduce(b.tenants, who.Tenant, n)
	reduce(b.tokens, who, n)
	b.tenants, b.tokens = slim.Map(b.tenants, &b.mostTenants), slim.Map(b.tokens, &b.mostTokens)
}

// NoteBeside adds to what clients hold outside the budget, or takes from it.
func (b *Budget) NoteBeside(n int) { b.beside.Add(int64(n)) }

// Held is Used, and what has been noted beside it.
func (b *Budget) Held() int { return b.Used() + int(b.beside.Load()) }

// Used is how much is held in all.
func (b *Budget) Used() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

func reduce[K comparable](held map[K]int, key K, n int) {
	if left := held[key] - n; left > 0 {
		held[key] = left
	} else {
		delete(held, key)
	}
}
