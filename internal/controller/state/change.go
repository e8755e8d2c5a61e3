package state

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// editor turns a change into a draft.
type editor struct {
	*draft
	tenant   *tenant
	operator bool
	// The names that the change has taken, and with a zero id those that it has given up.
	groupNames         map[string]id.Group
	vmNames            map[string]id.VM
	deleted            []deletedGroup
	rulesRead          int
	whole              bool       // see Change.WholePolicy
	boundText          bool       // see Change.BoundText
	ifVersion          id.Version // of the edit in hand
	ifTaken            *Time      // likewise
	regrants           bool       // an edit granted what was there; read only before revision.FollowersWait
	removedDescription string     // of the last rule that an edit removed
	made               Made

	quarantines []Quarantine // the tenant's, as the edits have left them
	floating    overlay[policy.Addr, Floating]
	attached    map[policy.Addr]id.VM
	released    []policy.Addr
	pools       []Pool // a copy, once a floating address has been drawn
}

// DryRun returns what the command's Change would do if it were applied next.
func (s *State) DryRun(c *Command) (Preview, *Error) {
	actor, err := s.authorise(c)
	if err != nil && (actor == nil || !actor.ReadOnly) { // it may see what another token would do
		return Preview{}, err
	}
	if c.Change == nil {
		return Preview{}, refuse(CodeInvalid, "", "only a change has a dry run")
	}
	w := write{State: s, version: s.ledger.Version() + 1, at: c.At, actor: actor}
	_, e, err := w.prepare(c.Change)
	if err != nil {
		return Preview{}, err
	}
	return Preview{Ops: *e.of(c.Change.Tenant), Groups: e.groups, VMs: e.vms}, nil
}

func (w *write) change(c *Change) *Error {
	ed, e, err := w.prepare(c)
	if err != nil {
		return err
	}
	ops := *e.of(c.Tenant)
	if err := w.checkWindow(c.Tenant, ops); err != nil {
		return err
	}
	follows := len(ops) == 0 || w.restatesPending(c, ed, ops)
	w.storeTaken(ed)
	w.store(ed.draft, e)
	w.noteRenames(e)
	w.storeAsked(ed.draft)
	quarantines := ed.tenant.Quarantines
	ed.tenant.Quarantines = ed.quarantines
	if len(quarantines) > 0 && len(ed.quarantines) == 0 && w.holds(revision.FollowersWait) {
		ed.tenant.Lifted = w.version
	}
	if follows {
		w.follow(c.Tenant)
	}
	w.result.Made = ed.made
	for _, made := range ed.made.VMs {
		w.result.Addrs = append(w.result.Addrs, cmp.Or(w.FindVM(made), &VM{}).Addr)
	}
	w.recordChange(ed, e, quarantines)
	return nil
}

// prepare makes every check of a change that does not depend on the hosts' progress, and stores nothing.
func (w *write) prepare(c *Change) (*editor, *effect, *Error) {
	t := w.tenants[c.Tenant]
	switch {
	case t == nil || !w.actor.reaches(c.Tenant):
		return nil, nil, noTenant(c.Tenant)
	case len(c.Edits) > MaxEdits && !c.WholePolicy && w.countEdits(c.Edits) > MaxEdits:
		return nil, nil, refuse(CodeInvalid, "edits", "the change has %d edits; the limit is %d", w.countEdits(c.Edits), MaxEdits)
	case c.IfPolicy != 0 && c.IfPolicy != t.PolicyVersion && (!c.IgnoreMembers || c.IfPolicy < t.GroupsVersion):
		return nil, nil, mismatch("the tenant's policy", t.PolicyVersion, c.IfPolicy)
	}
	ed := &w.editor
	w.draft, w.room.tenants[0] = *w.newDraft(), tenantOps{c.Tenant, w.room.ops[:0]}
	w.draft.groups.diffs, w.draft.vms.diffs, w.draft.outcome.ops = w.room.groups[:0], w.room.vms[:0], w.room.tenants[:]
	*ed = editor{draft: &w.draft, tenant: t, operator: w.actor.Role == RoleOperator, quarantines: t.Quarantines, whole: c.WholePolicy, boundText: c.BoundText}
	for i := range c.Edits {
		if err := ed.apply(&c.Edits[i]); err != nil {
			err.Edit = i + 1
			return nil, nil, err
		}
	}
	for _, step := range [...]func() *Error{ed.checkDeletedGroups, ed.checkQuotas, ed.placeVMs, ed.addressVMs} {
		if err := step(); err != nil {
			return nil, nil, err
		}
	}
	e := ed.effect()
	ed.withholdRules(e.of(c.Tenant))
	return ed, e, w.actor.covers(e)
}

// countEdits counts as the API does, whose one edit may set a group's rules and then its name or description.
func (s *State) countEdits(edits []Edit) int {
	n := len(edits)
	if !s.holds(revision.EditsCountedAsSent) {
		return n
	}
	for i := 1; i < len(edits); i++ {
		if rules, rest := edits[i-1].SetRules, edits[i].UpdateGroup; rules != nil && rest != nil && rules.Group == rest.Group {
			n--
		}
	}
	return n
}

func (ed *editor) apply(e *Edit) *Error {
	kinds := set(e.CreateGroup != nil, e.UpdateGroup != nil, e.DeleteGroup != nil, e.AddRule != nil, e.RemoveRule != nil,
		e.SetRules != nil, e.AddMember != nil, e.RemoveMember != nil, e.CreateVM != nil, e.UpdateVM != nil,
		e.StartVM != nil, e.StopVM != nil, e.RebootVM != nil, e.MoveVM != nil, e.DeleteVM != nil,
		e.Cut != nil, e.Lift != nil, e.Take != nil, e.Attach != nil, e.Detach != nil, e.Release != nil)
	ed.ifVersion, ed.ifTaken = e.IfVersion, e.IfTaken
	switch {
	case kinds != 1:
		return refuse(CodeInvalid, "", "an edit must do one thing, and this does %d", kinds)
	case e.CreateGroup != nil:
		return ed.createGroup(e.CreateGroup)
	case e.UpdateGroup != nil:
		return ed.updateGroup(e.UpdateGroup)
	case e.DeleteGroup != nil:
		return ed.deleteGroup(*e.DeleteGroup)
	case e.AddRule != nil:
		return ed.addRule(e.AddRule)
	case e.RemoveRule != nil:
		return ed.removeRule(e.RemoveRule)
	case e.SetRules != nil:
		return ed.setRules(e.SetRules)
	case e.AddMember != nil:
		return ed.setMember(e.AddMember, true)
	case e.RemoveMember != nil:
		return ed.setMember(e.RemoveMember, false)
	case e.CreateVM != nil:
		return ed.createVMs(e.CreateVM)
	case e.UpdateVM != nil:
		return ed.updateVM(e.UpdateVM)
	case e.StartVM != nil:
		return ed.startVM(*e.StartVM)
	case e.StopVM != nil:
		return ed.stopVM(*e.StopVM)
	case e.RebootVM != nil:
		return ed.rebootVM(*e.RebootVM)
	case e.MoveVM != nil:
		return ed.moveVM(e.MoveVM)
	case e.Cut != nil:
		return ed.cut(e.Cut)
	case e.Lift != nil:
		return ed.lift(e.Lift)
	case e.Take != nil:
		return ed.take(e.Take)
	case e.Attach != nil:
		return ed.attach(e.Attach)
	case e.Detach != nil:
		return ed.detach(*e.Detach)
	case e.Release != nil:
		return ed.release(*e.Release)
	default:
		return ed.deleteVM(*e.DeleteVM)
	}
}

func mismatch(what string, now, expected id.Version) *Error {
	return refuse(CodeVersionMismatch, "", "%s is at version %d, not %d; read it again and redo the change", what, now, expected)
}

// group finds one of the tenant's groups as the edits so far have left it.
func (ed *editor) group(field string, ref GroupRef) (*Group, *Error) {
	key := ref.ID
	if key == 0 {
		key = lookUp(ed.groupNames, &ed.tenant.groupNames, ref.Name)
	}
	if g := ed.groups.get(key, ed.base.findGroup); g != nil && g.Tenant == ed.tenant.ID {
		return g, nil
	}
	return nil, missing(field, "group", ref.ID, ref.Name)
}

// editGroup returns the draft's copy of the group that the edit in hand is about.
func (ed *editor) editGroup(ref GroupRef) (*Group, *Error) {
	g, err := ed.group("group", ref)
	if err != nil {
		return nil, err
	}
	if ed.ifVersion != 0 && ed.ifVersion != g.Version {
		return nil, mismatch("group "+g.Name, g.Version, ed.ifVersion)
	}
	edited := ed.groups.edit(g.ID, g)
	if edited != g {
		// Copied once, with room for one more, so that a long change edits them in place.
		edited.Rules = append(make([]policy.Rule, 0, len(g.Rules)+1), g.Rules...)
		edited.RuleDescriptions = slices.Clone(g.RuleDescriptions)
	}
	return edited, nil
}

// editVM is editGroup for a VM.
func (ed *editor) editVM(ref VMRef) (*VM, *Error) {
	key := ref.ID
	if key == 0 {
		key = lookUp(ed.vmNames, &ed.tenant.vmNames, ref.Name)
	}
	v := ed.vms.get(key, ed.base.FindVM)
	if v == nil || v.Tenant != ed.tenant.ID {
		return nil, missing("vm", "VM", ref.ID, ref.Name)
	}
	if ed.ifVersion != 0 && ed.ifVersion != v.Version {
		return nil, mismatch("VM "+v.Name, v.Version, ed.ifVersion)
	}
	return ed.vms.edit(v.ID, v), nil
}

func missing[ID id.Group | id.VM](field, kind string, key ID, name string) *Error {
	if key != 0 {
		return refuse(CodeNotFound, field, "there is no %s %v", kind, key)
	}
	return refuse(CodeNotFound, field, "there is no %s called %q", kind, shown(name))
}

type nameIndex[ID any] interface{ Get(string) (ID, bool) }

func lookUp[ID any](edited map[string]ID, stored nameIndex[ID], name string) ID {
	name = fold.Text(name)
	key, ok := edited[name]
	if !ok {
		key, _ = stored.Get(name)
	}
	return key
}

// takeName passes an object from one name to another. The empty name stands for not existing.
func takeName[ID id.Group | id.VM](edited *map[string]ID, stored nameIndex[ID], kind string, key ID, was, now string) *Error {
	if holder := lookUp(*edited, stored, now); holder != 0 && holder != key {
		return refuse(CodeNameTaken, "name", "there is a %s called %s already", kind, now)
	}
	if *edited == nil {
		*edited = map[string]ID{}
	}
	(*edited)[fold.Text(was)] = 0
	if now != "" {
		(*edited)[fold.Text(now)] = key
	}
	return nil
}

func (ed *editor) nameGroup(g *Group, name string) *Error {
	was := g.Name
	g.Name = name
	return takeName(&ed.groupNames, &ed.tenant.groupNames, "group", g.ID, was, name)
}

func (ed *editor) nameVM(v *VM, name string) *Error {
	was := v.Name
	v.Name = name
	return takeName(&ed.vmNames, &ed.tenant.vmNames, "VM", v.ID, was, name)
}
