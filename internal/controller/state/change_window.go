package state

import (
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// A verdict takes a step for each time within the window that a flow is handed to a new rule, or to a new membership.
// Only grants add such steps, so only they are refused. A turn is a version of the window that changes a group's rules, or a VM.
const (
	// Each group may have ownRuleTurns. Beyond those, a tenant's groups share sharedRuleTurns, since one VM may be in them all.
	ownRuleTurns, sharedRuleTurns = 16, 1024
	// After maxVMTurns, a VM joins no group that has a rule or is named by one.
	maxVMTurns = 256
)

// checkWindow refuses a change for which the tenant's window has no room.
//
// To narrow a rule takes access away, so it goes on for as many edits again. It adds only the cheapest kind of step, within one group.
func (w *write) checkWindow(t id.Tenant, ops []policy.Op) *Error {
	err := w.checkTurns(t, ops)
	if w.ledger.Full(t) && w.ledger.Grants(t, ops) || len(ops) == 0 && w.followersFull(t) {
		err = refuse(CodeWindowFull, "",
			"too many of this tenant's changes are waiting for hosts, so for now only revocations are taken; try again shortly")
	}
	if err != nil && len(ops) > 0 && w.ledger.Edits(t) < 2*rollout.WindowCap && w.ledger.Table(t).OnlyNarrows(ops) {
		return nil
	}
	return err
}

// checkTurns refuses a grant that would make verdicts too costly.
func (w *write) checkTurns(t id.Tenant, ops []policy.Op) *Error {
	if w.ledger.Oldest(t) == id.Forever {
		return nil
	}
	const waiting = "too many changes of %s are waiting for hosts, so for now it takes only revocations; try again shortly"
	table := w.ledger.Table(t)
	shared := sync.OnceValue(func() int { return table.RuleTurnsBeyond(ownRuleTurns) })
	for i := range ops {
		switch op := &ops[i]; {
		case op.Kind == policy.AddRule && table.RuleTurns(op.Group) >= ownRuleTurns && shared() >= sharedRuleTurns:
			return refuse(CodeWindowFull, "", waiting, "group "+op.Group.String())
		case op.Kind == policy.PutVM && table.VMTurns(op.VM.Addr, maxVMTurns) == maxVMTurns:
			was := table.Newest(op.VM.Addr).Groups
			if slices.ContainsFunc(op.VM.Groups, func(g id.Group) bool { return !slices.Contains(was, g) && w.inRules(g) }) {
				return refuse(CodeWindowFull, "", waiting, "VM "+op.VM.ID.String())
			}
		}
	}
	return nil
}

// inRules reports whether a group has a rule, or is the peer of one.
func (s *tenancy) inRules(g id.Group) bool {
	use := s.groupUses.Get(g)
	return len(s.findGroup(g).rules()) > 0 || use != nil && use.referrers.Len() > 0
}
