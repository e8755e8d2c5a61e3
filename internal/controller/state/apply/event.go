package apply

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

type ownedVM struct {
	tenant id.Tenant
	vm     id.VM
}

// announceLater has a VM's status recorded at the end of the command.
func (w *write) announceLater(v *model.VM) {
	w.toAnnounce = append(w.toAnnounce, ownedVM{v.Tenant, v.ID})
}

// announceAbsence is for a host that may have been given up with no lease being lost.
func (w *write) announceAbsence(h *store.HostEntry) {
	if h.Live {
		return
	}
	for _, v := range w.VMsOn(h) {
		w.announceIfUnreachable(v)
	}
}

func (w *write) announceIfUnreachable(v *model.VM) {
	if status, _ := w.Status(v); status == model.StatusUnreachable {
		w.announceLater(v)
	}
}

// announceIfStuck follows an edit after which no report will come.
func (w *write) announceIfStuck(was, now *model.VM) {
	if now != nil && (was == nil || was.Boot != now.Boot || was.DiskLost != now.DiskLost) && (now.DiskLost || !w.Ledger().Live(now.Host)) {
		w.announceLater(now)
	}
}

// announceVMs comes after settleOperations, and leaves each tenant one record.
func (w *write) announceVMs() {
	slices.SortFunc(w.toAnnounce, func(a, b ownedVM) int { return cmp.Or(cmp.Compare(a.tenant, b.tenant), cmp.Compare(a.vm, b.vm)) })
	var r *model.Record
	for _, o := range slices.Compact(w.toAnnounce) {
		e, due := w.eventOf(w.TenantOrNone(o.tenant).ReadVM(o.vm, new(model.VM)))
		if !due {
			continue
		}
		if r == nil || r.Tenant != o.tenant {
			w.result.Records = append(w.result.Records, model.Record{Version: w.version, At: w.at, Tenant: o.tenant})
			r = &w.result.Records[len(w.result.Records)-1]
		}
		r.VMEvents = append(r.VMEvents, e)
	}
}

func (w *write) eventOf(v *model.VM) (_ model.VMEvent, due bool) {
	if v == nil {
		return model.VMEvent{}, false
	}
	status, reason := w.Status(v)
	if v.Obeyed() && (status == model.StatusStarting || status == model.StatusStopping) {
		if owed := w.Debt(v.ID); owed != nil && owed.NearlyPaid { // review announces it once its network is enforced
			return model.VMEvent{}, false
		}
		// Its host has a new address, its disk is growing, or a restore is held. No confirmation would look at the VM again.
		if status, reason = model.StatusRunning, ""; v.Stopped {
			status = model.StatusStopped
		}
	}
	return model.VMEvent{ID: v.ID, Name: v.Name, Status: status, Reason: reason}, true
}

// announceHosts leaves the fleet a record, if there are any.
func (w *write) announceHosts(joined, dark []id.Host) {
	var events []model.HostEvent
	for _, host := range slices.Concat(joined, dark) {
		if h := w.HostEntry(host); h != nil {
			events = append(events, model.HostEvent{ID: host, Name: h.Name, Lost: !h.Live})
		}
	}
	if events != nil {
		w.result.Records = append(w.result.Records, model.Record{Version: w.version, At: w.at, HostEvents: events})
	}
}
