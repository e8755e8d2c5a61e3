package apply

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// storeTaken stores what a change took and released.
func (w *write) storeTaken(ed *change.Editor) {
	if ed.Pools != nil {
		w.Settings().Pools = ed.Pools
	}
	for _, diff := range ed.Floating.Diffs {
		if diff.After != nil {
			w.StoreFloating(diff.After)
		}
	}
	for _, a := range ed.Forsaken {
		w.forsake(w.FindFloating(a))
	}
	for _, a := range ed.Released {
		w.releaseFloating(ed.Tenant, a)
	}
}

// noteAttachment follows a VM's diff. A host that missed a detachment tells by this that the address has come back.
func (w *write) noteAttachment(was, now *model.VM) {
	w.followReturns(was, now)
	w.noteArrival(was, now)
	if now != nil && now.Floating != 0 && (was == nil || was.Floating != now.Floating) {
		f := *w.FindFloating(now.Floating)
		f.Attached = w.version
		w.StoreFloating(&f)
	}
	if was != nil && was.Floating != 0 && (now == nil || was.Floating != now.Floating) {
		if kept := w.FindFloating(was.Floating); kept != nil { // the change may also release it
			f := *kept
			f.Detached = w.version
			w.StoreFloating(&f)
		}
	}
}

func (w *write) releaseFloating(t *store.TenantEntry, a policy.Addr) {
	doubted := w.Doubted(a)
	w.DropFloating(t, a)
	p := w.Settings().PoolOf(a)
	p.Released = append(p.Released, model.Release{Addr: a, Tenant: t.ID, Version: w.version, Doubted: doubted, At: w.at})
}
