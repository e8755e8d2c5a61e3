package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (f *fixture) cannotWrite(h id.Host) {
	f.noteStore(h, vm.StoreStatus{ID: id.Store(h), HoldsMiB: 1000, Repository: vm.RepositoryStatus{Version: f.Repository().Version, Problem: "refused", ReadOnly: true}})
}

func TestAHostThatCannotWriteSweepsOnlyIfNoneCan(t *testing.T) {
	f := snapshotFixture(t)
	first, second := f.hostIDs[0], f.hostIDs[1]
	f.takeSnapshot("a")
	f.takeSnapshot("b")
	f.takeSnapshot("c")
	sweepers := func(name string) string { return fmt.Sprint(f.shot("a").Host, f.shot(name).Host) }
	f.must(f.deletion("a"))
	f.cannotWrite(first)
	f.must(f.deletion("b"))
	equal(t, "the sweepers", sweepers("b"), fmt.Sprint(second, second))
	f.cannotWrite(second)
	f.must(f.deletion("c"))
	equal(t, "the sweepers of a full repository", sweepers("c"), fmt.Sprint(second, first))
	f.findsRepository(first, "")
	equal(t, "the sweepers once one can write", sweepers("c"), fmt.Sprint(first, first))
}

func TestACloneGoesOnlyToAHostThatReachesTheRepository(t *testing.T) {
	f := snapshotFixture(t)
	busy, empty := f.hostIDs[0], f.hostIDs[1]
	f.takeSnapshot("a")
	f.findsRepository(empty, "it lacks the mark")
	f.cannotWrite(busy)
	f.change(createFrom("twin", "a"))
	equal(t, "its host", f.vm("twin").Host, busy)
	f.findsRepository(busy, "it lacks the mark")
	f.refused(f.edits(createFrom("third", "a")), model.CodeNoCapacity, "reaches the snapshot repository")
	f.runGuest("web")
	equal(t, "the host of a VM with an image", f.vm("web").Host, empty)
}

func TestNewKeysDoNotFailTheFirstSnapshot(t *testing.T) {
	f, rekeyed := snapshotFixture(t), bucket
	rekeyed.SecretKey = "another"
	f.must(f.snapshotOfDB("a"))
	mark := f.Repository().Mark
	f.must(apply.Command{SetRepository: &apply.SetRepository{Location: rekeyed}})
	equal(t, "the snapshot and the mark", fmt.Sprint(f.shot("a").State, f.Repository().Mark), fmt.Sprint(model.SnapshotCreating, mark))
}

func TestASnapshotThatCannotBeReadIsInDoubtAndTheOperatorIsTold(t *testing.T) {
	for by, find := range map[string]func(*fixture){
		"the next snapshot": func(f *fixture) {
			f.must(f.snapshotOfDB("c"))
			c := f.shot("c")
			f.must(apply.Command{SnapshotReports: []model.SnapshotReport{{Host: c.Host, Status: vm.SnapshotStatus{SnapshotJob: c.Job(), Stored: vm.Stored{Bytes: 1, ParentUnread: true}}}}})
		},
		"a restore": func(f *fixture) {
			f.change(createFrom("twin", "b"))
			f.reportSigns(f.vm("twin"), vm.Failed, vm.SnapshotUnread)
		},
	} {
		f := snapshotFixture(t)
		f.takeSnapshot("a")
		f.takeSnapshot("b")
		find(f)
		equal(t, "the problems after "+by, f.shot("a").Problem+f.shot("b").Problem, apply.MaybeUnread+vm.SnapshotUnread.String())
		equal(t, "the next one's parent", f.takeSnapshot("d").Parent, 0)
		equal(t, "the operator's list", fmt.Sprint(reload(t, f.Live).NewlyDamaged(5)), fmt.Sprintf("[%s]", f.shot("b")))
		f.must(apply.Command{SetRepository: &apply.SetRepository{Location: bucket}})
		equal(t, "the list once the operator has answered", len(f.NewlyDamaged(5)), 0)
		equal(t, "what the owner is still told", f.shot("b").Problem, vm.SnapshotUnread.String())
	}
}

func TestAHostHasNoKeyToTheBucketAndRightsOnlyForItsWork(t *testing.T) {
	f := snapshotFixture(t)
	writer, reader := f.hostIDs[0], f.hostIDs[1]
	if told := string(model.Marshal(f.Assignment(writer))); strings.Contains(told, string(bucket.SecretKey)) || !strings.Contains(told, bucket.Address) {
		t.Errorf("a host is told %q", told)
	}
	f.must(f.snapshotOfDB("a"))
	folder := f.shot("a").Ref().Series.Folder()
	rights := func(h id.Host) string {
		may := f.RepositoryRights(h, f.HostEntry(h).Key)
		return strings.ReplaceAll(fmt.Sprintf("{%v %v}", may.Read, may.Write), folder, "SERIES")
	}
	const idle, none = "{[marks/] [marks/trial-]}", "{[] []}"
	equal(t, "the rights during a snapshot", rights(writer)+rights(reader), "{[marks/ SERIES/] [marks/trial- SERIES/]}"+idle)
	f.ends(f.shot("a"), "")
	f.change(createFrom("twin", "a"))
	equal(t, "the rights during a restore", rights(writer)+rights(reader), idle+"{[marks/ SERIES/] [marks/trial-]}")
	equal(t, "the rights of another key", fmt.Sprint(f.RepositoryRights(reader, model.HashToken("another"))), "{[] [] map[]}")
	f.must(apply.Command{RevokeHost: &apply.HostCommand{Host: reader}})
	equal(t, "the rights of a revoked host", rights(reader), none)
}
