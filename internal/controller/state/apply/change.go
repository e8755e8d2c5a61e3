package apply

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// DryRun returns what the command's Change would do if it were applied next.
func (c *Command) DryRun(s *store.View) (Preview, *model.Error) {
	actor, err := Authorise(s, c, c.At)
	if err != nil && (actor == nil || !actor.ReadOnly) { // it may see what another token would do
		return Preview{}, err
	}
	if c.Change == nil {
		return Preview{}, model.Refuse(model.CodeInvalid, "", "only a change has a dry run")
	}
	ed, e, err := new(change.Planner).Plan(s, c.Change, actor, s.Ledger().Version()+1, c.At)
	if err != nil {
		return Preview{}, err
	}
	return Preview{Ops: *e.Of(c.Change.Tenant), Groups: e.Groups, VMs: e.VMs, Blocks: e.Blocks, Lists: e.Lists, Domains: e.Domains, Ranges: e.Ranges, Quarantines: ed.Quarantines}, nil
}

func (w *write) change(c *change.Change) *model.Error {
	ed, e, err := w.planner.Plan(w.View, c, w.actor, w.version, w.at)
	if err != nil {
		return err
	}
	ops := *e.Of(c.Tenant)
	if err := w.checkWindow(c.Tenant, ops); err != nil {
		return err
	}
	follows := len(ops) == 0 || w.restatesPending(c, ed, ops)
	ed.Tenant, w.forsaking = w.EditTenant(c.Tenant), ed.Forsaken
	w.storeTaken(ed)
	w.store(ed.Draft, e)
	w.noteRenames(e)
	w.storeAsks(ed.Draft)
	if ed.Sweep != nil {
		w.storeSweep(ed)
	}
	quarantines := ed.Tenant.Quarantines
	ed.Tenant.Quarantines = ed.Quarantines
	if len(quarantines) > 0 && len(ed.Quarantines) == 0 {
		ed.Tenant.Lifted = w.version
	}
	if slices.ContainsFunc(quarantines, model.Suspends) && ed.Tenant.Suspension() == nil {
		ed.Tenant.ResumedAt = w.at
	}
	if follows {
		w.follow(c.Tenant)
	}
	w.result.Made = ed.Made
	for _, made := range ed.Made.VMs {
		w.result.Addrs = append(w.result.Addrs, ed.Tenant.PackedVM(made).Addr())
	}
	w.recordChange(ed, e, quarantines)
	return nil
}

// A verdict takes a step for each time within the window that a flow is handed to a new rule, or to a new membership.
// Only grants add such steps, so only they are refused. A turn is a version of the window that changes a group's rules, or a VM.
const (
	// Each group may have OwnRuleTurns. Beyond those, a tenant's groups share SharedRuleTurns, since one VM may be in them all.
	OwnRuleTurns, SharedRuleTurns = rollout.OwnRuleTurns, 1024
	// After MaxVMTurns, a VM joins no group that has a rule or is named by one.
	MaxVMTurns = 256
)

// checkWindow refuses a change for which the tenant's window has no room.
//
// To narrow a rule takes access away, so it goes on for as many edits again. It adds only the cheapest kind of step, within one group.
func (w *write) checkWindow(t id.Tenant, ops []policy.Op) *model.Error {
	err := w.checkTurns(t, ops)
	if w.Ledger().Full(t) && w.Ledger().Grants(t, ops) || len(ops) == 0 && w.FollowersFull(t) {
		err = model.Refuse(model.CodeWindowFull, "",
			"too many of this tenant's changes are waiting for hosts, so for now only revocations are taken; try again shortly")
	}
	if err != nil && len(ops) > 0 && w.Ledger().Edits(t) < 2*rollout.WindowCap && w.Ledger().Facts(t).OnlyNarrows(ops) {
		return nil
	}
	return err
}

// checkTurns refuses a grant that would make verdicts too costly.
func (w *write) checkTurns(t id.Tenant, ops []policy.Op) *model.Error {
	if w.Ledger().Oldest(t) == id.Forever {
		return nil
	}
	const waiting = "too many changes of %s are waiting for hosts, so for now it takes only revocations; try again shortly"
	turns := w.Ledger().Turns(t)
	for i := range ops {
		switch op := &ops[i]; {
		case op.Kind == policy.AddRule && turns.OfRules(op.Group) >= OwnRuleTurns && turns.Shared() >= SharedRuleTurns:
			return model.Refuse(model.CodeWindowFull, "", waiting, "group "+op.Group.String())
		case op.Kind == policy.AddEntries && turns.OfLists() >= policy.MostListTurns:
			return model.Refuse(model.CodeWindowFull, "", waiting, "the tenant's address lists")
		case op.Kind == policy.PutVM && turns.OfVM(op.VM.Addr) >= MaxVMTurns:
			was := w.Ledger().Facts(t).VM(op.VM.Addr).Groups
			if slices.ContainsFunc(op.VM.Groups, func(g id.Group) bool { return !slices.Contains(was, g) && w.TenantOrNone(t).InRules(g) }) {
				return model.Refuse(model.CodeWindowFull, "", waiting, "VM "+op.VM.ID.String())
			}
		}
	}
	return nil
}

// Preview is what a change would do.
type Preview struct {
	Ops []policy.Op
	// Groups, VMs, Lists and Domains hold each object that would differ.
	Groups  []model.Diff[model.Group]
	VMs     []model.Diff[model.VM]
	Lists   []model.Diff[model.AddressList]
	Domains []model.Diff[model.Domain]
	Blocks  []model.BlockChange
	Ranges  *model.RangeChange
	// Quarantines are those that the whole tenant would have.
	Quarantines []model.Quarantine
}

// noteRenames follows a stored effect.
func (w *write) noteRenames(e *change.Effect) {
	for _, d := range e.Groups {
		if d.Before != nil && d.After != nil && d.Before.Name != d.After.Name {
			w.EditTenant(d.After.Tenant).NoteGroupRenamed(w.version, d.After.ID, d.Before.Name)
		}
	}
	for _, d := range e.VMs {
		if d.Before != nil && d.After != nil && d.Before.Name != d.After.Name {
			w.EditTenant(d.After.Tenant).NoteVMRenamed(w.version, d.After.ID, d.Before.Name)
		}
	}
}
