package api

import (
	"github.com/palisade-cloud/palisade/internal/controller/api/admission"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// What one controller takes on at once. journal/admission.md has the reasons for the numbers.
var (
	// Writes hold slots from submission to commit, and none while they wait for hosts.
	allWrites    = admission.Limit{Min: 128, Max: 512, Rate: 8000}
	tenantWrites = admission.Limit{Min: 8, Max: 128, Rate: 1500}
)

const (
	editsPerSlot = 8

	unattendedChanges = 60_000
)

// signal leaves out the slowest hosts, since waiting for a dead one costs no work.
func (s *Server) signal() admission.Signal {
	return admission.Signal{Delay: s.writes.Latency() + s.backend.Lag(), Hosts: int(s.fleet.Load())}
}

// weigh returns how many edits a command amounts to, and whether it may take access away.
func weigh(cmd *state.Command) (edits int, revokes bool) {
	if cmd.Change == nil {
		return 1, cmd.RevokeToken != nil || cmd.RevokeHost != nil || cmd.DeleteTenant != nil || cmd.DeclareHostOff != nil
	}
	edits = len(cmd.Change.Edits)
	for i := range cmd.Change.Edits {
		switch e := &cmd.Change.Edits[i]; {
		case e.CreateGroup != nil:
			edits += len(e.CreateGroup.Rules)
		case e.SetRules != nil:
			edits += len(e.SetRules.Rules)
			revokes = true
		case e.RemoveRule != nil, e.RemoveMember != nil, e.DeleteGroup != nil, e.DeleteVM != nil, e.StopVM != nil, e.Cut != nil, e.Detach != nil,
			e.UpdateVM != nil && e.UpdateVM.Groups != nil:
			revokes = true
		}
	}
	return edits, revokes
}
