package apply

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A floating address that a backup shows as one tenant's may have been another's since, whose callers go on sending to it.
// Only its VM's host can know that it was not. Any other such address rests like a free one, and then returns to its VM.

// doubtFloating follows a restore.
func (w *write) doubtFloating() {
	for _, f := range w.AllFloating() {
		doubted := *f
		doubted.Doubted, w.Settings().Network.Doubts = true, true
		w.StoreFloating(&doubted)
	}
	w.Settings().Network.Unpooled, w.Settings().Pools = doubtReleases(w.Settings().Network.Unpooled), w.Pools()
	for i, p := range w.Settings().Pools {
		w.Settings().Pools[i].Released = doubtReleases(p.Released)
	}
}

// doubtReleases keeps addresses from their last tenants, whose releases may come to be dated after the restore.
func doubtReleases(uses []model.Release) []model.Release {
	uses = slices.Clone(uses)
	for i := range uses {
		uses[i].Doubted = uses[i].Tenant != 0
	}
	return uses
}

func (w *write) setReturn(a policy.Addr, to id.VM) {
	f := *w.FindFloating(a)
	f.Returns = to
	w.StoreFloating(&f)
}

// forsake keeps an address from returning to its VM.
func (w *write) forsake(f *model.Floating) {
	if f.Returns == 0 {
		return
	}
	if w.forsaken == nil {
		w.forsaken = map[id.Tenant][]policy.Addr{}
	}
	w.forsaken[f.Tenant] = append(w.forsaken[f.Tenant], f.Addr)
	w.setReturn(f.Addr, 0)
}

func (w *write) clearDoubt(a policy.Addr) {
	f := *w.FindFloating(a)
	f.Doubted, f.Returns = false, 0
	w.StoreFloating(&f)
}

// judgeFloating follows a host's join, which says whether it has had its floating addresses all along.
func (w *write) judgeFloating(h *store.HostEntry, kept bool) {
	if !w.Settings().Network.Doubts {
		return
	}
	detached := map[id.VM]policy.Addr{}
	for _, v := range w.VMsOn(h) {
		switch {
		case v.Host != h.ID || !w.Doubted(v.Floating):
		case kept || !w.MustRest(v.Floating):
			w.clearDoubt(v.Floating)
		default:
			w.setReturn(v.Floating, v.ID)
			detached[v.ID] = 0
		}
	}
	w.setFloating(detached, "let floating addresses rest, since another tenant may have had them before the restore")
}

// unbindRestored ends a hold. The restore has taken the addresses that came after its backup, and a later backup may have them.
// The backup's own floating addresses keep their date, since judgeFloating takes any that may have left.
func (w *write) unbindRestored(h *store.HostEntry) {
	before := h.FloatingAt
	w.unbind(h)
	h.FloatingAt = cmp.Or(before, h.FloatingAt)
}

// noteArrival dates the host to which a VM's diff brings a floating address.
func (w *write) noteArrival(was, now *model.VM) {
	if now != nil && now.Floating != 0 && (was == nil || was.Floating != now.Floating || was.Host != now.Host) {
		w.EditHost(now.Host).FloatingAt, w.result.Reassigned = w.version, append(w.result.Reassigned, now.Host)
	}
}

// followReturns comes with each VM's diff.
func (w *write) followReturns(was, now *model.VM) {
	switch {
	case !w.Settings().Network.Doubts || was == nil:
	case now == nil:
		for _, f := range w.TenantEntry(was.Tenant).Floating() {
			if f.Returns == was.ID {
				w.forsake(f)
			}
		}
	case was.Host != now.Host && w.MustRest(was.Floating) && !slices.Contains(w.forsaking, was.Floating):
		w.setReturn(was.Floating, was.ID)
	}
}

func (w *write) returnFloating() {
	if !w.FloatingHasRested(w.at) {
		return
	}
	rested := slices.DeleteFunc(w.AllFloating(), func(f *model.Floating) bool { return !f.Doubted })
	attached := map[id.VM]policy.Addr{}
	for _, f := range rested[:min(len(rested), model.MaxResumed)] {
		if v := w.FindVM(f.Returns); v != nil {
			if attached[v.ID] = cmp.Or(v.Floating, attached[v.ID], f.Addr); attached[v.ID] != f.Addr {
				w.forsake(f)
			}
		}
		w.clearDoubt(f.Addr)
	}
	w.Settings().Network.Doubts = len(rested) > model.MaxResumed
	w.setFloating(attached, "give back floating addresses, which have rested since the restore")
}

// setFloating gives VMs these addresses, or none for zero, outside any change of their tenants'.
func (w *write) setFloating(addrs map[id.VM]policy.Addr, why string) {
	vms := map[id.Tenant][]*model.VM{}
	for _, key := range slices.Sorted(maps.Keys(addrs)) {
		v := w.FindVM(key)
		vms[v.Tenant] = append(vms[v.Tenant], v)
	}
	for _, key := range slices.Sorted(maps.Keys(vms)) {
		t := w.EditTenant(key)
		ed := &change.Editor{Draft: w.newDraft(), Tenant: t, Quarantines: t.Quarantines}
		for _, v := range vms[key] {
			ed.VMs.Edit(v.ID, v).Floating = addrs[v.ID]
		}
		w.storeExpiry(ed)
		w.result.Records[len(w.result.Records)-1].What = why
	}
}
