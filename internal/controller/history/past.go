package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Past finds objects as they were at a version. The first later record about an object says how it was before,
// and if there is none it is still so. After an error, which Err keeps, it finds nothing.
type Past struct {
	Store   *Store
	Peek    func(func(*store.View))
	Version id.Version
	// For, if set, is the tenant that asks.
	For id.Tenant
	Err error
}

// MissingError says that the history does not reach back so far.
type MissingError struct{ Gap }

func (e *MissingError) Error() string {
	return fmt.Sprintf("the history is whole only from version %d", e.Through)
}

// since looks at the present, and then visits the records between the two, oldest first.
func (p *Past) since(ctx context.Context, key Key, present func(*store.View), visit func(*model.Record) bool) {
	p.sinceResting(ctx, key, present, visit, func() Key { return key })
}

// sinceResting is since for an answer that is right if no record is missing of the key that restsOn then gives.
func (p *Past) sinceResting(ctx context.Context, key Key, present func(*store.View), visit func(*model.Record) bool, restsOn func() Key) {
	q := Query{Keys: []Key{key}, After: p.Version, Abridged: true}
	var unrecorded bool // a restore bars its controller's addresses before any record says so
	p.Peek(func(st *store.View) {
		q.Through, unrecorded = st.Ledger().Version(), key == Machines && len(st.Controllers()) == 0
		present(st)
	})
	if p.Err != nil {
		return
	}
	var v *View
	v, p.Err = p.Store.View(ctx, q.Through)
	if p.Err != nil {
		return
	}
	defer v.Close()
	p.Err = v.Scan(ctx, q, visit)
	q.Keys = []Key{restsOn()}
	for _, gap := range slices.Backward(v.Gaps(q)) {
		if backup, err := v.resumedAcross(ctx, gap); backup == nil || p.Version > backup.Version || unrecorded {
			p.Err = cmp.Or[error](err, &MissingError{gap})
			return
		}
	}
}

// resumedAcross returns a backup, if the gap is exactly what its restore skipped. That hides nothing from a moment up to the backup.
func (v *View) resumedAcross(ctx context.Context, gap Gap) (backup *model.BackupPoint, err error) {
	if gap.thinned || gap.Old {
		return nil, nil
	}
	err = v.Scan(ctx, Query{Keys: []Key{Tenant(id.Fleet)}, After: gap.Through, Through: gap.Through + 1}, func(r *model.Record) bool {
		if r.Resumes != nil && r.Resumes.Version == gap.After {
			backup = r.Resumes
		}
		return backup == nil
	})
	return backup, err
}

// UndatedError says that records near a time are not dated in the order of their versions.
type UndatedError struct{ Earlier, Later id.Version }

func (e *UndatedError) Error() string {
	return fmt.Sprintf("version %d is dated after that time, and version %d before it", e.Earlier, e.Later)
}

// VersionAt returns a version at which the records of each key were as at a time. The view must reach the present.
// A record that is dated after now has a wrong date for certain, and so casts no doubt on others.
func (v *View) VersionAt(ctx context.Context, at, now model.Time, keys ...Key) (version id.Version, _ error) {
	for _, key := range keys {
		last, err := v.lastBy(ctx, key, at)
		if err != nil {
			return 0, err
		}
		version = max(version, last)
	}
	for _, key := range keys {
		var undated error
		err := v.Scan(ctx, Query{Keys: []Key{key}, Through: version, Since: at + 1, Until: now, Abridged: true}, func(r *model.Record) bool {
			undated = &UndatedError{r.Version, version}
			return false
		})
		if err = cmp.Or(err, undated); err != nil {
			return 0, err
		}
	}
	return version, nil
}

func (v *View) lastBy(ctx context.Context, key Key, at model.Time) (id.Version, error) {
	q := Query{Keys: []Key{key}, Through: v.reached, Until: at, NewestFirst: true, Abridged: true}
	for _, gap := range slices.Backward(v.Gaps(Query{Keys: q.Keys, Through: v.reached})) {
		if gap.Until != 0 && at >= gap.Until {
			q.After = gap.Through
			break
		}
		if gap.thinned && key.kind == addressKey { // Holder judges whether another tenant's gap matters
			continue
		}
		if backup, err := v.resumedAcross(ctx, gap); backup == nil || at >= backup.Taken {
			return 0, cmp.Or[error](err, &MissingError{gap})
		}
	}
	version := q.After
	err := v.Scan(ctx, q, func(r *model.Record) bool { version = r.Version; return false })
	return version, err
}

// VM returns one of the tenant's VMs, with only its id and its facts, or nil.
func (p *Past) VM(ctx context.Context, t id.Tenant, ref model.VMRef) *model.VM {
	if ref.ID == 0 {
		p.since(ctx, nameKey(vmNameKey, t, ref.Name), func(st *store.View) {
			ref.ID = cmp.Or(st.VM(t, ref), &model.VM{}).ID
		}, func(r *model.Record) bool {
			ref.ID = vmThatWas(r, func(f *model.VMFacts) bool { return fold.Text(f.Name) == fold.Text(ref.Name) })
			return false
		})
	}
	if ref.ID == 0 {
		return nil
	}
	var f *model.VMFacts
	p.since(ctx, VM(t, ref.ID), func(st *store.View) { f = st.VM(t, ref).Facts() }, func(r *model.Record) bool {
		c := changeOf(r, ref.ID)
		if c != nil {
			f = c.Before
		}
		return c == nil
	})
	if f == nil || p.Err != nil {
		return nil
	}
	return &model.VM{ID: ref.ID, Tenant: t, Name: f.Name, Addr: f.Addr, Floating: f.Floating, Groups: f.Groups, Quarantines: f.Quarantines, Stopped: f.Stopped, Ranged: f.Ranged}
}

// changeOf gives nil for a record that only Concerns the VM.
func changeOf(r *model.Record, v id.VM) *model.VMChange {
	if i := slices.IndexFunc(r.VMs, func(c model.VMChange) bool { return c.ID == v }); i >= 0 {
		return &r.VMs[i]
	}
	return nil
}

// FormerHolder returns the VM of a record that had an address before it, or zero.
func FormerHolder(r *model.Record, a policy.Addr) id.VM {
	return vmThatWas(r, func(f *model.VMFacts) bool { return f.PoolAddr() == a || f.Floating == a })
}

func vmThatWas(r *model.Record, so func(*model.VMFacts) bool) id.VM {
	for _, c := range r.VMs {
		if c.Before != nil && so(c.Before) {
			return c.ID
		}
	}
	return 0
}

// Holder returns the tenant that had an address, or id.Fleet, and its VM that had it, if any.
func (p *Past) Holder(ctx context.Context, a policy.Addr) (id.Tenant, *model.VM) {
	var tenant id.Tenant
	var holder id.VM
	p.sinceResting(ctx, Address(a), func(st *store.View) {
		if v := st.Holder(a); v != nil {
			tenant, holder = v.Tenant, v.ID
		} else if f := st.FindFloating(a); f != nil {
			tenant = f.Tenant
		}
	}, func(r *model.Record) bool {
		tenant, holder = r.Tenant, FormerHolder(r, a)
		made := slices.ContainsFunc(r.VMs, func(c model.VMChange) bool { return c.Before == nil && c.After.PoolAddr() == a })
		if holder == 0 && (made || slices.Contains(r.Taken, a)) {
			tenant = id.Fleet
		}
		return false
	}, func() Key {
		// What is missing of other tenants cannot make an address seem to be one tenant's, or hide that it was.
		if about := cmp.Or(p.For, tenant); about != id.Fleet {
			return Tenant(about)
		}
		return Address(a)
	})
	if holder == 0 || p.For != id.Fleet && tenant != p.For {
		return tenant, nil
	}
	return tenant, p.VM(ctx, tenant, model.VMRef{ID: holder})
}

// Quarantines returns those of a whole tenant.
func (p *Past) Quarantines(ctx context.Context, t id.Tenant) (cut []model.Quarantine) {
	p.since(ctx, Quarantines(t), func(st *store.View) {
		now, _ := st.Tenant(t)
		cut = now.Quarantines
	}, func(r *model.Record) bool {
		cut = r.Cut[0]
		return false
	})
	return cut
}

// Machines returns what state.Machines gave. If that is not known, it returns the earliest list that is.
func (p *Past) Machines(ctx context.Context) (machines []policy.Endpoint, known bool) {
	count := map[policy.Endpoint]int{}
	p.since(ctx, Machines, func(st *store.View) {
		known = true
		for m := range st.Machines {
			count[m]++
		}
	}, func(r *model.Record) bool {
		known = known && !r.Machines.First
		for _, m := range r.Machines.Came {
			count[m]--
		}
		for _, m := range r.Machines.Left {
			count[m]++
		}
		return true
	})
	for m, n := range count {
		if n > 0 {
			machines = append(machines, m)
		}
	}
	return machines, known
}

// Group returns the name, the rules in no order, and their ends, of a group that existed. Their peers may have later names.
func (p *Past) Group(ctx context.Context, t id.Tenant, g id.Group) (name string, rules []model.NamedRule, ends []model.RuleEnd) {
	var present *model.Group
	endsThen := map[policy.Rule]model.Time{}
	var later []model.NamedRule // the whole list, at some later version
	seen, named := map[policy.Rule]bool{}, false
	had := func(some []model.NamedRule) {
		for _, r := range some {
			if !seen[r.Rule] {
				seen[r.Rule], rules = true, append(rules, r)
			}
		}
	}
	p.since(ctx, rulesOf(t, g), func(st *store.View) {
		now := cmp.Or(st.Group(t, model.GroupRef{ID: g}), &model.Group{})
		name, present = now.Name, now
		for _, r := range now.Rules {
			later = append(later, model.NamedRule{Rule: r, PeerName: st.PeerName(t, r.Peer)})
		}
	}, func(r *model.Record) bool {
		c := &r.Groups[slices.IndexFunc(r.Groups, func(c model.GroupChange) bool { return c.ID == g })]
		if !named {
			name, named = c.OldName(), true
		}
		for _, end := range c.EndsBefore {
			if _, known := endsThen[end.Rule]; !known && !seen[end.Rule] {
				endsThen[end.Rule] = end.Expires
			}
		}
		if c.Before != nil {
			later, present = *c.Before, nil
			return false
		}
		had(c.Removed)
		for _, added := range c.Added {
			seen[added.Rule] = true
		}
		return true
	})
	removed := rules
	had(later)
	for _, r := range rules {
		end, changed := endsThen[r.Rule]
		if !changed && !slices.ContainsFunc(removed, func(gone model.NamedRule) bool { return gone.Rule == r.Rule }) {
			end = present.Expires(r.Rule)
		}
		ends = append(ends, model.RuleEnd{Rule: r.Rule, Expires: end})
	}
	return name, rules, ends
}

// Last returns the newest record with all the keys, abridged, or nil.
func (v *View) Last(ctx context.Context, keys ...Key) (last *model.Record, err error) {
	err = v.Scan(ctx, Query{Keys: keys, Through: v.reached, NewestFirst: true, Abridged: true}, func(r *model.Record) bool { last = r; return false })
	return last, err
}

// Up to maxNamed former holders of a name are looked for, in the last maxRenames times that it changed hands.
const maxNamed, maxRenames = 10, 1000

// GroupsNamed returns the groups that last gave up a name, newest first.
func (v *View) GroupsNamed(ctx context.Context, t id.Tenant, name string) ([]id.Group, error) {
	name = fold.Text(name)
	return named(ctx, v, nameKey(groupNameKey, t, name), func(r *model.Record) id.Group {
		for _, c := range r.Groups {
			if fold.Text(c.OldName()) == name {
				return c.ID
			}
		}
		return 0
	})
}

// VMsNamed is GroupsNamed for VMs.
func (v *View) VMsNamed(ctx context.Context, t id.Tenant, name string) ([]id.VM, error) {
	name = fold.Text(name)
	return named(ctx, v, nameKey(vmNameKey, t, name), func(r *model.Record) id.VM {
		return vmThatWas(r, func(f *model.VMFacts) bool { return fold.Text(f.Name) == name })
	})
}

func named[ID id.Group | id.VM](ctx context.Context, v *View, key Key, hadIt func(*model.Record) ID) (found []ID, _ error) {
	read := 0
	err := v.Scan(ctx, Query{Keys: []Key{key}, Through: v.reached, NewestFirst: true, Abridged: true}, func(r *model.Record) bool {
		if one := hadIt(r); one != 0 && !slices.Contains(found, one) {
			found = append(found, one)
		}
		read++
		return len(found) < maxNamed && read < maxRenames
	})
	return found, err
}
