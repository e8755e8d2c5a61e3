package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

const maxReasonLength = 512

// Sent orders what a host says, which may reach the log late, or twice.
type Sent struct {
	Session id.Session `cbor:"1,keyasint"`
	// At is on the host's clock, which runs on through a session, in nanoseconds.
	At int64 `cbor:"2,keyasint"`
}

// outdated reports whether a host has said something later, or has lost the session in which it said this.
func (s *State) outdated(from id.Host, sent, last Sent) bool {
	if sent.Session == 0 {
		return false
	}
	live := s.ledger.Host(from).Live()
	return live == nil || live.ID != sent.Session || last.Session == sent.Session && sent.At < last.At
}

// ReportChanges reports whether applying the report would change anything. A host
// speaks only for its own VMs, and only of the disk and the boot that it was last told of.
func (s *State) ReportChanges(r VMReport) bool {
	status := r.Status
	v := s.FindVM(status.ID)
	switch {
	case v == nil || v.Host != r.Host || v.Boot != status.Boot || !status.Instance.Fits(v.Instance()) || s.outdated(r.Host, r.Sent, v.Heard):
		return false
	case status.Signs.Has(vm.AwaitsCensus):
		return !v.LastOff
	case status.Signs.Has(vm.Isolated):
		return v.Reported == 0 && v.Signs != vm.Isolated
	case s.offByCrash(v): // nothing more can become of this boot
		return false
	case status.Phase != vm.Ignored && status.Phase != vm.Paused && (status.Phase < vm.Running || status.Phase > vm.Crashed):
		return false
	}
	// A VM that has come back to the logged status is logged again, or a report of what it did meanwhile could yet pass for news.
	cameBack := status.Since != 0 && r.Sent.Session != 0 && (v.Heard.Session != r.Sent.Session || v.Heard.At < status.Since)
	return cameBack || v.Reported != status.Phase || v.Reason != cut(status.Reason, maxReasonLength) || v.Signs != status.Signs
}

func (w *write) report(reports []VMReport) {
	var crashed []id.VM
	for _, r := range reports {
		if !w.ReportChanges(r) {
			continue
		}
		v, phase, signs := *w.FindVM(r.Status.ID), r.Status.Phase, r.Status.Signs
		if signs.Has(vm.AwaitsCensus) { // Whatever waits for its start goes on waiting.
			v.Heard, v.LastOff = r.Sent, true
			w.setPhase(v, 0, "", 0)
			continue
		}
		if signs.Has(vm.Isolated) { // So does this, since "running" must mean that packets pass.
			v.Heard, v.LastOff = r.Sent, false
			w.setPhase(v, 0, "", vm.Isolated)
			w.noteRanOn(w.Disk(v.Disk))
			continue
		}
		v.Heard, v.HasRun = r.Sent, v.HasRun || phase == vm.Running || phase == vm.Crashed || phase == vm.Ignored || phase == vm.Paused
		if v.Held != (Size{}) && phase != vm.Ignored { // the former guest has ended
			v.Held = Size{}
			w.storeVM(Diff[VM]{w.FindVM(v.ID), new(v)})
		}
		w.setPhase(v, phase, cut(r.Status.Reason, maxReasonLength), signs)
		if phase == vm.Running || phase == vm.Paused {
			w.noteRanOn(w.Disk(v.Disk))
		}
		if phase == vm.Failed {
			w.noteDamage(w.Disk(v.Disk), signs)
		}
		if phase == vm.Crashed {
			crashed = append(crashed, v.ID)
		}
	}
	w.stopCrashed(crashed)
}

// reassign tells a host that its Assignments have changed.
func (w *write) reassign(h *host) {
	h.Reassigned = w.version
	w.result.Reassigned = append(w.result.Reassigned, h.ID)
}

// faults bounds what a host can have the state keep.
func (n *HostNote) faults() (faults []string) {
	for _, text := range n.Faults[:min(len(n.Faults), wire.MaxFaults)] {
		faults = append(faults, cut(text, maxReasonLength))
	}
	return faults
}

// NoteChanges reports whether applying the note would change anything.
func (s *State) NoteChanges(n *HostNote) bool {
	h := s.hosts.Get(n.Host)
	return h != nil && !s.outdated(h.ID, n.Sent, h.Heard) &&
		(h.readdressedBy(n) || !slices.Equal(h.Faults, n.faults()) || h.Release != cut(n.Release, MaxNameLength) || h.CutOff != n.CutOff || h.CertificateEnds != n.CertificateEnds || s.noteChangesStore(h, n))
}

func (w *write) note(n *HostNote) {
	h := w.editHost(n.Host)
	if h == nil || w.outdated(h.ID, n.Sent, h.Heard) {
		return
	}
	w.noteAddresses(h, n)
	h.Faults = n.faults()
	h.Heard, h.CertificateEnds = n.Sent, n.CertificateEnds
	w.updateHost(h, func() { h.Release, h.CutOff = cut(n.Release, MaxNameLength), n.CutOff })
	w.noteStore(h, n)
	w.followNotesOfHost(h.ID)
	w.rehome(h)
}

// rehome moves the new VMs that a host has said it cannot start. One that has nowhere else to go waits for it.
func (w *write) rehome(h *host) {
	d, p := w.newDraft(), w.newPlacer()
	for _, v := range w.vmsOn(h) {
		canStart := !h.CutOff && h.slot().takes(p.need(v))
		if canStart || w.mayHaveRun(v) || v.Reported != 0 || v.Pinned {
			continue
		}
		if to := p.choose(v, h.ID); to != 0 {
			d.move(v, to, false)
		}
	}
	why := "the host could not start the VM"
	if h.CutOff {
		why = "the host was cut off from the controllers before it ran the VM"
	}
	w.commitMoves(d, why)
}
