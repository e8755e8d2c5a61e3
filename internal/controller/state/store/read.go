package store

import (
	"cmp"
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Lists are in the order of names, or of ids where they say so. A cursor is the
// key of the last item returned, so objects that come and go shift no page.
// The empty cursor starts a list. For objects that can be renamed, see pageByName.

// HostVMs lists the VMs on a host, by id.
func (s *View) HostVMs(target id.Host, cursor string, limit int) model.Page[*model.VM] {
	h := s.hosts.Get(target)
	if h == nil {
		return model.Page[*model.VM]{}
	}
	return pageOfVMs(VMSet{pages: h.residents}, s.FindVM, cursor, limit)
}

// Token returns a token by id, or nil.
func (s *View) Token(target model.TokenID) *model.Token { return s.tokens.Get(target) }

// Tokens lists a tenant's tokens by id or, for id.Fleet, the operator and join tokens.
func (s *View) Tokens(owner id.Tenant, cursor string, limit int) model.Page[*model.Token] {
	after, _ := id.ParseAPIToken(cursor)
	return page(tokensOf{s, owner}, after, limit, model.TokenID.String, func(_ model.TokenID, t *model.Token) (*model.Token, bool) { return t, true })
}

// Counts sizes up the state, at a cost that does not grow with it.
func (s *View) Counts() model.Counts {
	c := model.Counts{
		Tenants: s.tenants.Len(), VMs: s.vmCount, RangedVMs: s.rangedCount, Groups: s.groupCount, Rules: s.ruleCount, Hosts: s.hosts.Len(),
		AddressesFree: len(s.settings.Freed), VMsAtFlowLimit: s.troubles.atFlowLimit,
		SlowHosts: s.slowHosts.Len(), VMsCrashed: s.troubles.crashed, VMsFailed: s.troubles.downCount - s.troubles.crashed,
	}
	for _, p := range s.settings.Pools {
		if !p.Floating {
			c.Addresses += p.Size()
			c.AddressesFree += p.Size() - p.Issued
		}
	}
	c.AddressesWaiting = c.Addresses - c.AddressesFree - c.VMs + c.RangedVMs
	return c
}

func pageOfVMs(set VMSet, find func(id.VM) *model.VM, cursor string, limit int) model.Page[*model.VM] {
	after, _ := id.ParseVM(cursor)
	return page(set, after, limit, id.VM.String, func(v id.VM, _ struct{}) (*model.VM, bool) { return find(v), true })
}

// mostPassedOver ends a page early, even an empty one, so that a list which few objects match costs no more than any other.
const mostPassedOver = 10_000

// ordered is an index that a page can be read from.
type ordered[K, V any] interface {
	From(K) iter.Seq2[K, V]
}

func page[K cmp.Ordered, V, T any](index ordered[K, V], after K, limit int, cursor func(K) string, item func(K, V) (T, bool)) model.Page[T] {
	var p model.Page[T]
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
