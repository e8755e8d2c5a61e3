package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

var bucket = vm.Location{Address: "https://s3.example/snapshots", AccessKey: "access", SecretKey: "hunter2"}

// snapshotFixture has a repository, and the running guest db on the first of two hosts.
func snapshotFixture(t *testing.T) *fixture {
	f := guestFixture(t)
	f.runGuest("db")
	f.addGuestHost(1000)
	f.must(apply.Command{SetRepository: &apply.SetRepository{Location: bucket}})
	f.findsRepository(f.Repository().Marker, "")
	return f
}

func (f *fixture) findsRepository(h id.Host, problem string) {
	f.noteStore(h, vm.StoreStatus{ID: id.Store(h), HoldsMiB: 1000, Repository: vm.RepositoryStatus{Version: f.Repository().Version, Problem: problem}})
}

func (f *fixture) snapshotOfDB(name string) apply.Command {
	return apply.Command{CreateSnapshot: &apply.CreateSnapshot{Tenant: f.tenant, VM: model.VMRef{Name: "db"}, Name: name}}
}

func (f *fixture) deletion(name string) apply.Command {
	return apply.Command{DeleteSnapshot: &apply.DeleteSnapshot{Tenant: f.tenant, Snapshot: model.SnapshotRef{Name: name}}}
}

// shot also checks that the state comes back the same from its own snapshot.
func (f *fixture) shot(name string) *model.DiskSnapshot {
	f.t.Helper()
	loaded := reload(f.t, f.Live)
	equal(f.t, "the usage when loaded", loaded.TenantEntry(f.tenant).Usage, f.TenantEntry(f.tenant).Usage)
	for _, h := range f.hostIDs {
		equal(f.t, "the orders when loaded", fmt.Sprint(loaded.Assignment(h).Snapshots), fmt.Sprint(f.Assignment(h).Snapshots))
	}
	return f.DiskSnapshot(f.tenant, model.SnapshotRef{Name: name})
}

func (f *fixture) ends(s *model.DiskSnapshot, failure string) {
	status := vm.SnapshotStatus{SnapshotJob: s.Job(), Failure: failure, Stored: vm.Stored{Sum: model.HashToken(s.Name), Bytes: 10 << 20}}
	f.must(apply.Command{SnapshotReports: []model.SnapshotReport{{Host: s.Host, Status: status}}})
}

func blame(swept *model.DiskSnapshot, writer id.Version) model.SnapshotReport {
	return model.SnapshotReport{Host: swept.Host, Status: vm.SnapshotStatus{SnapshotJob: swept.Job(), Failure: "another is damaged", Blamed: writer}}
}

func (f *fixture) takeSnapshot(name string) *model.DiskSnapshot {
	f.must(f.snapshotOfDB(name))
	f.ends(f.shot(name), "")
	return f.shot(name)
}

func createFrom(name, snapshot string) change.Edit {
	return change.Edit{CreateVM: &change.CreateVM{Name: name, Snapshot: model.SnapshotRef{Name: snapshot}}}
}

func TestASnapshotCountsForItsDiskAndThenForItsData(t *testing.T) {
	f := snapshotFixture(t)
	quota := func(count, mib int) {
		f.must(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Patch: &apply.QuotaPatch{}, PatchSnapshots: &count}})
		f.must(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Patch: &apply.QuotaPatch{}, PatchSnapshotMiB: &mib}})
	}
	quota(2, imageMiB+9)
	f.must(f.snapshotOfDB("a"))
	equal(t, "the charge", f.TenantEntry(f.tenant).Usage.SnapshotMiB, imageMiB)
	f.ends(f.shot("a"), "")
	f.refused(f.snapshotOfDB("b"), model.CodeQuota, "10 MiB of snapshots")
	quota(1, 1000)
	f.refused(f.snapshotOfDB("b"), model.CodeQuota, "quota is 1")
	f.must(f.deletion("A"))
	f.ends(f.shot("a"), "")
	equal(t, "the usage", f.TenantEntry(f.tenant).Usage.Snapshots+f.TenantEntry(f.tenant).Usage.SnapshotMiB, 0)
}

func TestARetryReplacesAFailedSnapshot(t *testing.T) {
	f := snapshotFixture(t)
	f.must(f.snapshotOfDB("a"))
	failed := f.shot("a")
	f.ends(failed, "the repository is full")
	f.ends(failed, "") // This word is of an earlier agent's attempt, and comes too late.
	equal(t, "its state", fmt.Sprint(f.shot("a").State, ": ", f.shot("a").Problem), "failed: the repository is full")
	swept := f.shot("a")
	equal(t, "the new one is another", f.takeSnapshot("a").ID != failed.ID, true)
	equal(t, "the failed one", f.FindSnapshot(failed.ID).State, model.SnapshotDeleting)
	f.ends(swept, "the repository was down before the deletion")
	equal(t, "its trouble", f.FindSnapshot(failed.ID).Trouble(), "")
	f.refused(f.snapshotOfDB("A"), model.CodeNameTaken)
}

func TestASnapshotInHandHoldsItsDiskStill(t *testing.T) {
	f, db := snapshotFixture(t), model.VMRef{Name: "db"}
	f.must(f.snapshotOfDB("a"))
	f.refused(f.snapshotOfDB("b"), model.CodeConflict, "is being taken")
	f.refused(f.edits(change.Edit{UpdateVM: &change.UpdateVM{VM: db, DiskMiB: 200}}), model.CodeConflict, "is being taken")
	f.change(change.Edit{MoveVM: &change.MoveVM{VM: db}})
	f.prepared("db")
	equal(t, "the move's step", f.vm("db").Transfer.Step, model.TransferPreparing)
	f.ends(f.shot("a"), "")
	equal(t, "the move's step", f.vm("db").Transfer.Step, model.TransferStopping)
	f.refused(f.snapshotOfDB("b"), model.CodeConflict, "being moved")
}

func TestASnapshotFailsWithItsVMItsHostOrItsRepository(t *testing.T) {
	for why, fault := range map[string]func(*fixture){
		"was deleted": func(f *fixture) { f.change(change.Edit{DeleteVM: &model.VMRef{Name: "db"}}) },
		"went down":   func(f *fixture) { f.lose(f.hostIDs[0]) },
		"has changed": func(f *fixture) {
			f.must(apply.Command{SetRepository: &apply.SetRepository{Location: vm.Location{Address: "/mnt"}}})
		},
	} {
		f := snapshotFixture(t)
		f.takeSnapshot("a")
		f.must(f.snapshotOfDB("b"))
		fault(f)
		equal(t, why, fmt.Sprint(f.shot("a").State, f.shot("b").State, strings.Contains(f.shot("b").Problem, why)), "ready failed true")
	}
}

func TestOnlyItsTenantAndItsGroupsReachASnapshot(t *testing.T) {
	f := snapshotFixture(t)
	ref, other := model.SnapshotRef{ID: f.takeSnapshot("a").ID}, f.newTenant("other")
	web := f.change(change.Edit{CreateGroup: &change.CreateGroup{Name: "web"}}).Groups
	limited := f.must(apply.Command{CreateToken: &apply.CreateToken{Role: model.RoleTenant, Tenant: f.tenant, Hash: model.HashToken("web"), Scope: model.Scope{Groups: web}}}).Token
	for _, who := range []struct {
		token  model.TokenID
		tenant id.Tenant
		code   model.Code
	}{{f.tenantToken(other), other, model.CodeNotFound}, {f.tenantToken(other), f.tenant, model.CodeNotFound}, {limited, f.tenant, model.CodeForbidden}} {
		create := change.Edit{CreateVM: &change.CreateVM{Snapshot: ref, Groups: []model.GroupRef{{ID: web[0]}}}}
		f.refused(apply.Command{Actor: who.token, Change: &change.Change{Tenant: who.tenant, Edits: []change.Edit{create}}}, who.code)
		f.refused(apply.Command{Actor: who.token, DeleteSnapshot: &apply.DeleteSnapshot{Tenant: who.tenant, Snapshot: ref}}, who.code)
		f.refused(apply.Command{Actor: who.token, CreateSnapshot: &apply.CreateSnapshot{Tenant: who.tenant, VM: model.VMRef{ID: f.vm("db").ID}}}, who.code)
	}
	f.refused(apply.Command{Change: &change.Change{Tenant: other, Edits: []change.Edit{{CreateVM: &change.CreateVM{Snapshot: ref}}}}}, model.CodeNotFound, "no snapshot")
	equal(t, "the other's list", len(f.DiskSnapshots(other, "", 10, nil).Items), 0)
}

func TestAVMNeedsItsSnapshotOnlyUntilItsDiskIsMade(t *testing.T) {
	f, twin := snapshotFixture(t), model.VMRef{Name: "twin"}
	a := f.takeSnapshot("a")
	f.change(change.Edit{DeleteVM: &model.VMRef{Name: "db"}})
	f.must(apply.Command{RemoveImage: &apply.RemoveImage{Name: "debian"}})
	f.change(createFrom("twin", "a"))
	f.reportDisk(f.disk("twin"), vm.DiskStatus{Condition: vm.DiskReserved})
	told := f.Assignment(f.vm("twin").Host)
	equal(t, "what it is made of", *told.Disk(f.vm("twin").Disk).Snapshot, a.Ref())
	f.refused(f.deletion("a"), model.CodeInUse, "start any that are stopped")
	f.reportDisk(f.disk("twin"), vm.DiskStatus{Condition: vm.DiskPresent, SizeMiB: imageMiB})
	f.must(f.deletion("a"))
	f.report(f.vm("twin"), vm.Failed, "")
	f.refused(f.edits(change.Edit{ResetDisk: &twin}), model.CodeConflict, "is deleted")
	f.change(change.Edit{MoveVM: &change.MoveVM{VM: twin, LoseDisk: true}})
	equal(t, "its next disk", f.disk("twin").Refusal, model.DiskLost)
}

func TestASeriesEndsWithDamageOrARestoreOfTheCluster(t *testing.T) {
	f := snapshotFixture(t)
	a := f.takeSnapshot("a")
	equal(t, "the parent", f.takeSnapshot("b").Parent, a.ID)
	f.change(createFrom("twin", "a"))
	f.reportSigns(f.vm("twin"), vm.Failed, vm.SnapshotDamaged)
	equal(t, "its problem", f.shot("a").Problem, vm.SnapshotDamaged.String())
	equal(t, "the parent after damage", f.takeSnapshot("c").Parent, 0)
	f.must(f.snapshotOfDB("d"))
	f.restore()
	equal(t, "orders to sweep what may have become ready", len(f.Assignment(f.hostIDs[0]).Snapshots.Orders), 0)
	f.report(f.vm("db"), vm.Running, "")
	equal(t, "the parent after a restore", f.takeSnapshot("d").Parent, 0)
}

func TestAnAcceptedRepositoryPutsEverySnapshotInDoubt(t *testing.T) {
	f := snapshotFixture(t)
	f.takeSnapshot("a")
	f.must(apply.Command{SetRepository: &apply.SetRepository{Location: bucket}})
	equal(t, "its problem after new keys", f.shot("a").Problem, "")
	f.must(apply.Command{SetRepository: &apply.SetRepository{Location: bucket, Accept: true}})
	f.findsRepository(f.Repository().Marker, "")
	equal(t, "its problem", f.shot("a").Problem, apply.MaybeLost)
	equal(t, "the next one's parent", f.takeSnapshot("b").Parent, 0)
	f.change(createFrom("twin", "a"))
	f.reportDisk(f.disk("twin"), vm.DiskStatus{Condition: vm.DiskReserved})
	f.reportDisk(f.disk("twin"), vm.DiskStatus{Condition: vm.DiskPresent, SizeMiB: imageMiB})
	equal(t, "its problem after a restore", f.shot("a").Problem, "")
}

func TestADeletionNamesTheSnapshotThatHoldsItUp(t *testing.T) {
	f := snapshotFixture(t)
	f.takeSnapshot("a")
	gone := f.takeSnapshot("b")
	f.takeSnapshot("c")
	f.must(f.deletion("a"))
	f.must(apply.Command{SnapshotReports: []model.SnapshotReport{blame(f.shot("a"), gone.Version)}})
	equal(t, "it is named", strings.HasPrefix(f.shot("a").Trouble(), gone.String()), true)
	equal(t, "its problem", f.shot("b").Problem, vm.SnapshotDamaged.String())
	equal(t, "the next one's problem", f.shot("c").Problem, apply.MaybeDamaged)
	again := blame(f.shot("a"), gone.Version)
	equal(t, "the same word is logged again", f.SnapshotReportChanges(again), false)
}

func TestASnapshotThatIsDeletedBesideAnotherIsNotTakenForDamaged(t *testing.T) {
	f := snapshotFixture(t)
	f.takeSnapshot("a")
	missed := f.takeSnapshot("b").Version
	f.must(f.deletion("a"))
	f.must(f.deletion("b"))
	f.must(apply.Command{SnapshotReports: []model.SnapshotReport{blame(f.shot("a"), missed)}})
	f.ends(f.shot("b"), "")
	f.must(apply.Command{SnapshotReports: []model.SnapshotReport{blame(f.shot("a"), missed)}})
	equal(t, "its trouble", f.shot("a").Trouble(), "")
}

func TestADeletedTenantsSnapshotsAreSweptByAnyHost(t *testing.T) {
	f := snapshotFixture(t)
	a := f.takeSnapshot("a")
	f.change(change.Edit{DeleteVM: &model.VMRef{Name: "db"}})
	f.refused(apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: f.tenant, IfEmpty: true}}, model.CodeInUse, "snapshots")
	f.lose(f.hostIDs[0])
	f.lose(f.hostIDs[1])
	f.must(apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: f.tenant}})
	f.Live = reload(t, f.Live)
	equal(t, "its trouble", f.FindSnapshot(a.ID).Trouble(), "no host reaches the snapshot repository")
	f.join(f.hostIDs[1])
	equal(t, "the orders", len(f.Assignment(f.hostIDs[1]).Snapshots.Orders), 1)
	f.ends(f.FindSnapshot(a.ID), "")
	equal(t, "the records", len(f.AllSnapshots()), 0)
}

func TestOneHostMarksTheRepositoryAndNoneDoesWhileItHoldsSnapshots(t *testing.T) {
	f := snapshotFixture(t)
	move := func(to string, accept bool) model.Repository {
		f.must(apply.Command{SetRepository: &apply.SetRepository{Location: vm.Location{Address: to}, Accept: accept}})
		return f.Repository()
	}
	first := move("/mnt/a/", false)
	equal(t, "the other host is told", f.Assignment(f.hostIDs[1]).Snapshots.Repository, vm.Repository{})
	f.lose(first.Marker)
	equal(t, "another host puts another mark", f.txn.Settings().Repository.Marker == f.hostIDs[1] && f.Repository().Mark != first.Mark, true)
	f.findsRepository(f.hostIDs[1], "")
	f.join(first.Marker)
	f.takeSnapshot("a")
	mark := f.Repository().Mark
	equal(t, "the mark of a new place", move("/mnt/b", false).Mark, mark)
	equal(t, "it is marked anew once it is accepted", move("/mnt/b", true).Marked, false)
}

func TestNoSnapshotGoesToAFolderThatOnlyItsMarkerHas(t *testing.T) {
	f := snapshotFixture(t)
	name := func(othersProblem string) {
		f.must(apply.Command{SetRepository: &apply.SetRepository{Location: vm.Location{Address: "/mnt"}}})
		f.findsRepository(f.hostIDs[0], "")
		f.findsRepository(f.hostIDs[1], othersProblem)
	}
	name("it lacks the mark")
	f.refused(f.snapshotOfDB("a"), model.CodeConflict, "do not share")
	unshared := f.Repository().Mark
	name("")
	equal(t, "the mark beneath the mount counts", f.txn.Settings().Repository.Mark == unshared, false)
	f.findsRepository(f.hostIDs[1], "it lacks the mark")
	f.takeSnapshot("a")
}

func TestTheSecretKeyIsInNoRecordOrRefusal(t *testing.T) {
	f := snapshotFixture(t)
	said := fmt.Sprintf("%+v", f.Assignment(f.hostIDs[0]))
	for _, address := range []string{"https://s3.example/other", "https://access:hunter2@s3.example/b", "https://s3.example/b?key=hunter2", "s3://hunter2", "https://s3.example", "mnt"} {
		at := bucket
		at.Address = address
		result := f.run(apply.Command{SetRepository: &apply.SetRepository{Location: at}})
		equal(t, address+" is taken", result.Err == nil, strings.HasSuffix(address, "other"))
		said += fmt.Sprintf("%s %v", model.Marshal(result.Records), result.Err)
	}
	equal(t, "the secret shows", strings.Contains(said, "hunter2"), false)
}

func TestSnapshotsAreListedByNameInPages(t *testing.T) {
	f := snapshotFixture(t)
	for _, name := range []string{"b", "a-1", "A", "c"} {
		f.takeSnapshot(name)
	}
	first := f.DiskSnapshots(f.tenant, "", 3, nil)
	rest := f.DiskSnapshots(f.tenant, first.Next, 3, nil)
	equal(t, "the list", fmt.Sprint(each(append(first.Items, rest.Items...), func(s *model.DiskSnapshot) string { return s.Name }), rest.Next), "[A a-1 b c]")
}

func TestADeletionWaitsForACutOffHostThatMayStillWrite(t *testing.T) {
	for _, c := range []struct {
		name    string
		end     func(*fixture, id.Host)
		sweeper int
	}{
		{"back", func(f *fixture, h id.Host) { f.join(h) }, 0},
		{"declared off", func(f *fixture, h id.Host) { f.must(apply.Command{DeclareHostOff: &apply.HostCommand{Host: h}}) }, 1},
		{"removed", (*fixture).removeHostOfDB, 1},
	} {
		for _, steps := range []string{"lose delete waits end", "delete lose waits end", "lose end delete"} {
			t.Run(c.name+"/"+steps, func(t *testing.T) {
				f := snapshotFixture(t)
				f.must(f.snapshotOfDB("a"))
				writer, other := f.hostIDs[0], f.hostIDs[1]
				do := map[string]func(){
					"lose":   func() { f.lose(writer) },
					"delete": func() { f.must(f.deletion("a")) },
					"end":    func() { c.end(f, writer) },
					"waits": func() {
						equal(t, "the other host's orders", len(f.Assignment(other).Snapshots.Orders), 0)
						equal(t, "what it waits for", f.shot("a").Trouble(), vm.WriterAway.String())
					},
				}
				for step := range strings.FieldsSeq(steps) {
					do[step]()
				}
				equal(t, "its trouble", f.shot("a").Trouble(), "")
				equal(t, "the sweeper's orders", len(f.Assignment(f.hostIDs[c.sweeper]).Snapshots.Orders), 1)
				f.ends(f.shot("a"), "")
				equal(t, "the records", len(f.AllSnapshots()), 0)
			})
		}
	}
}

func (f *fixture) removeHostOfDB(h id.Host) {
	f.change(change.Edit{DeleteVM: &model.VMRef{Name: "db"}})
	f.clear(f.tenant, id.Fleet)
	f.must(apply.Command{RemoveHost: &apply.HostCommand{Host: h}})
}

func TestTheOwnerLearnsOfDamageThatALaterSnapshotFinds(t *testing.T) {
	f := snapshotFixture(t)
	f.takeSnapshot("a")
	f.must(f.snapshotOfDB("b"))
	b := f.shot("b")
	f.must(apply.Command{SnapshotReports: []model.SnapshotReport{{Host: b.Host, Status: vm.SnapshotStatus{SnapshotJob: b.Job(), Stored: vm.Stored{Bytes: 1, ParentDamaged: true}}}}})
	equal(t, "the parent's problem", f.shot("a").Problem, vm.SnapshotDamaged.String())
	equal(t, "the new one", f.shot("b").State.String()+f.shot("b").Problem, "ready")
	equal(t, "the next one's parent", f.takeSnapshot("c").Parent, 0)
}

func TestDamagePutsTheRestOfItsSeriesInDoubtUntilARestore(t *testing.T) {
	f := snapshotFixture(t)
	f.takeSnapshot("a")
	f.takeSnapshot("b")
	findDamage := func(name string) {
		f.change(createFrom(name, "b"))
		f.reportSigns(f.vm(name), vm.Failed, vm.SnapshotDamaged)
	}
	findDamage("first")
	equal(t, "the other's problem", f.shot("a").Problem, apply.MaybeDamaged)
	equal(t, "the next series' problem", f.takeSnapshot("c").Problem, "")
	f.change(createFrom("twin", "a"))
	f.reportDisk(f.disk("twin"), vm.DiskStatus{Condition: vm.DiskReserved})
	f.reportDisk(f.disk("twin"), vm.DiskStatus{Condition: vm.DiskPresent, SizeMiB: imageMiB})
	findDamage("second")
	equal(t, "its problem after a restore", f.shot("a").Problem, "")
}

func TestEveryEntryAboutASnapshotIsInItsVMsTrail(t *testing.T) {
	f := snapshotFixture(t)
	take := func() apply.Command { return f.snapshotOfDB("a") }
	remove := func() apply.Command { return f.deletion("a") }
	end := func() apply.Command {
		s := f.shot("a")
		return apply.Command{SnapshotReports: []model.SnapshotReport{{Host: s.Host, Status: vm.SnapshotStatus{SnapshotJob: s.Job(), Stored: vm.Stored{Bytes: 1}}}}}
	}
	for _, step := range []func() apply.Command{take, end, remove, end} {
		entry := f.must(step()).Records[0]
		equal(t, entry.What, fmt.Sprint(entry.Concerns), fmt.Sprint([]id.VM{f.vm("db").ID}))
	}
}

// The series would be swept again a day later, but until then the trail would say that data is deleted which is still there.
func TestTheLateReportOfACaptureIsNotTakenForItsSweep(t *testing.T) {
	f := snapshotFixture(t)
	f.must(f.snapshotOfDB("a"))
	taking := f.shot("a")
	f.must(f.deletion("a"))
	f.ends(taking, "")
	awaiting := f.FindSnapshot(taking.ID)
	if awaiting == nil {
		t.Fatal("the snapshot is forgotten before its sweep")
	}
	f.ends(awaiting, "")
	equal(t, "whether it is listed after its sweep", f.FindSnapshot(taking.ID) != nil, false)
}
