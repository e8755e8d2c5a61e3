package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// addGuests gives a history hosts of real guests and a repository, and devotes most of its commands to them.
func (r *randomCommands) addGuests() {
	r.guestShare = 400
	r.must(apply.Command{AddImage: new(debian)})
	for range 3 {
		r.addGuestHost(1000)
	}
	r.must(apply.Command{SetRepository: &apply.SetRepository{Location: bucket}})
	r.findsRepository(r.Repository().Marker, "")
}

// guestCommand is mostly what a working host would say next, so that moves and snapshots get through all their steps.
func (r *randomCommands) guestCommand() apply.Command {
	guests := slices.DeleteFunc(slices.Collect(r.AllVMs()), func(v *model.VM) bool { return v.Disk == 0 })
	v := pick(r.Rand, guests)
	switch n := r.IntN(20); {
	case n == 0:
		h := r.host()
		store := vm.StoreStatus{ID: cmp.Or(r.HostEntry(h).Store.ID, id.Store(h)), Generation: 1, HoldsMiB: 1000, Repository: vm.RepositoryStatus{Version: r.Repository().Version}}
		return pick(r.Rand, []apply.Command{
			{Note: &model.HostNote{Host: h, Kind: vm.Guests, Store: store}}, {CordonHost: &apply.CordonHost{Host: h, Cordoned: false}},
			{UpdateHost: &apply.UpdateHost{Host: h, Capacity: model.Size{CPUs: r.IntN(9)}, DiskMiB: new(500 * r.IntN(5)), Overcommit: r.IntN(2) == 0}},
		})
	case v == nil || n == 1 && len(guests) < 3:
		return apply.Command{Change: &change.Change{Tenant: pick(r.Rand, r.TenantsByName()), Edits: []change.Edit{createGuest(r.name("guest"))}}}
	case n < 6:
		return r.guestRequest(v)
	}
	return r.guestReport(v)
}

func (r *randomCommands) guestRequest(v *model.VM) apply.Command {
	ref, shot := model.VMRef{ID: v.ID}, model.SnapshotRef{Name: r.name("s")}
	switch r.IntN(8) {
	case 0, 1:
		return apply.Command{CreateSnapshot: &apply.CreateSnapshot{Tenant: v.Tenant, VM: ref, Name: shot.Name}}
	case 2:
		return apply.Command{DeleteSnapshot: &apply.DeleteSnapshot{Tenant: v.Tenant, Snapshot: shot}}
	}
	return apply.Command{Change: &change.Change{Tenant: v.Tenant, Edits: []change.Edit{pick(r.Rand, []change.Edit{
		moveTo(v.Name, 0), moveLive(v.Name, 0), moveLive(v.Name, r.host()), {StartVM: &ref}, {ResumeTenant: &change.ResumeTenant{}},
		{RescueVM: &change.RescueVM{VM: ref, Image: "debian"}}, {UnrescueVM: &ref},
		createFrom(r.name("guest"), shot.Name), {ImportDisk: &change.ImportDisk{VM: ref, Snapshot: shot}},
		pick(r.Rand, []change.Edit{{SuspendTenant: &change.SuspendTenant{}}, deleteVM(v.Name), moveTo(v.Name, v.Host)}),
	})}}}
}

func (r *randomCommands) guestReport(v *model.VM) apply.Command {
	switch n, s := r.IntN(6), pick(r.Rand, r.SnapshotsAt(v.Host)); {
	case n == 0 && s != nil:
		status := vm.SnapshotStatus{SnapshotJob: s.Job(), Failure: pick(r.Rand, []string{"", "", "", "full"}), Stored: vm.Stored{Bytes: 10 << 20}}
		return apply.Command{SnapshotReports: []model.SnapshotReport{{Host: s.Host, Status: status}}}
	case n <= 1:
		now := r.Ledger().Version()
		return apply.Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: v.Tenant, Cleared: now, Opened: now}}}}
	case n <= 3:
		status := vm.Status{ID: v.ID, Boot: v.Boot, Phase: vm.Running}
		if v.Stopped || v.Halted() {
			status.Phase = vm.Stopped
		}
		return apply.Command{Reports: []model.VMReport{{Host: v.Host, Status: status}}}
	}
	d := r.Disk(pick(r.Rand, []id.Disk{v.Disk, cmp.Or(v.NextDisk, v.Disk)}))
	status := vm.DiskStatus{ID: d.ID, Condition: vm.DiskPresent, Generation: max(d.Generation, 1), SizeMiB: uint32(cmp.Or(d.SizeMiB, imageMiB)), BaseMiB: imageFileMiB}
	if d.State == vm.DiskNew || d.State == vm.DiskStaged && !d.Prepared {
		status.Condition = vm.DiskReserved
	}
	if v.MayHaveLeft() {
		status.Verdict = vm.Verdict{On: d.Handover, Left: r.HasLeft(v) || r.IntN(3) > 0}
	}
	return apply.Command{DiskReports: []model.DiskReport{{Host: d.Host, Status: status}}}
}

// guestStages must each be reached by some history, or the checks of them would prove nothing.
var guestStages = []string{"copying", "mirroring, live", "handed over", "rescue", "made of a snapshot", "snapshot ready", "snapshot failed", "overcommit"}

func (r *randomCommands) noteStages(reached map[string]bool) {
	note := func(stage string, holds bool) { reached[stage] = reached[stage] || holds }
	for v := range r.AllVMs() {
		note(v.Transfer.String(), true)
		note("handed over", v.Second.Former)
		note("rescue", v.Rescue.Disk() != nil)
		note("made of a snapshot", v.Snapshot != 0)
		note("overcommit", v.Disk != 0 && r.HostEntry(v.Host).Store.Overcommit)
	}
	for _, s := range r.AllSnapshots() {
		note(fmt.Sprint("snapshot ", s.State), true)
	}
}

// checkSnapshots works their indexes out again, and returns what they add to each tenant's usage.
func checkSnapshots(t *testing.T, s *Live) map[id.Tenant]model.Usage {
	usage, readers := map[id.Tenant]model.Usage{}, map[id.Snapshot]int{}
	for _, shot := range s.AllSnapshots() {
		u := usage[shot.Tenant]
		u.Snapshots, u.SnapshotMiB = u.Snapshots+1, u.SnapshotMiB+shot.ChargedMiB()
		usage[shot.Tenant] = u
		equal(t, "a snapshot is listed under its VM", slices.Contains(s.SnapshotsOfVM(shot.VM), shot), true)
		equal(t, "a snapshot with work left is listed under its host", slices.Contains(s.SnapshotsAt(shot.Host), shot), shot.Host != 0 || shot.State == model.SnapshotDeleting)
		equal(t, "a snapshot has a tenant, or is being deleted", s.TenantEntry(shot.Tenant) != nil || shot.State == model.SnapshotDeleting, true)
		if shot.State == model.SnapshotCreating {
			equal(t, "the disk of a snapshot that is being taken", cmp.Or(s.FindVM(shot.VM), &store.NoVM).Disk, shot.Disk)
		}
	}
	for _, d := range s.AllDisks() {
		if d.ReadsSnapshot() {
			readers[d.Snapshot]++
			equal(t, "the snapshot that a disk is to be made of", cmp.Or(s.FindSnapshot(d.Snapshot), &model.DiskSnapshot{}).State, model.SnapshotReady)
		}
	}
	equal(t, "the readers of snapshots are counted", maps.Equal(maps.Collect(private[cow.Map[id.Snapshot, int]](s.View, "snapshotReaders").All()), readers), true)
	return usage
}
