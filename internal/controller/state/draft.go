package state

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// draft holds edited copies of VMs and groups over a state that it only reads.
// Dropping it is all that a refusal or a dry run takes.
type draft struct {
	base    *State
	version id.Version
	at      Time
	issued  counters
	vms     overlay[id.VM, VM]
	groups  overlay[id.Group, Group]
	// claimed counts the addresses that new VMs have been given, and those of machines that were passed over, which go to the back.
	claimed int
	passed  []policy.Addr
	// asked are the VMs that the write waits for.
	asked  []id.VM
	staged []*Disk // see stageDisk
	// transfers are those of the asked whose transfers it waits for too. finishes says that it ends transfers that have done their work.
	transfers []id.VM
	finishes  bool
	staying   []id.VM // those of the transfers that it calls off
	outcome   effect
}

func (w *write) newDraft() *draft {
	return &draft{base: w.State, version: w.version, at: w.at, issued: w.issued}
}

// overlay lists the objects that a draft has touched, in that order.
type overlay[ID comparable, T any] struct {
	diffs []Diff[T]
	// Most drafts touch one object, and need no index.
	first ID
	later map[ID]int
}

// find returns an object's place in diffs.
func (o *overlay[ID, T]) find(key ID) (int, bool) {
	if len(o.diffs) > 0 && key == o.first {
		return 0, true
	}
	i, ok := o.later[key]
	return i, ok
}

func (d Diff[T]) either() *T { return cmp.Or(d.After, d.Before) }

// get returns the draft's copy of an object, which is nil if it is deleted, or else the stored one.
func (o *overlay[ID, T]) get(key ID, stored func(ID) *T) *T {
	if i, ok := o.find(key); ok {
		return o.diffs[i].After
	}
	return stored(key)
}

func (o *overlay[ID, T]) add(key ID, diff Diff[T]) {
	switch len(o.diffs) {
	case 0:
		o.first = key
	case 1:
		o.later = map[ID]int{key: 1}
	default:
		o.later[key] = len(o.diffs)
	}
	o.diffs = append(o.diffs, diff)
}

// edit returns a copy whose fields may be set. Its slices and maps are still shared.
func (o *overlay[ID, T]) edit(key ID, current *T) *T {
	if _, ok := o.find(key); ok {
		return current
	}
	edited := *current
	o.add(key, Diff[T]{current, &edited})
	return &edited
}

func (o *overlay[ID, T]) remove(key ID, current *T) {
	if i, ok := o.find(key); ok {
		o.diffs[i].After = nil
	} else {
		o.add(key, Diff[T]{Before: current})
	}
}

// net returns the diffs that make a difference.
func (o *overlay[ID, T]) net(same func(a, b *T) bool) []Diff[T] {
	idle := func(d Diff[T]) bool {
		return d.either() == nil || (d.Before != nil && d.After != nil && same(d.Before, d.After))
	}
	if !slices.ContainsFunc(o.diffs, idle) {
		return o.diffs
	}
	return slices.DeleteFunc(slices.Clone(o.diffs), idle)
}

func (d *draft) newGroup(t id.Tenant, name string) *Group {
	g := &Group{Tenant: t, Name: name, Created: d.at}
	g.ID = issue(d.base, &d.issued.Groups, 32, func(g id.Group) bool { return d.base.findGroup(g) != nil })
	d.groups.add(g.ID, Diff[Group]{After: g})
	return g
}

// move gives a VM another host, or zero for one still to be chosen. It leaves its disk behind.
func (d *draft) move(v *VM, to id.Host, pinned bool) {
	v = d.vms.edit(v.ID, v)
	v.Host, v.Pinned, v.Placed, v.Held = to, pinned, d.version, Size{}
	v.Second, v.Rescue = SecondHost{}, nil
	v.blankDisk()
	was := *v
	v.restart()
	if v.Image == "" { // It has no disk, and so no transfer.
		d.base.keepCrash(&was, v)
	}
}

// effect is a draft's net effect, and the ops that it comes to for each tenant.
type effect struct {
	groups []Diff[Group]
	vms    []Diff[VM]
	blocks []BlockChange
	owing  []BlockChange // those that alter only what a block owes, and so show nowhere
	ops    []tenantOps
}

type tenantOps struct {
	tenant id.Tenant
	ops    []policy.Op
}

// of returns the tenant's ops. Only a move of one host's VMs has more than one tenant.
func (e *effect) of(t id.Tenant) *[]policy.Op {
	i := slices.IndexFunc(e.ops, func(o tenantOps) bool { return o.tenant == t })
	if i < 0 {
		i, e.ops = len(e.ops), append(e.ops, tenantOps{tenant: t})
	}
	return &e.ops[i].ops
}

func (d *draft) effect() *effect {
	e := &d.outcome
	e.groups, e.vms = d.groups.net(sameGroup), d.vms.net(sameVM)
	for _, diff := range e.groups {
		g := diff.either()
		ops := e.of(g.Tenant)
		if diff.After != nil {
			g.Version = d.version
		}
		walkChanges(diff.Before.rules(), diff.After.rules(), policy.Rule.Compare, func(r policy.Rule, by int) {
			op := policy.Op{Kind: policy.RemoveRule, Group: g.ID, Rule: r}
			if by > 0 {
				op = g.allowOp(r)
			}
			*ops = append(*ops, op)
		})
		for _, r := range retimed(diff.Before, diff.After) {
			*ops = append(*ops, g.allowOp(r))
		}
	}
	for _, diff := range e.vms {
		was, v := diff.Before, diff.either()
		if was != nil && was.Host != v.Host && d.base.mustRest(v.Floating) { // Only the host that it leaves could have cleared that.
			v.Floating = 0
		}
		ops := e.of(v.Tenant)
		op := policy.Op{Kind: policy.DeleteVM, VM: policy.VM{ID: v.ID, Addr: v.Addr, Host: v.Host, Second: v.Second.Host, Groups: v.GroupsInForce(), Floating: v.Floating}}
		if diff.After != nil {
			op.Kind, v.Version = policy.PutVM, d.version
		}
		if was == nil || diff.After == nil || was.Host != v.Host || was.Second.Host != v.Second.Host || was.Floating != v.Floating || !slices.Equal(was.GroupsInForce(), op.VM.Groups) {
			*ops = append(*ops, op)
		}
	}
	return e
}

// commit stores a draft that needs no further check.
func (w *write) commit(d *draft) *effect {
	e := d.effect()
	w.store(d, e)
	w.storeAsks(d)
	return e
}

func (w *write) store(d *draft, e *effect) {
	w.issued = d.issued
	w.addresses.take(d.claimed, w.poolOpen)
	w.addresses.freed = append(w.addresses.freed, d.passed...)
	for _, diff := range e.groups {
		w.storeGroup(diff)
		t := w.editTenant(diff.either().Tenant)
		t.PolicyVersion, t.GroupsVersion = w.version, w.version
	}
	for _, diff := range e.vms {
		was, now := diff.Before, diff.After
		w.followDisk(d, was, now)
		w.followDebt(was, now)
		w.followGroupsInCapture(was, now)
		w.storeVM(diff)
		w.noteAttachment(was, now)
		if was != nil && (now == nil || now.Host != was.Host || was.Floating != 0 && now.Floating != was.Floating) {
			w.unbindVM(w.editHost(was.Host), was)
		}
		if was != nil && was.Second.Host != 0 && (now == nil || now.Second.Host == 0) {
			w.unbindVM(w.editHost(was.Second.Host), was)
		}
		stays := was != nil && now != nil
		if !slices.Equal(was.groups(), now.groups()) {
			w.editTenant(diff.either().Tenant).PolicyVersion = w.version
		}
		if stays && sameSpec(was, now) {
			continue
		}
		for _, v := range [...]*VM{was, now} {
			if v != nil {
				w.reassign(w.editHost(v.Host))
			}
		}
	}
	for _, c := range e.owing {
		w.storeBlock(c)
	}
	for _, c := range e.blocks {
		w.storeBlock(c)
		if b := cmp.Or(c.After, c.Before); b.InPolicy() {
			w.editTenant(b.Tenant).PolicyVersion = w.version
		}
	}
	for _, o := range e.ops {
		w.ledger.Change(o.tenant, o.ops)
		w.touch(o.tenant)
	}
}
