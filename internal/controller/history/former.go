package history

import (
	"context"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// After a restore, releases before 0.7.0 could give a new tenant the id of a deleted one.

// HideFormer leaves out the records of any deleted tenant that had a live one's id.
func (v *View) HideFormer(ctx context.Context, t model.Tenant) error {
	q := Query{Keys: []Key{Tenant(t.ID)}, Through: id.Forever, Until: t.Created, NewestFirst: true, Abridged: true}
	return v.Scan(ctx, q, func(r *model.Record) bool {
		if r.Tenant == t.ID && r.Deleted != "" {
			v.former = r
		}
		return v.former == nil
	})
}

// Hides reports whether a hidden tenant may have lived at a version.
func (v *View) Hides(at id.Version) bool { return v.former != nil && at <= v.former.Version }

func (v *View) isFormers(r *model.Record) bool {
	return v.Hides(r.Version) && r.Tenant == v.former.Tenant
}
