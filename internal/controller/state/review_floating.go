package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A floating address that a backup shows as one tenant's may have been another's since, whose callers go on sending to it.
// Only its VM's host can know that it was not. Any other such address rests like a free one, and then returns to its VM.

// doubtFloating follows a restore.
func (w *write) doubtFloating() {
	for _, f := range byKey(&w.floating) {
		doubted := *f
		doubted.Doubted, w.network.Doubts = true, true
		w.storeFloating(&doubted)
	}
	w.network.Unpooled, w.addresses.pools = doubtReleases(w.network.Unpooled), w.Pools()
	for i, p := range w.addresses.pools {
		w.addresses.pools[i].Released = doubtReleases(p.Released)
	}
}

// doubtReleases keeps addresses from their last tenants, whose releases may come to be dated after the restore.
func doubtReleases(uses []Release) []Release {
	uses = slices.Clone(uses)
	for i := range uses {
		uses[i].Doubted = uses[i].Tenant != 0
	}
	return uses
}

func (s *State) doubted(a policy.Addr) bool {
	return s.network.Doubts && s.FindFloating(a) != nil && s.FindFloating(a).Doubted
}

// mustRest reports whether an address leaves its VM unless its host vouches for it.
func (s *State) mustRest(a policy.Addr) bool { return s.doubted(a) && s.FloatingRest() != 0 }

func (s *State) doubtedRefusal(a policy.Addr, now Time) *Error {
	when := fmt.Sprint("in ", wholeSeconds(max(1, s.restAfterRestore(now))))
	if s.ledger.Restoring() {
		when = fmt.Sprint(s.FloatingRest(), " after the hosts have rejoined")
	}
	return refuse(CodeConflict, "address", "%s is resting, since another tenant may have had it before the restore; try again %s, or have the operator shorten the rest", a, when)
}

func (w *write) setReturn(a policy.Addr, to id.VM) {
	f := *w.FindFloating(a)
	f.Returns = to
	w.storeFloating(&f)
}

// forsake keeps an address from returning to its VM.
func (w *write) forsake(f *Floating) {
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
	w.storeFloating(&f)
}

// judgeFloating follows a host's join, which says whether it has had its floating addresses all along.
func (w *write) judgeFloating(h *host, kept bool) {
	if !w.network.Doubts {
		return
	}
	detached := map[id.VM]policy.Addr{}
	for _, v := range w.vmsOn(h) {
		switch {
		case v.Host != h.ID || !w.doubted(v.Floating):
		case kept || !w.mustRest(v.Floating):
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
func (w *write) unbindRestored(h *host) {
	before := h.FloatingAt
	w.unbind(h)
	h.FloatingAt = cmp.Or(before, h.FloatingAt)
}

// noteArrival dates the host to which a VM's diff brings a floating address.
func (w *write) noteArrival(was, now *VM) {
	if now != nil && now.Floating != 0 && (was == nil || was.Floating != now.Floating || was.Host != now.Host) {
		w.editHost(now.Host).FloatingAt, w.result.Reassigned = w.version, append(w.result.Reassigned, now.Host)
	}
}

// followReturns comes with each VM's diff.
func (w *write) followReturns(was, now *VM) {
	switch {
	case !w.network.Doubts || was == nil:
	case now == nil:
		for _, f := range w.tenants.Get(was.Tenant).floating.Values() {
			if f.Returns == was.ID {
				w.forsake(f)
			}
		}
	case was.Host != now.Host && w.mustRest(was.Floating) && !slices.Contains(w.editor.forsaken, was.Floating):
		w.setReturn(was.Floating, was.ID)
	}
}

// FloatingHasRested reports whether the leader should log ReturnFloating.
func (s *State) FloatingHasRested(now Time) bool {
	return s.network.Doubts && !s.ledger.Restoring() && s.restAfterRestore(now) == 0
}

func (w *write) returnFloating() {
	if !w.FloatingHasRested(w.at) {
		return
	}
	rested := slices.DeleteFunc(byKey(&w.floating), func(f *Floating) bool { return !f.Doubted })
	attached := map[id.VM]policy.Addr{}
	for _, f := range rested[:min(len(rested), MaxResumed)] {
		if v := w.FindVM(f.Returns); v != nil {
			if attached[v.ID] = cmp.Or(v.Floating, attached[v.ID], f.Addr); attached[v.ID] != f.Addr {
				w.forsake(f)
			}
		}
		w.clearDoubt(f.Addr)
	}
	w.network.Doubts = len(rested) > MaxResumed
	w.setFloating(attached, "give back floating addresses, which have rested since the restore")
}

// setFloating gives VMs these addresses, or none for zero, outside any change of their tenants'.
func (w *write) setFloating(addrs map[id.VM]policy.Addr, why string) {
	vms := map[id.Tenant][]*VM{}
	for _, key := range slices.Sorted(maps.Keys(addrs)) {
		v := w.FindVM(key)
		vms[v.Tenant] = append(vms[v.Tenant], v)
	}
	for _, key := range slices.Sorted(maps.Keys(vms)) {
		t := w.editTenant(key)
		ed := &editor{draft: w.newDraft(), tenant: t, quarantines: t.Quarantines}
		for _, v := range vms[key] {
			ed.vms.edit(v.ID, v).Floating = addrs[v.ID]
		}
		w.storeExpiry(ed)
		w.result.Records[len(w.result.Records)-1].What = why
	}
}
