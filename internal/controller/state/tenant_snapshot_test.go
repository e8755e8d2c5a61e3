package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

var bucket = vm.Location{Address: "https://s3.example/snapshots", AccessKey: "access", SecretKey: "hunter2"}

// snapshotFixture has a repository, and the running guest db on the first of two hosts.
func snapshotFixture(t *testing.T) *fixture {
	f := guestFixture(t)
	f.runGuest("db")
	f.addGuestHost(1000)
	f.must(Command{SetRepository: &SetRepository{Location: bucket}})
	f.findsRepository(f.repository.Marker, "")
	return f
}

func (f *fixture) findsRepository(h id.Host, problem string) {
	f.noteStore(h, vm.StoreStatus{ID: id.Store(h), HoldsMiB: 1000, Repository: vm.RepositoryStatus{Version: f.repository.Version, Problem: problem}})
}

func (f *fixture) snapshotOfDB(name string) Command {
	return Command{CreateSnapshot: &CreateSnapshot{Tenant: f.tenant, VM: VMRef{Name: "db"}, Name: name}}
}

func (f *fixture) deletion(name string) Command {
	return Command{DeleteSnapshot: &DeleteSnapshot{Tenant: f.tenant, Snapshot: SnapshotRef{Name: name}}}
}

// shot also checks that the state comes back the same from its own snapshot.
func (f *fixture) shot(name string) *DiskSnapshot {
	f.t.Helper()
	loaded := reload(f.t, f.State)
	equal(f.t, "the usage when loaded", loaded.tenants.Get(f.tenant).Usage, f.tenants.Get(f.tenant).Usage)
	for _, h := range f.hostIDs {
		equal(f.t, "the orders when loaded", fmt.Sprint(loaded.Assignment(h).Snapshots), fmt.Sprint(f.Assignment(h).Snapshots))
	}
	return f.DiskSnapshot(f.tenant, SnapshotRef{Name: name})
}

func (f *fixture) ends(s *DiskSnapshot, failure string) {
	status := vm.SnapshotStatus{SnapshotJob: s.job(), Failure: failure, Stored: vm.Stored{Sum: HashToken(s.Name), Bytes: 10 << 20}}
	f.must(Command{SnapshotReports: []SnapshotReport{{s.Host, status}}})
}

func blame(swept *DiskSnapshot, writer id.Version) SnapshotReport {
	return SnapshotReport{swept.Host, vm.SnapshotStatus{SnapshotJob: swept.job(), Failure: "another is damaged", Blamed: writer}}
}

func (f *fixture) takeSnapshot(name string) *DiskSnapshot {
	f.must(f.snapshotOfDB(name))
	f.ends(f.shot(name), "")
	return f.shot(name)
}

func createFrom(name, snapshot string) Edit {
	return Edit{CreateVM: &CreateVM{Name: name, Snapshot: SnapshotRef{Name: snapshot}}}
}

func TestASnapshotCountsForItsDiskAndThenForItsData(t *testing.T) {
	f := snapshotFixture(t)
	quota := func(count, mib int) {
		f.must(Command{SetQuotas: &SetQuotas{Tenant: f.tenant, Patch: &QuotaPatch{}, PatchSnapshots: &count}})
		f.must(Command{SetQuotas: &SetQuotas{Tenant: f.tenant, Patch: &QuotaPatch{}, PatchSnapshotMiB: &mib}})
	}
	quota(2, imageMiB+9)
	f.must(f.snapshotOfDB("a"))
	equal(t, "the charge", f.tenants.Get(f.tenant).Usage.SnapshotMiB, imageMiB)
	f.ends(f.shot("a"), "")
	f.refused(f.snapshotOfDB("b"), CodeQuota, "10 MiB of snapshots")
	quota(1, 1000)
	f.refused(f.snapshotOfDB("b"), CodeQuota, "quota is 1")
	f.must(f.deletion("A"))
	f.ends(f.shot("a"), "")
	equal(t, "the usage", f.tenants.Get(f.tenant).Usage.Snapshots+f.tenants.Get(f.tenant).Usage.SnapshotMiB, 0)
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
	equal(t, "the failed one", f.snapshots.all.Get(failed.ID).State, SnapshotDeleting)
	f.ends(swept, "the repository was down before the deletion")
	equal(t, "its trouble", f.snapshots.all.Get(failed.ID).Trouble(), "")
	f.refused(f.snapshotOfDB("A"), CodeNameTaken)
}

func TestASnapshotInHandHoldsItsDiskStill(t *testing.T) {
	f, db := snapshotFixture(t), VMRef{Name: "db"}
	f.must(f.snapshotOfDB("a"))
	f.refused(f.snapshotOfDB("b"), CodeConflict, "is being taken")
	f.refused(f.edits(Edit{UpdateVM: &UpdateVM{VM: db, DiskMiB: 200}}), CodeConflict, "is being taken")
	f.change(Edit{MoveVM: &MoveVM{VM: db}})
	f.prepared("db")
	equal(t, "the move's step", f.vm("db").Transfer.Step, TransferPreparing)
	f.ends(f.shot("a"), "")
	equal(t, "the move's step", f.vm("db").Transfer.Step, TransferStopping)
	f.refused(f.snapshotOfDB("b"), CodeConflict, "being moved")
}

func TestASnapshotFailsWithItsVMItsHostOrItsRepository(t *testing.T) {
	for why, fault := range map[string]func(*fixture){
		"was deleted": func(f *fixture) { f.change(Edit{DeleteVM: &VMRef{Name: "db"}}) },
		"went down":   func(f *fixture) { f.lose(f.hostIDs[0]) },
		"has changed": func(f *fixture) {
			f.must(Command{SetRepository: &SetRepository{Location: vm.Location{Address: "/mnt"}}})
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
	ref, other := SnapshotRef{ID: f.takeSnapshot("a").ID}, f.newTenant("other")
	web := f.change(Edit{CreateGroup: &CreateGroup{Name: "web"}}).Groups
	limited := f.must(Command{CreateToken: &CreateToken{Role: RoleTenant, Tenant: f.tenant, Hash: HashToken("web"), Scope: Scope{Groups: web}}}).Token
	for _, who := range []struct {
		token  TokenID
		tenant id.Tenant
		code   Code
	}{{f.tenantToken(other), other, CodeNotFound}, {f.tenantToken(other), f.tenant, CodeNotFound}, {limited, f.tenant, CodeForbidden}} {
		create := Edit{CreateVM: &CreateVM{Snapshot: ref, Groups: []GroupRef{{ID: web[0]}}}}
		f.refused(Command{Actor: who.token, Change: &Change{Tenant: who.tenant, Edits: []Edit{create}}}, who.code)
		f.refused(Command{Actor: who.token, DeleteSnapshot: &DeleteSnapshot{who.tenant, ref}}, who.code)
		f.refused(Command{Actor: who.token, CreateSnapshot: &CreateSnapshot{Tenant: who.tenant, VM: VMRef{ID: f.vm("db").ID}}}, who.code)
	}
	f.refused(Command{Change: &Change{Tenant: other, Edits: []Edit{{CreateVM: &CreateVM{Snapshot: ref}}}}}, CodeNotFound, "no snapshot")
	equal(t, "the other's list", len(f.DiskSnapshots(other, "", 10, nil).Items), 0)
}

func TestAVMNeedsItsSnapshotOnlyUntilItsDiskIsMade(t *testing.T) {
	f, twin := snapshotFixture(t), VMRef{Name: "twin"}
	a := f.takeSnapshot("a")
	f.change(Edit{DeleteVM: &VMRef{Name: "db"}})
	f.must(Command{RemoveImage: &RemoveImage{Name: "debian"}})
	f.change(createFrom("twin", "a"))
	f.reportDisk(f.disk("twin"), vm.DiskStatus{Condition: vm.DiskReserved})
	told := f.Assignment(f.vm("twin").Host)
	equal(t, "what it is made of", *told.Disk(f.vm("twin").Disk).Snapshot, a.Ref())
	f.refused(f.deletion("a"), CodeInUse, "start any that are stopped")
	f.reportDisk(f.disk("twin"), vm.DiskStatus{Condition: vm.DiskPresent, SizeMiB: imageMiB})
	f.must(f.deletion("a"))
	f.report(f.vm("twin"), vm.Failed, "")
	f.refused(f.edits(Edit{ResetDisk: &twin}), CodeConflict, "is deleted")
	f.change(Edit{MoveVM: &MoveVM{VM: twin, LoseDisk: true}})
	equal(t, "its next disk", f.disk("twin").Refusal, diskLost)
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
	f.must(Command{SetRepository: &SetRepository{Location: bucket}})
	equal(t, "its problem after new keys", f.shot("a").Problem, "")
	f.must(Command{SetRepository: &SetRepository{Location: bucket, Accept: true}})
	f.findsRepository(f.repository.Marker, "")
	equal(t, "its problem", f.shot("a").Problem, maybeLost)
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
	f.must(Command{SnapshotReports: []SnapshotReport{blame(f.shot("a"), gone.Version)}})
	equal(t, "it is named", strings.HasPrefix(f.shot("a").Trouble(), gone.String()), true)
	equal(t, "its problem", f.shot("b").Problem, vm.SnapshotDamaged.String())
	equal(t, "the next one's problem", f.shot("c").Problem, maybeDamaged)
	again := blame(f.shot("a"), gone.Version)
	equal(t, "the same word is logged again", f.SnapshotReportChanges(again), false)
}

func TestASnapshotThatIsDeletedBesideAnotherIsNotTakenForDamaged(t *testing.T) {
	f := snapshotFixture(t)
	f.takeSnapshot("a")
	missed := f.takeSnapshot("b").Version
	f.must(f.deletion("a"))
	f.must(f.deletion("b"))
	f.must(Command{SnapshotReports: []SnapshotReport{blame(f.shot("a"), missed)}})
	f.ends(f.shot("b"), "")
	f.must(Command{SnapshotReports: []SnapshotReport{blame(f.shot("a"), missed)}})
	equal(t, "its trouble", f.shot("a").Trouble(), "")
}

func TestADeletedTenantsSnapshotsAreSweptByAnyHost(t *testing.T) {
	f := snapshotFixture(t)
	a := f.takeSnapshot("a")
	f.change(Edit{DeleteVM: &VMRef{Name: "db"}})
	f.refused(Command{DeleteTenant: &DeleteTenant{Tenant: f.tenant, IfEmpty: true}}, CodeInUse, "snapshots")
	f.lose(f.hostIDs[0])
	f.lose(f.hostIDs[1])
	f.must(Command{DeleteTenant: &DeleteTenant{Tenant: f.tenant}})
	f.State = reload(t, f.State)
	equal(t, "its trouble", f.snapshots.all.Get(a.ID).Trouble(), "no host reaches the snapshot repository")
	f.join(f.hostIDs[1])
	equal(t, "the orders", len(f.Assignment(f.hostIDs[1]).Snapshots.Orders), 1)
	f.ends(f.snapshots.all.Get(a.ID), "")
	equal(t, "the records", f.snapshots.all.Len(), 0)
}

func TestOneHostMarksTheRepositoryAndNoneDoesWhileItHoldsSnapshots(t *testing.T) {
	f := snapshotFixture(t)
	move := func(to string, accept bool) Repository {
		f.must(Command{SetRepository: &SetRepository{vm.Location{Address: to}, accept}})
		return f.repository
	}
	first := move("/mnt/a/", false)
	equal(t, "the other host is told", f.Assignment(f.hostIDs[1]).Snapshots.Repository, vm.Repository{})
	f.lose(first.Marker)
	equal(t, "another host puts another mark", f.repository.Marker == f.hostIDs[1] && f.repository.Mark != first.Mark, true)
	f.findsRepository(f.hostIDs[1], "")
	f.join(first.Marker)
	f.takeSnapshot("a")
	mark := f.repository.Mark
	equal(t, "the mark of a new place", move("/mnt/b", false).Mark, mark)
	equal(t, "it is marked anew once it is accepted", move("/mnt/b", true).Marked, false)
}

func TestNoSnapshotGoesToAFolderThatOnlyItsMarkerHas(t *testing.T) {
	f := snapshotFixture(t)
	name := func(othersProblem string) {
		f.must(Command{SetRepository: &SetRepository{Location: vm.Location{Address: "/mnt"}}})
		f.findsRepository(f.hostIDs[0], "")
		f.findsRepository(f.hostIDs[1], othersProblem)
	}
	name("it lacks the mark")
	f.refused(f.snapshotOfDB("a"), CodeConflict, "do not share")
	unshared := f.repository.Mark
	name("")
	equal(t, "the mark beneath the mount counts", f.repository.Mark == unshared, false)
	f.findsRepository(f.hostIDs[1], "it lacks the mark")
	f.takeSnapshot("a")
}

func TestTheSecretKeyIsInNoRecordOrRefusal(t *testing.T) {
	f := snapshotFixture(t)
	said := fmt.Sprintf("%+v", f.Assignment(f.hostIDs[0]))
	for _, address := range []string{"https://s3.example/other", "https://access:hunter2@s3.example/b", "https://s3.example/b?key=hunter2", "s3://hunter2", "https://s3.example", "mnt"} {
		at := bucket
		at.Address = address
		result := f.run(Command{SetRepository: &SetRepository{Location: at}})
		equal(t, address+" is taken", result.Err == nil, strings.HasSuffix(address, "other"))
		said += fmt.Sprintf("%s %v", marshal(result.Records), result.Err)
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
	equal(t, "the list", fmt.Sprint(each(append(first.Items, rest.Items...), func(s *DiskSnapshot) string { return s.Name }), rest.Next), "[A a-1 b c]")
}

func TestADeletionWaitsForACutOffHostThatMayStillWrite(t *testing.T) {
	for _, c := range []struct {
		name    string
		end     func(*fixture, id.Host)
		sweeper int
	}{
		{"back", func(f *fixture, h id.Host) { f.join(h) }, 0},
		{"declared off", func(f *fixture, h id.Host) { f.must(Command{DeclareHostOff: &HostCommand{Host: h}}) }, 1},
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
				equal(t, "the records", f.snapshots.all.Len(), 0)
			})
		}
	}
}

func (f *fixture) removeHostOfDB(h id.Host) {
	f.change(Edit{DeleteVM: &VMRef{Name: "db"}})
	f.clear(f.tenant, id.Fleet)
	f.must(Command{RemoveHost: &HostCommand{Host: h}})
}

func TestTheOwnerLearnsOfDamageThatALaterSnapshotFinds(t *testing.T) {
	f := snapshotFixture(t)
	f.takeSnapshot("a")
	f.must(f.snapshotOfDB("b"))
	b := f.shot("b")
	f.must(Command{SnapshotReports: []SnapshotReport{{b.Host, vm.SnapshotStatus{SnapshotJob: b.job(), Stored: vm.Stored{Bytes: 1, ParentDamaged: true}}}}})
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
	equal(t, "the other's problem", f.shot("a").Problem, maybeDamaged)
	equal(t, "the next series' problem", f.takeSnapshot("c").Problem, "")
	f.change(createFrom("twin", "a"))
	f.reportDisk(f.disk("twin"), vm.DiskStatus{Condition: vm.DiskReserved})
	f.reportDisk(f.disk("twin"), vm.DiskStatus{Condition: vm.DiskPresent, SizeMiB: imageMiB})
	findDamage("second")
	equal(t, "its problem after a restore", f.shot("a").Problem, "")
}

func TestEveryEntryAboutASnapshotIsInItsVMsTrail(t *testing.T) {
	f := snapshotFixture(t)
	take := func() Command { return f.snapshotOfDB("a") }
	remove := func() Command { return f.deletion("a") }
	end := func() Command {
		s := f.shot("a")
		return Command{SnapshotReports: []SnapshotReport{{s.Host, vm.SnapshotStatus{SnapshotJob: s.job(), Stored: vm.Stored{Bytes: 1}}}}}
	}
	for _, step := range []func() Command{take, end, remove, end} {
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
	awaiting := f.snapshots.all.Get(taking.ID)
	if awaiting == nil {
		t.Fatal("the snapshot is forgotten before its sweep")
	}
	f.ends(awaiting, "")
	equal(t, "whether it is listed after its sweep", f.snapshots.all.Get(taking.ID) != nil, false)
}
