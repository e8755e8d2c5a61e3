package replica

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// aheadBytes is a few packets.
const aheadBytes = wire.MaxUpdate / 8

// addAhead gives an update that cannot carry a host's changes those of the tenants that have least, and a revocation among them.
func (r *Replica) addAhead(u *wire.Update, slot int32) {
	_, head := r.tracker.Head(slot)
	var edits []policy.Edit
	for _, i := range r.rounds.links[slot].tenants {
		if r.feed.touched[i] <= head {
			continue
		}
		if t := r.feed.byIndex[i]; t.revokesAfter(head) && len(t.since(head)) <= aheadBytes {
			if ops := policy.Merge(nil, t.since(head), t.appendLocal(nil, slot, head)); len(ops) > 0 {
				edits = append(edits, policy.Edit{Tenant: t.tenant, Ops: ops})
			}
		}
	}
	slices.SortStableFunc(edits, func(a, b policy.Edit) int { return cmp.Compare(len(a.Ops), len(b.Ops)) })
	var b []byte
	for _, e := range edits {
		if len(b)+len(e.Ops) <= aheadBytes {
			b = wire.AppendEdit(b, e)
		}
	}
	if b != nil {
		u.Ahead = &wire.Ahead{From: head, Edits: b}
	}
}

// revokesAfter reports that all changes after v are kept, and that the floor has yet to pass the last, as it would at once with grants alone.
func (f *tenantFeed) revokesAfter(v id.Version) bool {
	n := len(f.versions)
	return v >= f.base && n > 0 && f.versions[n-1] > max(v, f.floor)
}
