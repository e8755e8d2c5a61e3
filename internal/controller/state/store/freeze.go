package store

import (
	"cmp"
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A frozen copy shares all but a kilobyte with the state, so a command must never write to what an earlier one stored:
//
//   - Keep records and indexes in the containers of package cow, and pass them the Txn's gen.
//   - To change a record, store a changed copy. Tenants and hosts are copied by EditTenant and EditHost.
//   - Only append to a stored slice, cut it from the front, or replace it. A dry run must not even append.
//
// The tests' fixtures freeze the state after each command, and fail if the next command alters that copy.

// Freeze returns a copy of the state that never changes, for any number of readers. Its cost does not depend on the
// state's size. Each record that a later command writes then costs about a microsecond more, once.
func (s *Txn) Freeze() *View {
	if s.frozen == nil {
		frozen := *s.View
		frozen.settings.Pools, frozen.ledger = s.Pools(), s.writer.Freeze()
		s.frozen, s.gen = &frozen, cow.Next()
	}
	return s.frozen
}

// Capture is Freeze for a snapshot, which any reader of the live state may take. The ledger is encoded as it is now.
func (s *Txn) Capture() (frozen *View, ledger iter.Seq[[]byte]) {
	s.copying.Lock()
	defer s.copying.Unlock()
	ledger = s.writer.Snapshot()
	return s.Freeze(), ledger
}

// Mark returns the tenants, hosts, tokens, images and settings as they are in the middle of a command, for WrittenSince.
func (s *Txn) Mark() *View {
	mark := *s.View
	s.gen = cow.Next()
	return &mark
}

// Written has the keys, in order, of records that may differ between two states.
type Written struct {
	Tenants []id.Tenant
	Hosts   []id.Host
	Tokens  []model.TokenID
	Images  []string
}

// WrittenSince costs as much as the writes that have followed the Mark.
func (s *View) WrittenSince(mark *View) Written {
	return Written{
		replaced(&s.tenants, &mark.tenants), replaced(&s.hosts, &mark.hosts), replaced(&s.tokens, &mark.tokens),
		model.SortedSet(s.images.Written(&mark.images)),
	}
}

func replaced[K cmp.Ordered, V comparable](now, was *cow.Map[K, V]) []K {
	return slices.DeleteFunc(model.SortedSet(now.Written(was)), func(key K) bool { return now.Get(key) == was.Get(key) })
}
