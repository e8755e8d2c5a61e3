package state

import (
	"bytes"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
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
	// level has those of accepted whose two states had come level by the restart. Only their etags may differ.
	level []id.Tenant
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
			if r.state.substance(t) == f.state.substance(t) {
				f.level = append(f.level, t)
			} else {
				r.doubt(f.accepted[t], "tenant %s was refused a change that a restart then carried out", r.state.tenantOrNone(t).Name)
			}
		}
		clear(f.accepted)
		f.undone = maps.Clone(f.refused)
	case tenant == id.Fleet || wasAccepted == isAccepted:
	case wasAccepted && slices.Contains(f.level, tenant) && len(r.told[version]) < len(result.Records):
		r.doubt(version, "tenant %s was refused a change that is now accepted", r.state.tenantOrNone(tenant).Name)
	case isAccepted && f.accepted[tenant] == 0:
		f.accepted[tenant] = version
	case wasAccepted && f.refused[tenant] == 0:
		f.refused[tenant] = version
	}
	return result
}

// substance is a fingerprint of what a tenant has, without the versions that gave it that.
func (s *State) substance(key id.Tenant) fingerprint.Sum {
	t := s.tenantOrNone(key)
	sum := fingerprintOf(t.Quarantines, t.PowerSweep, t.floating.Values(), slices.Collect(t.blocks.All()))
	for _, key := range t.groupNames.All() {
		g := *s.findGroup(key)
		g.Version = 0
		sum = sum.Then(g.fingerprint())
	}
	for _, key := range t.vmNames.All() {
		v := *s.FindVM(key)
		v.Version, v.Asked = 0, Asked{}
		sum = sum.Then(fingerprint.Of(&v))
	}
	return sum
}
