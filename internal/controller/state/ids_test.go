package state

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Each width is drawn so often that chance alone would repeat some of the narrow ones.
func TestNoIDIsIssuedAgainAfterARestore(t *testing.T) {
	for bits, n := range map[int]int{id.TenantBits: 20_000, 32: 200_000} {
		f, issued := newFixture(t, 0, "10.64.0.0/24"), map[uint64]id.Epoch{}
		draw := func(counter *uint64) {
			for range n {
				next := change.Issue(f.Freeze(), counter, bits, func(uint64) bool { return false })
				if issued[next] != 0 {
					t.Fatalf("epoch %d issues the id %x of %d bits, as %d has", f.Ledger().Epoch(), next, bits, issued[next])
				}
				issued[next] = f.Ledger().Epoch()
			}
		}
		var counter uint64
		for epoch := range id.Epoch(3) {
			draw(&counter)
			draw(new(counter)) // The restore undoes these.
			f.must(apply.Command{Restore: &apply.Restore{Epoch: 100 + epoch, Revision: revision.Current}})
			f.Live = reload(t, f.Live)
		}

		f = newFixture(t, 0, "10.64.0.0/24") // Its state knows nothing of those epochs, until it is told.
		f.must(apply.Command{Restore: &apply.Restore{Epoch: 200, Revision: revision.Current}})
		f.must(apply.Command{FormerEpochs: []id.Epoch{101, 100}})
		draw(&counter)
	}
}

// The disk is stored under the tenant's id, as a restore of 0.6.0 could leave a deleted tenant's.
func TestATenantIsShownNoKeptDiskThatIsOlderThanItself(t *testing.T) {
	f := newFixture(t, 1, "10.64.0.0/24")
	born := f.TenantEntry(f.tenant).Created
	for disk, created := range map[id.Disk]model.Time{1: born - 1, 2: born} {
		f.txn.StoreDisk(model.Diff[model.Disk]{After: &model.Disk{ID: disk, Host: f.hostIDs[0], Tenant: f.tenant, VM: id.VM(disk), State: vm.DiskKept, Created: created}})
	}
	for _, shown := range [][]*model.Disk{f.KeptWithoutVM(f.tenant), f.Outlasting(f.tenant)} {
		if len(shown) != 1 || shown[0].ID != 2 {
			t.Errorf("the tenant is shown %d disks, want only its own", len(shown))
		}
	}
}

// The second restore cannot know of the first. A host that returns late has a disk of one of the first's tenants.
func TestKnownASecondRestoreOfOneBackupGivesATenantAStrangersKeptDisk(t *testing.T) {
	f := newFixture(t, 1, "10.64.0.0/24")
	backup, undone := reload(t, f.Live), map[id.Tenant]bool{}
	restore := func(epoch id.Epoch) {
		f.Live = reload(t, backup)
		f.must(apply.Command{Restore: &apply.Restore{Epoch: epoch, Revision: revision.Current}})
	}
	restore(100)
	for counter := f.Issued().Tenants; len(undone) < 50_000; {
		undone[change.Issue(f.Freeze(), &counter, id.TenantBits, func(id.Tenant) bool { return false })] = true
	}
	restore(101)
	f.join(f.hostIDs[0])
	f.rejoin()
	var shows bool
	for i := range 2000 {
		if heir := f.newTenant(fmt.Sprint("new-", i)); undone[heir] {
			f.reportDisk(&model.Disk{ID: 99, Host: f.hostIDs[0]}, vm.DiskStatus{Condition: vm.DiskPresent, Stray: true, Tenant: heir, VM: 7, SizeMiB: imageMiB})
			shows = len(f.KeptWithoutVM(heir)) > 0
			break
		}
	}
	known.Issue(t, shows)
}
