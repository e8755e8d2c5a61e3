package api

import (
	"sync/atomic"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// unfinished remembers whose changes were lately reported as still rolling out. The state forgets that once they are enforced,
// and a wait must then search every tenant that has a rollout. When a zone is written off, tens of thousands would do so at once.
// A newer change may take an older one's place.
type unfinished [1 << 16]atomic.Pointer[ownChange]

type ownChange struct {
	epoch   id.Epoch
	tenant  id.Tenant
	version id.Version
}

func (u *unfinished) add(c ownChange) { u[uint16(c.version)].Store(&c) }

func (u *unfinished) has(c ownChange) bool {
	known := u[uint16(c.version)].Load()
	return known != nil && *known == c
}
