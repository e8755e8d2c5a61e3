package replica

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// wholeAssignment encodes all of it, for a host that has the one of a version, or none if that is zero.
func (s *standing) wholeAssignment(h *hostCopy, after id.Version) []byte {
	m := vm.Amendment{Assignment: s.state.Assignment(h.ID), Whole: true}
	m.LeaveOutText(after)
	return wire.Marshal(&m)
}

// addVMs tells a host whether its assignment has changed since the update's From.
func (s *standing) addVMs(u *wire.Update, h *hostCopy, limit int) {
	if u.VMsAt, u.Amendment = 0, nil; h.vmsAt > u.From {
		u.VMsAt = h.vmsAt
	}
}
