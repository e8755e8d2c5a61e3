package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (f *fixture) unprovedImport(name string) apply.Command {
	return f.edits(change.Edit{ImportDisk: &change.ImportDisk{VM: model.VMRef{Name: name}, Upload: 1, Host: f.vm(name).Host, SizeMiB: imageMiB, Unproved: true}})
}

// finishImport takes an import of a stopped VM to its end.
func (f *fixture) finishImport(name string, c apply.Command) {
	f.must(c)
	moveSteps[1](f, name)
	moveSteps[2](f, name)
	f.report(f.vm(name), vm.Stopped, "")
}

// replacedFixture has the stopped guests db and web, and a quota that they use up. An unproved import has replaced db's disk.
func replacedFixture(t *testing.T) (f *fixture, old *model.Disk) {
	f = guestFixture(t)
	for _, name := range []string{"web", "db"} {
		old = f.runGuest(name)
		f.change(change.Edit{StopVM: &model.VMRef{Name: name}})
		f.report(f.vm(name), vm.Stopped, "")
	}
	quotas := f.TenantEntry(f.tenant).Quotas
	quotas.DiskMiB = new(2 * imageMiB)
	f.must(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Quotas: quotas}})
	f.finishImport("db", f.unprovedImport("db"))
	return f, old
}

func TestADiskIsKeptForItsOwnerIfItsSuccessorIsNotProvedWhole(t *testing.T) {
	f, old := replacedFixture(t)
	equal(t, "the old disk, and whether the VM has it", fmt.Sprint(f.stateOf(old), f.vm("db").Disk == old.ID), fmt.Sprint(vm.DiskKept, false))
	owner := f.tenantToken(f.tenant)
	back := func(name string) apply.Command {
		return f.editsBy(owner, change.Edit{ImportDisk: &change.ImportDisk{VM: model.VMRef{Name: name}, Kept: old.ID}})
	}
	f.refused(back("web"), model.CodeForbidden)
	imported := f.disk("db")
	f.finishImport("db", back("db"))
	equal(t, "the disk that a proved copy has replaced", f.stateOf(imported), vm.DiskDeleting)
	f.change(deleteVM("db"))
	equal(t, "the old disk once its VM is deleted", f.stateOf(old), vm.DiskDeleting)
	equal(t, "the tenant's usage", f.TenantEntry(f.tenant).Usage.DiskMiB, imageMiB)
}

func TestReplacedDisksCountAgainstTheQuotaUntilTheirOwnerDeletesThem(t *testing.T) {
	f, old := replacedFixture(t)
	for _, s := range []*Live{f.Live, reload(t, f.Live)} {
		equal(t, "the tenant's usage", s.TenantEntry(f.tenant).Usage.DiskMiB, 3*imageMiB)
	}
	f.refused(f.unprovedImport("web"), model.CodeQuota, "earlier imports")

	other := f.newTenant("other")
	remove := &apply.DeleteDisk{Disk: old.ID, Tenant: f.tenant}
	f.refused(apply.Command{Actor: f.tenantToken(other), DeleteDisk: remove}, model.CodeNotFound)
	f.refused(apply.Command{Actor: f.tenantToken(other), DeleteDisk: &apply.DeleteDisk{Disk: old.ID, Tenant: other}}, model.CodeNotFound)
	f.refused(apply.Command{Actor: f.tenantToken(other), DeleteDisk: &apply.DeleteDisk{Disk: old.ID}}, model.CodeForbidden)
	f.change(change.Edit{CreateGroup: &change.CreateGroup{Name: "ci"}})
	limited := f.must(apply.Command{CreateToken: &apply.CreateToken{Role: model.RoleTenant, Tenant: f.tenant, Hash: model.HashToken("ci"), Scope: model.Scope{Groups: []id.Group{f.group("ci").ID}}}}).Token
	f.refused(apply.Command{Actor: limited, DeleteDisk: remove}, model.CodeForbidden)
	owner := f.tenantToken(f.tenant)
	f.refused(apply.Command{Actor: owner, DeleteDisk: &apply.DeleteDisk{Disk: f.vm("db").Disk, Tenant: f.tenant}}, model.CodeInUse)
	f.must(apply.Command{Actor: owner, DeleteDisk: remove})
	equal(t, "the old disk", f.stateOf(old), vm.DiskDeleting)
	f.must(f.unprovedImport("web"))
}

func TestAHostHearsOfTheReaderOfAnotherVMsKeptDisk(t *testing.T) {
	f, db := guestFixture(t), model.VMRef{Name: "db"}
	f.runGuest("db")
	f.change(change.Edit{StopVM: &db})
	f.report(f.vm("db"), vm.Stopped, "")
	source, kept := f.addGuestHost(1000), id.Disk(7)
	f.reportDisk(&model.Disk{ID: kept, Host: source}, vm.DiskStatus{Condition: vm.DiskPresent, Stray: true, Tenant: f.tenant, VM: f.vm("db").ID + 1, SizeMiB: imageMiB})
	told := f.Assignment(source)
	parts := f.change(change.Edit{ImportDisk: &change.ImportDisk{VM: db, Kept: kept}}).Amended
	told.Amend(new(f.Amendment(source, slices.DeleteFunc(parts, func(part model.Amended) bool { return part.Host != source }))))
	equal(t, "the reader", told.Disk(kept).Reader, f.HostEntry(f.vm("db").Host).Key)
}
