package change

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// An address of a range needs no rest. It stays within its tenant, and a new VM's binding opens only once every host has ended the last.

// addressInRanges is addressVMs for a tenant with ranges. The VMs that ask for an address come first.
func (ed *Editor) addressInRanges(created []*model.VM) *model.Error {
	ed.SetRanges(ed.Tenant.ID, ed.rangesNow())
	asked, others := map[policy.Addr]*model.VM{}, []*model.VM(nil)
	for _, v := range created {
		if v.Ranged = true; v.Addr == 0 {
			others = append(others, v)
			continue
		}
		if err := ed.claim(v.Addr, asked[v.Addr]); err != nil {
			return err
		}
		asked[v.Addr] = v
	}
	needed := len(others)
	if needed == 0 {
		return nil
	}
	ed.eachFree(func(a policy.Addr) bool {
		if asked[a] == nil {
			others[0].Addr, ed.LastRanged, others = a, a, others[1:]
		}
		return len(others) > 0
	})
	// What the change frees is the last resort, so that a full range can still replace its VMs.
	for _, diff := range ed.VMs.Diffs {
		if was := diff.Before; len(others) > 0 && was != nil && diff.After == nil && ed.ranges.Contain(was.Addr) && asked[was.Addr] == nil {
			others[0].Addr, others = was.Addr, others[1:]
		}
	}
	if len(others) > 0 {
		return model.Refuse(model.CodeQuota, "", "not enough addresses in the ranges of tenant %s: %d needed, and %d free; add a range with `palisade range add`", ed.Tenant.Name, needed, needed-len(others))
	}
	return nil
}

// claim checks an address that a new VM asks for. rival is any other of the change that has.
func (ed *Editor) claim(a policy.Addr, rival *model.VM) *model.Error {
	r, held := ed.ranges.Holding(a)
	switch {
	case len(ed.ranges) == 0:
		return model.Refuse(model.CodeConflict, "address", "tenant %s has no range, so its VMs get their addresses from the pools; add one that holds %s with `palisade range add`", ed.Tenant.Name, a)
	case !held:
		return model.Refuse(model.CodeConflict, "address", "%s is not in the ranges of tenant %s, which are %s", a, ed.Tenant.Name, model.Joined(ed.ranges))
	case a == r.Addr || a == r.Last():
		return model.Refuse(model.CodeInvalid, "address", "no VM gets the first or the last address of a range, and %s is that of %s", a, r)
	}
	if holder := ed.base.RangedID(ed.Tenant.ID, a); rival == nil && holder != 0 {
		rival = ed.vm(holder)
	}
	if rival != nil {
		return model.Refuse(model.CodeInUse, "address", "VM %s has the address %s already", rival.Name, a)
	}
	return nil
}

// searchesRanges weighs the search for some more free addresses. A change goes round at most once, which passes every VM and finds all that are free.
func (s *scale) searchesRanges(wanted int) {
	const addrsPerEdit = 100
	if s.state == nil {
		return
	}
	t, size := s.state.TenantOrNone(s.change.Tenant), 0
	for _, r := range t.Ranges {
		size += int(r.Last() - r.Addr - 1)
	}
	taken := min(t.Usage.VMs, size)
	free := max(size-taken, 1)
	passed := func(found int) int { return taken * min(max(found, 0), free) / free / addrsPerEdit }
	s.list(max(passed(s.NewVMs+wanted)-passed(s.NewVMs), 0))
}

// eachFree goes once round the addresses that no stored VM has, from the last that was drawn, for as long as visit returns true.
func (ed *Editor) eachFree(visit func(policy.Addr) bool) {
	facts, last, more := ed.base.Ledger().Facts(ed.Tenant.ID), ed.Tenant.LastRanged, true
	stretch := func(r policy.Prefix, next, end policy.Addr) {
		upTo := func(bound policy.Addr) bool {
			for ; more && next < min(bound, end); next++ {
				more = visit(next)
			}
			next = bound + 1
			return more && next < end
		}
		if more && next < end {
			facts.AddrsIn(r, next, upTo)
			upTo(end)
		}
	}
	for _, r := range ed.ranges {
		stretch(r, max(r.Addr, last)+1, r.Last())
	}
	for _, r := range ed.ranges {
		stretch(r, r.Addr+1, min(r.Last(), last+1))
	}
}
