package agent

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

const (
	vmPoll  = time.Second
	vmRetry = 5 * time.Second
	// clearPatience is how long a start waits for VMs that are being destroyed.
	clearPatience = 2 * time.Second
	// bootPatience is how long a VM that is slow to start keeps a booting host's other VMs off the network.
	bootPatience = 3 * time.Second
)

// reconciler makes the driver's VMs match the host's assignment. It touches none before it has been given one.
type reconciler struct {
	driver  driver.Driver
	disks   driver.Disks   // nil if VMs hold no data
	adopter filter.Adopter // nil if there is nothing left to adopt
	report  func(statuses []vm.Status, kept int)
	log     *slog.Logger

	assigned chan vm.Assignment // holds only the newest
	finished chan outcome
	workers  sync.WaitGroup

	// booting holds the first report back until every VM has a status, or until bootPatience after firstAssigned.
	booting       bool
	firstAssigned time.Time

	want    vm.Assignment
	busy    map[id.VM]work
	failed  map[goal]outcome
	ignored map[id.VM]goal      // of guests that did not shut down for it
	waiting map[id.VM]time.Time // since when each start has been held up
	// kept are the disks that are set aside. disksErr is why the disks could not be listed afresh.
	kept     []vm.Stored
	disksErr error
	// obeyed are the orders that are carried out, though the controllers may not have heard. A disk that is put back is not deleted again.
	obeyed map[vm.Discard]bool

	reported     []vm.Status
	reportedKept int // negative before the first report
}

// goal is what a piece of work is for.
type goal struct {
	vm.Stored
	task task
	boot uint32
}

type task uint8

const (
	toBoot   task = iota // bring it to the state of its spec
	toClaim              // claim the disk of one that is in that state already
	toRemove             // destroy it, set it aside, or delete its kept disk
)

func stored(spec vm.Spec) vm.Stored { return vm.Stored{VM: spec.ID, Disk: spec.Disk()} }

func bootOf(spec vm.Spec) goal { return goal{stored(spec), toBoot, spec.Boot} }

type work struct {
	goal
	cancel context.CancelFunc
	began  time.Time
}

type outcome struct {
	goal
	err error
	at  time.Time
}

func newReconciler(d driver.Driver, report func([]vm.Status, int), log *slog.Logger) *reconciler {
	r := &reconciler{
		report: report, log: log, reportedKept: -1,
		assigned: make(chan vm.Assignment, 1), finished: make(chan outcome),
		busy: map[id.VM]work{}, failed: map[goal]outcome{}, ignored: map[id.VM]goal{},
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
	select {
	case r.want = <-r.assigned:
	case <-ctx.Done():
		return
	}
	r.firstAssigned = time.Now()
	r.recallObeyed()
	poll := time.NewTicker(vmPoll)
	defer poll.Stop()
	for {
		r.reconcile(ctx)
		select {
		case r.want = <-r.assigned:
		case o := <-r.finished:
			r.finish(o)
			r.finishRest()
		case <-poll.C:
		case <-ctx.Done():
			return
		}
	}
}

func (r *reconciler) adopt() {
	if r.adopter == nil {
		return
	}
	if err := r.adopter.Adopt(r.want.Specs); err != nil {
		r.log.Error("cannot take over a VM's port", "err", err)
	} else {
		r.adopter = nil
	}
}

func (r *reconciler) finish(o outcome) {
	delete(r.busy, o.VM)
	delete(r.failed, o.goal)
	delete(r.ignored, o.VM)
	if o.task == toBoot && errors.Is(o.err, driver.ErrIgnored) {
		r.ignored[o.VM] = o.goal
	} else if o.err != nil {
		r.log.Error("cannot bring a VM to its state", "vm", o.VM, "err", o.err)
		r.failed[o.goal] = o
	}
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
	r.findDisks()
	have := make(map[id.VM]vm.Status, len(r.want.Specs))
	for _, s := range r.driver.List() {
		have[s.ID] = s
	}
	r.adopt()
	// A new VM may need an old one's memory, so it gives that one time to go. It can have
	// the address at once: the filter has already cut the old one off.
	clearing, waiting := r.removeUnwanted(ctx, have), map[id.VM]time.Time{}
	statuses := make([]vm.Status, 0, len(r.want.Specs))
	for _, spec := range r.want.Specs {
		s, here := have[spec.ID]
		w, busy := r.busy[spec.ID]
		status := vm.Status{ID: spec.ID, Boot: spec.Boot, Disk: spec.Disk()}
		switch phase := r.reached(spec, s); {
		case busy && w.task != toClaim, here && !r.isOf(spec, s):
		case phase != 0:
			status.Phase = phase
			if phase == vm.Running || phase == vm.Crashed || phase == vm.Failed {
				status.Reason = s.Reason
			}
			r.claim(ctx, spec, s)
		case r.ignored[spec.ID] == bootOf(spec) && s.Phase == vm.Running:
			status.Phase = vm.Ignored // it is not asked again unless its owner asks
		case r.want.Waits(spec):
		default:
			if since := cmp.Or(r.waiting[spec.ID], time.Now()); clearing && time.Since(since) < clearPatience {
				waiting[spec.ID] = since
				break
			}
			r.begin(ctx, bootOf(spec), func(ctx context.Context) error { return r.boot(ctx, spec, s.Phase) })
		}
		// One that could not be stopped may still run, so it has no status but that it is stopping.
		if o, ok := r.failed[bootOf(spec)]; ok && status.Phase == 0 && !spec.Stopped {
			status.Phase, status.Reason = vm.Failed, o.err.Error()
			if errors.Is(o.err, driver.ErrHostShutdown) {
				status.Phase = vm.Stopped
			}
		}
		if status.Phase != 0 {
			statuses = append(statuses, status)
		}
	}
	r.waiting = waiting
	if r.booting && len(statuses) < len(r.want.Specs) && time.Since(r.firstAssigned) < bootPatience {
		return
	}
	statuses = append(statuses, r.discard(ctx, have)...)
	// A failure that was not tried again is no longer of anything that is wanted.
	maps.DeleteFunc(r.failed, func(g goal, o outcome) bool {
		return r.busy[g.VM].goal != g && time.Since(o.at) > vmRetry+clearPatience
	})
	if len(r.kept) != r.reportedKept || !slices.Equal(statuses, r.reported) {
		r.booting, r.reported, r.reportedKept = false, statuses, len(r.kept)
		r.report(statuses, len(r.kept))
	}
}

// reached returns the phase to report if there is nothing more to do for a spec, and otherwise zero. s is zero if the VM is not here.
func (r *reconciler) reached(spec vm.Spec, s vm.Status) vm.Phase {
	booted := s.Boot == spec.Boot || (spec.Resumes || spec.Restored && s.Boot > spec.Boot) && s.Size == spec.Size()
	switch {
	case spec.Stopped && (s.Phase == 0 || s.Phase == vm.Stopped):
		return vm.Stopped
	case spec.Stopped && s.Phase == vm.Crashed && s.Boot == spec.Boot: // it is to be off because of this very crash
		return vm.Crashed
	case spec.Stopped:
		return 0
	case booted && s.Phase == vm.Running && s.Reason == vm.Unplugged:
		return vm.Failed
	case booted && (s.Phase == vm.Running || s.Phase == vm.Crashed):
		return s.Phase
	case spec.Unclaimed && (r.disks == nil || s.Disk == spec.Disk()):
		return vm.Claimed
	}
	return 0
}

func (r *reconciler) boot(ctx context.Context, spec vm.Spec, phase vm.Phase) error {
	if phase == vm.Running || spec.Stopped {
		stop := r.driver.Stop
		if spec.Force && r.disks != nil {
			stop = r.disks.CutPower
		}
		if err := stop(ctx, spec.ID); err != nil {
			return err
		}
	}
	switch {
	case spec.Stopped:
		return nil
	case spec.Unclaimed:
		return r.disks.Claim(ctx, spec)
	}
	return r.driver.Start(ctx, spec)
}

// removeUnwanted also ends work that the assignment has outdated. It reports
// whether any VM is being destroyed or set aside, other than one that seems stuck.
func (r *reconciler) removeUnwanted(ctx context.Context, have map[id.VM]vm.Status) (clearing bool) {
	wanted := make(map[id.VM]*vm.Spec, len(r.want.Specs))
	for i := range r.want.Specs {
		wanted[r.want.Specs[i].ID] = &r.want.Specs[i]
	}
	for v, s := range have {
		if spec := wanted[v]; spec == nil || !r.isOf(*spec, s) {
			r.remove(ctx, s)
		}
	}
	for v, w := range r.busy {
		if spec := wanted[v]; w.task == toBoot && (spec == nil || bootOf(*spec) != w.goal) {
			w.cancel()
		}
		clearing = clearing || w.task == toRemove && time.Since(w.began) < clearPatience
	}
	return clearing
}

// begin starts work on a VM, unless other work is under way or the same has only just failed.
func (r *reconciler) begin(ctx context.Context, g goal, do func(context.Context) error) {
	_, busy := r.busy[g.VM]
	if o, ok := r.failed[g]; busy || ok && time.Since(o.at) < vmRetry {
		return
	}
	workCtx, cancel := context.WithCancel(ctx)
	r.busy[g.VM] = work{g, cancel, time.Now()}
	r.workers.Go(func() {
		defer cancel()
		err := do(workCtx)
		if workCtx.Err() != nil {
			err = nil // it was called off, and the driver's list says how far it came
		}
		select {
		case r.finished <- outcome{g, err, time.Now()}:
		case <-ctx.Done():
		}
	})
}
