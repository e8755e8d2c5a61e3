package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// addGuests gives a history hosts of real guests and a repository, and devotes most of its commands to them.
func (r *randomCommands) addGuests() {
	r.guestShare = 400
	r.must(Command{AddImage: new(debian)})
	for range 3 {
		r.addGuestHost(1000)
	}
	r.must(Command{SetRepository: &SetRepository{Location: bucket}})
	r.findsRepository(r.repository.Marker, "")
}

// guestCommand is mostly what a working host would say next, so that moves and snapshots get through all their steps.
func (r *randomCommands) guestCommand() Command {
	guests := slices.DeleteFunc(byKey(&r.vms), func(v *VM) bool { return v.Disk == 0 })
	v := pick(r.Rand, guests)
	switch n := r.IntN(20); {
	case n == 0:
		h := r.host()
		store := vm.StoreStatus{ID: cmp.Or(r.hosts.Get(h).Store.ID, id.Store(h)), Generation: 1, HoldsMiB: 1000, Repository: vm.RepositoryStatus{Version: r.repository.Version}}
		return pick(r.Rand, []Command{
			{Note: &HostNote{Host: h, Kind: vm.Guests, Store: store}}, {CordonHost: &CordonHost{h, false}},
			{UpdateHost: &UpdateHost{Host: h, Capacity: Size{CPUs: r.IntN(9)}, DiskMiB: new(500 * r.IntN(5)), Overcommit: r.IntN(2) == 0}},
		})
	case v == nil || n == 1 && len(guests) < 3:
		return Command{Change: &Change{Tenant: pick(r.Rand, r.tenantNames.Values()), Edits: []Edit{createGuest(r.name("guest"))}}}
	case n < 6:
		return r.guestRequest(v)
	}
	return r.guestReport(v)
}

func (r *randomCommands) guestRequest(v *VM) Command {
	ref, shot := VMRef{ID: v.ID}, SnapshotRef{Name: r.name("s")}
	switch r.IntN(8) {
	case 0, 1:
		return Command{CreateSnapshot: &CreateSnapshot{Tenant: v.Tenant, VM: ref, Name: shot.Name}}
	case 2:
		return Command{DeleteSnapshot: &DeleteSnapshot{Tenant: v.Tenant, Snapshot: shot}}
	}
	return Command{Change: &Change{Tenant: v.Tenant, Edits: []Edit{pick(r.Rand, []Edit{
		moveTo(v.Name, 0), moveLive(v.Name, 0), moveLive(v.Name, r.host()), {StartVM: &ref}, {ResumeTenant: &ResumeTenant{}},
		{RescueVM: &RescueVM{VM: ref, Image: "debian"}}, {UnrescueVM: &ref},
		createFrom(r.name("guest"), shot.Name), {ImportDisk: &ImportDisk{VM: ref, Snapshot: shot}},
		pick(r.Rand, []Edit{{SuspendTenant: &SuspendTenant{}}, deleteVM(v.Name), moveTo(v.Name, v.Host)}),
	})}}}
}

func (r *randomCommands) guestReport(v *VM) Command {
	switch n, s := r.IntN(6), pick(r.Rand, r.snapshots.at(v.Host)); {
	case n == 0 && s != nil:
		status := vm.SnapshotStatus{SnapshotJob: s.job(), Failure: pick(r.Rand, []string{"", "", "", "full"}), Stored: vm.Stored{Bytes: 10 << 20}}
		return Command{SnapshotReports: []SnapshotReport{{s.Host, status}}}
	case n <= 1:
		now := r.ledger.Version()
		return Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: v.Tenant, Cleared: now, Opened: now}}}}
	case n <= 3:
		status := vm.Status{ID: v.ID, Boot: v.Boot, Phase: vm.Running}
		if v.Stopped || v.halted() {
			status.Phase = vm.Stopped
		}
		return Command{Reports: []VMReport{{Host: v.Host, Status: status}}}
	}
	d := r.Disk(pick(r.Rand, []id.Disk{v.Disk, cmp.Or(v.NextDisk, v.Disk)}))
	status := vm.DiskStatus{ID: d.ID, Condition: vm.DiskPresent, Generation: max(d.Generation, 1), SizeMiB: uint32(cmp.Or(d.SizeMiB, imageMiB)), BaseMiB: imageFileMiB}
	if d.State == vm.DiskNew || d.State == vm.DiskStaged && !d.Prepared {
		status.Condition = vm.DiskReserved
	}
	if v.mayHaveLeft() {
		status.Verdict = vm.Verdict{On: d.Handover, Left: r.hasLeft(v) || r.IntN(3) > 0}
	}
	return Command{DiskReports: []DiskReport{{Host: d.Host, Status: status}}}
}

// guestStages must each be reached by some history, or the checks of them would prove nothing.
var guestStages = []string{"copying", "mirroring, live", "handed over", "rescue", "made of a snapshot", "snapshot ready", "snapshot failed", "overcommit"}

func (r *randomCommands) noteStages(reached map[string]bool) {
	note := func(stage string, holds bool) { reached[stage] = reached[stage] || holds }
	for _, v := range r.vms.All() {
		note(v.Transfer.String(), true)
		note("handed over", v.Second.Former)
		note("rescue", v.Rescue.disk() != nil)
		note("made of a snapshot", v.Snapshot != 0)
		note("overcommit", v.Disk != 0 && r.hosts.Get(v.Host).Store.Overcommit)
	}
	for _, s := range r.snapshots.all.All() {
		note(fmt.Sprint("snapshot ", s.State), true)
	}
}

// checkSnapshots works their indexes out again, and returns what they add to each tenant's usage.
func checkSnapshots(t *testing.T, s *State) map[id.Tenant]Usage {
	usage, readers := map[id.Tenant]Usage{}, map[id.Snapshot]int{}
	for _, shot := range s.snapshots.all.All() {
		u := usage[shot.Tenant]
		u.Snapshots, u.SnapshotMiB = u.Snapshots+1, u.SnapshotMiB+shot.chargedMiB()
		usage[shot.Tenant] = u
		equal(t, "a snapshot is listed under its VM", slices.Contains(s.snapshots.ofVM(shot.VM), shot), true)
		equal(t, "a snapshot with work left is listed under its host", slices.Contains(s.snapshots.at(shot.Host), shot), shot.Host != 0 || shot.State == SnapshotDeleting)
		equal(t, "a snapshot has a tenant, or is being deleted", s.tenants.Get(shot.Tenant) != nil || shot.State == SnapshotDeleting, true)
		if shot.State == SnapshotCreating {
			equal(t, "the disk of a snapshot that is being taken", cmp.Or(s.FindVM(shot.VM), &noVM).Disk, shot.Disk)
		}
	}
	for _, d := range s.disks.All() {
		if d.readsSnapshot() {
			readers[d.Snapshot]++
			equal(t, "the snapshot that a disk is to be made of", cmp.Or(s.snapshots.all.Get(d.Snapshot), &DiskSnapshot{}).State, SnapshotReady)
		}
	}
	equal(t, "the readers of snapshots are counted", maps.Equal(maps.Collect(s.snapshotReaders.All()), readers), true)
	return usage
}
