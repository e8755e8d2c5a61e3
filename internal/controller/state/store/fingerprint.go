package store

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/parallel"
)

// Two checks keep a replica from acting on a state that is not the cluster's. A snapshot holds the fingerprints of its records as they
// were in memory, so what a save has lost is found before any command meets it. And the state holds a running hash of all its
// results, which the voters compare and the leader logs, so a difference of any other cause is found as soon as it changes one.

// Results is the running hash of what every command so far has done. It is zero until a new or imported state has accepted one.
func (s *View) Results() fingerprint.Sum { return s.results }

// SetResults follows each command.
func (s *Txn) SetResults(sum fingerprint.Sum) { s.results = sum }

// Fingerprint is that of all the records. It reads each of them.
func (s *View) Fingerprint() fingerprint.Sum { return s.PacedFingerprint(func() {}) }

// PacedFingerprint is Fingerprint for the background. It calls rest between records.
func (s *View) PacedFingerprint(rest func()) fingerprint.Sum {
	return fingerprint.Of(s.Fingerprints(rest))
}

// Fingerprints has one for each of the Kinds.
func (s *View) Fingerprints(rest func()) []fingerprint.Sum {
	sums := make([]fingerprint.Sum, len(Kinds))
	for i, kind := range Kinds {
		sums[i] = kind.fingerprint(s, rest)
	}
	return sums
}

// LoadedAt is the version of the snapshot that the state was loaded from, or zero.
func (s *View) LoadedAt() id.Version { return s.loaded }

// CheckLoaded fails if a state that Load has just returned is not the one that was saved.
func (s *Txn) CheckLoaded() error {
	altered := make([]string, min(len(s.savedAs), len(Kinds)))
	parallel.For(len(altered), func(i int) {
		if kind := Kinds[i]; kind.fingerprint(s.View, func() {}) != s.savedAs[i] {
			altered[i] = kind.Name()
		}
	})
	if altered = slices.DeleteFunc(altered, func(name string) bool { return name == "" }); len(altered) > 0 {
		return fmt.Errorf("the %s that it loaded are not those that were saved at version %d", strings.Join(altered, " and "), s.loaded)
	}
	return nil
}

// sumsOf yields the fingerprint of each record.
func sumsOf[T any](records iter.Seq[T], of func(T) fingerprint.Sum) iter.Seq[fingerprint.Sum] {
	return func(yield func(fingerprint.Sum) bool) {
		records(func(record T) bool { return yield(of(record)) })
	}
}

// sumsOfPages covers the bytes of one kind of record, whatever pages they are in. A load unpacks each and packs it again, so this shows what that has lost.
func (s *View) sumsOfPages(kind byte) iter.Seq[fingerprint.Sum] {
	return func(yield func(fingerprint.Sum) bool) {
		eachPacked(slices.Collect(s.tenants.Values()), kind, func(record []byte) bool { return yield(fingerprint.Sum(xxhash.Sum64(record))) })
	}
}
