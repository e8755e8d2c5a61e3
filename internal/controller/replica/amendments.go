package replica

import (
	"slices"
	"sort"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// amendments say which parts of a host's assignment have lately changed. They hold no spec: a lane reads those from its edition,
// so only the replica that sends them does that work, and the applier does none of it.
type amendments struct {
	// list has every change after base, oldest first. Editions share it, so it is only appended to.
	list []amended
	base id.Version
}

type amended struct {
	model.Amended
	version id.Version
	at      int64 // in nanoseconds
}

// latest is the version that last changed the assignment.
func (a *amendments) latest() id.Version {
	if len(a.list) == 0 {
		return a.base
	}
	return a.list[len(a.list)-1].version
}

// add forgets what is older than a lease. A host that lacks that has been dark, and pulls its whole assignment.
func (a *amendments) add(now time.Time, next amended) {
	for len(a.list) > 0 && now.Sub(time.Unix(0, a.list[0].at)) > timing.Lease {
		a.base, a.list = a.list[0].version, a.list[1:]
	}
	next.at = now.UnixNano()
	a.list = append(a.list, next)
}

// since returns the parts that have changed after a version, which may be the whole, and the last version before them that changed any.
func (a *amendments) since(v id.Version) (parts []model.Amended, after id.Version) {
	if v < a.base {
		return []model.Amended{{Whole: true}}, v
	}
	first := sort.Search(len(a.list), func(i int) bool { return a.list[i].version > v })
	for _, change := range a.list[first:] {
		parts = append(parts, change.Amended)
	}
	return parts, new(amendments{a.list[:first], a.base}).latest()
}

// leastSpec is less than any takes in CBOR.
const leastSpec = 32

// addVMs tells a host of the changes of its assignment since the update's From. If they are over a limit, the host must pull them.
func (s *standing) addVMs(u *wire.Update, h *hostCopy, limit int) {
	if u.VMsAt, u.Amendment = 0, nil; h.vms.latest() <= u.From {
		return
	}
	u.VMsAt = h.vms.latest()
	parts, after := h.vms.since(u.From)
	if len(parts)*leastSpec > 2*limit || slices.ContainsFunc(parts, func(part model.Amended) bool { return part.Whole }) {
		return
	}
	m, text := s.amendment(h, parts, after), 0
	for i := range m.Specs {
		text += m.Specs[i].TextSize()
	}
	if text > limit { // which spares encoding megabytes
		return
	}
	if encoded := wire.Marshal(m); len(encoded) <= limit {
		u.Amendment = encoded
	}
}

// addAllVMs answers a host that has its assignment of a version, or none if that is zero.
func (s *standing) addAllVMs(u *wire.Update, h *hostCopy, has id.Version) {
	parts, after := h.vms.since(has)
	if has == 0 {
		parts, after = []model.Amended{{Whole: true}}, 0
	}
	u.VMsAt, u.Amendment = h.vms.latest(), wire.Marshal(s.amendment(h, parts, after))
}

func (s *standing) amendment(h *hostCopy, parts []model.Amended, after id.Version) *vm.Amendment {
	m := s.state.Amendment(h.ID, parts)
	m.LeaveOutText(after)
	return &m
}
