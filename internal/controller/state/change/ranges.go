package change

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A VM lies inside its tenant's ranges for its whole life, or outside them all. Hosts and the ledger tell by that whether its address is a pool's.

type (
	// addRangeEdit gives the tenant a range, unless it has exactly that one.
	addRangeEdit policy.Prefix
	// removeRangeEdit takes a range away. Its VMs must be deleted, or in another range, by the end of the change.
	removeRangeEdit policy.Prefix
)

func checkRange(field string, r policy.Prefix) *model.Error {
	if err := CheckPrefix(field, r); err != nil {
		return err
	}
	if !slices.ContainsFunc(policy.PrivateBlocks[:], func(block policy.Prefix) bool { return block.Covers(r) }) {
		return model.Refuse(model.CodeInvalid, field, "%s is not private: a range must lie within 10.0.0.0/8, 100.64.0.0/10, 172.16.0.0/12 or 192.168.0.0/16", r)
	}
	if r.Bits > model.MostRangeBits {
		return model.Refuse(model.CodeInvalid, field, "%s has no room for a VM, since none gets a range's first or last address: give a /%d or a wider one", r, model.MostRangeBits)
	}
	return nil
}

func (r *addRangeEdit) check() *model.Error { return checkRange("cidr", policy.Prefix(*r)) }

func (r *addRangeEdit) weigh(s *scale) { s.Revokes = true }

func (r *addRangeEdit) apply(ed *Editor) *model.Error {
	if err := r.check(); err != nil {
		return err
	}
	ranges := ed.rangesNow()
	if i, has := slices.BinarySearchFunc(ranges, policy.Prefix(*r), policy.ByAddr); !has {
		ranges = slices.Insert(slices.Clone(ranges), i, policy.Prefix(*r))
	}
	if len(ranges) > 2*model.MaxRanges { // The change may yet remove as many as the tenant had.
		return tooManyRanges(ed.Tenant.Name, len(ranges), ed.Tenant.Quotas)
	}
	ed.SetRanges(ed.Tenant.ID, ranges)
	return nil
}

func (r *removeRangeEdit) check() *model.Error { return CheckPrefix("cidr", policy.Prefix(*r)) }

func (r *removeRangeEdit) weigh(s *scale) { s.grant() }

func (r *removeRangeEdit) apply(ed *Editor) *model.Error {
	ranges := ed.rangesNow()
	i := slices.Index(ranges, policy.Prefix(*r))
	if i < 0 {
		return model.Refuse(model.CodeNotFound, "cidr", "tenant %s has no range %s; `palisade range list` shows those that it has", ed.Tenant.Name, policy.Prefix(*r))
	}
	ed.SetRanges(ed.Tenant.ID, slices.Concat(ranges[:i], ranges[i+1:]))
	return nil
}

// SetRanges replaces a tenant's. The caller answers for its VMs.
func (d *Draft) SetRanges(t id.Tenant, ranges model.Ranges) { d.RangesOf, d.ranges = t, ranges }

func (ed *Editor) rangesNow() model.Ranges {
	if ed.RangesOf != 0 {
		return ed.ranges
	}
	return ed.Tenant.Ranges
}

// FirstRanges checks those of a new tenant, and puts them in order.
func FirstRanges(asked []policy.Prefix, tenant string, quotas model.Quotas) (model.Ranges, *model.Error) {
	for _, r := range asked {
		if err := checkRange("ranges", r); err != nil {
			return nil, err
		}
	}
	ranges := slices.Compact(slices.SortedFunc(slices.Values(asked), policy.ByAddr))
	if len(ranges) > quotas.RangeLimit() {
		return nil, tooManyRanges(tenant, len(ranges), quotas)
	}
	return ranges, checkApart("ranges", ranges)
}

func tooManyRanges(tenant string, n int, quotas model.Quotas) *model.Error {
	return model.Refuse(model.CodeQuota, "", "tenant %s would have %d ranges, and the quota is %d; remove some, or ask the operator for more", tenant, n, quotas.RangeLimit())
}

func checkApart(field string, ranges model.Ranges) *model.Error {
	for i := 1; i < len(ranges); i++ {
		if ranges[i-1].Overlaps(ranges[i]) {
			return model.Refuse(model.CodeConflict, field, "the ranges %s and %s overlap; to resize one, remove it and add the other in one change", ranges[i-1], ranges[i])
		}
	}
	return nil
}

// checkRanges judges those that the whole change leaves. Its quota refuses only growth.
func (ed *Editor) checkRanges() *model.Error {
	was, now := ed.Tenant.Ranges, ed.rangesNow()
	if slices.Equal(was, now) {
		return nil
	}
	if len(now) > max(len(was), ed.Tenant.Quotas.RangeLimit()) {
		return tooManyRanges(ed.Tenant.Name, len(now), ed.Tenant.Quotas)
	}
	err := checkApart("cidr", now)
	model.WalkChanges(was, now, policy.ByAddr, func(r policy.Prefix, by int) {
		if err == nil && by > 0 {
			err = ed.checkFreeOfPools(r)
		} else if err == nil {
			err = ed.checkVacated(r)
		}
	})
	return err
}

func (ed *Editor) checkFreeOfPools(r policy.Prefix) (err *model.Error) {
	t, ledger := ed.Tenant, ed.base.Ledger()
	ed.eachAddrIn(r, t.Ranges, func(a policy.Addr) bool {
		err = model.Refuse(model.CodeConflict, "cidr", "%s holds %s, which VM %s has from a pool; choose another range, or delete that VM first", r, a, ed.base.VMAt(t.ID, a).Name)
		return false
	})
	if a := ledger.ClearsPoolAddress(t.ID, r); err == nil && a != 0 {
		err = model.Refuse(model.CodeInUse, "cidr", "%s holds %s, which a deleted VM had from a pool, and hosts have yet to clear that; try again shortly", r, a)
	}
	return err
}

func (ed *Editor) checkVacated(r policy.Prefix) (err *model.Error) {
	ed.eachAddrIn(r, ed.ranges, func(a policy.Addr) bool {
		if v := ed.vm(ed.base.RangedID(ed.Tenant.ID, a)); v != nil {
			err = model.Refuse(model.CodeInUse, "cidr", "VM %s has the address %s in the range %s; delete the range's VMs first, or add a range that holds them in the same change", v.Name, a, r)
		}
		return err == nil
	})
	return err
}

// eachAddrIn visits the stored VMs' addresses in a network, for as long as visit returns true. It leaps over some ranges, however many VMs they have.
func (ed *Editor) eachAddrIn(network policy.Prefix, except model.Ranges, visit func(policy.Addr) bool) {
	facts := ed.base.Ledger().Facts(ed.Tenant.ID)
	for next, more := network.Addr, true; more; {
		more = false
		facts.AddrsIn(network, next, func(a policy.Addr) bool {
			r, excepted := except.Holding(a)
			if !excepted {
				return visit(a)
			}
			next, more = r.Last()+1, r.Last() < network.Last()
			return false
		})
	}
}

// settleRanges follows the ops of VMs, so that the ledger sees a deleted VM in the range that goes with it.
func (d *Draft) settleRanges(e *Effect) {
	if d.RangesOf == 0 {
		return
	}
	ops := e.Of(d.RangesOf)
	// Deletions come first, since they go by the address, which a new VM may have taken from a range or from a pool that it lay over.
	slices.SortStableFunc(*ops, func(a, b policy.Op) int {
		return model.CountTrue(b.Kind == policy.DeleteVM) - model.CountTrue(a.Kind == policy.DeleteVM)
	})
	if was := d.base.TenantOrNone(d.RangesOf).Ranges; !slices.Equal(was, d.ranges) {
		e.Ranges = &model.RangeChange{Before: was, After: d.ranges}
	}
	e.Ranges.Walk(func(r policy.Prefix, by int) {
		kind := policy.AddRange
		if by < 0 {
			kind = policy.RemoveRange
		}
		*ops = append(*ops, policy.RangeOp(kind, r))
	})
}
