package store

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/parallel"
)

// Two checks keep a replica from acting on a state that is not the cluster's. A snapshot holds the fingerprints of its records as they
// were in memory, so what a save has lost is found before any command meets it. And the state holds a running hash of all its
// results, which the voters compare and the leader logs, so a difference of any other cause is found as soon as it changes one.

// Results is the running hash of what every command so far has done. It is zero until a new or imported state has accepted one.
func (s *View) Results() fingerprint.Sum { return s.StoredResults }

type recordKind struct {
	name string
	sum  func(*View) fingerprint.Sum
}

// recordKinds is in the order in which a snapshot holds their fingerprints.
var recordKinds = []recordKind{
	{"hosts", func(s *View) fingerprint.Sum {
		return sumOf(s.StoredHosts.Values(), func(h *HostEntry) fingerprint.Sum { return model.FingerprintOf(&h.Host, s.StoredLedger.Host(h.ID)) })
	}},
	{"tenants", func(s *View) fingerprint.Sum {
		return sumOf(s.StoredTenants.Values(), func(t *TenantEntry) fingerprint.Sum {
			return model.FingerprintOf(&t.Tenant, slices.Collect(t.Blocks.All()))
		})
	}},
	{"groups", func(s *View) fingerprint.Sum { return s.sumOfPages(keyGroup) }},
	{"VMs", func(s *View) fingerprint.Sum { return s.sumOfPages(keyVM) }},
	{"disks", func(s *View) fingerprint.Sum { return model.FingerprintOf(s.StoredDisks.Values()) }},
	{"snapshots", func(s *View) fingerprint.Sum {
		return model.FingerprintOf(s.StoredRepository, s.Snapshots.All.Values(), s.Snapshots.Chores.All.Values())
	}},
	{"images", func(s *View) fingerprint.Sum { return model.FingerprintOf(s.StoredImages.Values(), s.RemovedImages) }},
	{"tokens", func(s *View) fingerprint.Sum {
		return model.FingerprintOf(ByKey(&s.StoredTokens), maps.Collect(s.Retired.All()))
	}},
	{"addresses", func(s *View) fingerprint.Sum {
		return model.FingerprintOf(s.Addresses.Pools, s.Addresses.Freed, s.Addresses.Former, ByKey(&s.Floating))
	}},
	{"settings", func(s *View) fingerprint.Sum {
		return model.FingerprintOf(s.Network, s.StoredControllers, s.StoredLimits, s.Issued, s.StoredClock) + fingerprint.Of(s.StoredCertificate)
	}},
	{"changes in flight", func(s *View) fingerprint.Sum {
		return model.FingerprintOf(slices.Collect(s.Operations.All.All()), ByKey(&s.Operations.Debt), maps.Collect(s.Followers.All()), maps.Collect(s.Awaited.All()))
	}},
}

// Fingerprint is that of all the records. It reads each of them.
func (s *View) Fingerprint() fingerprint.Sum { return fingerprint.Of(s.Fingerprints()) }

func (s *View) Fingerprints() []fingerprint.Sum {
	sums := make([]fingerprint.Sum, len(recordKinds))
	for i, kind := range recordKinds {
		sums[i] = kind.sum(s)
	}
	return sums
}

// LoadedAt is the version of the snapshot that the state was loaded from, or zero.
func (s *View) LoadedAt() id.Version { return s.Loaded }

// CheckLoaded fails if a state that Load has just returned is not the one that was saved.
func (s *Txn) CheckLoaded() error {
	altered := make([]string, min(len(s.SavedAs), len(recordKinds)))
	parallel.For(len(altered), func(i int) {
		if kind := recordKinds[i]; kind.sum(s.View) != s.SavedAs[i] {
			altered[i] = kind.name
		}
	})
	if altered = slices.DeleteFunc(altered, func(name string) bool { return name == "" }); len(altered) > 0 {
		return fmt.Errorf("the %s that it loaded are not those that were saved at version %d", strings.Join(altered, " and "), s.Loaded)
	}
	return nil
}

// sumOf does not depend on the records' order.
func sumOf[T any](records iter.Seq[T], of func(T) fingerprint.Sum) (sum fingerprint.Sum) {
	for record := range records {
		sum += of(record)
	}
	return sum
}

// sumOfPages covers the bytes of one kind of record, whatever pages they are in. A load unpacks each and packs it again, so this shows what that has lost.
func (s *View) sumOfPages(kind byte) (sum fingerprint.Sum) {
	for t := range s.StoredTenants.Values() {
		for record := range t.packed(kind) {
			sum += fingerprint.Sum(xxhash.Sum64(record))
		}
	}
	return sum
}
