package state

import (
	"cmp"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Releases before 0.3.0 kept each tenant's latest writes in the state, in words alone. Those are only read.

type oldEntry struct {
	_         struct{} `cbor:",toarray"`
	Version   id.Version
	Actor     TokenID
	ActorName string
	What      string
	Committed Time
	Enforced  Time // zero until then
	Awaits    []id.Tenant
}

func (s *State) loadPackedEntry(t id.Tenant, packed packedEntry) {
	e, p := oldEntry{Version: packed.version}, unpacker(packed.bytes)
	packWord(p, &e.Enforced)
	packNumber(p, &e.Committed)
	packNumbers(p, &e.Awaits)
	packNumber(p, &e.Actor)
	packText(p, &e.ActorName)
	packText(p, &e.What)
	s.loadOldEntry(t, &e)
}

func (s *State) loadOldEntry(t id.Tenant, e *oldEntry) {
	r := Record{Version: e.Version, At: e.Committed, Tenant: t, Actor: e.Actor, ActorName: e.ActorName, What: e.What, Old: true, Enforced: e.Enforced}
	if actor := s.Token(e.Actor); actor != nil {
		r.ActorRole = actor.Role
	}
	r.Waits = e.Enforced == 0 && !strings.HasSuffix(e.What, "(no effect)")
	if r.Waits {
		s.awaited.Set(s.gen, t, append(s.awaited.Get(t), awaited{Version: e.Version, Tenants: e.Awaits}))
	}
	s.oldTrail = append(s.oldTrail, r)
}

// TakeOldTrail returns, once and in order, the trail of the earlier release that wrote the snapshot.
// Snapshots do not save it again. Its one caller may run beside readers.
func (s *State) TakeOldTrail() []Record {
	trail := s.oldTrail
	s.oldTrail = nil
	slices.SortStableFunc(trail, func(a, b Record) int { return cmp.Compare(a.Version, b.Version) })
	return trail
}
