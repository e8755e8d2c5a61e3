package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Release 0.3.1 refuses commands that 0.3.0 accepted, and applies others differently. A log must mean one
// thing on every replica and at every replay, so those rules hold only from a command in the log that says so.
// Until then the state, its snapshots and its commands are exactly those of 0.3.0.

// Revised reports whether the rules of release 0.3.1 hold. No earlier release can follow the log from there on.
func (s *State) Revised() bool { return s.ledger.Revised() }

// revise brings in the rules of 0.3.1, and adapts the stored records to them.
func (w *write) revise() {
	w.ledger.Revise()
	w.ledger.ForgetClones()
	for _, t := range w.tenants {
		t.GroupsVersion = t.PolicyVersion
	}
	for _, h := range w.hosts {
		w.unbind(h)
		if slices.ContainsFunc(w.vmsOn(h), func(v *VM) bool { return v.HasRun && v.Image != "" }) {
			w.reassign(h) // until now, a guest's first run changed its spec and its host was not told
		}
	}
}

// finishUpgrade revises a cluster that an earlier release began.
func (w *write) finishUpgrade() {
	if !w.Revised() {
		w.revise()
		w.record(id.Fleet, "finish the controllers' upgrade to release 0.3.1").Machines = &MachineChange{First: true}
	}
}

// Unrevise fits a command to a log that replicas of 0.3.0 may still follow, or says why it cannot be logged there.
func (c *Command) Unrevise() *Error {
	switch {
	case c.Expired != nil:
		return untilUpgraded("delete expired tokens")
	case c.DeleteTenant != nil && c.DeleteTenant.IfEmpty:
		return untilUpgraded("delete a tenant only if it has no VMs (--with-vms deletes it in any case)")
	case c.Change != nil && slices.ContainsFunc(c.Change.Edits, Edit.checksMembersGroup):
		return untilUpgraded("hold a group's etag against a change of its members")
	case c.Change != nil && slices.ContainsFunc(c.Change.Edits, Edit.keepsDescription):
		return untilUpgraded("carry a rule's description over (give it, with --description)")
	case c.Change != nil && slices.ContainsFunc(c.Change.Edits, Edit.setsOwner):
		return untilUpgraded("note who owns a group's rules (use the Terraform provider of release 0.3.0)")
	case c.Change != nil && slices.ContainsFunc(c.Change.Edits, Edit.checksTaken):
		return untilUpgraded("check when a floating address was taken (use the Terraform provider of release 0.3.0)")
	case c.Change != nil:
		c.Change.IgnoreMembers = false
	case c.CreateToken != nil:
		c.CreateToken.Life = 0
	case c.Rollout != nil:
		c.Rollout.Resignation = nil
	case c.SetQuotas != nil:
		c.SetQuotas.Patch = nil
	case c.PutController != nil:
		c.PutController.Bound = nil
	}
	c.QueryDigest = 0
	c.unreviseReports()
	return nil
}

func untilUpgraded(what string) *Error {
	return refuse(CodeConflict, "", "until every controller runs release 0.3.1, they cannot %s", what)
}
