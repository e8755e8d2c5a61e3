package apply

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func (w *write) newDraft() *change.Draft { return change.NewDraft(w.View, w.version, w.at) }

// commit stores a draft that needs no further check.
func (w *write) commit(d *change.Draft) *change.Effect {
	e := d.Effect()
	w.store(d, e)
	w.storeAsks(d)
	return e
}

func (w *write) store(d *change.Draft, e *change.Effect) {
	w.Settings().Issued = d.Issued
	w.Settings().Take(d.Claimed, w.PoolOpen)
	w.Settings().Freed = append(w.Settings().Freed, d.Passed...)
	for _, diff := range e.Groups {
		w.StoreGroup(diff)
		t := w.EditTenant(diff.Either().Tenant)
		t.PolicyVersion, t.GroupsVersion = w.version, w.version
	}
	for _, diff := range e.Domains {
		w.StoreDomain(diff)
	}
	for _, diff := range e.Lists {
		w.StoreList(diff)
		t := w.EditTenant(diff.Either().Tenant)
		t.PolicyVersion, t.GroupsVersion = w.version, w.version
	}
	for _, diff := range e.VMs {
		was, now := diff.Before, diff.After
		if was != nil && was.Safeguards.SnapshotEvery != 0 || now != nil && now.Safeguards.SnapshotEvery != 0 {
			w.followSchedule(was, now)
		}
		w.giveWay(was, now)
		w.followDisk(d, was, now)
		w.followDebt(was, now)
		w.followGroupsInCapture(was, now)
		w.StoreVM(diff)
		w.noteAttachment(was, now)
		w.announceIfStuck(was, now)
		if was != nil && (now == nil || now.Host != was.Host || was.Floating != 0 && now.Floating != was.Floating) {
			w.unbindVM(w.EditHost(was.Host), was)
		}
		if was != nil && was.Second.Host != 0 && (now == nil || now.Second.Host == 0) {
			w.unbindVM(w.EditHost(was.Second.Host), was)
		}
		stays := was != nil && now != nil
		if !slices.Equal(was.GroupsOrNone(), now.GroupsOrNone()) {
			w.EditTenant(diff.Either().Tenant).PolicyVersion = w.version
		}
		if stays && change.SameSpec(was, now) {
			continue
		}
		for _, v := range [...]*model.VM{was, now} {
			if v != nil {
				w.reassignVM(w.EditHost(v.Host), v.ID)
			}
		}
		if stays && was.Limits != now.Limits && now.MayHaveLeft() { // Its target has them with the disk.
			w.reassignVM(w.EditHost(now.Transfer.To), now.ID)
		}
	}
	for _, c := range e.Owing {
		w.StoreBlock(c)
	}
	for _, c := range e.Blocks {
		w.StoreBlock(c)
		if b := cmp.Or(c.After, c.Before); b.InPolicy() {
			w.EditTenant(b.Tenant).PolicyVersion = w.version
		}
	}
	for _, o := range e.Ops {
		w.Ledger().Change(o.Tenant, o.Ops)
		w.touch(o.Tenant)
	}
}
