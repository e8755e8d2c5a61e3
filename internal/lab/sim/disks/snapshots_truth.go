package disks

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
)

// The promises of snapshots.
const (
	SnapshotsWhole Promise = "A snapshot that has been ready stays whole until it is deleted"
	SnapshotsSwept Promise = "Once the faults end, deleted snapshots leave nothing"
)

// snapshotTruth is the part of the truth that is about snapshots.
type snapshotTruth struct {
	// instants are by the checksums of their manifests.
	instants map[[32]byte]instant
	// needs has the snapshots that have been ready in any history of the log, by the keys of their objects.
	needs   map[string][]id.Snapshot
	deleted map[id.Snapshot]bool
	// littered are the series in which a straggler may have written after their last sweep.
	littered map[id.Snapshot]bool
}

func newSnapshotTruth() snapshotTruth {
	return snapshotTruth{map[[32]byte]instant{}, map[string][]id.Snapshot{}, map[id.Snapshot]bool{}, map[id.Snapshot]bool{}}
}

// checkReady reads each snapshot that a host's report has made ready.
func (w *world) checkReady(before *store.View) {
	for _, s := range w.snapshots() {
		if s.State != model.SnapshotReady || before.DiskSnapshot(s.Tenant, model.SnapshotRef{ID: s.ID}).State == s.State {
			continue
		}
		w.saw("a snapshot is ready", s.ID)
		if s.Stored.SentBytes < s.Stored.Bytes {
			w.saw("a snapshot shares its parent's data")
		}
		var read content
		err := read.load(context.Background(), w.repository(func(key string) error {
			w.truth.needs[key] = append(w.truth.needs[key], s.ID)
			return nil
		}), s.Ref())
		if taken := w.truth.instants[s.Stored.Sum]; err != nil || taken != (instant{read, s.Tenant}) {
			w.fail(SnapshotsWhole, "%s is ready, and does not read as its disk did: %v", s, err)
		}
	}
}

// checkGone looks for a host that is still taking a snapshot whose deletion a report has ended.
func (w *world) checkGone(before *store.View) {
	for _, h := range w.hosts {
		for _, j := range h.busy {
			if j.Task != reconcile.Capture {
				continue
			}
			owner, ref := j.want.Snapshots.Order(j.Snapshot.ID).Series.Tenant, model.SnapshotRef{ID: j.Snapshot.ID}
			if s := before.DiskSnapshot(owner, ref); s != nil && w.log.DiskSnapshot(owner, ref) == nil {
				w.fail(SnapshotsSwept, "%s counts as deleted while %s still writes it", s, h.name)
			}
		}
	}
}

func (w *world) checkSwept(key string) {
	for _, s := range w.truth.needs[key] {
		if !w.truth.deleted[s] {
			w.fail(SnapshotsWhole, "%s is deleted, which %s needs", key, s)
		}
	}
}

// checkSnapshotsRecover is checkRecovery, but for VMs whose snapshots were deleted before they had their disks. It then deletes everything.
func (w *world) checkSnapshotsRecover() {
	if w.Violation != "" {
		return
	}
	w.settle()
	for _, v := range w.vms() {
		if w.truth.deleted[v.Snapshot] {
			w.delete(v)
		}
	}
	w.checkRecovery()
	for _, s := range w.snapshots() {
		if s.State == model.SnapshotCreating {
			w.fail(Recovers, "%s is never taken", s)
		}
	}
	for _, v := range w.vms() {
		w.delete(v)
	}
	for _, s := range w.snapshots() {
		w.deleteSnapshot(s)
	}
	w.settle()
	for _, s := range w.snapshots() {
		w.fail(SnapshotsSwept, "the record %+v is left over", *s)
	}
	if w.epoch > 1 { // What a restore has forgotten is kept.
		return
	}
	w.saw("the repository is emptied")
	for key := range w.objects { // Only a late write may be left for a further sweep.
		if series, _ := id.ParseSnapshot(strings.Split(key, "/")[1]); !w.truth.littered[series] {
			w.fail(SnapshotsSwept, "objects are left over")
		}
	}
	for _, t := range w.tasks { // Whatever ended agents had on its way arrives only now.
		t.advance(math.MaxInt, nil)
	}
	if len(w.objects) > 0 {
		w.saw("a write outlasts its sweep")
	}
	if w.beginChores(24 * time.Hour) {
		for w.settle(); w.Violation == "" && len(w.objects) > 0 && w.beginChores(0); {
			w.settle()
		}
	}
	if len(w.objects) > 0 {
		w.fail(SnapshotsSwept, "%v are left over", slices.Sorted(maps.Keys(w.objects)))
	}
}
