package apply

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// record notes that the command did something, at most once for each tenant, after it is stored.
// The result is valid until the next call.
func (w *write) record(t id.Tenant, what string, awaits ...id.Tenant) *model.Record {
	r := model.Record{Version: w.version, At: w.at, Tenant: t, What: what}
	if w.actor != nil {
		r.Actor, r.ActorName, r.ActorRole = w.actor.ID, w.actor.Name, w.actor.Role
	}
	a := model.Awaited{Version: w.version, Tenants: awaits}
	r.Waits = !w.IsEnforced(t, a)
	if r.Waits {
		w.SetAwaited(t, append(w.Awaited(t), a))
	}
	r.Lag = w.lag(t)
	w.touch(t)
	w.result.Records = append(w.result.Records, r)
	return &w.result.Records[len(w.result.Records)-1]
}

// confirmRecords notes which of a tenant's records have come to be enforced.
func (w *write) confirmRecords(t id.Tenant) {
	var done []id.Version
	for _, a := range w.Awaited(t) {
		if w.IsEnforced(t, a) {
			done = append(done, a.Version)
		}
	}
	switch all := w.Awaited(t); len(done) {
	case 0:
		return
	case len(all):
		w.SetAwaited(t, nil)
	default:
		w.SetAwaited(t, slices.DeleteFunc(slices.Clone(all), func(a model.Awaited) bool {
			_, isDone := slices.BinarySearch(done, a.Version)
			return isDone
		}))
	}
	w.result.Records = append(w.result.Records, model.Record{Version: w.version, At: w.at, Tenant: t, Confirms: done, Lag: w.lag(t)})
}

func (w *write) lag(t id.Tenant) id.Version {
	switch waiting := w.Awaited(t); {
	case len(waiting) == 0:
		return 1
	default:
		return w.version - waiting[0].Version + 2
	}
}

// recordChange leaves no record of a change with no effect, so that such calls cannot push history out.
func (w *write) recordChange(ed *change.Editor, e *change.Effect, quarantines []model.Quarantine) {
	floating, cut := ed.Floating.Net(nil), !slices.Equal(quarantines, ed.Quarantines)
	forsaken := w.forsaken[ed.Tenant.ID]
	if len(e.Groups)+len(e.VMs)+len(floating)+len(e.Blocks)+len(e.Lists)+len(forsaken) == 0 && !cut && e.Ranges == nil {
		return
	}
	r := w.record(ed.Tenant.ID, "")
	r.Blocks, r.Lists, r.Ranges, r.Forsaken = e.Blocks, change.RecordLists(w.version, e.Lists), e.Ranges, forsaken
	w.recordDiffs(r, e.Groups, e.VMs, e.Domains...)
	for _, d := range floating {
		if d.After != nil {
			r.Taken = append(r.Taken, d.After.Addr)
		} else {
			r.Released = append(r.Released, d.Before.Addr)
		}
	}
	if cut {
		r.Cut = &[2][]model.Quarantine{quarantines, ed.Quarantines}
	}
}

func (w *write) recordDiffs(r *model.Record, groups []model.Diff[model.Group], vms []model.Diff[model.VM], domains ...model.Diff[model.Domain]) {
	change.RecordDiffs(w.View, w.version, r, groups, vms, domains...)
}
