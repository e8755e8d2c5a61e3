package state

import "cmp"

// DryRun returns what the command's Change would do if it were applied next.
func (s *State) DryRun(c *Command) (Preview, *Error) {
	actor, err := s.authorise(c, c.At)
	if err != nil && (actor == nil || !actor.ReadOnly) { // it may see what another token would do
		return Preview{}, err
	}
	if c.Change == nil {
		return Preview{}, refuse(CodeInvalid, "", "only a change has a dry run")
	}
	w := write{State: s, version: s.ledger.Version() + 1, at: c.At, actor: actor}
	ed, e, err := w.prepare(c.Change)
	if err != nil {
		return Preview{}, err
	}
	return Preview{Ops: *e.of(c.Change.Tenant), Groups: e.groups, VMs: e.vms, Blocks: e.blocks, Quarantines: ed.quarantines}, nil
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
	ed.tenant = w.editTenant(c.Tenant)
	w.storeTaken(ed)
	w.store(ed.draft, e)
	w.noteRenames(e)
	w.storeAsks(ed.draft)
	if ed.sweep != nil {
		w.storeSweep(ed)
	}
	quarantines := ed.tenant.Quarantines
	ed.tenant.Quarantines = ed.quarantines
	if len(quarantines) > 0 && len(ed.quarantines) == 0 {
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
	t := w.tenants.Get(c.Tenant)
	switch {
	case t == nil || !w.actor.reaches(c.Tenant):
		return nil, nil, noTenant(c.Tenant)
	case t.isBeingDeleted():
		return nil, nil, beingDeleted(t.Name)
	case len(c.Edits) > MaxEdits && !c.WholePolicy && countEdits(c.Edits) > MaxEdits:
		return nil, nil, refuse(CodeInvalid, "edits", "the change has %d edits; the limit is %d", countEdits(c.Edits), MaxEdits)
	case c.IfPolicy != 0 && c.IfPolicy != t.PolicyVersion && (!c.IgnoreMembers || c.IfPolicy < t.GroupsVersion):
		return nil, nil, mismatch("the tenant's policy", t.PolicyVersion, c.IfPolicy)
	}
	ed := &w.editor
	w.draft, w.room.tenants[0] = *w.newDraft(), tenantOps{c.Tenant, w.room.ops[:0]}
	w.draft.groups.diffs, w.draft.vms.diffs, w.draft.outcome.ops = w.room.groups[:0], w.room.vms[:0], w.room.tenants[:]
	*ed = editor{draft: &w.draft, tenant: t, operator: w.actor.Role == RoleOperator, scope: w.actor.Scope, quarantines: t.Quarantines, whole: c.WholePolicy}
	for i := range c.Edits {
		if err := ed.apply(&c.Edits[i]); err != nil {
			err.Edit = i + 1
			return nil, nil, err
		}
	}
	ed.settleBlocks()
	for _, step := range [...]func() *Error{ed.checkSuspension, ed.checkDeletedGroups, ed.checkQuotas, ed.placeVMs, ed.checkRescues, ed.addressVMs} {
		if err := step(); err != nil {
			return nil, nil, err
		}
	}
	e := ed.effect()
	ed.withholdRules(e.of(c.Tenant))
	ed.announceRenames(e)
	return ed, e, w.actor.covers(e)
}

// countEdits counts as the API does, whose one edit may set a group's rules and then its name or description.
func countEdits(edits []Edit) int {
	n := len(edits)
	for i := 1; i < len(edits); i++ {
		if rules, rest := edits[i-1].SetRules, edits[i].UpdateGroup; rules != nil && rest != nil && rules.Group == rest.Group {
			n--
		}
	}
	return n
}
