package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// overtaken checks for the refusal that leaves a key open, and has a client send a newer date.
func (f *fixture) overtaken(c apply.Command) {
	f.t.Helper()
	if err := f.run(c).Err; err == nil || err.Code != model.CodeOutdated || err.Field == "" {
		f.t.Fatalf("the late request got %+v", err)
	}
}

// A request that a paused controller submits late destroys nothing that its owner has made since.
func TestALateRequestDestroysNoLaterWork(t *testing.T) {
	db := model.VMRef{Name: "db"}
	stop := func(f *fixture) {
		f.change(change.Edit{StopVM: &db})
		f.report(f.vm("db"), vm.Stopped, "")
	}
	works := map[string]func(*fixture){
		"ran":      func(f *fixture) { f.change(change.Edit{StartVM: &db}); f.report(f.vm("db"), vm.Running, ""); stop(f) },
		"imported": func(f *fixture) { f.finishImport("db", f.unprovedImport("db")) },
		"made anew": func(f *fixture) {
			f.change(deleteVM("db"))
			f.clear(f.tenant)
			f.runGuest("db")
			stop(f)
		},
	}
	edits := map[string]func(*model.VM) change.Edit{
		"delete":  func(*model.VM) change.Edit { return deleteVM("db") },
		"reset":   func(*model.VM) change.Edit { return change.Edit{ResetDisk: &db} },
		"recover": func(*model.VM) change.Edit { return change.Edit{RecoverVM: &db} },
		"restore": func(*model.VM) change.Edit {
			return change.Edit{ImportDisk: &change.ImportDisk{VM: db, Snapshot: model.SnapshotRef{Name: "s"}}}
		},
		"expire": func(*model.VM) change.Edit {
			return change.Edit{UpdateVM: &change.UpdateVM{VM: db, Safeguards: &change.SafeguardsPatch{Life: new(3600)}}}
		},
		"upload": func(v *model.VM) change.Edit {
			return change.Edit{ImportDisk: &change.ImportDisk{VM: db, Upload: 3, Host: v.Host, SizeMiB: imageMiB, Replaces: v.Disk, Boot: v.Boot}}
		},
	}
	for did, work := range works {
		for name, edit := range edits {
			t.Run(did+"/"+name, func(t *testing.T) {
				f := guestFixture(t)
				f.runGuest("db")
				stop(f)
				late := f.edits(edit(f.vm("db")))
				late.IdempotencyKey, late.SentAfter = "late", new(f.Ledger().Version())
				work(f)
				if name == "upload" {
					f.refused(late, model.CodeConflict, "since the import began")
					return
				}
				f.overtaken(late)
				late.SentAfter = new(f.Ledger().Version())
				if r := f.run(late); r.Replayed || r.Err != nil && r.Err.Code == model.CodeOutdated {
					t.Errorf("a client that still waits got %+v", r)
				}
			})
		}
	}
}

func TestALateRequestSparesALaterSnapshotTenantAndRepository(t *testing.T) {
	f := snapshotFixture(t)
	date := new(f.Ledger().Version())
	f.must(f.snapshotOfDB("s"))
	f.overtaken(apply.Command{IdempotencyKey: "a", SentAfter: date, DeleteSnapshot: &apply.DeleteSnapshot{Tenant: f.tenant, Snapshot: model.SnapshotRef{Name: "s"}}})
	f.overtaken(apply.Command{IdempotencyKey: "c", SentAfter: date, DeleteTenant: &apply.DeleteTenant{Tenant: f.newTenant("later")}})
	f.must(apply.Command{SetRepository: &apply.SetRepository{Location: vm.Location{Address: "/new"}}})
	f.overtaken(apply.Command{IdempotencyKey: "b", SentAfter: date, SetRepository: &apply.SetRepository{Location: vm.Location{Address: "/old"}, Accept: true}})
}

// An operator can delete a VM or a tenant that is edited again within every round trip.
func TestNoStreamOfEditsHoldsOffADeletion(t *testing.T) {
	deletions := map[string]func(*fixture) apply.Command{
		"vm": func(f *fixture) apply.Command { return f.edits(deleteVM("db")) },
		"tenant": func(f *fixture) apply.Command {
			return apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: f.tenant}}
		},
	}
	for name, deletion := range deletions {
		t.Run(name, func(t *testing.T) {
			f := guestFixture(t)
			f.runGuest("db")
			attempt := func(takes time.Duration) apply.Command {
				c := deletion(f)
				c.IdempotencyKey, c.SentAfter = "k", new(f.Ledger().Version())
				f.now = f.now.Add(takes)
				group := fmt.Sprint("g", f.now)
				f.change(change.Edit{CreateGroup: &change.CreateGroup{Name: group}}, change.Edit{RebootVM: &model.VMRef{Name: "db"}})
				return c
			}
			f.overtaken(attempt(0))
			f.overtaken(attempt(6 * time.Second)) // Its client may have gone.
			f.must(attempt(2 * time.Second))
		})
	}
}

func TestEvenAPromptRequestSparesALaterVMOrTenantOfTheName(t *testing.T) {
	f := guestFixture(t)
	f.runGuest("db")
	first, late := f.edits(deleteVM("db")), f.edits(deleteVM("db"))
	first.IdempotencyKey = "first"
	late.IdempotencyKey, late.SentAfter = "late", new(f.must(first).Version)
	f.clear(f.tenant)
	f.runGuest("db")
	f.overtaken(late)
	f.overtaken(apply.Command{IdempotencyKey: "k", SentAfter: late.SentAfter, DeleteTenant: &apply.DeleteTenant{Tenant: f.newTenant("later")}})
}
