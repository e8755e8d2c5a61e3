package api

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/admission"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// What one controller takes on at once. journal/admission.md has the reasons for the numbers.
var (
	// Writes hold slots from submission to commit, and none while they wait for hosts.
	allWrites    = admission.Limit{Min: 128, Max: 512, Rate: 8000}
	tenantWrites = admission.Limit{Min: 8, Max: 128, Rate: 1500}

	allReads    = admission.Limit{Min: 512, Max: 512}
	tenantReads = admission.Limit{Min: 8, Max: 32, Rate: 500}

	// A wait for a committed change begins with a read that costs next to nothing. To refuse
	// it would save no work, and keep the client from its answer for over a second.
	allWaits    = admission.Limit{Min: 8192, Max: 8192}
	tenantWaits = admission.Limit{Min: 512, Max: 512}

	allFiles    = admission.Limit{Min: 4, Max: 4}
	tenantFiles = admission.Limit{Min: 1, Max: 1}
)

const (
	editsPerSlot = 8

	// An open request holds one unit, and one more for each unitBytes of its body.
	openUnits          = 60_000
	openUnitsPerTenant = 20_000
	unitBytes          = 8 << 10
)

// signal leaves out the slowest hosts, since waiting for a dead one costs no work.
func (s *Server) signal() admission.Signal {
	return admission.Signal{Delay: s.writes.Latency() + s.backend.Lag(), Hosts: int(s.fleet.Load())}
}

// reserve takes the request's share of memory before its body is read.
func (c *caller) reserve() error {
	size := c.request.ContentLength
	if size > maxBody {
		return tooLarge()
	}
	if size < 0 {
		size = maxBody
	}
	units := 1 + int(size/unitBytes)
	if !c.server.open.Take(c.account(), units) {
		return overloaded()
	}
	c.units = units
	return nil
}

func (c *caller) release() {
	if c.units > 0 {
		c.server.open.Return(c.account(), c.units)
	}
}

func tooLarge() *client.Error {
	return fail(client.CodeTooLarge, "", "the request's body is over %d MiB: split it into several changes", maxBody>>20)
}

func overloaded() *client.Error {
	return fail(client.CodeOverloaded, "", "the controller has more of your requests than it can serve, and did not act on this one: send fewer, and retry in a second")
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
