package state

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (f *fixture) unprovedImport(name string) Command {
	return f.edits(Edit{ImportDisk: &ImportDisk{VM: VMRef{Name: name}, Upload: 1, Host: f.vm(name).Host, SizeMiB: imageMiB, Unproved: true}})
}

// finishImport takes an import of a stopped VM to its end.
func (f *fixture) finishImport(name string, c Command) {
	f.must(c)
	moveSteps[1](f, name)
	moveSteps[2](f, name)
	f.report(f.vm(name), vm.Stopped, "")
}

// replacedFixture has the stopped guests db and web, and a quota that they use up. An unproved import has replaced db's disk.
func replacedFixture(t *testing.T) (f *fixture, old *Disk) {
	f = guestFixture(t)
	for _, name := range []string{"web", "db"} {
		old = f.runGuest(name)
		f.change(Edit{StopVM: &VMRef{Name: name}})
		f.report(f.vm(name), vm.Stopped, "")
	}
	quotas := f.tenants.Get(f.tenant).Quotas
	quotas.DiskMiB = new(2 * imageMiB)
	f.must(Command{SetQuotas: &SetQuotas{Tenant: f.tenant, Quotas: quotas}})
	f.finishImport("db", f.unprovedImport("db"))
	return f, old
}

func TestADiskIsKeptForItsOwnerIfItsSuccessorIsNotProvedWhole(t *testing.T) {
	f, old := replacedFixture(t)
	equal(t, "the old disk, and whether the VM has it", fmt.Sprint(f.stateOf(old), f.vm("db").Disk == old.ID), fmt.Sprint(vm.DiskKept, false))
	owner := f.tenantToken(f.tenant)
	back := func(name string) Command {
		return f.editsBy(owner, Edit{ImportDisk: &ImportDisk{VM: VMRef{Name: name}, Kept: old.ID}})
	}
	f.refused(back("web"), CodeForbidden)
	imported := f.disk("db")
	f.finishImport("db", back("db"))
	equal(t, "the disk that a proved copy has replaced", f.stateOf(imported), vm.DiskDeleting)
	f.change(deleteVM("db"))
	equal(t, "the old disk once its VM is deleted", f.stateOf(old), vm.DiskDeleting)
	equal(t, "the tenant's usage", f.tenants.Get(f.tenant).Usage.DiskMiB, imageMiB)
}

func TestReplacedDisksCountAgainstTheQuotaUntilTheirOwnerDeletesThem(t *testing.T) {
	f, old := replacedFixture(t)
	for _, s := range []*State{f.State, reload(t, f.State)} {
		equal(t, "the tenant's usage", s.tenants.Get(f.tenant).Usage.DiskMiB, 3*imageMiB)
	}
	f.refused(f.unprovedImport("web"), CodeQuota, "earlier imports")

	other := f.newTenant("other")
	remove := &DeleteDisk{Disk: old.ID, Tenant: f.tenant}
	f.refused(Command{Actor: f.tenantToken(other), DeleteDisk: remove}, CodeNotFound)
	f.refused(Command{Actor: f.tenantToken(other), DeleteDisk: &DeleteDisk{Disk: old.ID, Tenant: other}}, CodeNotFound)
	f.refused(Command{Actor: f.tenantToken(other), DeleteDisk: &DeleteDisk{Disk: old.ID}}, CodeForbidden)
	f.change(Edit{CreateGroup: &CreateGroup{Name: "ci"}})
	limited := f.must(Command{CreateToken: &CreateToken{Role: RoleTenant, Tenant: f.tenant, Hash: HashToken("ci"), Scope: Scope{Groups: []id.Group{f.group("ci").ID}}}}).Token
	f.refused(Command{Actor: limited, DeleteDisk: remove}, CodeForbidden)
	owner := f.tenantToken(f.tenant)
	f.refused(Command{Actor: owner, DeleteDisk: &DeleteDisk{Disk: f.vm("db").Disk, Tenant: f.tenant}}, CodeInUse)
	f.must(Command{Actor: owner, DeleteDisk: remove})
	equal(t, "the old disk", f.stateOf(old), vm.DiskDeleting)
	f.must(f.unprovedImport("web"))
}
