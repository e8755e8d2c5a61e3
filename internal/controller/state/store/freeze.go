package store

import "github.com/palisade-cloud/palisade/internal/core/cow"

// A frozen copy shares all but a kilobyte with the state, so a command must never write to what an earlier one stored:
//
//   - Keep records and indexes in the containers of package cow, and pass them the state's gen.
//   - To change a record, store a changed copy. Tenants and hosts are copied by EditTenant and EditHost.
//   - Only append to a stored slice, cut it from the front, or replace it. A dry run must not even append.
//
// The tests' fixtures freeze the state after each command, and fail if the next command alters that copy.

// Freeze returns a copy of the state that never changes, for any number of readers. Its cost does not depend on the
// state's size. Each record that a later command writes then costs about a microsecond more, once.
func (s *Txn) Freeze() *View {
	if s.Frozen == nil {
		frozen := *s.View
		frozen.Addresses.Pools, frozen.StoredLedger = s.Pools(), s.StoredLedger.Freeze()
		s.Frozen, s.Gen = &frozen, cow.Next()
	}
	return s.Frozen
}
