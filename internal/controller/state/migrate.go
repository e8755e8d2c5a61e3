package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// migration adapts the stored records to the rules of one revision.
type migration struct {
	release string
	steps   []func(*write)
}

// migrations are run in order by the command that raises the revision, and by nothing else.
var migrations = [revision.Current + 1]migration{
	revision.Release031: {"0.3.1", []func(*write){(*write).migrateTo031}},
	revision.Release040: {"0.4.0", []func(*write){
		(*write).migrateDisks, // first, since any step that stores a guest relies on its disk's record
		(*write).followLeases,
		(*write).dropMarks,
		(*write).migrateAsked,
		(*write).migrateCrashed,
		(*write).markUnknownMakers,
		(*write).closeNetworks,
		(*write).restReleased,
		(*write).publishPools,
	}},
	revision.Release050: {"0.5.0", []func(*write){
		(*write).migrateSigns,
		(*write).forgetRemovedHosts,
		(*write).migrateLastOff,
		(*write).followLeases,
		(*write).restFormerNATs,
		(*write).dateFloating,
		func(w *write) { w.closeReported() },
		(*write).indexAllAddresses,
	}},
	revision.Release060: {"0.6.0", []func(*write){(*write).followLeases, (*write).encryptOldSnapshots, (*write).askForZones, func(w *write) { w.ledger.ReplaceSecret() }}},
}

// holds reports whether a rule applies to the present command. It is false only while an older release's log is replayed.
func (s *State) holds(r revision.Rule) bool { return s.ledger.Revision().Has(r) }

// raise brings the state to a revision, unless it is there already.
func (w *write) raise(to revision.Number) {
	for next := w.ledger.Revision() + 1; next <= to; next++ {
		w.ledger.Revise(next)
		for _, step := range migrations[next].steps {
			step(w)
		}
	}
}

// upgrade is raise for a cluster that is running, whose trail then shows the step.
func (w *write) upgrade(to revision.Number) {
	from := w.ledger.Revision()
	if from >= to {
		return
	}
	w.raise(to)
	w.noteEarlierSwitches()
	w.result.Upgraded = true
	record := w.record(id.Fleet, "finish the controllers' upgrade to release "+migrations[to].release)
	if !from.Has(revision.ClosedNetworks) && to.Has(revision.ClosedNetworks) {
		record.What += w.wordClosure()
	}
	if !from.Has(revision.FloatingIsPublic) && len(w.network.Public) > 0 {
		record.What += ", and let VMs call floating addresses"
	}
	if !from.Has(revision.PoolsAvoidMachines) {
		record.Machines = &MachineChange{First: true}
	}
}

func (w *write) migrateTo031() {
	for _, key := range w.tenantNames.Values() {
		t := w.editTenant(key)
		t.GroupsVersion = t.PolicyVersion
	}
	for _, key := range w.hostNames.Values() {
		h := w.editHost(key)
		w.unbind(h)
		if slices.ContainsFunc(w.vmsOn(h), func(v *VM) bool { return v.HasRun && v.Image != "" }) {
			w.reassign(h) // until now, a guest's first run changed its spec and its host was not told
		}
	}
}

// followLeases notes that the upgrade has ended every host's session.
func (w *write) followLeases() {
	for _, h := range w.hostNames.Values() {
		w.followLease(w.editHost(h))
	}
}
