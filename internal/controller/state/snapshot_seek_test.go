package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// seekIn has hosts do the chores that are due, at a place that lacks some writers' snapshots.
func (f *fixture) seekIn(lacks ...id.Version) {
	for f.ChoresDue(f.now) {
		f.must(apply.Command{BeginChores: &struct{}{}})
		for _, h := range f.HostsWithChores() {
			work := reload(f.t, f.Live).Assignment(h).Snapshots
			order := work.Orders[0]
			equal(f.t, "the task", order.Task, vm.FindSnapshots)
			status := vm.SnapshotStatus{SnapshotJob: order.SnapshotJob}
			for _, kept := range slices.Backward(work.Kept[order.Series.First]) {
				if kept.Writer > order.Writer && slices.Contains(lacks, kept.Writer) {
					status.Failure, status.Blamed = "gone", kept.Writer
				}
			}
			f.must(apply.Command{SnapshotReports: []model.SnapshotReport{{Host: h, Status: status}}})
		}
	}
}

func TestAfterAMoveOnlyTheSnapshotsThatThePlaceHasAreSound(t *testing.T) {
	names := []string{"a", "b", "c"}
	for missing := range 1 << len(names) {
		t.Run(fmt.Sprintf("%03b", missing), func(t *testing.T) {
			f := snapshotFixture(t)
			var lacks []id.Version
			for i, name := range names {
				if s := f.takeSnapshot(name); missing>>i&1 != 0 {
					lacks = append(lacks, s.Version)
				}
			}
			move := apply.Command{SetRepository: &apply.SetRepository{Location: vm.Location{Address: "/former"}}}
			f.must(move)
			_, h, work := f.beginChore()
			f.endChoreAt(h, work.Orders[0].SnapshotJob, "the repository is busy")
			equal(t, "a sound one before any is found", f.NewestSound(f.vm("db").ID), nil)

			f.now = f.now.Add(model.FirstChoreRest)
			f.seekIn(lacks...)
			for i, name := range names {
				equal(t, "whether "+name+" is sound", f.shot(name).IsSound(), missing>>i&1 == 0)
			}
			equal(t, "those that the operator is told of", len(f.Lacking(9)), len(lacks))

			f.must(move)
			f.seekIn()
			for _, name := range names {
				equal(t, "the trouble once it has been copied", f.shot(name).Trouble(), "")
			}
			equal(t, "the chores", len(f.AllChores()), 0)
		})
	}
}

func TestAfterARestoreOnlyTheSnapshotsThatAreLeftAreSoundAndRecoveredFrom(t *testing.T) {
	for _, age := range []time.Duration{0, 9 * time.Hour} {
		for deleted := range 1 << 3 {
			t.Run(fmt.Sprintf("%v %03b", age, deleted), func(t *testing.T) {
				f := snapshotFixture(t)
				names := []string{f.takeSnapshot("by-hand").Name}
				f.change(hourly("db", 2))
				names = append(names, f.save("db"), f.save("db"))
				var lacks []id.Version
				for i, name := range names {
					if deleted>>i&1 != 0 {
						lacks = append(lacks, f.shot(name).Version)
					}
				}
				f.now = f.now.Add(age)
				f.restoreAndSettle()
				f.seekIn(lacks...)
				for i, name := range names {
					equal(t, "whether "+name+" is sound", f.shot(name).IsSound(), deleted>>i&1 == 0)
				}
				equal(t, "the chores", len(f.AllChores()), 0)
				f.lose(f.hostIDs[0])
				from, obstacle := f.RecoveryOf(f.vm("db"))
				equal(t, "whether a recovery is refused: "+obstacle, from == nil, len(lacks) == len(names))
			})
		}
	}
}

func TestASnapshotThatARestoreMissedIsSoughtAgainWhenTheRepositoryIsNamed(t *testing.T) {
	f := snapshotFixture(t)
	shot := f.takeSnapshot("by-hand")
	f.restoreAndSettle()
	f.seekIn(f.shot(shot.Name).Version)
	for _, copied := range []bool{false, true} {
		f.must(apply.Command{SetRepository: &apply.SetRepository{Location: f.Repository().Location}})
		if copied {
			f.seekIn()
		} else {
			f.seekIn(f.shot(shot.Name).Version)
		}
		equal(t, "whether it is sound", f.shot(shot.Name).IsSound(), copied)
		equal(t, "the chores", len(f.AllChores()), 0)
	}
}
