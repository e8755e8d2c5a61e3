package change

import (
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Draft holds edited copies of VMs and groups over a state that it only reads.
// Dropping it is all that a refusal or a dry run takes.
type Draft struct {
	base    *store.View
	version id.Version
	at      model.Time
	Issued  model.Counters
	VMs     overlay[id.VM, model.VM]
	Groups  overlay[id.Group, model.Group]
	Lists   overlay[string, model.AddressList] // of one tenant, by name
	// domains are those that edits have named and the tenant lacks.
	domains map[domain.Pattern]*model.Domain
	// RangesOf, unless zero, is the tenant that is to have ranges. LastRanged, unless zero, is the last address that it has drawn from them.
	RangesOf   id.Tenant
	ranges     model.Ranges
	LastRanged policy.Addr
	origins    map[id.VM]id.Snapshot // see BlankOrigin
	// Claimed counts the addresses that new VMs have been given, and those of machines that were passed over, which go to the back.
	Claimed int
	Passed  []policy.Addr
	// Asked are the VMs that the write waits for.
	Asked  []id.VM
	Staged []*model.Disk // see stageDisk
	// Transfers are those of the asked whose transfers it waits for too. finishes says that it ends transfers that have done their work.
	Transfers []id.VM
	Finishes  bool
	Staying   []id.VM // those of the transfers that it calls off
	outcome   Effect
}

// NewDraft begins what the command of a version is to store.
func NewDraft(s *store.View, version id.Version, at model.Time) *Draft {
	return &Draft{base: s, version: version, at: at, Issued: s.Issued()}
}

// overlay lists the objects that a draft has touched, in that order.
type overlay[ID comparable, T any] struct {
	Diffs []model.Diff[T]
	// Most drafts touch one object, and need no index.
	first ID
	later map[ID]int
}

// find returns an object's place in diffs.
func (o *overlay[ID, T]) find(key ID) (int, bool) {
	if len(o.Diffs) > 0 && key == o.first {
		return 0, true
	}
	i, ok := o.later[key]
	return i, ok
}

// get returns the draft's copy of an object, which is nil if it is deleted, or else the stored one.
func (o *overlay[ID, T]) get(key ID, stored func(ID) *T) *T {
	if i, ok := o.find(key); ok {
		return o.Diffs[i].After
	}
	return stored(key)
}

func (o *overlay[ID, T]) add(key ID, diff model.Diff[T]) {
	switch len(o.Diffs) {
	case 0:
		o.first = key
	case 1:
		o.later = map[ID]int{key: 1}
	default:
		o.later[key] = len(o.Diffs)
	}
	o.Diffs = append(o.Diffs, diff)
}

// Edit returns a copy whose fields may be set. Its slices and maps are still shared.
func (o *overlay[ID, T]) Edit(key ID, current *T) *T {
	if _, ok := o.find(key); ok {
		return current
	}
	edited := *current
	o.add(key, model.Diff[T]{Before: current, After: &edited})
	return &edited
}

func (o *overlay[ID, T]) Remove(key ID, current *T) {
	if i, ok := o.find(key); ok {
		o.Diffs[i].After = nil
	} else {
		o.add(key, model.Diff[T]{Before: current})
	}
}

// Net returns the diffs that make a difference.
func (o *overlay[ID, T]) Net(same func(a, b *T) bool) []model.Diff[T] {
	idle := func(d model.Diff[T]) bool {
		return d.Either() == nil || (d.Before != nil && d.After != nil && same(d.Before, d.After))
	}
	if !slices.ContainsFunc(o.Diffs, idle) {
		return o.Diffs
	}
	return slices.DeleteFunc(slices.Clone(o.Diffs), idle)
}

func (d *Draft) NewGroup(t id.Tenant, name string) *model.Group {
	g := &model.Group{Tenant: t, Name: name, Created: d.at}
	g.ID = d.newPeerID()
	d.Groups.add(g.ID, model.Diff[model.Group]{After: g})
	return g
}

// Move gives a VM another host, or zero for one still to be chosen. It leaves its disk behind.
func (d *Draft) Move(v *model.VM, to id.Host, pinned bool) {
	v = d.VMs.Edit(v.ID, v)
	v.Host, v.Pinned, v.Placed, v.Held = to, pinned, d.version, model.Size{}
	v.Second, v.Rescue = model.SecondHost{}, nil
	if unmade := d.base.Disk(v.Disk); unmade.ReadsSnapshot() && v.Snapshot != 0 { // It is made on the next host instead.
		d.makeBlankOf(v, unmade.Snapshot)
	}
	v.BlankDisk()
	was := *v
	v.Restart()
	if !v.HasDisk() { // It has no transfer either.
		d.base.KeepCrash(&was, v)
	}
}

// Effect is a draft's net effect, and the ops that it comes to for each tenant.
type Effect struct {
	Groups  []model.Diff[model.Group]
	VMs     []model.Diff[model.VM]
	Lists   []model.Diff[model.AddressList]
	Domains []model.Diff[model.Domain]
	Ranges  *model.RangeChange
	Blocks  []model.BlockChange
	Owing   []model.BlockChange // those that alter only what a block owes, and so show nowhere
	Ops     []tenantOps
}

type tenantOps struct {
	Tenant id.Tenant
	Ops    []policy.Op
}

// Of returns the tenant's ops. Only a move of one host's VMs has more than one tenant.
func (e *Effect) Of(t id.Tenant) *[]policy.Op {
	i := slices.IndexFunc(e.Ops, func(o tenantOps) bool { return o.Tenant == t })
	if i < 0 {
		i, e.Ops = len(e.Ops), append(e.Ops, tenantOps{Tenant: t})
	}
	return &e.Ops[i].Ops
}

func (d *Draft) Effect() *Effect {
	e := &d.outcome
	e.Groups, e.VMs = d.Groups.Net(sameGroup), d.VMs.Net(sameVM)
	d.settleLists(e)
	d.settleDomains(e)
	for _, diff := range e.Groups {
		g := diff.Either()
		ops := e.Of(g.Tenant)
		if diff.After != nil {
			g.Version = d.version
		}
		model.WalkChanges(diff.Before.RulesOrNone(), diff.After.RulesOrNone(), policy.Rule.Compare, func(r policy.Rule, by int) {
			op := policy.Op{Kind: policy.RemoveRule, Group: g.ID, Rule: r}
			if by > 0 {
				op = g.AllowOp(r)
			}
			*ops = append(*ops, op)
		})
		for _, r := range retimed(diff.Before, diff.After) {
			*ops = append(*ops, g.AllowOp(r))
		}
	}
	for _, diff := range e.VMs {
		was, v := diff.Before, diff.Either()
		if was != nil && was.Host != v.Host && d.base.MustRest(v.Floating) { // Only the host that it leaves could have cleared that.
			v.Floating = 0
		}
		ops := e.Of(v.Tenant)
		op := policy.Op{Kind: policy.DeleteVM, VM: policy.VM{ID: v.ID, Addr: v.Addr, Host: v.Host, Second: v.Second.Host, Groups: v.GroupsInForce(), Floating: v.Floating}}
		if diff.After != nil {
			op.Kind, v.Version = policy.PutVM, d.version
		}
		if was == nil || diff.After == nil || was.Host != v.Host || was.Second.Host != v.Second.Host || was.Floating != v.Floating || !slices.Equal(was.GroupsInForce(), op.VM.Groups) {
			*ops = append(*ops, op)
		}
	}
	d.settleRanges(e)
	return e
}

func sameGroup(a, b *model.Group) bool {
	return a.Name == b.Name && a.Description == b.Description &&
		slices.Equal(a.Rules, b.Rules) && slices.Equal(a.RuleDescriptions, b.RuleDescriptions) && a.SetTable.Equal(b.SetTable) && slices.Equal(a.Ends, b.Ends)
}

func sameVM(a, b *model.VM) bool {
	return SameSpec(a, b) && store.SamePlace(a, b) && slices.Equal(a.Groups, b.Groups) && maps.Equal(a.Labels, b.Labels) &&
		a.LimitsMark == b.LimitsMark && a.Safeguards == b.Safeguards && a.Expires == b.Expires && a.ExpiryDoubted == b.ExpiryDoubted &&
		a.KeepDoubted == b.KeepDoubted && a.RecoveryDoubted == b.RecoveryDoubted && a.Recovering == b.Recovering && a.Floating == b.Floating && a.Suspended == b.Suspended && a.Second == b.Second && slices.Equal(a.Quarantines, b.Quarantines)
}

// SameSpec reports whether the VM's host has nothing new to learn of how to run it.
func SameSpec(a, b *model.VM) bool {
	return a.Host == b.Host && a.Name == b.Name && a.Size == b.Size && a.Boot == b.Boot && a.Force == b.Force && a.Stopped == b.Stopped &&
		a.Disk == b.Disk && a.NextDisk == b.NextDisk && a.Transfer == b.Transfer && a.DiskMiB == b.DiskMiB && a.Rescue.Equal(b.Rescue) && a.Limits == b.Limits
}
