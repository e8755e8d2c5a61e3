package check

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// binding is one VM's hold on an address.
type binding struct {
	tenant *tenant
	*record.Edit
	created step
}

func (b binding) version() record.Version {
	if b.created == 0 {
		return 0
	}
	return b.tenant.steps[b.created].change.Version
}

// reuse is an address going from one VM to the next.
type reuse struct {
	old, next binding
	deleted   step // of old
	lastHost  record.Host
	// at is when the client knew that next had the address.
	at record.Time
}

func (c *checker) describeReuse(r *reuse) string {
	return fmt.Sprintf("address %v had gone from VM %d to VM %d by %s", r.old.Addr, r.old.VM, r.next.VM, c.when(r.at))
}

// checkBindings checks that each address has one owner at a time. A reuse claims
// that the old owner's delete has cleared, so it bounds that step as a confirmation would.
func (c *checker) checkBindings() {
	var all []binding
	for _, t := range c.tenants {
		for _, change := range t.changes {
			for i := range change.Edits {
				if e := &change.Edits[i]; e.Op == record.CreateVM && change.Outcome != record.Unknown {
					all = append(all, binding{t, e, t.firstWhere(e.VM, func(v *vmState) bool { return v.created })})
				}
			}
		}
	}
	slices.SortFunc(all, func(a, b binding) int {
		if a.Addr != b.Addr {
			return cmp.Compare(a.Addr, b.Addr)
		}
		return cmp.Or(cmp.Compare(a.space(), b.space()), cmp.Compare(a.version(), b.version()), cmp.Compare(a.VM, b.VM))
	})
	for i := 1; i < len(all); i++ {
		switch old, next := all[i-1], all[i]; {
		case old.Addr != next.Addr || old.space() != next.space():
		case old.space() != 0:
			c.checkSuccession(old, next)
		default:
			c.checkHandover(old, next)
		}
	}
}

func (h *history) firstWhere(vm record.VM, holds func(*vmState) bool) step {
	l := h.vms[vm]
	for i := range l.states {
		if holds(&l.states[i]) {
			return l.from[i]
		}
	}
	return never
}

func (c *checker) checkHandover(old, next binding) {
	t := old.tenant
	if t != next.tenant {
		c.result.AddressesReusedAcrossTenants++
	}
	r := &reuse{old: old, next: next, deleted: t.firstWhere(old.VM, func(v *vmState) bool { return v.deleted }), at: c.rec.Start}
	if next.created > 0 {
		r.at = next.tenant.steps[next.created].change.Answered
	}
	if r.deleted == 0 || slices.ContainsFunc(t.vms[old.VM].doubts, func(d doubt) bool { return d.edit.Op == record.DeleteVM }) {
		return
	}
	if r.deleted == never || t.steps[r.deleted].change.Version >= next.version() {
		c.report(CleanReuse, t.id, r.at, "%s, before the first was deleted", c.describeReuse(r))
		return
	}
	last, _ := t.vms[old.VM].at(r.deleted)
	r.lastHost = last.host
	t.reuses = append(t.reuses, r)
	for k := r.deleted; k > 0 && t.steps[k].latest > r.at; k-- {
		t.steps[k].latest, t.steps[k].reuse = r.at, r
	}
}

// checkReuse looks for signs that a leased host held an old binding after its
// address was reused. The tunnel names VMs as well as addresses, so an early
// reuse seldom ends in a delivery; it shows in what a host lets out.
func (w *firewall) checkReuse(f *flight) {
	if f.fate == nil || f.ended(record.DroppedAtSource) {
		return
	}
	if f.delivered() && f.From != 0 && f.fate.VM != 0 {
		if k := w.firstWhere(f.fate.VM, func(v *vmState) bool { return v.created }); k != never && k > 0 && f.start < w.steps[k].change.Sent && f.To != f.fate.VM {
			w.report(CleanReuse, w.id, f.At, "%s: it was sent before its receiver was requested", w.describeFlight(f))
		}
	} else if r := w.staleRoute(f); r != nil {
		w.report(CleanReuse, w.id, f.At, "%s: it was sent on to the old owner's host, but %s", w.describeFlight(f), w.describeReuse(r))
	}
	r, host := w.unheardOf(f, f.Host), f.Host
	if r == nil && f.delivered() {
		r, host = w.unheardOf(f, f.fate.Host), f.fate.Host
	}
	if r != nil {
		w.report(CleanReuse, w.id, f.At, "%s: host %d had a lease and was cut off since before the delete, but %s", w.describeFlight(f), host, w.describeReuse(r))
	}
}

// staleRoute finds the reuse that a packet's route ignored.
func (w *firewall) staleRoute(f *flight) *reuse {
	holders := w.holders[f.Dst]
	if !f.ended(record.DroppedAtDestination) || len(holders) == 0 {
		return nil
	}
	for _, r := range w.reuses {
		// A later holder in this tenant, even an unanswered one, might explain the route.
		if r.old.Addr == f.Dst && r.at < f.start && r.lastHost == f.fate.Host && r.next.Host != r.lastHost &&
			r.old.VM == holders[len(holders)-1] && len(w.holders[0]) == 0 {
			return r
		}
	}
	return nil
}

// unheardOf finds a reuse of which a host that passed the packet could not have known.
func (w *firewall) unheardOf(f *flight, host record.Host) *reuse {
	for _, cut := range w.hosts.cut[host] {
		if f.start < cut.From || f.end > cut.To {
			continue
		}
		for _, r := range w.reuses {
			if r.at < f.start && w.steps[r.deleted].change.Sent > cut.From && r.old.created <= w.settledAt(cut.From) {
				return r
			}
		}
	}
	return nil
}
