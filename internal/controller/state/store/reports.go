package store

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// IsOvertaken reports whether a host has said something later, or has lost the session in which it said this.
func (s *View) IsOvertaken(from id.Host, sent, last model.Sent) bool {
	if sent.Session == 0 {
		return false
	}
	live := s.ledger.Host(from).Live()
	return live == nil || live.ID != sent.Session || last.Session == sent.Session && sent.At < last.At
}

// ReportChanges reports whether applying the report would change anything. A host
// speaks only for its own VMs, and only of the disk and the boot that it was last told of.
func (s *View) ReportChanges(r model.VMReport) bool { return s.IsNews(r, s.FindVM(r.Status.ID)) }

// IsNews is ReportChanges for a caller who has read the report's VM, which may be nil.
func (s *View) IsNews(r model.VMReport, v *model.VM) bool {
	status := r.Status
	switch {
	case v == nil || v.Host != r.Host || v.Boot != status.Boot || !status.Instance.Fits(v.Instance()) || s.IsOvertaken(r.Host, r.Sent, v.Heard):
		return false
	case status.Signs.Has(vm.AwaitsCensus):
		return !v.LastOff
	case status.Signs.Has(vm.Isolated):
		return v.Reported == 0 && v.Signs != vm.Isolated
	case s.OffByCrash(v): // nothing more can become of this boot
		return false
	case status.Phase != vm.Ignored && status.Phase != vm.Paused && (status.Phase < vm.Running || status.Phase > vm.Crashed):
		return false
	}
	// A VM that has come back to the logged status is logged again, or a report of what it did meanwhile could yet pass for news.
	cameBack := status.Since != 0 && r.Sent.Session != 0 && (v.Heard.Session != r.Sent.Session || v.Heard.At < status.Since)
	return cameBack || v.Reported != status.Phase || v.Reason != model.Shorten(status.Reason, model.MaxReasonLength) || v.Signs != status.Signs
}

// NoteChanges reports whether applying the note would change anything.
func (s *View) NoteChanges(n *model.HostNote) bool {
	h := s.hosts.Get(n.Host)
	return h != nil && !s.IsOvertaken(h.ID, n.Sent, h.Heard) &&
		(h.ReaddressedBy(n) || s.listsAnew(h, n) || !slices.Equal(h.Faults, n.KeptFaults()) || h.Release != model.Shorten(n.Release, model.MaxNameLength) || h.CutOff != n.CutOff || h.CertificateEnds != n.CertificateEnds || s.NoteChangesStore(h, n))
}

// troubles indexes what hosts have reported to be wrong with VMs.
type troubles struct {
	// down has the VMs whose status is crashed or failed.
	down                            cow.Tree
	downCount, crashed, atFlowLimit int
}

func (s *Txn) indexTroubles(was, now *model.VM) {
	t := &s.troubles
	t.atFlowLimit += model.CountTrue(now.Signs.Has(vm.AtFlowLimit)) - model.CountTrue(was.Signs.Has(vm.AtFlowLimit))
	t.crashed += model.CountTrue(now.HasCrashed()) - model.CountTrue(was.HasCrashed())
	s.own(&t.down, &t.downCount, newKey().vm(max(was.ID, now.ID)), now.Tenant, was.IsDown(), now.IsDown())
}

// FailedVMs lists the crashed and the failed VMs of all tenants, by id.
func (s *View) FailedVMs(cursor string, limit int) model.Page[*model.VM] {
	return pageOfVMs(VMSet{pages: s.troubles.down}, s.FindVM, cursor, limit)
}

// listsAnew reports whether a note is the first since a restore to complete the host's addresses, even if the backup has the same.
func (s *View) listsAnew(h *HostEntry, n *model.HostNote) bool {
	if n.Exposed == nil || !s.Ledger().Host(h.ID).Unlisted {
		return false
	}
	_, _, unreported := h.AddressesAfter(n)
	return !unreported
}
