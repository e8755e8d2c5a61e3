package state

import (
	"math"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Take gives the tenant a floating address, and attaches it if VM is set.
type Take struct {
	Pool *policy.Prefix `cbor:"1,keyasint,omitzero"` // nil for any
	VM   *VMRef         `cbor:"2,keyasint,omitzero"`
}

func (t *Take) check() *Error {
	return t.VM.check()
}

func (t *Take) weigh(s *scale) {
	s.Grants = s.Grants || t.VM != nil
}

func (t *Take) apply(ed *editor) *Error {
	// What the change releases does not count, or one change could use up a pool.
	if n, quota := ed.tenant.Usage.Floating+len(ed.made.Floating)+1, ed.tenant.Quotas.FloatingLimit(); n > quota {
		return refuse(CodeQuota, "", "tenant %s would have %d floating addresses, and the quota is %d; release some first, or ask the operator for more",
			ed.tenant.Name, n, quota)
	}
	a, err := ed.drawFloating(t.Pool)
	if err != nil {
		return err
	}
	ed.floating.add(a, Diff[Floating]{After: &Floating{Addr: a, Tenant: ed.tenant.ID, Taken: ed.at}})
	ed.made.Floating = append(ed.made.Floating, a)
	ed.made.Taken = ed.at
	if t.VM == nil {
		return nil
	}
	return (&Attach{a, *t.VM}).apply(ed)
}

// drawFloating takes the longest-free address of the first pool that has one.
func (ed *editor) drawFloating(from *policy.Prefix) (policy.Addr, *Error) {
	if ed.pools == nil {
		ed.pools = ed.base.Pools()
	}
	var names []string
	var pools []*Pool
	for i := range ed.pools {
		if p := &ed.pools[i]; p.Floating {
			names = append(names, p.Prefix.String())
			if from == nil || *from == p.Prefix {
				pools = append(pools, p)
			}
		}
	}
	switch {
	case len(names) == 0:
		return 0, refuse(CodePoolDry, "", "there is no floating pool; ask the operator to add one")
	case len(pools) == 0:
		return 0, refuse(CodeNotFound, "pool", "there is no floating pool %s; choose from %s", from, list(names, len(names)))
	case slices.ContainsFunc(pools, func(p *Pool) bool { return p.Private() != pools[0].Private() }):
		return 0, refuse(CodeInvalid, "pool", "there are public and private floating pools, so name one: %s", list(names, len(names)))
	case ed.base.ledger.Held():
		return 0, ed.base.heldRefusal()
	}
	withheld := ed.base.machinesInPools()
	own := func(r Release) bool {
		last := ed.base.lastUse(r, ed.at)
		return withheld[r.Addr] == "" && last.Tenant == ed.tenant.ID && (!last.Doubted || ed.base.restAfterRestore(ed.at) == 0) && ed.base.resting(last, ed.at)
	}
	// What a tenant has left resting counts against its quota here, or it could put a whole pool to rest.
	tiedUp := ed.tenant.Usage.Floating + len(ed.made.Floating) + ed.base.restingOf(ed.tenant.ID, pools, ed.at)
	if tiedUp >= ed.tenant.Quotas.FloatingLimit() {
		if a := takeReleased(pools, own); a != 0 {
			return a, nil
		}
	}
	rested := func(r Release) bool {
		return withheld[r.Addr] == "" && !ed.base.resting(ed.base.lastUse(r, ed.at), ed.at)
	}
	for _, p := range pools {
		if a := ed.takeUnissued(p, rested); a != 0 {
			return a, nil
		}
		if a := takeReleased([]*Pool{p}, func(r Release) bool { return ed.base.cleared(r) && rested(r) }); a != 0 {
			return a, nil
		}
	}
	if a := takeReleased(pools, own); a != 0 {
		return a, nil
	}
	return 0, ed.noFloating(pools, withheld)
}

// takeUnissued takes the lowest address that the pool has never handed out and that fits, or returns zero. Those before it count as released.
func (ed *editor) takeUnissued(p *Pool, fits func(Release) bool) (taken policy.Addr) {
	if !ed.base.poolKnown(*p) || ed.base.restAfterRestore(ed.at) > 0 {
		return 0
	}
	var passed []Release
	for ; p.Issued < p.Size() && taken == 0; p.Issued++ {
		if r := ed.base.unpooled(p.Prefix.Addr + policy.Addr(p.Issued)); fits(r) {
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
func takeReleased(pools []*Pool, fits func(Release) bool) policy.Addr {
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
func (ed *editor) noFloating(pools []*Pool, withheld map[policy.Addr]string) *Error {
	if left := ed.base.restAfterRestore(ed.at); left > 0 {
		return refuse(CodePoolDry, "", "the free floating addresses are resting, since other tenants may have had them before the restore; "+
			"try again in %v, or have the operator shorten the rest", wholeSeconds(left))
	}
	waiting, resting, soonest := 0, 0, time.Duration(math.MaxInt64)
	for _, p := range pools {
		waiting += p.Size() - p.Issued
		for _, r := range p.Released {
			switch left := ed.base.restLeft(ed.base.lastUse(r, ed.at), ed.at); {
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
		return refuse(CodePoolDry, "", "no floating address is free, and %d are waiting for hosts; try again shortly, or have the operator add a pool", waiting)
	case resting > 0:
		return refuse(CodePoolDry, "", "no floating address is free, and %d are resting since another tenant released them; try again in %v, or have the operator add a pool",
			resting, wholeSeconds(soonest))
	}
	return refuse(CodePoolDry, "", "no floating address is free; release one, or have the operator add a pool")
}

func wholeSeconds(d time.Duration) time.Duration { return (d + time.Second - 1).Truncate(time.Second) }
