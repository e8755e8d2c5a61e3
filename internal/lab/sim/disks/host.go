package disks

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// host is a machine. Its store outlives a power cut, and its guests outlive the agent.
type host struct {
	amended amended

	w    *world
	id   id.Host
	name string
	// store is the real one. beneath is what shows in its place while it is unmounted: nothing, or an old copy.
	store, beneath *volume
	unmounted      bool
	// displaced are the real folders in whose place root has put old copies.
	displaced []*folder
	off, cut  bool
	// These are mishaps.
	full, readOnly, shuttingDown, notesStuck bool
	// notes lie beside the store.
	notes vm.Notes
	// unableAt is when it last could take no note, and excusedAt is when nothing had to wait for it either.
	unableAt, excusedAt int
	// soleWitness says that it may be the only host that has some note.
	soleWitness bool
	// emptied holds from the success of its maintenance until it is uncordoned.
	emptied bool
	guests  map[id.VM]*guest
	agent
	// heldAt is the last time at which it may have held a lease, or a restore was held.
	heldAt time.Time
}

type agent struct {
	want     *assignment // nil before the first pull
	tracker  reconcile.Tracker
	busy     []job
	said     reconcile.Report
	raised   *volume
	unstored map[id.Disk]vm.Verdict
}

// assignment also says which history of the log it is from.
type assignment struct {
	vm.Assignment
	epoch id.Epoch
}

// job is an action with the assignment that it was decided on.
type job struct {
	reconcile.Action
	want *assignment
	// These are of a HandOver or a Receive.
	handover *handover
	tries    int
	// These are of one that uses the repository.
	task   *task
	finish func(error)
}

type guest struct {
	vm.Status
	name      string
	epoch     id.Epoch
	disk      *folder // while it has a QEMU
	pausedFor *handover
	life      *life
	// halted says that its host's shutdown has pressed its button.
	panicked, halted bool
}

func (w *world) enrol(name string) *host {
	h := &host{w: w, name: name, store: newVolume(id.Store(w.Uint64() | 1)), beneath: newVolume(0), guests: map[id.VM]*guest{}}
	enrol := &apply.EnrolHost{Name: name, Capacity: model.Size{CPUs: 16, MemoryMiB: 16 << 10}, Key: model.HashToken(name), Store: h.store.id}
	h.id = w.apply(apply.Command{EnrolHost: enrol}).Host
	return h
}

func (h *host) volume() *volume {
	if h.unmounted {
		return h.beneath
	}
	return h.store
}

func (h *host) session() id.Session {
	if live := h.w.log.Ledger().Host(h.id).Live(); live != nil {
		return live.ID
	}
	return 0
}

func (h *host) pull() {
	if h.off || h.cut {
		return
	}
	if h.session() == 0 {
		join := &rollout.Join{Host: h.id, Token: 1, After: h.w.log.Ledger().Host(h.id).Latest, Lease: time.Second, Witness: policy.Endpoint{Port: 1}}
		h.w.apply(apply.Command{Rollout: &rollout.Command{Join: join}})
	}
	h.want = &assignment{h.w.log.Assignment(h.id), h.w.epoch}
	h.w.checkGenerations(&h.want.Assignment)
	h.checkAmendments(&h.want.Assignment)
}

func (h *host) reconcile() {
	if h.want == nil {
		return
	}
	seen := reconcile.Seen{Store: h.survey()}
	seen.Store.Repository.Version = h.want.Snapshots.Repository.Version
	for _, g := range h.sortedGuests() {
		seen.VMs = append(seen.VMs, g.Status)
	}
	step := h.tracker.Next(h.w.now, &h.want.Assignment, seen)
	// An action that is called off may be past the point of stopping, so only some end at once.
	for _, a := range step.Cancel {
		if h.w.IntN(2) == 0 {
			h.busy = slices.DeleteFunc(h.busy, func(j job) bool { return j.Action == a })
			h.tracker.Finished(h.w.now, a, nil)
		}
	}
	for _, a := range step.Begin {
		h.busy = append(h.busy, job{Action: a, want: h.want})
	}
	h.said = step.Report
}

func (h *host) report() {
	if h.want == nil || h.cut || h.session() == 0 {
		return
	}
	sent := model.Sent{Session: h.session(), At: h.w.now.UnixNano()}
	var vms []model.VMReport
	for _, s := range h.said.VMs {
		vms = append(vms, model.VMReport{Host: h.id, Status: s, Sent: sent})
	}
	var disks []model.DiskReport
	store := h.said.Store
	for _, s := range h.said.Disks {
		report := model.DiskReport{Host: h.id, Status: s, Session: sent.Session}
		if s.PrecedesCensus() && h.w.log.DiskReportChanges(report) {
			store.Census = 0
		}
		disks = append(disks, report)
	}
	h.w.inFlight = append(h.w.inFlight, apply.Command{Note: &model.HostNote{Host: h.id, Kind: vm.Guests, Store: store, Sent: sent}})
	if disks != nil {
		h.w.inFlight = append(h.w.inFlight, apply.Command{DiskReports: disks})
	}
	for _, s := range h.said.Snapshots {
		if report := (model.SnapshotReport{Host: h.id, Status: s}); h.w.log.SnapshotReportChanges(report) {
			h.w.inFlight = append(h.w.inFlight, apply.Command{SnapshotReports: []model.SnapshotReport{report}})
		}
	}
	if vms != nil {
		h.w.inFlight = append(h.w.inFlight, apply.Command{Reports: vms})
	}
}

// work ends one action that is under way. Some fail.
func (h *host) work() {
	if len(h.busy) == 0 {
		return
	}
	i := h.w.IntN(len(h.busy))
	if h.w.aiming || h.w.IntN(20) > 0 {
		x := h.busy[i].handover
		h.perform(i)
		if x != nil {
			h.w.disturbHandover(x)
		}
		return
	}
	h.tracker.Finished(h.w.now, h.busy[i].Action, &reconcile.Failure{Phase: vm.Failed, Reason: "an input or output error"})
	h.busy = slices.Delete(h.busy, i, i+1)
}

// perform does as it is told, with none of the driver's own checks, so that only the reconciler keeps the promises.
func (h *host) perform(i int) {
	if h.busy[i].usesRepository() {
		h.workOnRepository(i)
		return
	}
	failure := h.hindrance(&h.busy[i])
	if a := h.busy[i].Action; failure != nil {
		h.w.saw(a.Task.String()+": "+failure.Reason, h.name, a.VM, a.Disk)
		h.busy = slices.Delete(h.busy, i, i+1)
		h.tracker.Finished(h.w.now, a, failure)
		return
	}
	done := true
	switch j := &h.busy[i]; j.Task {
	case reconcile.HandOver:
		done = h.send(j)
	case reconcile.Receive:
		done, failure = h.receive(j)
	}
	if !done {
		return
	}
	j, v := h.busy[i], h.volume()
	h.busy = slices.Delete(h.busy, i, i+1)
	h.w.saw(j.Task.String(), h.name, j.VM, j.Disk)
	spec, disk, f := j.want.Spec(j.VM), j.want.Disk(j.Disk), v.folders[j.Disk]
	switch j.Task {
	case reconcile.HandOver, reconcile.Receive:
	case reconcile.Keep:
		h.keep(f, vm.Verdict{On: j.For})
	case reconcile.NoteSwitches:
		h.writeNotes(j.want.Notes)
	case reconcile.Resume:
		h.resume(h.guests[j.VM])
	case reconcile.Start:
		h.start(spec, j.want.epoch, v.occupant(j.VM))
	case reconcile.Stop, reconcile.CutPower:
		if g := h.guests[j.VM]; g != nil && disk != nil && disk.EndsGuest {
			h.w.saw("a guest is shut down for a later disk", h.name, j.VM)
			g.life.struck = true
		}
		h.end(j.VM)
	case reconcile.Destroy, reconcile.Delete:
		h.end(j.VM)
		delete(h.guests, j.VM)
		delete(v.folders, j.Disk)
		h.w.checkDeletion(h, f)
	case reconcile.SetAside:
		h.end(j.VM)
		delete(h.guests, j.VM)
		f.Attached = false
	case reconcile.Reserve:
		v.reserve(disk)
	case reconcile.Make:
		f.makeBlank(disk, j.want.epoch)
	case reconcile.Fill:
		failure = h.fill(disk)
	case reconcile.Attach:
		f.Tenant, f.VM, f.Attached = disk.Tenant, disk.VM, true
	case reconcile.Grow:
		f.SizeMiB = spec.DiskMiB
	case reconcile.Accept:
		h.accept(disk, f)
	case reconcile.Raise:
		v.generation, h.raised = v.generation+1, v
	default:
		h.w.fail(Recovers, "%s is told to %s", h.name, j.Task)
	}
	h.tracker.Finished(h.w.now, j.Action, failure)
}

func (h *host) start(spec *vm.Spec, epoch id.Epoch, f *folder) {
	h.w.checkBoot(h, spec, epoch, f)
	if h.w.Violation != "" {
		return
	}
	f.Generation, f.SizeMiB = f.Generation+1, max(f.SizeMiB, spec.DiskMiB)
	status := vm.Status{ID: spec.ID, Boot: spec.Boot, Phase: vm.Running, Instance: spec.Instance(), Size: spec.Size()}
	h.guests[spec.ID] = &guest{Status: status, name: spec.Name, epoch: epoch, disk: f, life: new(life)}
	h.letRun(h.guests[spec.ID])
}

func (h *host) letRun(g *guest) {
	h.checkNotEmptied(g)
	g.Signs, g.disk.source, h.w.truth.lastGuest[g.disk.Disk] = 0, 0, g
	h.w.write(g.disk, g.epoch)
}

// fill takes one step of a copy. Where the real one waits for its source, this ends, and is begun again.
func (h *host) fill(disk *vm.DiskSpec) *reconcile.Failure {
	h.volume().reserve(disk)
	from := h.w.host(disk.Source.Host)
	if disk.Source.Addr == (policy.Endpoint{}) || h.cut || from.cut || from.want == nil || !from.want.Store.Admits(from.volume().survey(false)) {
		return nil
	}
	if order := from.want.Disk(disk.Source.Disk); order == nil || order.Reader != model.HashToken(h.name) {
		return nil
	}
	original, f := from.volume().folders[disk.Source.Disk], h.volume().folders[disk.ID]
	switch {
	case original == nil || original.Generation < disk.Source.Generation:
		return &reconcile.Failure{Phase: vm.Failed, Reason: "the source lacks the disk"}
	case original.Blank:
		return reconcile.FailureOf(vm.SignError(vm.NeverMade))
	case !disk.Source.Frozen:
		f.Prepared = true
	default:
		h.w.copyDisk(original, f)
	}
	return nil
}

func (w *world) host(target id.Host) *host {
	return w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return h.id == target })]
}

func (w *world) copyDisk(original, f *folder) {
	w.saw("a disk is copied", original.Disk, f.Disk)
	f.Blank, f.Prepared, f.Generation, f.SizeMiB, f.BaseMiB = false, false, 1, original.SizeMiB, original.BaseMiB
	f.owner, f.made, f.last, f.source = original.owner, original.made, original.last, original.Disk
	w.truth.followCopy(original.Disk, f.Disk)
	w.truth.latest[f.Disk], w.truth.copies[f.Disk] = f.last, true
}

func (h *host) end(v id.VM) {
	if g := h.guests[v]; g != nil {
		if g.disk != nil {
			g.disk.Generation, g.disk.InRun = g.disk.Generation+1, false
		}
		g.Phase, g.Signs, g.disk = vm.Stopped, 0, nil
	}
}

func (h *host) guestsWrite() {
	for _, g := range h.guests {
		switch {
		case !g.runs() || g.panicked:
		case h.full:
			g.Signs |= vm.NoRoom
		default:
			h.w.write(g.disk, g.epoch)
		}
	}
}
