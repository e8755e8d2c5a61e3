package rollout

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Events is what some commands did that hosts must hear of.
type Events struct {
	Edits    []Edit
	Barriers []Barrier
	// Hosts lists those whose sessions or addresses changed, or that were added or removed.
	Hosts []id.Host
	// Off lists those that were declared off or have resigned, whatever has become of them since.
	Off []id.Host
	// TenantsChanged has the Slot of each host that has gained or lost a tenant.
	TenantsChanged []int32
	// Fleet says that every host should hear of this at once.
	Fleet bool
	// PanelRetired says that no host with a lease asks the previous panel any more.
	PanelRetired bool
}

// Barrier is hosts whose acknowledgement of a version a confirmation waits for. Ledger.Awaits lists them.
type Barrier struct {
	Tenant  id.Tenant
	Version id.Version
	scope   *scope
}

// Awaits returns the Slot of each host of a barrier. It is valid until the next command.
func (l *Ledger) Awaits(b Barrier) []int32 {
	if b.scope.all {
		return l.Members(b.Tenant)
	}
	return b.scope.hosts
}

// Edit is a change of one tenant, a move of its floor, or both.
type Edit struct {
	Tenant         id.Tenant
	Ops            []byte // as policy.AppendChange writes them
	Local          Local
	Version, Floor id.Version
	// Gone says that the tenant has no facts left.
	Gone bool
}

// Add appends the events of later commands.
func (e *Events) Add(later *Events) {
	*e = Events{
		append(e.Edits, later.Edits...), append(e.Barriers, later.Barriers...), append(e.Hosts, later.Hosts...), append(e.Off, later.Off...),
		append(e.TenantsChanged, later.TenantsChanged...), e.Fleet || later.Fleet, e.PanelRetired || later.PanelRetired,
	}
}

// Compact drops each barrier that a later one of the whole tenant covers. Each costs a visit to its hosts.
func (e *Events) Compact() {
	var whole map[id.Tenant]id.Version
	for _, b := range e.Barriers {
		if b.scope.all {
			if whole == nil {
				whole = map[id.Tenant]id.Version{}
			}
			whole[b.Tenant] = b.Version
		}
	}
	e.Barriers = slices.DeleteFunc(e.Barriers, func(b Barrier) bool {
		return b.Version < whole[b.Tenant] || b.Version == whole[b.Tenant] && !b.scope.all
	})
}

// Clear keeps only the memory.
func (e *Events) Clear() {
	*e = Events{Edits: e.Edits[:0], Barriers: e.Barriers[:0], Hosts: e.Hosts[:0], TenantsChanged: e.TenantsChanged[:0]}
}
