package state

import (
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// MoveVM restarts a VM on another host with its address. It is for operators.
type MoveVM struct {
	VM       VMRef   `cbor:"1,keyasint"`
	Host     id.Host `cbor:"2,keyasint,omitempty"` // zero lets placement choose
	LoseDisk bool    `cbor:"3,keyasint,omitempty"`
}

func (m *MoveVM) check() *Error {
	return m.VM.check()
}

func (*MoveVM) weigh(s *scale) {
	s.Revokes = true
	s.grant()
}

func (m *MoveVM) apply(ed *editor) *Error {
	if !ed.operator {
		return refuse(CodeForbidden, "", "only an operator can move a VM")
	}
	v, err := ed.handleVM(m.VM)
	if err != nil {
		return err
	}
	if m.Host != 0 && m.Host == v.Host {
		return nil
	}
	if v.Image != "" && !m.LoseDisk {
		return wouldLoseDisks([]string{v.Name})
	}
	ed.move(v, m.Host, m.Host != 0)
	return nil
}

func wouldLoseDisks(names []string) *Error {
	return refuse(CodeWouldLoseDisks, "lose_disks",
		"disks are local, so these VMs would start again from their images: %s; say that their disks may be lost to go ahead",
		strings.Join(names, ", "))
}
