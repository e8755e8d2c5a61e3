package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// beginChore waits for the only chore, and returns how long that took, and its host's work.
func (f *fixture) beginChore() (rest time.Duration, _ id.Host, _ vm.SnapshotWork) {
	f.t.Helper()
	c := f.AllChores()[0]
	equal(f.t, "whether it is due early", f.ChoresDue(c.Due-1), false)
	rest, f.now = c.Due.Sub(f.now), max(f.now, c.Due)
	f.must(apply.Command{BeginChores: &struct{}{}})
	h := f.AllChores()[0].Host
	equal(f.t, "the orders when loaded", fmt.Sprint(reload(f.t, f.Live).Assignment(h).Snapshots), fmt.Sprint(f.Assignment(h).Snapshots))
	return rest, h, f.Assignment(h).Snapshots
}

func (f *fixture) endChoreAt(h id.Host, job vm.SnapshotJob, failure string) {
	f.must(apply.Command{SnapshotReports: []model.SnapshotReport{{Host: h, Status: vm.SnapshotStatus{SnapshotJob: job, Failure: failure}}}})
}

func (f *fixture) keyRights(h id.Host) map[vm.Series]vm.KeyRights {
	return f.RepositoryRights(h, f.HostEntry(h).Key).Keys
}

func TestASeriesThatMayGetALateWriteIsSweptDailyForGood(t *testing.T) {
	f := snapshotFixture(t)
	f.must(f.snapshotOfDB("settled"))
	settled := f.shot("settled")
	f.must(apply.Command{SnapshotReports: []model.SnapshotReport{{Host: settled.Host, Status: vm.SnapshotStatus{SnapshotJob: settled.Job(), Stored: vm.Stored{Sum: [32]byte{1}, Settled: true}}}}})
	doubtful, kept := f.takeSnapshot("doubtful"), f.takeSnapshot("kept")
	for chores, name := range []string{"settled", "doubtful"} {
		f.must(f.deletion(name))
		f.ends(f.shot(name), "")
		equal(t, "the chores", len(f.AllChores()), chores)
	}
	var rest time.Duration
	var last vm.SnapshotJob
	for range 40 {
		var h id.Host
		var work vm.SnapshotWork
		rest, h, work = f.beginChore()
		f.endChoreAt(h, last, "") // An earlier round's word ends nothing.
		equal(t, "the order", fmt.Sprint(f.Assignment(h).Snapshots.Orders[0].Writer, work.Kept), fmt.Sprint(doubtful.Version, map[id.Snapshot][]vm.Object{kept.Series: {kept.Ref().Manifest}}))
		last = work.Orders[0].SnapshotJob
		f.endChoreAt(h, last, "")
	}
	equal(t, "the last rest", rest.Round(time.Hour), 24*time.Hour)

	_, first, _ := f.beginChore()
	f.lose(first)
	_, second, work := f.beginChore()
	equal(t, "another host takes over", second != first && len(work.Orders) == 1, true)
	f.must(apply.Command{RevokeHost: &apply.HostCommand{Host: second}})
	equal(t, "the chores at a revoked host", len(f.HostsWithChores()), 0)
}

func TestATenantCannotGrowTheChoresWithoutEnd(t *testing.T) {
	f := snapshotFixture(t)
	for i := range model.MaxLastingChores {
		f.txn.StoreChore(model.Diff[model.Chore]{After: &model.Chore{Series: vm.Series{Tenant: f.tenant, First: id.Snapshot(i + 1)}, Lasting: true, Rounds: 1}})
	}
	f.txn.Begin()
	s := f.takeSnapshot("a")
	f.must(f.deletion("a"))
	f.ends(f.shot("a"), "")
	equal(t, "the chores", len(f.AllChores()), model.MaxLastingChores)
	equal(t, "the newest is among them", f.ChoreFor(s).Before != nil, true)
}

func TestAHostGetsOnlyTheKeysOfItsPresentWork(t *testing.T) {
	f := snapshotFixture(t)
	own, other := f.hostIDs[0], f.hostIDs[1]
	f.must(f.snapshotOfDB("a"))
	a := f.shot("a")
	series := a.Ref().Series
	equal(t, "the taker's", f.keyRights(own)[series], vm.KeyRights{Tables: a.Version, Chunks: a.Version})
	equal(t, "another host's", len(f.keyRights(other)), 0)
	f.ends(a, "")
	equal(t, "the taker's afterwards", len(f.keyRights(own)), 0)

	f.takeSnapshot("b")
	f.change(createFrom("clone", "a"))
	equal(t, "a clone's host's", f.keyRights(f.vm("clone").Host)[series], vm.KeyRights{Tables: a.Version, Chunks: a.Version})
	f.change(change.Edit{DeleteVM: &model.VMRef{Name: "clone"}})

	f.must(f.deletion("b"))
	equal(t, "a sweeper's", f.keyRights(own)[series], vm.KeyRights{Tables: f.Ledger().Version()})
	f.must(apply.Command{RevokeHost: &apply.HostCommand{Host: own}})
	equal(t, "a revoked host's", len(f.keyRights(own)), 0)
}

func TestAnOldSeriesIsEncryptedUntilAHostHasSucceeded(t *testing.T) {
	f := snapshotFixture(t)
	ready := f.takeSnapshot("ready")
	f.must(f.snapshotOfDB("in-hand"))
	inHand := f.shot("in-hand")
	f.txn.EncryptOldSnapshots()
	f.txn.Begin()
	f.ends(inHand, "")
	for left, failure := range []string{"the repository is full", ""} {
		f.takeSnapshot(fmt.Sprint("new-", left))
		_, h, work := f.beginChore()
		order := work.Orders[0]
		equal(t, "the order", fmt.Sprint(order.Task, order.Writer), fmt.Sprint(vm.EncryptSeries, ready.Version))
		equal(t, "the last writer whose data it may read", f.keyRights(h)[order.Series].Chunks, inHand.Version)
		f.endChoreAt(h, order.SnapshotJob, failure)
		plain, failed := f.PlainSeries()
		equal(t, "what is left", fmt.Sprint(plain, failed != nil), fmt.Sprint(1-left, failure != ""))
	}
	equal(t, "the chores", len(f.AllChores()), 0)
}

func TestASnapshotThatIsDeletedWhileItsSeriesIsEncryptedHoldsNothingUp(t *testing.T) {
	f := snapshotFixture(t)
	deleted, damaged := f.takeSnapshot("deleted"), f.takeSnapshot("damaged")
	f.txn.EncryptOldSnapshots()
	f.txn.Begin()
	for _, missed := range []*model.DiskSnapshot{deleted, damaged} {
		_, h, work := f.beginChore()
		if missed == deleted {
			f.must(f.deletion("deleted"))
			f.ends(f.shot("deleted"), "")
		}
		f.must(apply.Command{SnapshotReports: []model.SnapshotReport{{Host: h, Status: vm.SnapshotStatus{SnapshotJob: work.Orders[0].SnapshotJob, Failure: "one is gone", Blamed: missed.Version}}}})
		plain, failed := f.PlainSeries()
		equal(t, "what is left, whether it is held up, and whether it is due", fmt.Sprint(plain, failed != nil, f.ChoresDue(f.now)), fmt.Sprint(1, missed == damaged, missed == deleted))
	}
}
