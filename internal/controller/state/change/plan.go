package change

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Planner works a change out in its own memory, since new memory is never in the cache. What it returns lasts until its next Plan.
type Planner struct {
	// Guarded turns a panic into a refusal, and leaves its trace in Panic.
	Guarded bool
	Panic   string

	editor Editor
	draft  Draft
	room   room
}

// room holds the lists of a small change. It lives no longer than its draft.
type room struct {
	groups  [2]model.Diff[model.Group]
	vms     [2]model.Diff[model.VM]
	tenants [1]tenantOps
	ops     [4]policy.Op
}

// Plan makes every check of a change that does not depend on the hosts' progress, and stores nothing.
func (p *Planner) Plan(s *store.View, c *Change, actor *model.Token, version id.Version, at model.Time) (_ *Editor, _ *Effect, refusal *model.Error) {
	if p.Guarded {
		defer p.refusePanic(&refusal)
	}
	t := s.TenantEntry(c.Tenant)
	switch {
	case t == nil || !actor.Reaches(c.Tenant):
		return nil, nil, NoTenant(c.Tenant)
	case t.IsBeingDeleted():
		return nil, nil, BeingDeleted(t.Name)
	case len(c.Edits) > model.MaxEdits && !c.WholePolicy && countEdits(c.Edits) > model.MaxEdits:
		return nil, nil, model.Refuse(model.CodeInvalid, "edits", "the change has %d edits; the limit is %d", countEdits(c.Edits), model.MaxEdits)
	case c.IfPolicy != 0 && c.IfPolicy != t.PolicyVersion && (!c.IgnoreMembers || c.IfPolicy < t.GroupsVersion):
		return nil, nil, mismatch("the tenant's policy", t.PolicyVersion, c.IfPolicy)
	}
	ed := &p.editor
	p.draft, p.room.tenants[0] = *NewDraft(s, version, at), tenantOps{c.Tenant, p.room.ops[:0]}
	p.draft.Groups.Diffs, p.draft.VMs.Diffs, p.draft.outcome.Ops = p.room.groups[:0], p.room.vms[:0], p.room.tenants[:]
	*ed = Editor{Draft: &p.draft, Tenant: t, Operator: actor.Role == model.RoleOperator, scope: actor.Scope, Quarantines: t.Quarantines, whole: c.WholePolicy}
	for i := range c.Edits {
		err := ed.checkSteps()
		if err == nil {
			err = ed.apply(&c.Edits[i])
		}
		if err != nil {
			err.Edit = i + 1
			return nil, nil, err
		}
	}
	ed.SettleBlocks()
	for _, step := range [...]func() *model.Error{ed.checkSuspension, ed.checkDeletedGroups, ed.checkQuotas, ed.checkLists, ed.checkRanges, ed.placeVMs, ed.checkRescues, ed.addressVMs} {
		if err := step(); err != nil {
			return nil, nil, err
		}
	}
	e := ed.Effect()
	if err := ed.checkDomains(e.Domains); err != nil {
		return nil, nil, err
	}
	ed.WithholdRules(e.Of(c.Tenant))
	ed.announceRenames(e)
	return ed, e, covers(actor.Scope, e)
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
