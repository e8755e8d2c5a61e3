package apply

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// restartRests follows a stop of the clock. The rests that a guess has dated begin now.
func (w *write) restartRests(stopped model.Time) {
	restart := func(began *model.Time) {
		if *began >= stopped {
			*began = w.at
		}
	}
	restartAll := func(uses []model.Release) []model.Release {
		uses = slices.Clone(uses)
		for i := range uses {
			restart(&uses[i].At)
		}
		return uses
	}
	n := &w.Settings().Network
	n.Unpooled, n.OfVMs, w.Settings().Pools = restartAll(n.Unpooled), slices.Clone(n.OfVMs), slices.Clone(w.Settings().Pools)
	for i, p := range w.Settings().Pools {
		w.Settings().Pools[i].Released = restartAll(p.Released)
	}
	for i := range n.OfVMs {
		restart(&n.OfVMs[i].At)
	}
	restart(&n.Restored)
}

// rest records some uses, and forgets those whose rests have ended.
func (w *write) rest(uses ...model.Release) {
	kept := slices.DeleteFunc(slices.Concat(uses, w.Settings().Network.Unpooled), func(r model.Release) bool { return !w.RestingRanges(r, w.at) })
	slices.SortStableFunc(kept, func(a, b model.Release) int {
		return cmp.Or(cmp.Compare(a.Addr, b.Addr), cmp.Compare(w.RestLeft(b, w.at), w.RestLeft(a, w.at)))
	})
	kept = slices.CompactFunc(kept, func(a, b model.Release) bool { return a.Addr == b.Addr })
	w.Settings().Network.Unpooled = append([]model.Release(nil), kept...) // An empty list must be stored as none.
}

// keepRests comes before a pool's removal.
func (w *write) keepRests(p model.Pool) {
	n := &w.Settings().Network
	if !p.Floating && p.Issued > 0 {
		n.OfVMs = slices.DeleteFunc(slices.Clone(n.OfVMs), func(r model.RestingRange) bool { return !w.RestingRanges(model.Release{At: r.At}, w.at) })
		n.OfVMs = append(n.OfVMs, model.RestingRange{First: p.Prefix.Addr, Last: p.Prefix.Addr + policy.Addr(p.Issued-1), At: w.at})
	}
	w.rest(p.Released...)
}

// followNAT comes after a host's join or its removal, and is given the NAT address and the AddressInBackup that it had.
func (w *write) followNAT(host id.Host, was, inBackup policy.Addr) {
	now := w.NATOf(host)
	if was == now {
		return
	}
	wasAnothers := func(a policy.Addr) bool {
		last := w.Unpooled(a)
		return last.Host != host && w.RestingRanges(last, w.at) || w.RestingRanges(model.Release{At: w.LeftByVMs(a)}, w.at)
	}
	// An address that a restored backup does not show as this host's may have been another's since.
	forgotten := now != inBackup && w.Settings().Network.Restored != 0 &&
		(w.Ledger().Restoring() || w.Rested(w.Settings().Network.Restored, w.at) < store.LeastNATRest)
	if now != 0 && (wasAnothers(now) || forgotten) {
		w.Ledger().RestNAT(host)
	}
	if was != 0 {
		left := model.Release{Addr: was, At: w.at, NAT: true}
		if !wasAnothers(was) {
			left.Host = host
		}
		w.rest(left)
	}
}

// restFromConfirmation begins again the rest of each address that a host may have served until one of these changes was confirmed.
func (w *write) restFromConfirmation(confirmed []rollout.Mark) {
	if len(confirmed) == 0 {
		return
	}
	oldest := slices.MinFunc(confirmed, func(a, b rollout.Mark) int { return cmp.Compare(a.Version, b.Version) }).Version
	for i := range w.Settings().Pools {
		p, shared := &w.Settings().Pools[i], true
		for j, r := range slices.Backward(p.Released) {
			if r.Version < oldest {
				break
			}
			if slices.ContainsFunc(confirmed, func(m rollout.Mark) bool { return m.Tenant == r.Tenant && m.Version <= r.Version }) {
				if shared {
					p.Released, shared = slices.Clone(p.Released), false
				}
				p.Released[j].At = max(r.At, w.at)
			}
		}
	}
}

// restAll follows a restore, and the end of its hold.
func (w *write) restAll() {
	w.Settings().Network.Restored = w.at
}
