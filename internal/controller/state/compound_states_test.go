package state

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// work has every live host do what it is told, for some rounds.
func (r *randomCommands) work(rounds int) {
	do := func(c apply.Command) {
		r.now++
		c.Actor, c.At = r.operator, r.now
		r.Apply(&c)
	}
	for range rounds {
		now := r.Ledger().Version()
		do(apply.Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: r.tenant, Cleared: now, Opened: now}, {Tenant: id.Fleet, Cleared: now, Opened: now}}}})
		for _, h := range r.AllHosts() {
			if !h.Live {
				continue
			}
			r.Assignment(h.ID)
			for _, s := range r.SnapshotsAt(h.ID) {
				do(apply.Command{SnapshotReports: []model.SnapshotReport{{Host: h.ID, Status: vm.SnapshotStatus{SnapshotJob: s.Job(), Stored: vm.Stored{Bytes: 1 << 20}}}}})
			}
			for _, old := range h.Disks() {
				d := r.Disk(old.ID)
				if d == nil || d.Refusal != "" || !d.InUse() && d.State != vm.DiskStaged {
					continue
				}
				v := r.FindVM(d.VM)
				if d.State == vm.DiskNew && v.Stopped && !v.MakesDisk {
					continue
				}
				status := vm.DiskStatus{ID: d.ID, Condition: vm.DiskPresent, Generation: max(d.Generation, 1), SizeMiB: uint32(cmp.Or(d.SizeMiB, imageMiB)), BaseMiB: imageFileMiB}
				if d.State == vm.DiskNew || d.State == vm.DiskStaged && (!d.Prepared || v.Transfer.Step != model.TransferCopying && !v.MayHaveLeft()) {
					status.Condition = vm.DiskReserved
				}
				if v.MayHaveLeft() {
					status.Verdict = vm.Verdict{On: d.Handover, Left: r.HasLeft(v) || v.Transfer.Step == model.TransferMirroring}
				}
				do(apply.Command{DiskReports: []model.DiskReport{{Host: h.ID, Status: status}}})
			}
			for _, v := range r.VMsOn(r.HostEntry(h.ID)) {
				status := vm.Status{ID: v.ID, Boot: v.Boot, Phase: vm.Running}
				switch {
				case v.Stopped || v.Halted():
					status.Phase = vm.Stopped
				case v.Disk == 0:
				case r.Disk(v.Disk).Refusal != "":
					status.Phase = vm.Failed
				case !r.Disk(v.Disk).IsMade():
					continue
				}
				if v.Reported != vm.Crashed {
					do(apply.Command{Reports: []model.VMReport{{Host: h.ID, Status: status}}})
				}
			}
		}
	}
}

// Each history takes one guest, which may be a clone, to some unusual state. Many changes are then tried on copies of that.
func TestCompoundChangesFromUnusualStates(t *testing.T) {
	eachCompoundSeed(t, 12, func(t *testing.T, seed uint64, story *[]string) {
		r := newZonedGuests(t, seed)
		r.reachUnusualState(seed, story)
		r.tryCompounds(t, seed, story)
	})
}

func (r *randomCommands) reachUnusualState(seed uint64, story *[]string) {
	ref := model.VMRef{Name: "guest0"}
	shoot := func(of, name string) apply.Command {
		return apply.Command{CreateSnapshot: &apply.CreateSnapshot{Tenant: r.tenant, VM: model.VMRef{Name: of}, Name: name}}
	}
	for _, c := range []apply.Command{r.edits(createGuest("guest1")), shoot("guest1", "s0"), r.edits(pick(r.Rand, []change.Edit{createGuest("guest0"), createFrom("guest0", "s0")})), shoot("guest0", "s1")} {
		r.must(c)
		r.work(4)
	}
	if seed%5 == 0 { // A VM with no disk, on hosts of its own kind.
		r.join(r.enrol(model.Size{CPUs: 8, MemoryMiB: 8192}))
		r.join(r.enrol(model.Size{CPUs: 8, MemoryMiB: 8192}))
		r.change(deleteVM("guest0"), createVM("guest0"))
	}
	for range r.IntN(8) {
		v := r.vm("guest0")
		if v == nil {
			break
		}
		c := r.edits(r.vmEdit(r.tenant, "guest0"))
		switch n := r.IntN(30); n {
		case 0, 1, 2:
			r.run(r.edits(change.Edit{StopVM: &ref}))
			r.work(2)
			c = r.edits(change.Edit{ImportDisk: &change.ImportDisk{VM: ref, Snapshot: model.SnapshotRef{Name: "s1"}}})
		case 3, 4:
			c = apply.Command{DeleteSnapshot: &apply.DeleteSnapshot{Tenant: r.tenant, Snapshot: model.SnapshotRef{Name: fmt.Sprint("s", n-3)}}}
		case 5, 6, 7:
			c = apply.Command{Reports: []model.VMReport{{Host: v.Host, Status: vm.Status{ID: v.ID, Boot: v.Boot, Phase: pick(r.Rand, []vm.Phase{vm.Crashed, vm.Crashed, vm.Failed, vm.Ignored})}}}}
		case 8, 9:
			r.lose(cmp.Or(pick(r.Rand, []id.Host{v.Transfer.To, 0}), v.Host))
			*story = append(*story, "lose")
			continue
		case 10:
			c = shoot("guest0", "s2")
		case 11:
			c = apply.Command{DrainHost: &apply.DrainHost{Host: v.Host, Maintenance: true, Live: r.IntN(2) == 0}}
		case 14:
			r.restoreFrom(r.Live)
			for _, h := range r.hostIDs[:r.IntN(4)] {
				var folders []vm.Folder
				for _, d := range r.HostEntry(h).Disks() {
					if d.IsMade() {
						folders = append(folders, folderOf(d, 2))
					}
				}
				r.survey(h, folders...)
				r.survey(h, folders...)
			}
			*story = append(*story, "restore")
			continue
		case 15:
			r.run(r.edits(hourly("guest0", 1)))
			c = apply.Command{RunSchedules: &apply.RunSchedules{}}
		case 16:
			c = r.edits(change.Edit{Take: &change.Take{VM: &ref}})
		case 17:
			r.lose(v.Host)
			c = r.edits(change.Edit{RecoverVM: &ref})
		case 18:
			c = apply.Command{DeclareHostOff: &apply.HostCommand{Host: cmp.Or(v.Transfer.To, v.Host)}}
		case 12, 13:
			c = r.edits(change.Edit{MoveVM: &change.MoveVM{VM: ref, Live: n == 12}})
		}
		if r.run(c).Err == nil {
			rounds := pick(r.Rand, []int{0, 1, 2, 6})
			r.work(rounds)
			*story = append(*story, fmt.Sprint(briefly(c), " and rounds of work: ", rounds))
		}
	}
}

func (r *randomCommands) tryCompounds(t *testing.T, seed uint64, story *[]string) {
	actor, usage := r.operator, r.TenantEntry(r.tenant).Usage
	if seed%2 == 1 && r.TenantEntry(r.tenant).Suspension() == nil { // A tenant at its quota.
		actor = r.tenantToken(r.tenant)
		quotas := r.TenantEntry(r.tenant).Quotas
		quotas.CPUs, quotas.DiskMiB, quotas.Floating = usage.CPUs+1, new(usage.DiskMiB+100), new(1)
		r.must(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: r.tenant, Quotas: quotas}})
	}
	base, told := r.Live, len(*story)
	for range 200 {
		r.Live = base
		var edits []change.Edit
		for range 2 + r.IntN(3) {
			edits = append(edits, r.vmEdit(r.tenant, pick(r.Rand, []string{"guest0", "guest0", "guest0", "guest0", "guest0", "guest1"})))
		}
		c := r.edits(edits...)
		c.Actor, c.At = actor, r.now+1
		*story = append((*story)[:told], briefly(edits))
		if _, err := c.DryRun(base.View); err != nil {
			continue
		}
		r.Live = reload(t, base)
		r.Apply(&c)
		if actor != r.operator {
			checkTenantsBounds(t, base.View, r.View, &c)
		}
		checkGuards(t, base.View, r.View, &c)
		checkIndexes(t, r.Live)
		r.work(9)
		checkGuards(t, base.View, r.View, &apply.Command{})
		checkIndexes(t, r.Live)
		checkLoadsAlike(t, r.Live)
		if !slices.ContainsFunc(r.AllHosts(), func(h *store.HostEntry) bool { return !h.Live }) && !slices.Contains(*story, "restore") {
			for v := range r.AllVMs() {
				equal(t, "a transfer that never ends", v.Transfer, model.Transfer{})
				equal(t, "a second host that never goes", v.Second == model.SecondHost{} || v.Floating != 0, true) // These hosts relay for ever.
				equal(t, "a write that waits for ever", r.Debt(v.ID) == nil || v.Second.Former || v.IsDown() || v.IsOff() && !v.Stopped, true)
			}
		}
		if t.Failed() {
			return
		}
	}
}

// checkTenantsBounds follows a change that a tenant's own token has made.
func checkTenantsBounds(t *testing.T, before, s *store.View, c *apply.Command) {
	was, now := before.TenantEntry(c.Change.Tenant), s.TenantEntry(c.Change.Tenant)
	equal(t, "the quota of CPUs", now.Usage.CPUs <= max(was.Usage.CPUs, now.Quotas.CPUs), true)
	equal(t, "the quota of disks", now.Usage.DiskMiB <= max(was.Usage.DiskMiB, now.Quotas.DiskLimit()), true)
	equal(t, "the quota of addresses", now.Usage.Floating <= max(was.Usage.Floating, now.Quotas.FloatingLimit()), true)
	unprotects := slices.ContainsFunc(c.Change.Edits, func(e change.Edit) bool {
		return e.RecoverVM != nil || e.UpdateVM != nil && e.UpdateVM.Safeguards != nil && e.UpdateVM.Safeguards.Protected != nil
	})
	for old := range before.AllVMs() {
		v := s.FindVM(old.ID)
		equal(t, "a protected VM keeps its disk", !old.Safeguards.Protected || old.DiskLost || unprotects || v != nil && v.Disk == old.Disk, true)
		if v == nil {
			continue
		}
		for _, q := range old.Quarantines {
			equal(t, "the operator's quarantine stays", !q.ByOperator || slices.Contains(v.Quarantines, q), true)
		}
		starts := old.Stopped && old.IsOff() && !v.Stopped && !v.Halted()
		equal(t, "no VM starts on a host in maintenance", starts && s.HostEntry(v.Host).Maintenance, false)
	}
}
