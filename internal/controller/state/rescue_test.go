package state

import (
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

var (
	tools    = model.Image{Name: "tools", URL: "https://images.example/tools", SHA256: model.HashToken("tools")}
	unrescue = change.Edit{UnrescueVM: &model.VMRef{Name: "db"}}
)

func rescueFrom(name, image string) change.Edit {
	return change.Edit{RescueVM: &change.RescueVM{VM: model.VMRef{Name: name}, Image: image}}
}

// disksCounted returns the tenant's use and the first host's. It also checks that a snapshot has the same.
func (f *fixture) disksCounted() [2]int {
	f.t.Helper()
	counts := func(s *Live) [2]int {
		return [2]int{s.TenantEntry(f.tenant).Usage.DiskMiB, s.HostEntry(f.hostIDs[0]).ReservedMiB}
	}
	equal(f.t, "the counts in a snapshot", counts(reload(f.t, f.Live)), counts(f.Live))
	return counts(f.Live)
}

func (f *fixture) madeRescue(name string, sizeMiB uint32) {
	d := f.disk(name)
	f.reportDisk(d, vm.DiskStatus{
		Condition: vm.DiskPresent, Generation: d.Generation, SizeMiB: imageMiB, BaseMiB: imageFileMiB, Shared: d.Shared,
		Rescue: vm.RescueDisk{ID: f.vm(name).Rescue.ID, SizeMiB: sizeMiB, BaseMiB: 10},
	})
}

func TestARescueDiskCountsUntilTheRescueEnds(t *testing.T) {
	f := guestFixture(t)
	own, before := f.runGuest("db"), f.disksCounted()
	for range 2 {
		earlier := f.spec("db")
		did := f.change(rescueFrom("db", "debian")).Records[0].VMs[0].Did
		equal(t, "the trail says rescue", slices.Equal(did, []string{"rescue"}), true)
		equal(t, "it has a new disk, which may boot", f.spec("db").Rescue.Granted && f.spec("db").Rescue.ID != earlier.RescueID(), true)
		equal(t, "the counts", f.disksCounted(), [2]int{before[0] + imageMiB, before[1] + vm.LayerRoomMiB(imageMiB)})
	}
	f.change(change.Edit{StopVM: &model.VMRef{Name: "db"}})
	equal(t, "the trail", strings.Join(f.change(unrescue).Records[0].VMs[0].Did, " "), "unrescue")
	equal(t, "it stays off, with its disk", f.spec("db").Stopped && f.spec("db").Rescue == nil && f.spec("db").Disk == own.ID, true)
	equal(t, "the counts", f.disksCounted(), before)
}

func TestARescueWaitsUntilItsImageIsMeasured(t *testing.T) {
	for refusal, test := range map[string]struct{ sizeMiB, quota int }{"": {50, 150}, "the quota is 149": {50, 149}, "has no room": {800, 1000}} {
		f := guestFixture(t)
		f.runGuest("db")
		f.must(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Patch: &apply.QuotaPatch{}, PatchDiskMiB: &test.quota}})
		f.must(apply.Command{AddImage: new(tools)})
		want := f.disksCounted()
		f.change(rescueFrom("db", "tools"))
		f.refused(apply.Command{RemoveImage: &apply.RemoveImage{Name: "tools"}}, model.CodeInUse)
		equal(t, "it may boot unmeasured", f.spec("db").Rescue.Granted, false)
		f.madeRescue("db", uint32(test.sizeMiB))
		told := f.spec("db").Rescue
		equal(t, "the refusal "+told.Refusal, told.Granted == (refusal == "") && strings.Contains(told.Refusal, refusal), true)
		if told.Granted {
			want = [2]int{want[0] + 50, want[1] + vm.LayerRoomMiB(50) + 10}
		} else {
			equal(t, "a second try is refused at once", f.run(f.edits(rescueFrom("db", "tools"))).Err != nil, true)
		}
		equal(t, "the counts", f.disksCounted(), want)
		f.change(unrescue)
		f.must(apply.Command{RemoveImage: &apply.RemoveImage{Name: "tools"}})
	}
}

func TestOneChangeDoesNotGiveARescuesRoomAway(t *testing.T) {
	f := guestFixture(t)
	f.runGuest("db")
	f.refused(f.edits(rescueFrom("db", "debian"), createSized("large", 700)), model.CodeNoCapacity, "rescue disk")
	f.change(rescueFrom("db", "debian"), createSized("large", 600))
}

func TestAColdDrainTakesARescueAlong(t *testing.T) {
	f, from, to := moveFixture(t)
	f.change(rescueFrom("db", "debian"))
	before := f.disksCounted()
	f.must(apply.Command{DrainHost: &apply.DrainHost{Host: from}})
	for _, step := range moveSteps {
		step(f, "db")
	}
	equal(t, "it is in rescue on its target", f.vm("db").Host == to && f.spec("db").Rescue != nil, true)
	f.madeRescue("db", imageMiB)
	equal(t, "it may boot", f.spec("db").Rescue.Granted, true)
	equal(t, "the counts", f.disksCounted(), [2]int{before[0], 0})
	equal(t, "the target's room", f.HostEntry(to).ReservedMiB >= before[1], true)
}

func TestWhatARescueRefuses(t *testing.T) {
	f, from, to := moveFixture(t)
	db := model.VMRef{Name: "db"}
	f.refused(f.edits(moveTo("db", to), rescueFrom("db", "debian")), model.CodeConflict, "being moved")
	f.refused(f.edits(createGuest("new"), rescueFrom("new", "debian")), model.CodeConflict, "never been started")
	f.change(rescueFrom("db", "debian"))
	f.change(change.Edit{UpdateVM: &change.UpdateVM{VM: db, DiskMiB: 200, Size: &model.Size{CPUs: 2}}}, change.Edit{RebootVM: &db}, change.Edit{StopVM: &db})
	f.report(f.vm("db"), vm.Stopped, "")
	for _, edit := range []change.Edit{{MoveVM: &change.MoveVM{VM: db, Live: true}}, {ResetDisk: &db}, {ImportDisk: &change.ImportDisk{VM: db, Upload: 1, Host: from, SizeMiB: 1}}} {
		f.refused(f.edits(edit), model.CodeConflict, "is in rescue")
	}
	f.refused(apply.Command{DrainHost: &apply.DrainHost{Host: from, Live: true}}, model.CodeConflict, "/db is in rescue")
	exported, _ := f.Exportable(f.vm("db"))
	equal(t, "the disk that is exported", exported, f.disk("db"))

	f.change(change.Edit{MoveVM: &change.MoveVM{VM: db, Host: to, LoseDisk: true}})
	equal(t, "the rescue of a discarded disk", f.vm("db").Rescue, nil)
	equal(t, "the counts", f.disksCounted(), [2]int{200, 0})
}
