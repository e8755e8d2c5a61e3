package state

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Lists are in the order of names, or of ids where they say so. A cursor is the
// key of the last item returned, so objects that come and go shift no page.
// The empty cursor starts a list. For objects that can be renamed, see pageByName.

// HostVMs lists the VMs on a host, by id.
func (s *State) HostVMs(target id.Host, cursor string, limit int) Page[*VM] {
	h := s.hosts.Get(target)
	if h == nil {
		return Page[*VM]{}
	}
	return s.pageOfVMs(&h.vms, cursor, limit)
}

// Token returns a token by id, or nil.
func (s *fleet) Token(target TokenID) *Token { return s.tokens.Get(target) }

// Tokens lists a tenant's tokens by id or, for id.Fleet, the operator and join tokens.
func (s *fleet) Tokens(owner id.Tenant, cursor string, limit int) Page[*Token] {
	tokens := s.tokensOf.Get(owner)
	after, _ := id.ParseAPIToken(cursor)
	return page(&tokens, after, limit, TokenID.String, func(_ TokenID, t *Token) (*Token, bool) { return t, true })
}

// Counts sizes up the state, at a cost that does not grow with it.
func (s *State) Counts() Counts {
	c := Counts{
		Tenants: s.tenants.Len(), VMs: s.vms.Len(), Groups: s.groups.Len(), Rules: s.ruleCount, Hosts: s.hosts.Len(),
		AddressesFree: len(s.addresses.freed), VMsAtFlowLimit: s.troubles.atFlowLimit,
		SlowHosts: s.slowHosts.Len(), VMsCrashed: s.troubles.crashed, VMsFailed: s.troubles.down.Len() - s.troubles.crashed,
	}
	for _, p := range s.addresses.pools {
		if !p.Floating {
			c.Addresses += p.Size()
			c.AddressesFree += p.Size() - p.Issued
		}
	}
	c.AddressesWaiting = c.Addresses - c.AddressesFree - c.VMs
	return c
}

func (s *tenancy) pageOfVMs(set *cow.Sorted[id.VM, struct{}], cursor string, limit int) Page[*VM] {
	after, _ := id.ParseVM(cursor)
	return page(set, after, limit, id.VM.String, func(v id.VM, _ struct{}) (*VM, bool) { return s.FindVM(v), true })
}

// mostPassedOver ends a page early, even an empty one, so that a list which few objects match costs no more than any other.
const mostPassedOver = 10_000

func page[K cmp.Ordered, V, T any](index *cow.Sorted[K, V], after K, limit int, cursor func(K) string, item func(K, V) (T, bool)) Page[T] {
	var p Page[T]
	var last K
	passedOver := 0
	for key, value := range index.From(after) {
		next, wanted := item(key, value)
		if key == after {
			continue
		}
		if !wanted {
			passedOver++
			if passedOver == mostPassedOver {
				p.Next = cursor(key)
				break
			}
			continue
		}
		if len(p.Items) >= max(limit, 1) {
			p.Next = cursor(last)
			break
		}
		p.Items, last = append(p.Items, next), key
	}
	return p
}

// byKey lists the records of a map in the order of their keys.
func byKey[K cmp.Ordered, V any](m *cow.Map[K, V]) []V {
	type entry struct {
		key    K
		record V
	}
	entries := make([]entry, 0, m.Len())
	for key, record := range m.All() {
		entries = append(entries, entry{key, record})
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.key, b.key) })
	records := make([]V, len(entries))
	for i := range entries {
		records[i] = entries[i].record
	}
	return records
}
