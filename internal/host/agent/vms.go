package agent

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"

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
	// epochName is the file that names the epoch which knows of every VM here. Without it no disk is removed.
	epochName = "vms-epoch"
)

// DiskDriver is a driver.Driver whose VMs hold data.
type DiskDriver interface {
	// SetAside takes a VM off the network, stops it and forgets it, but keeps its disk for the operator.
	SetAside(ctx context.Context, vm id.VM) error
}

// assignment is the VMs that a host should have, according to one history of the cluster.
type assignment struct {
	epoch id.Epoch
	specs []vm.Spec
}

// reconciler makes the driver's VMs match the host's assignment. It touches none before it has been given one.
type reconciler struct {
	driver  driver.Driver
	disks   DiskDriver     // nil if VMs hold no data
	adopter filter.Adopter // nil if there is nothing left to adopt
	dir     string
	report  func([]vm.Status)
	log     *slog.Logger

	assigned chan assignment // holds only the newest
	finished chan outcome
	workers  sync.WaitGroup

	// booting holds the first report back until every VM has a status, or until bootPatience after firstAssigned.
	booting       bool
	firstAssigned time.Time

	want     []vm.Spec
	epoch    id.Epoch // of want
	recorded bool     // epochName names epoch
	// strays came from another epoch. That this one does not want them is no sign that anyone deleted them.
	strays   map[id.VM]bool
	busy     map[id.VM]work
	failed   map[id.VM]outcome
	waiting  map[id.VM]time.Time // since when each start has been held up
	reported []vm.Status
}

type work struct {
	cancel     context.CancelFunc
	destroying bool
	began      time.Time
}

type outcome struct {
	vm   id.VM
	boot uint32
	err  error
	at   time.Time
}

func newReconciler(driver driver.Driver, dir string, report func([]vm.Status), log *slog.Logger) *reconciler {
	disks, _ := driver.(DiskDriver)
	return &reconciler{
		driver: driver, disks: disks, dir: dir, report: report, log: log,
		assigned: make(chan assignment, 1), finished: make(chan outcome),
		busy: map[id.VM]work{}, failed: map[id.VM]outcome{}, strays: map[id.VM]bool{},
	}
}

// assign never blocks. One goroutine calls it at a time.
func (r *reconciler) assign(epoch id.Epoch, specs []vm.Spec) {
	select {
	case <-r.assigned:
	default:
	}
	r.assigned <- assignment{epoch, specs}
}

func (r *reconciler) run(ctx context.Context) {
	defer r.workers.Wait()
	select {
	case a := <-r.assigned:
		r.accept(a)
	case <-ctx.Done():
		return
	}
	r.firstAssigned = time.Now()
	poll := time.NewTicker(vmPoll)
	defer poll.Stop()
	for {
		r.reconcile(ctx)
		select {
		case a := <-r.assigned:
			r.accept(a)
		case o := <-r.finished:
			r.finish(o)
			r.finishRest()
		case <-poll.C:
		case <-ctx.Done():
			return
		}
	}
}

func (r *reconciler) accept(a assignment) {
	if r.disks != nil && a.epoch != r.epoch {
		saved, _ := os.ReadFile(filepath.Join(r.dir, epochName))
		if r.recorded = string(saved) == epochText(a.epoch); !r.recorded {
			for _, s := range r.driver.List() {
				r.strays[s.ID] = true
			}
			for v := range r.busy {
				r.strays[v] = true
			}
		}
	}
	r.epoch, r.want = a.epoch, a.specs
	for _, spec := range r.want {
		delete(r.strays, spec.ID)
	}
}

func epochText(e id.Epoch) string { return fmt.Sprintf("format 1 epoch %x\n", uint64(e)) }

// recordEpoch waits for the last stray to be set aside, so that an agent that is restarted before then finds the rest again.
func (r *reconciler) recordEpoch(have map[id.VM]vm.Status) {
	for v := range r.strays {
		_, exists := have[v]
		if _, busy := r.busy[v]; !exists && !busy {
			delete(r.strays, v)
		}
	}
	if r.disks == nil || r.recorded || len(r.strays) > 0 {
		return
	}
	err := renameio.WriteFile(filepath.Join(r.dir, epochName), []byte(epochText(r.epoch)), 0o600, renameio.WithTempDir(r.dir))
	if r.recorded = err == nil; err != nil {
		r.log.Warn("cannot record the VMs' epoch", "err", err)
	}
}

func (r *reconciler) adopt() {
	if r.adopter == nil {
		return
	}
	if err := r.adopter.Adopt(r.want); err != nil {
		r.log.Error("cannot take over a VM's port", "err", err)
	} else {
		r.adopter = nil
	}
}

func (r *reconciler) finish(o outcome) {
	delete(r.busy, o.vm)
	delete(r.failed, o.vm)
	if o.err != nil {
		r.log.Error("cannot bring a VM to its state", "vm", o.vm, "err", o.err)
		r.failed[o.vm] = o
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
	have := make(map[id.VM]vm.Status, len(r.want))
	for _, s := range r.driver.List() {
		have[s.ID] = s
	}
	r.recordEpoch(have)
	r.adopt()
	// A new VM may need an old one's memory, so it gives that one time to go. It can have
	// the address at once: the filter has already cut the old one off.
	clearing, waiting := r.destroyUnwanted(ctx, have), map[id.VM]time.Time{}
	statuses := make([]vm.Status, 0, len(r.want))
	for _, spec := range r.want {
		s := have[spec.ID]
		_, busy := r.busy[spec.ID]
		switch {
		case busy:
		case spec.Stopped && s.Phase != vm.Running:
			statuses = append(statuses, vm.Status{ID: spec.ID, Boot: spec.Boot, Phase: vm.Stopped})
			continue
		case !spec.Stopped && s.Boot == spec.Boot && (s.Phase == vm.Running || s.Phase == vm.Crashed):
			statuses = append(statuses, s)
			continue
		default:
			if since := cmp.Or(r.waiting[spec.ID], time.Now()); clearing && time.Since(since) < clearPatience {
				waiting[spec.ID] = since
				break
			}
			r.begin(ctx, spec.ID, spec.Boot, false, func(ctx context.Context) error { return r.boot(ctx, spec, s.Phase) })
		}
		if o, ok := r.failed[spec.ID]; ok && o.boot == spec.Boot {
			statuses = append(statuses, vm.Status{ID: spec.ID, Boot: spec.Boot, Phase: vm.Failed, Reason: o.err.Error()})
		}
	}
	r.waiting = waiting
	if r.booting && len(statuses) < len(r.want) && time.Since(r.firstAssigned) < bootPatience {
		return
	}
	if r.booting || !slices.Equal(statuses, r.reported) {
		r.booting, r.reported = false, statuses
		r.report(statuses)
	}
}

func (r *reconciler) boot(ctx context.Context, spec vm.Spec, phase vm.Phase) error {
	if phase == vm.Running {
		if err := r.driver.Stop(ctx, spec.ID); err != nil {
			return err
		}
	}
	if spec.Stopped {
		return nil
	}
	return r.driver.Start(ctx, spec)
}

// destroyUnwanted reports whether any VM is being destroyed or set aside, other than one that seems stuck.
func (r *reconciler) destroyUnwanted(ctx context.Context, have map[id.VM]vm.Status) (clearing bool) {
	wanted := make(map[id.VM]bool, len(r.want))
	for _, spec := range r.want {
		wanted[spec.ID] = true
	}
	for v := range have {
		if _, busy := r.busy[v]; !wanted[v] && !busy {
			remove := r.driver.Destroy
			if r.strays[v] {
				remove = r.disks.SetAside
			}
			r.begin(ctx, v, 0, true, func(ctx context.Context) error { return remove(ctx, v) })
		}
	}
	for v := range r.failed {
		if _, exists := have[v]; !exists && !wanted[v] {
			delete(r.failed, v)
		}
	}
	for v, w := range r.busy {
		if !wanted[v] && !w.destroying {
			w.cancel()
		}
		clearing = clearing || w.destroying && time.Since(w.began) < clearPatience
	}
	return clearing
}

// begin starts work on a VM, unless the same has only just failed.
func (r *reconciler) begin(ctx context.Context, v id.VM, boot uint32, destroying bool, do func(context.Context) error) {
	if o, ok := r.failed[v]; ok && o.boot == boot && time.Since(o.at) < vmRetry {
		return
	}
	workCtx, cancel := context.WithCancel(ctx)
	r.busy[v] = work{cancel, destroying, time.Now()}
	r.workers.Go(func() {
		defer cancel()
		err := do(workCtx)
		select {
		case r.finished <- outcome{v, boot, err, time.Now()}:
		case <-ctx.Done():
		}
	})
}
