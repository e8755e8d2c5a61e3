package view

import "github.com/palisade-cloud/palisade/internal/core/id"

// Names remembers the names of groups while one answer is made, since a page names a few of them many times.
type Names struct {
	find  func(id.Tenant, id.Group) string
	known [32]struct {
		group id.Group
		name  string
	}
}

// NewNames returns one that has yet to look anything up.
func NewNames(find func(id.Tenant, id.Group) string) Names { return Names{find: find} }

// Of takes a tenant only to pass it on, since no two tenants' groups have the same id.
func (n *Names) Of(t id.Tenant, g id.Group) string {
	if g == 0 {
		return ""
	}
	slot := &n.known[int(g)%len(n.known)]
	if slot.group != g {
		slot.group, slot.name = g, n.find(t, g)
	}
	return slot.name
}
