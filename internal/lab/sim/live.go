package sim

import (
	"io"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// In a run with live moves every VM has a disk that holds nothing, and a handover takes no time, so that no pause excuses a drop.
// Package disks has the steps of a handover. This one has its effect on packets.

const guestImage = "image"

// The paths that runs with live moves must take.
const (
	HandedOver   Path = "a running guest was handed over"
	FlowsCarried Path = "its flows went along"
	GuestKept    Path = "a handover was recalled"
)

// liveMoves is nil in a run that has none.
type liveMoves struct {
	// verdicts are by the disk in whose folder they lie.
	verdicts map[id.Disk]vm.Verdict
	begun    map[id.Disk]bool
	last     map[id.VM]arrival
	// bound has each VM's second host, as the record last had it.
	bound map[id.VM]id.Host
}

type arrival struct {
	on *machine
	at record.Time
}

// RunLive is Run with live moves.
func RunLive(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	w.voters, w.fleet = pick(w.schedule, 1, 3), 3+w.rng.IntN(6)
	w.live = &liveMoves{map[id.Disk]vm.Verdict{}, map[id.Disk]bool{}, map[id.VM]arrival{}, map[id.VM]id.Host{}}
	return w.play(func() {
		w.every(func() time.Duration { return w.spread(20*time.Millisecond, 2*time.Second) }, func() bool {
			w.moveLive(pick(w.schedule, w.tenants...))
			return !w.healing
		})
		w.storm()
	})
}

func (w *world) moveLive(t *tenant) {
	vms := slices.DeleteFunc(w.vmsOf(t.id), func(v *model.VM) bool { return v.Reported != vm.Running })
	if len(vms) == 0 || len(w.truth.waiting) >= maxWaiting {
		return
	}
	move := &change.MoveVM{VM: model.VMRef{ID: pick(w.schedule, vms...).ID}, Host: pick(w.schedule, w.hosts...).id, Live: true}
	w.submit(apply.Command{Change: &change.Change{Tenant: t.id, Edits: []change.Edit{{MoveVM: move}}}}, func(r model.Result) {
		w.recordRescues(r.Version) // The VM may have got a new disk meanwhile, and is then moved at once.
	})
}

// recordBindings records the steps of live moves that the latest command has taken.
func (w *world) recordBindings(version id.Version) {
	for _, t := range w.tenants {
		var edits []record.Edit
		for _, v := range w.vmsOf(t.id) {
			switch was := w.live.bound[v.ID]; {
			case was == v.Second.Host || v.Second.Since == 0:
			case was == v.Host:
				edits = append(edits, record.Edit{Op: record.SwapHosts, VM: record.VM(v.ID)})
			default:
				edits = append(edits, record.Edit{Op: record.BindSecond, VM: record.VM(v.ID), Host: record.Host(v.Second.Host)})
			}
			w.live.bound[v.ID] = v.Second.Host
		}
		if edits == nil {
			continue
		}
		asked := slices.IndexFunc(w.rec.Changes, func(c record.Change) bool {
			return c.Tenant == record.Tenant(t.id) && c.Version == record.Version(version)
		})
		if asked >= 0 {
			w.rec.Changes[asked].Edits = append(w.rec.Changes[asked].Edits, edits...)
		} else {
			w.recordChange(t.id, w.now, version, edits)
		}
	}
}

func (w *world) awaitLiveMoves() {
	w.await(time.Minute, "every live move to end", func() bool {
		return !slices.ContainsFunc(w.tenants, func(t *tenant) bool {
			return slices.ContainsFunc(w.vmsOf(t.id), func(v *model.VM) bool { return v.NextDisk != 0 || v.Second.Since != 0 })
		})
	})
}

// restartingDiscarded adds what a guest needs to run on after a move that discards its disk.
func (w *world) restartingDiscarded(edits []change.Edit) []change.Edit {
	all := slices.Clip(edits)
	for _, e := range edits {
		if move := e.MoveVM; move != nil && move.LoseDisk {
			if v := w.truth.FindVM(move.VM.ID); v != nil && v.Disk != 0 && v.Host != move.Host {
				all = append(all, change.Edit{ResetDisk: &move.VM}, change.Edit{StartVM: &move.VM})
			}
		}
	}
	return all
}

// followOrders begins and recalls handovers, and returns the VMs that the host should run in their light.
func (p *process) followOrders(a vm.Assignment) []vm.Spec {
	live, specs := p.w.live, slices.Clone(a.Specs)
	for _, d := range a.Disks {
		switch order := d.Departure; {
		case order.Recall != 0 && live.verdicts[d.ID].On != order.Recall, order.Reclaim && live.verdicts[d.ID].On != d.ID:
			p.w.saw(GuestKept)
			live.verdicts[d.ID] = vm.Verdict{On: order.Recall}
		case d.Arrives() && !live.begun[d.ID]:
			live.begun[d.ID] = true
			p.receiveGuest(d)
		}
		folder := vm.Folder{Disk: d.ID, Verdict: live.verdicts[d.ID]}
		specs = slices.DeleteFunc(specs, func(s vm.Spec) bool { return s.Disk == d.ID && folder.GivenUp() })
		if i := slices.IndexFunc(p.guests, func(g *guest) bool { return g.Disk == d.ID }); i >= 0 && d.Arrives() {
			specs = append(specs, p.guests[i].Spec)
		}
	}
	return specs
}

// receiveGuest waits for a while, and then takes the guest if both hosts still have their orders.
func (p *process) receiveGuest(staged vm.DiskSpec) {
	w, source := p.w, p.w.hostByID(staged.Source.Host).machine
	w.after(w.spread(time.Millisecond, 3*time.Second), func() {
		i := slices.IndexFunc(source.guests, func(g *guest) bool { return g.Disk == staged.Source.Disk })
		offered := source.agent != nil && slices.ContainsFunc(source.agent.assignment.Disks, func(d vm.DiskSpec) bool { return d.Departure.Offer == staged.ID })
		if i >= 0 && offered && !p.ended() && p.assignment.Disk(staged.ID).Arrives() && w.live.verdicts[staged.Source.Disk].On != staged.ID {
			p.takeGuest(source, source.guests[i], staged.ID)
		}
		if !w.live.verdicts[staged.ID].Left {
			w.live.verdicts[staged.ID] = vm.Verdict{On: staged.ID}
		}
		for _, m := range []*machine{source, p.machine} {
			if m.agent != nil {
				m.agent.reportLater()
			}
		}
	})
}

func (m *machine) takeGuest(source *machine, leaving *guest, staged id.Disk) {
	w, g := m.w, &guest{Spec: leaving.Spec}
	cargo, err := source.filter.ExportFlows(g.ID)
	w.must(err)
	m.plug(g)
	if m.filter.ImportFlows(g.ID, cargo) != nil {
		g.port.Close()
		return
	}
	w.tracef("VM %d goes from %s to %s, with %d flows", g.ID, source.name, m.name, len(cargo.Records))
	w.saw(HandedOver)
	w.rec.Handovers = append(w.rec.Handovers, record.Handover{VM: record.VM(g.ID), To: record.Host(m.host.id), At: w.now})
	if cargo.Records != nil {
		w.saw(FlowsCarried)
	}
	verdict := vm.Verdict{On: staged, Left: true}
	w.live.verdicts[g.Disk], w.live.verdicts[staged], w.live.last[g.ID] = verdict, verdict, arrival{m, w.now}
	leaving.port.Close()
	source.guests = slices.DeleteFunc(source.guests, func(other *guest) bool { return other == leaving })
	g.Disk, m.guests = staged, append(m.guests, g)
	w.burst(g.Tenant)
}

// reportDisks says of each disk what the log is waiting to hear.
func (p *process) reportDisks(r *reconcile.Report) {
	r.Store = vm.StoreStatus{ID: id.Store(p.host.id), HoldsMiB: 1 << 20, Census: p.assignment.Store.Census}
	for _, n := range p.assignment.Notes {
		r.Disks = append(r.Disks, vm.DiskStatus{ID: n.Disk, Condition: vm.DiskNoted, Note: n})
	}
	for _, d := range p.assignment.Disks {
		status := vm.DiskStatus{ID: d.ID, Condition: vm.DiskPresent, Verdict: p.w.live.verdicts[d.ID]}
		switch {
		case d.State == vm.DiskDeleting || d.State == vm.DiskKept:
			status.Condition = vm.DiskAbsent
		case d.State == vm.DiskStaged && status.Verdict.On == 0:
			status.Condition = vm.DiskReserved
		case d.State == vm.DiskStaged && !status.Verdict.Left:
			status.Condition, status.Reason = vm.DiskReserved, "the handover failed"
		}
		r.Disks = append(r.Disks, status)
	}
}

// takesCopysDrop reports whether a drop is that of the copy which went to a host where a moving guest does not run.
// The other copy must then have a fate, unless the guest moved while they were on their way.
func (m *machine) takesCopysDrop(d userspace.Drop) bool {
	probe, ok := packet.ParseProbe(d.Packet)
	if !ok || d.Reason != packet.NotRunning || !d.Inbound {
		return false
	}
	sent := &m.w.sent[probe.Tag]
	if m.w.live.last[d.VM].at >= sent.At {
		m.fate(d.Packet, d.VM, record.Fate{Verdict: record.Lost})
		return true
	}
	sent.copies--
	return sent.copies > 0
}

// followGuest sends a probe from where its VM has moved, if that has left the probe's machine.
func (w *world) followGuest(p *probe) {
	last, moved := w.live.last[id.VM(p.From)]
	if moved && !slices.ContainsFunc(p.at.guests, func(g *guest) bool { return record.VM(g.ID) == p.From }) {
		p.at = last.on
	}
}

// relays reports whether a machine is one of the two hosts of a VM.
func (w *world) relays(target record.VM, m *machine) bool {
	v := w.truth.FindVM(id.VM(target))
	return v != nil && m.filter != nil && v.Second.Host != 0 && (v.Host == m.host.id || v.Second.Host == m.host.id)
}
