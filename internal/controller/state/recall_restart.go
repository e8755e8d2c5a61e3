package state

import (
	"bytes"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// A controller of release 0.4.0 that restarted answered from its replay, and the trail does not have all of those answers.
// A read leaves no record, and neither does the part of a policy file that seemed to hold already.

// forgetfulReplay applies the log with no recollection, as such a controller did.
type forgetfulReplay struct {
	state *State
	// accepted and refused have each tenant's first command to which only this replay gives that outcome.
	accepted, refused map[id.Tenant]id.Version
	// undone has those of refused that a restart has followed.
	undone map[id.Tenant]id.Version
}

func newForgetfulReplay(s *State) (*forgetfulReplay, error) {
	var saved bytes.Buffer
	if err := s.Snapshot()(&saved); err != nil {
		return nil, err
	}
	loaded, err := Load(&saved)
	if err != nil {
		return nil, err
	}
	return &forgetfulReplay{state: loaded, accepted: map[id.Tenant]id.Version{}, refused: map[id.Tenant]id.Version{}}, nil
}

// applyToBoth applies a command to the state and to any forgetful replay, and doubts what clients may have learnt from that.
func (r *Recall) applyToBoth(c *Command) Result {
	f, version, tenant := r.forgetful, r.state.ledger.Version()+1, c.tenant()
	if f == nil {
		return r.state.Apply(c)
	}
	twin, err := Decode(c.Encode()) // A state may keep parts of a command.
	result := r.state.Apply(c)
	if err != nil {
		r.doubt(version, "a command cannot be replayed: %v", err)
		return result
	}
	wasAccepted, isAccepted := result.Err == nil, f.state.Apply(twin).Err == nil
	if at := f.undone[tenant]; at != 0 {
		r.doubt(at, "tenant %s had a change that a restart undid, and has made requests since", r.state.tenantOrNone(tenant).Name)
		delete(f.undone, tenant)
	}
	switch {
	case c.Rollout != nil && c.Rollout.Start != 0 && c.Revision == revision.Release040:
		for _, t := range slices.Sorted(maps.Keys(f.accepted)) {
			r.doubt(f.accepted[t], "tenant %s was refused a change that a restart then carried out", r.state.tenantOrNone(t).Name)
		}
		clear(f.accepted)
		f.undone = maps.Clone(f.refused)
	case tenant == id.Fleet || wasAccepted == isAccepted:
	case isAccepted && f.accepted[tenant] == 0:
		f.accepted[tenant] = version
	case wasAccepted && f.refused[tenant] == 0:
		f.refused[tenant] = version
	}
	return result
}
