package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

const (
	vmPoll = time.Second
	// Outcomes gather for so many times as long as the last pass took. Each of a booting host's VMs would otherwise cost a pass over them all.
	restsPerPass, longestRest = 32, 10 * time.Millisecond
	// bootPatience is how long a VM that is slow to start keeps a booting host's other VMs off the network.
	bootPatience = 3 * time.Second
)

// reconciler has the driver carry out what package reconcile decides. It touches no VM before it has been given an assignment.
// On a host with no store, an event costs a pass over only the VMs that it touches. The poll finds what has happened to the others.
type reconciler struct {
	driver driver.Driver
	disks  driver.Disks // nil if VMs hold no data
	report func(reconcile.Report)
	log    *slog.Logger
	// observe is shown the VMs at each pass over them all, and with no assignment until there is one.
	observe func(want *vm.Assignment, listed []vm.Status)

	// assigned says that there are amendments, which mu guards.
	mu         sync.Mutex
	amendments []*vm.Amendment
	assigned   chan struct{}

	finished chan outcome
	asked    chan chan struct{} // see passNow
	workers  sync.WaitGroup

	// booting holds the first report back until every VM has a status, or until bootPatience after firstAssigned.
	booting       bool
	firstAssigned time.Time

	want     vm.Assignment
	tracker  reconcile.Tracker
	cancels  map[reconcile.Action]context.CancelFunc
	reported reconcile.Report
	// touched are the VMs that the next pass is for, unless it is for all.
	touched []id.VM
}

type outcome struct {
	reconcile.Action
	err       error
	stored    vm.Stored // by a Capture
	calledOff bool
}

func newReconciler(d driver.Driver, report func(reconcile.Report), log *slog.Logger) *reconciler {
	r := &reconciler{
		report: report, log: log, observe: func(*vm.Assignment, []vm.Status) {},
		assigned: make(chan struct{}, 1), finished: make(chan outcome), asked: make(chan chan struct{}), cancels: map[reconcile.Action]context.CancelFunc{},
	}
	r.use(d)
	return r
}

// use gives the driver, at any time before run.
func (r *reconciler) use(d driver.Driver) {
	r.driver = d
	r.disks, _ = d.(driver.Disks)
}

// assign never blocks.
func (r *reconciler) assign(m *vm.Amendment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m.Whole {
		r.amendments = nil
	}
	r.amendments = append(r.amendments, m)
	select {
	case r.assigned <- struct{}{}:
	default:
	}
}

// amend takes the amendments that have come. It reports whether they may concern more than the VMs that it adds to touched.
func (r *reconciler) amend() (all bool) {
	r.mu.Lock()
	amendments := r.amendments
	r.amendments = nil
	r.mu.Unlock()
	if r.disks != nil { // actions that are under way have the old ones
		r.want.Specs, r.want.Disks = slices.Clone(r.want.Specs), slices.Clone(r.want.Disks)
	}
	for _, m := range amendments {
		r.want.Amend(m)
		r.limit(m.Specs)
		r.touched, all = append(r.touched, m.VMs...), all || m.Whole || m.Beyond || m.Drained
	}
	return all
}

func (r *reconciler) run(ctx context.Context) {
	defer r.workers.Wait()
	poll := time.NewTicker(vmPoll)
	defer poll.Stop()
	for r.firstAssigned.IsZero() {
		select {
		case <-r.assigned:
			r.amend()
			r.firstAssigned = time.Now()
		case <-poll.C:
			r.observe(nil, r.driver.List())
		case <-ctx.Done():
			return
		}
	}
	for all := true; ; {
		var rested time.Time
		if began := time.Now(); all || r.booting || r.disks != nil {
			r.reconcile(ctx)
			rested = time.Now().Add(min(restsPerPass*time.Since(began), longestRest))
		} else {
			r.carryOut(ctx, r.tracker.NextFor(began, &r.want, r.touched, r.driver.Find))
		}
		all, r.touched = false, nil
		select {
		case <-r.assigned:
			all = r.amend()
		case o := <-r.finished:
			r.finish(o)
			if r.booting || r.disks != nil {
				time.Sleep(time.Until(rested))
			}
			r.finishRest()
		case done := <-r.asked:
			r.reconcile(ctx)
			close(done)
		case <-poll.C:
			r.limit(r.want.Specs)
			all = true
		case <-ctx.Done():
			return
		}
	}
}

// passNow returns once what the host has now is reported, or ctx has ended.
func (r *reconciler) passNow(ctx context.Context) {
	done := make(chan struct{})
	select {
	case r.asked <- done:
	case <-ctx.Done():
	}
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// limit is repeated, since a VM may have been plugged in under an older spec, and a filter that is rebuilt has forgotten.
func (r *reconciler) limit(specs []vm.Spec) {
	if limiter, ok := r.driver.(driver.Limiter); ok {
		limiter.Limit(specs)
	}
}

func (r *reconciler) finish(o outcome) {
	delete(r.cancels, o.Action)
	r.touched = append(r.touched, o.VM)
	var failure *reconcile.Failure
	switch {
	case o.calledOff: // The next pass sees how far it came.
	case o.Snapshot.ID != 0 && o.err == nil:
		r.tracker.Concluded(o.Action, o.stored, nil)
		return
	case o.Task == reconcile.Capture:
		r.log.Error("cannot take a snapshot", "snapshot", o.Snapshot.ID, "disk", o.For, "err", o.err)
		r.tracker.Concluded(o.Action, vm.Stored{}, o.err)
		return
	case o.Task == reconcile.Sweep:
		r.log.Error("cannot delete a snapshot's data", "snapshot", o.Snapshot.ID, "err", o.err)
		failure = reconcile.FailureOf(o.err)
	case errors.Is(o.err, driver.ErrIgnored):
		failure = &reconcile.Failure{Phase: vm.Ignored}
	case errors.Is(o.err, driver.ErrHostShutdown):
		failure = &reconcile.Failure{Phase: vm.Stopped, Reason: o.err.Error()}
	case o.err != nil:
		r.log.Error("cannot bring a VM or a disk to its state", "task", o.Task, "vm", o.VM, "disk", o.Disk, "err", o.err)
		failure = reconcile.FailureOf(o.err)
	}
	r.tracker.Finished(time.Now(), o.Action, failure)
}

// finishRest takes the outcomes that are ready, so that many VMs that start together cost few passes over them all.
func (r *reconciler) finishRest() {
	for {
		select {
		case o := <-r.finished:
			r.finish(o)
		default:
			return
		}
	}
}

func (r *reconciler) reconcile(ctx context.Context) {
	var seen reconcile.Seen
	if r.disks != nil {
		r.awaitStore(func() { seen.Store = r.disks.Survey(&r.want) })
	}
	seen.VMs = r.driver.List()
	r.observe(&r.want, seen.VMs)
	r.carryOut(ctx, r.tracker.Next(time.Now(), &r.want, seen))
}

func (r *reconciler) carryOut(ctx context.Context, step reconcile.Step) {
	for _, a := range step.Cancel {
		r.cancels[a]()
	}
	for _, a := range step.Begin {
		r.begin(ctx, a)
	}
	if r.booting && len(step.VMs) < len(r.want.Specs) && time.Since(r.firstAssigned) < bootPatience {
		return
	}
	r.booting, r.reported = false, step.Report
	r.report(step.Report)
}

// awaitStore waits for as long as the store holds some work up, and tells the log if that is long.
func (r *reconciler) awaitStore(work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	select {
	case <-done:
		return
	case <-time.After(vm.StorePatience):
	}
	r.reported.Store.Problem = vm.StoreHangs
	r.report(r.reported)
	<-done
}

func (r *reconciler) begin(ctx context.Context, a reconcile.Action) {
	workCtx, cancel := context.WithCancel(ctx)
	r.cancels[a] = cancel
	want := r.want
	if r.disks == nil {
		want = want.Only(a.VM)
	}
	r.workers.Go(func() {
		defer cancel()
		o := outcome{Action: a}
		if a.Task == reconcile.Capture {
			o.stored, o.err = r.disks.Capture(workCtx, want.Snapshots.Repository, *want.Snapshots.Order(a.Snapshot.ID))
		} else {
			o.err = r.perform(workCtx, a, &want)
		}
		o.calledOff = workCtx.Err() != nil
		select {
		case r.finished <- o:
		case <-ctx.Done():
		}
	})
}

// perform takes the assignment that the action was decided on, which has the spec and the disk that its task needs.
func (r *reconciler) perform(ctx context.Context, a reconcile.Action, want *vm.Assignment) error {
	spec, disk := want.Spec(a.VM), want.Disk(a.Disk)
	if (a.Task == reconcile.Make || a.Task == reconcile.Fill) && disk.Snapshot != nil {
		return r.disks.Restore(ctx, want.Snapshots.Repository, *disk)
	}
	switch a.Task {
	case reconcile.Start:
		return r.driver.Start(ctx, *spec)
	case reconcile.Stop:
		return r.driver.Stop(ctx, a.VM)
	case reconcile.CutPower:
		return r.disks.CutPower(ctx, a.VM)
	case reconcile.Destroy:
		if err := r.driver.Destroy(ctx, a.VM); err != nil || a.Disk == 0 {
			return err
		}
		return r.disks.Delete(a.Disk)
	case reconcile.SetAside:
		return r.disks.SetAside(ctx, a.VM, a.Disk)
	case reconcile.Reserve:
		return r.disks.Reserve(ctx, *disk, *cmp.Or(spec.Image, new(vm.Image)))
	case reconcile.Make:
		return r.disks.Make(ctx, *disk, *spec.Image)
	case reconcile.Fill:
		return r.disks.Fill(ctx, *disk)
	case reconcile.Attach:
		return r.disks.Attach(*disk)
	case reconcile.Grow:
		return r.disks.Grow(ctx, *spec)
	case reconcile.Delete:
		return r.disks.Delete(a.Disk)
	case reconcile.MakeRescue:
		return r.disks.MakeRescue(ctx, *spec)
	case reconcile.DropRescue:
		return r.disks.DropRescue(a.Disk)
	case reconcile.Adopt:
		return r.disks.Adopt(ctx, want)
	case reconcile.HandOver:
		return r.disks.HandOver(ctx, *disk)
	case reconcile.Keep:
		return r.disks.Keep(a.Disk, a.For)
	case reconcile.NoteSwitches:
		return r.disks.Note(want.Notes, want.Store.AllNotes)
	case reconcile.Receive:
		return r.disks.Receive(ctx, *disk)
	case reconcile.Resume:
		return r.disks.Resume(ctx, a.VM)
	case reconcile.Sweep:
		return r.disks.Sweep(ctx, &want.Snapshots, *want.Snapshots.Order(a.Snapshot.ID))
	case reconcile.Accept:
		return r.disks.Accept(*disk)
	case reconcile.Raise:
		return r.disks.Raise(ctx)
	}
	return fmt.Errorf("the agent has no way to do task %d", a.Task)
}
