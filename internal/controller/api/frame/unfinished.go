package frame

import (
	"sync/atomic"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// unfinished remembers whose changes were lately reported as still rolling out. The state forgets that once they are enforced,
// and a wait must then search every tenant that has a rollout. When a zone is written off, tens of thousands would do so at once.
// A newer change may take an older one's place.
type unfinished [1 << 16]atomic.Pointer[OwnChange]

type OwnChange struct {
	Epoch   id.Epoch
	Tenant  id.Tenant
	Version id.Version
}

func (u *unfinished) add(c OwnChange) { u[uint16(c.Version)].Store(&c) }

func (u *unfinished) Has(c OwnChange) bool {
	known := u[uint16(c.Version)].Load()
	return known != nil && *known == c
}
