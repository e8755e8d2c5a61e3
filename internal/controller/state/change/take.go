package change

import (
	"math"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Take gives the tenant a floating address, and attaches it if VM is set.
type Take struct {
	Pool *policy.Prefix `cbor:"1,keyasint,omitzero"` // nil for any
	VM   *model.VMRef   `cbor:"2,keyasint,omitzero"`
}

func (t *Take) check() *model.Error {
	return t.VM.Check()
}

func (t *Take) weigh(s *scale) {
	s.Grants = s.Grants || t.VM != nil
}

func (t *Take) apply(ed *Editor) *model.Error {
	// What the change releases does not count, or one change could use up a pool.
	if n, quota := ed.Tenant.Usage.Floating+len(ed.Made.Floating)+1, ed.Tenant.Quotas.FloatingLimit(); n > quota {
		return model.Refuse(model.CodeQuota, "", "tenant %s would have %d floating addresses, and the quota is %d; release some first, or ask the operator for more",
			ed.Tenant.Name, n, quota)
	}
	a, err := ed.drawFloating(t.Pool)
	if err != nil {
		return err
	}
	ed.Floating.add(a, model.Diff[model.Floating]{After: &model.Floating{Addr: a, Tenant: ed.Tenant.ID, Taken: ed.at}})
	ed.Made.Floating = append(ed.Made.Floating, a)
	ed.Made.Taken = ed.at
	if t.VM == nil {
		return nil
	}
	return (&Attach{a, *t.VM}).apply(ed)
}

// drawFloating takes the longest-free address of the first pool that has one.
func (ed *Editor) drawFloating(from *policy.Prefix) (policy.Addr, *model.Error) {
	if ed.Pools == nil {
		ed.Pools = ed.base.Pools()
	}
	var names []string
	var pools []*model.Pool
	for i := range ed.Pools {
		if p := &ed.Pools[i]; p.Floating {
			names = append(names, p.Prefix.String())
			if from == nil || *from == p.Prefix {
				pools, ed.steps = append(pools, p), ed.steps+stepsPerRecord*len(p.Released)
			}
		}
	}
	switch {
	case len(names) == 0:
		return 0, model.Refuse(model.CodePoolDry, "", "there is no floating pool; ask the operator to add one")
	case len(pools) == 0:
		return 0, model.Refuse(model.CodeNotFound, "pool", "there is no floating pool %s; choose from %s", from, model.ListNames(names, len(names)))
	case slices.ContainsFunc(pools, func(p *model.Pool) bool { return p.Private() != pools[0].Private() }):
		return 0, model.Refuse(model.CodeInvalid, "pool", "there are public and private floating pools, so name one: %s", model.ListNames(names, len(names)))
	case ed.base.Ledger().Held():
		return 0, ed.base.HeldRefusal()
	}
	withheld := ed.base.MachinesInPools()
	own := func(r model.Release) bool {
		last := ed.base.LastUse(r, ed.at)
		return withheld[r.Addr] == "" && last.Tenant == ed.Tenant.ID && (!last.Doubted || ed.base.RestAfterRestore(ed.at) == 0) && ed.base.RestingRanges(last, ed.at)
	}
	// What a tenant has left resting counts against its quota here, or it could put a whole pool to rest.
	tiedUp := ed.Tenant.Usage.Floating + len(ed.Made.Floating) + ed.base.RestingOf(ed.Tenant.ID, pools, ed.at)
	if tiedUp >= ed.Tenant.Quotas.FloatingLimit() {
		if a := takeReleased(pools, own); a != 0 {
			return a, nil
		}
	}
	rested := func(r model.Release) bool {
		return withheld[r.Addr] == "" && !ed.base.RestingRanges(ed.base.LastUse(r, ed.at), ed.at)
	}
	for _, p := range pools {
		if a := ed.takeUnissued(p, rested); a != 0 {
			return a, nil
		}
		if a := takeReleased([]*model.Pool{p}, func(r model.Release) bool { return ed.base.Cleared(r) && rested(r) }); a != 0 {
			return a, nil
		}
	}
	if a := takeReleased(pools, own); a != 0 {
		return a, nil
	}
	return 0, ed.noFloating(pools, withheld)
}

// takeUnissued takes the lowest address that the pool has never handed out and that fits, or returns zero. Those before it count as released.
func (ed *Editor) takeUnissued(p *model.Pool, fits func(model.Release) bool) (taken policy.Addr) {
	if !ed.base.PoolKnown(*p) || ed.base.RestAfterRestore(ed.at) > 0 {
		return 0
	}
	var passed []model.Release
	for ; p.Issued < p.Size() && taken == 0; p.Issued++ {
		if r := ed.base.Unpooled(p.Prefix.Addr + policy.Addr(p.Issued)); fits(r) {
			taken = r.Addr
		} else {
			passed = append(passed, r)
		}
	}
	if passed != nil { // The latest releases stay last, where their confirmations look for them.
		p.Released = append(passed, p.Released...)
	}
	return taken
}

// takeReleased takes the first released address that fits, or returns zero.
func takeReleased(pools []*model.Pool, fits func(model.Release) bool) policy.Addr {
	for _, p := range pools {
		if i := slices.IndexFunc(p.Released, fits); i >= 0 {
			a := p.Released[i].Addr
			if i == 0 && len(p.Released) > 1 { // the usual case needs no copy
				p.Released = p.Released[1:]
			} else {
				p.Released = slices.Concat(p.Released[:i], p.Released[i+1:])
			}
			return a
		}
	}
	return 0
}

// noFloating says why none of the pools' addresses can be taken.
func (ed *Editor) noFloating(pools []*model.Pool, withheld map[policy.Addr]string) *model.Error {
	if left := ed.base.RestAfterRestore(ed.at); left > 0 {
		return model.Refuse(model.CodePoolDry, "", "the free floating addresses are resting, since other tenants may have had them before the restore; "+
			"try again in %v, or have the operator shorten the rest", model.WholeSeconds(left))
	}
	waiting, resting, soonest := 0, 0, time.Duration(math.MaxInt64)
	for _, p := range pools {
		waiting += p.Size() - p.Issued
		for _, r := range p.Released {
			switch left := ed.base.RestLeft(ed.base.LastUse(r, ed.at), ed.at); {
			case withheld[r.Addr] != "":
			case left > 0:
				resting, soonest = resting+1, min(soonest, left)
			default:
				waiting++
			}
		}
	}
	switch {
	case waiting > 0:
		return model.Refuse(model.CodePoolDry, "", "no floating address is free, and %d are waiting for hosts; try again shortly, or have the operator add a pool", waiting)
	case resting > 0:
		return model.Refuse(model.CodePoolDry, "", "no floating address is free, and %d are resting since another tenant released them; try again in %v, or have the operator add a pool",
			resting, model.WholeSeconds(soonest))
	}
	return model.Refuse(model.CodePoolDry, "", "no floating address is free; release one, or have the operator add a pool")
}
