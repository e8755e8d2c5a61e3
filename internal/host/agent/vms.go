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
type reconciler struct {
	driver driver.Driver
	disks  driver.Disks // nil if VMs hold no data
	report func(reconcile.Report)
	log    *slog.Logger
	// observe is shown the VMs at each pass, and with no assignment until there is one.
	observe func(want *vm.Assignment, listed []vm.Status)

	assigned chan vm.Assignment // holds only the newest
	finished chan outcome
	asked    chan chan struct{} // see passNow
	workers  sync.WaitGroup

	// booting holds the first report back until every VM has a status, or until bootPatience after firstAssigned.
	booting       bool
	firstAssigned time.Time

	want     vm.Assignment
	tracker  reconcile.Tracker
	cancels  map[reconcile.Action]context.CancelFunc
	reported *reconcile.Report // nil before the first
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
		assigned: make(chan vm.Assignment, 1), finished: make(chan outcome), asked: make(chan chan struct{}), cancels: map[reconcile.Action]context.CancelFunc{},
	}
	r.use(d)
	return r
}

// use gives the driver, at any time before run.
func (r *reconciler) use(d driver.Driver) {
	r.driver = d
	r.disks, _ = d.(driver.Disks)
}

// assign never blocks. One goroutine calls it at a time.
func (r *reconciler) assign(a vm.Assignment) {
	select {
	case <-r.assigned:
	default:
	}
	r.assigned <- a
}

func (r *reconciler) run(ctx context.Context) {
	defer r.workers.Wait()
	poll := time.NewTicker(vmPoll)
	defer poll.Stop()
	for r.firstAssigned.IsZero() {
		select {
		case r.want = <-r.assigned:
			r.firstAssigned = time.Now()
		case <-poll.C:
			r.observe(nil, r.driver.List())
		case <-ctx.Done():
			return
		}
	}
	r.limit()
	for {
		began := time.Now()
		r.reconcile(ctx)
		rested := time.Now().Add(min(restsPerPass*time.Since(began), longestRest))
		select {
		case r.want = <-r.assigned:
			r.limit()
		case o := <-r.finished:
			r.finish(o)
			time.Sleep(time.Until(rested))
			r.finishRest()
		case done := <-r.asked:
			r.reconcile(ctx)
			close(done)
		case <-poll.C:
			r.limit()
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
func (r *reconciler) limit() {
	if limiter, ok := r.driver.(driver.Limiter); ok {
		limiter.Limit(r.want.Specs)
	}
}

func (r *reconciler) finish(o outcome) {
	delete(r.cancels, o.Action)
	var failure *reconcile.Failure
	switch {
	case o.calledOff: // The next pass sees how far it came.
	case o.Snapshot.ID != 0 && o.err == nil:
		r.tracker.Concluded(o.Action, o.stored, "")
		return
	case o.Task == reconcile.Capture:
		r.log.Error("cannot take a snapshot", "snapshot", o.Snapshot.ID, "disk", o.For, "err", o.err)
		r.tracker.Concluded(o.Action, vm.Stored{}, o.err.Error())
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
	step := r.tracker.Next(time.Now(), &r.want, seen)
	for _, a := range step.Cancel {
		r.cancels[a]()
	}
	for _, a := range step.Begin {
		r.begin(ctx, a)
	}
	if r.booting && len(step.VMs) < len(r.want.Specs) && time.Since(r.firstAssigned) < bootPatience {
		return
	}
	if last := r.reported; last == nil || last.Store != step.Store || !slices.Equal(last.VMs, step.VMs) || !slices.Equal(last.Disks, step.Disks) ||
		!slices.Equal(last.Snapshots, step.Snapshots) {
		r.booting, r.reported = false, &step.Report
		r.report(step.Report)
	}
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
	hung := *cmp.Or(r.reported, new(reconcile.Report))
	hung.Store.Problem, r.reported = vm.StoreHangs, &hung
	r.report(hung)
	<-done
}

func (r *reconciler) begin(ctx context.Context, a reconcile.Action) {
	workCtx, cancel := context.WithCancel(ctx)
	r.cancels[a] = cancel
	want := r.want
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
		return r.disks.Note(want.Notes)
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
