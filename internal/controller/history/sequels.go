package history

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// EnforcedAt returns when a record that no longer waits came to be enforced, or zero if that is in a gap.
func (v *View) EnforcedAt(ctx context.Context, r *model.Record) (model.Time, error) {
	if !r.Waits {
		return cmp.Or(r.Enforced, r.At), nil
	}
	c, err := v.sequel(ctx, r, confirmation(r.Tenant, r.Version))
	return c.At, err
}

// CompletedAt is EnforcedAt for what a record that WaitsForVMs asked of them. The failure is nil if they all did it.
func (v *View) CompletedAt(ctx context.Context, r *model.Record) (model.Time, *model.Failure, error) {
	c, err := v.sequel(ctx, r, completion(r.Tenant, r.Version))
	return c.At, c.Failure, err
}

// sequel finds the first later record with a key, or else gives the zero one.
func (v *View) sequel(ctx context.Context, r *model.Record, key Key) (found model.Record, _ error) {
	q := Query{Keys: []Key{key}, After: r.Version, Through: v.reached}
	first := sort.Search(len(v.spans), func(i int) bool { return v.spans[i].Through >= r.Version })
	for i := first; i < len(v.spans) && found.At == 0 && v.spans[i].lacks.of(r.Tenant).Through < r.Version; i++ {
		if after := v.spans[i].After; i > first && after != v.spans[i-1].Through {
			if restored, err := v.restoredAt(ctx, after+1); !restored {
				return found, err
			}
		}
		// Two controllers' clocks may have given the two times.
		if _, err := v.scanSegment(ctx, i, &q, func(c *model.Record) bool { c.At = max(c.At, r.At); found = *c; return false }); err != nil {
			return found, err
		}
	}
	return found, nil
}

// restoredAt reports whether a version is that of a restore, which goes on from its backup with what was pending there.
func (v *View) restoredAt(ctx context.Context, version id.Version) (restored bool, err error) {
	err = v.Scan(ctx, Query{Keys: []Key{Tenant(id.Fleet)}, After: version - 1, Through: version, Abridged: true}, func(r *model.Record) bool {
		restored = strings.HasPrefix(r.What, "restore from a backup") // nothing else marks a stored one
		return false
	})
	return restored, err
}

// PendingAt returns the oldest of a trail's records up to a version that was not enforced at a time, or zero.
// The view must reach the present. A confirmation that may be in a gap before that version counts as made.
func (v *View) PendingAt(ctx context.Context, t id.Tenant, through id.Version, at model.Time) (id.Version, error) {
	suspects, err := v.mayHaveWaited(ctx, t, through)
	for ; err == nil && len(suspects) > 0 && suspects[0].Version <= through; suspects = suspects[1:] {
		r := suspects[0]
		c := model.Record{At: r.Enforced}
		if c.At == 0 {
			c, err = v.sequel(ctx, r, confirmation(t, r.Version))
		}
		lost := func() bool {
			return len(v.Gaps(Query{Keys: []Key{Tenant(t)}, After: r.Version - 1, Through: through})) > 0
		}
		if c.At > at || c.At == 0 && !lost() {
			return r.Version, err
		}
		if c.Lag != 0 {
			suspects = append(suspects, &model.Record{Tenant: t, Version: c.OldestWaiting()})
		}
	}
	return 0, err
}

// oldSuspects is how many waiting records are checked where none has a Lag. Each is confirmed only after all earlier revocations.
const oldSuspects = 100

// mayHaveWaited lists, in order, the records with which a search for a pending one begins.
func (v *View) mayHaveWaited(ctx context.Context, t id.Tenant, through id.Version) (suspects []*model.Record, _ error) {
	err := v.Scan(ctx, Query{Keys: []Key{Tenant(t)}, Through: through, NewestFirst: true, Abridged: true}, func(r *model.Record) bool {
		if r.Lag != 0 {
			suspects = append(suspects, &model.Record{Tenant: t, Version: r.OldestWaiting()})
		} else if r.Waits || r.Enforced != 0 {
			suspects = append(suspects, &model.Record{Tenant: t, Version: r.Version, Enforced: r.Enforced})
		}
		return r.Lag == 0 && len(suspects) < oldSuspects
	})
	slices.Reverse(suspects)
	return suspects, err
}
