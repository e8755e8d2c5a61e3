package apply

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// restatesPending reports whether a change may ask for a grant that is still rolling out, and that the ledger would not wait for.
// It confirms grants in order, and a revocation after earlier revocations alone.
func (w *write) restatesPending(c *change.Change, ed *change.Editor, ops []policy.Op) bool {
	oldest := w.Ledger().Oldest(c.Tenant)
	if oldest == id.Forever || !c.WholePolicy && !c.Outline().Asks {
		return false
	}
	pending := ed.MayLift || max(ed.Tenant.Lifted, w.Ledger().RestoredAt()) >= oldest || c.WholePolicy && ed.Tenant.PolicyVersion >= oldest ||
		slices.ContainsFunc(ed.Groups.Diffs, func(d model.Diff[model.Group]) bool { return d.Before != nil && d.Before.Version >= oldest }) ||
		slices.ContainsFunc(ed.Lists.Diffs, func(d model.Diff[model.AddressList]) bool { return d.Before != nil && d.Before.Version >= oldest }) ||
		slices.ContainsFunc(ed.VMs.Diffs, func(d model.Diff[model.VM]) bool { return d.Before != nil && d.Before.Version >= oldest })
	return pending && !w.Ledger().Grants(c.Tenant, ops)
}

func (w *write) follow(t id.Tenant) {
	if w.Ledger().Oldest(t) < w.version {
		w.SetFollowers(t, append(w.Followers(t), w.version))
	}
}

// confirm takes note that some of the tenant's changes have been confirmed.
func (w *write) confirm(t id.Tenant) {
	done, _ := slices.BinarySearch(w.Followers(t), w.Ledger().Oldest(t)+1)
	if w.Ledger().Oldest(t) == id.Forever || done == len(w.Followers(t)) {
		w.SetFollowers(t, nil)
	} else {
		w.SetFollowers(t, w.Followers(t)[done:])
	}
	w.confirmRecords(t)
	w.reviewNearlyPaid(t)
	w.wakeSeconded(t)
	w.touch(t)
}
