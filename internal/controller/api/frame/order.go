package frame

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Ordered is the input of the lists that can be sorted for people.
type Ordered struct {
	Order string `query:"order" enum:"natural" doc:"natural sorts by name, with web-2 before web-10. A page then takes longer in a long list, and an item that is renamed between two pages may be on both or on neither."`
}

// OrderedList is the input of such a list if it takes nothing else.
type OrderedList struct {
	Paged
	Ordered
}

// lists are those that the state has in both orders.
type lists interface {
	Tenants(cursor string, limit int) model.Page[model.Tenant]
	GroupIDs(owner id.Tenant, cursor string, limit int) model.Page[id.Group]
	VMs(owner id.Tenant, cursor string, limit int, keep func(*model.VM) bool) model.Page[*model.VM]
	Members(owner id.Tenant, g id.Group, cursor string, limit int) model.Page[*model.VM]
	HostVMs(target id.Host, cursor string, limit int) model.Page[*model.VM]
	DiskSnapshots(owner id.Tenant, cursor string, limit int, keep func(*model.DiskSnapshot) bool) model.Page[*model.DiskSnapshot]
	FailedVMs(cursor string, limit int) model.Page[*model.VM]
}

func (o Ordered) Lists(st *store.View) lists {
	if o.Order == "" {
		return st
	}
	return st.Natural()
}

// To pick a page from up to LongList names costs less than to encode the longest page.
const LongList = 5000

// sortsLongList reports whether the request may cost many times as much as other reads, and so must not take their turns.
func (c *Caller) sortsLongList(st *store.View) bool {
	if c.Request.URL.RawQuery == "" {
		return false
	}
	t, _ := st.Tenant(c.Tenant) // One that is missing has nothing.
	return max(t.Usage.VMs, t.Usage.Groups, t.Usage.Snapshots) > LongList && c.Request.URL.Query().Get("order") == "natural"
}
