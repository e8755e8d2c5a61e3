package store

import (
	"maps"
	"slices"
	"unsafe"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// Rules' deadlines are stored in the same commit as the rules, so that an agent which restarts in an outage can still end them.

// Expiry is policy.Set.Expiry. After an update that failed, the rules that it was to end are still in force.
func (t *Tables) Expiry() policy.Expiry {
	if t.Failed {
		return t.expiryInForce
	}
	return t.expiry
}

func (t *Tables) noteDeadlines(of *tenant) {
	t.expiry.Next = t.expiry.Next.Sooner(of.deadlines.Next())
}

// expire adds to an update the removal of rules whose time is up. was is the Expiry.Next from before it.
func (t *Tables) expire(u *policy.Update, was policy.Time) error {
	if !t.expiry.Next.Passed(u.Time) {
		return nil
	}
	now := t.expiry.Expiring(u, was, maps.Keys(t.tenants), func(key id.Tenant) *policy.Deadlines { return &t.tenants[key].deadlines })
	for _, key := range now {
		tenant := t.tenants[key]
		if ops := t.expiry.Expire(&tenant.deadlines, u.Time, u.Behind.HeadOf(key, u.To)); ops != nil {
			if err := t.editTenant(policy.Edit{Tenant: key, Ops: ops}); err != nil {
				return err
			}
		}
		t.noteDeadlines(tenant)
	}
	return t.fleet.setFact(layout.ExpiredKey, uint64(t.expiry.Last))
}

const cellSize = int(unsafe.Sizeof(layout.Cell{}))

func bytesOf(cells []layout.Cell) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(cells))), len(cells)*cellSize)
}

func (t *tenant) saveDeadlines(groups []id.Group) error {
	slices.Sort(groups)
	for _, g := range slices.Compact(groups) {
		ops := t.deadlines.Encode(g)
		cells := make([]layout.Cell, 1+(len(ops)+cellSize-1)/cellSize)
		bpf.As[layout.Bytes](&cells[0]).Len = uint64(copy(bytesOf(cells[1:]), ops))
		if err := t.put(layout.DeadlinesKey|layout.Key(g), cells); err != nil {
			return err
		}
	}
	return nil
}

func (s *store) savedDeadlines() (deadlines policy.Deadlines) {
	var d policy.Decoder
	for k, n := range s.all {
		if k.Kind() != layout.DeadlinesKey {
			continue
		}
		saved := at[layout.Bytes](s, n)
		for d.Reset(bytesOf(s.cells[n+1 : n+saved.Cells])[:saved.Len]); d.Next(); {
			deadlines.Follow(&d.Op)
		}
	}
	return deadlines
}
