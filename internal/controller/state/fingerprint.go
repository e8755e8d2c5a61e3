package state

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/parallel"
)

// Two checks keep a replica from acting on a state that is not the cluster's. A snapshot holds the fingerprints of its records as they
// were in memory, so what a save has lost is found before any command meets it. And the state holds a running hash of all its
// results, which the voters compare and the leader logs, so a difference of any other cause is found as soon as it changes one.

// Results is the running hash of what every command so far has done. It is zero until a new or imported state has accepted one.
func (s *State) Results() fingerprint.Sum { return s.results }

// hashRefusal leaves out the wording, so that a patch release may mend it.
func (w *write) hashRefusal(err *Error) {
	if w.results != 0 {
		w.results = fingerprintOf(w.results, w.result.Version, w.result.Replayed, err.Code, err.Edit)
	}
}

// hashResult follows each command that is accepted.
func (w *write) hashResult() {
	if w.results == 0 { // It begins with all the records, so that replicas which have imported different ones find out.
		w.results = w.Fingerprint()
		return
	}
	w.results = w.results.Then(fingerprint.Of(&w.result))
	for _, e := range w.ledger.Events().Edits {
		w.results += fingerprint.Sum(e.Tenant).Then(fingerprint.Sum(e.Floor)).Then(fingerprint.Of(e.Ops))
	}
}

type recordKind struct {
	name string
	sum  func(*State) fingerprint.Sum
}

// recordKinds is in the order in which a snapshot holds their fingerprints.
var recordKinds = []recordKind{
	{"hosts", func(s *State) fingerprint.Sum {
		return sumOf(s.hosts.Values(), func(h *host) fingerprint.Sum { return fingerprintOf(&h.Host, s.ledger.Host(h.ID)) })
	}},
	{"tenants", func(s *State) fingerprint.Sum {
		return sumOf(s.tenants.Values(), func(t *tenant) fingerprint.Sum { return fingerprintOf(&t.Tenant, slices.Collect(t.blocks.All())) })
	}},
	{"groups", func(s *State) fingerprint.Sum { return sumOf(s.groups.Values(), (*Group).fingerprint) }},
	{"VMs", func(s *State) fingerprint.Sum { return fingerprintOf(byKey(&s.vms)) }},
	{"disks", func(s *State) fingerprint.Sum { return fingerprintOf(s.disks.Values()) }},
	{"snapshots", func(s *State) fingerprint.Sum {
		return fingerprintOf(s.repository, s.snapshots.all.Values(), s.snapshots.chores.all.Values())
	}},
	{"images", func(s *State) fingerprint.Sum { return fingerprintOf(s.images.Values(), s.removedImages) }},
	{"tokens", func(s *State) fingerprint.Sum { return fingerprintOf(byKey(&s.tokens), maps.Collect(s.retired.All())) }},
	{"addresses", func(s *State) fingerprint.Sum {
		return fingerprintOf(s.addresses.pools, s.addresses.freed, s.addresses.former, byKey(&s.floating))
	}},
	{"settings", func(s *State) fingerprint.Sum {
		return fingerprintOf(s.network, s.controllers, s.defaultLimits, s.issued, s.clock) + fingerprint.Of(s.apiCertificate)
	}},
	{"changes in flight", func(s *State) fingerprint.Sum {
		return fingerprintOf(slices.Collect(s.operations.all.All()), byKey(&s.operations.debt), maps.Collect(s.followers.All()), maps.Collect(s.awaited.All()))
	}},
}

// Fingerprint is that of all the records. It reads each of them.
func (s *State) Fingerprint() fingerprint.Sum { return fingerprint.Of(s.fingerprints()) }

func (s *State) fingerprints() []fingerprint.Sum {
	sums := make([]fingerprint.Sum, len(recordKinds))
	for i, kind := range recordKinds {
		sums[i] = kind.sum(s)
	}
	return sums
}

// LoadedAt is the version of the snapshot that the state was loaded from, or zero.
func (s *State) LoadedAt() id.Version { return s.loaded }

// CheckLoaded fails if a state that Load has just returned is not the one that was saved.
func (s *State) CheckLoaded() error {
	altered := make([]string, min(len(s.savedAs), len(recordKinds)))
	parallel.For(len(altered), func(i int) {
		if kind := recordKinds[i]; kind.sum(s) != s.savedAs[i] {
			altered[i] = kind.name
		}
	})
	if altered = slices.DeleteFunc(altered, func(name string) bool { return name == "" }); len(altered) > 0 {
		return fmt.Errorf("the %s that it loaded are not those that were saved at version %d", strings.Join(altered, " and "), s.loaded)
	}
	return nil
}

func (g *Group) fingerprint() fingerprint.Sum {
	sum := fingerprintOf(g, g.RuleDescriptions)
	if g.sets != nil {
		sum = fingerprintOf(sum, g.sets.slots, g.sets.holders)
	}
	for _, d := range g.deadlines {
		sum = fingerprintOf(sum, d.rule, d.set, d.expires, d.counted)
	}
	return sum
}

func fingerprintOf(values ...any) (sum fingerprint.Sum) {
	for _, v := range values {
		sum = sum.Then(fingerprint.Of(v))
	}
	return sum
}

// sumOf does not depend on the records' order.
func sumOf[T any](records iter.Seq[T], of func(T) fingerprint.Sum) (sum fingerprint.Sum) {
	for record := range records {
		sum += of(record)
	}
	return sum
}
