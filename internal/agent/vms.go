package agent

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/id"
	"github.com/palisade-cloud/palisade/internal/vm"
)

const (
	vmPoll  = time.Second
	vmRetry = 5 * time.Second
)

// keeper makes the driver's VMs match the host's assignment. It touches none before it has been given one.
type keeper struct {
	driver vm.Driver
	report func([]vm.Status)
	log    *slog.Logger

	assigned chan []vm.Spec // holds only the newest
	finished chan outcome
	workers  sync.WaitGroup

	want     []vm.Spec
	busy     map[id.VM]work
	failed   map[id.VM]outcome
	reported []vm.Status
}

type work struct {
	cancel     context.CancelFunc
	destroying bool
}

type outcome struct {
	vm   id.VM
	boot uint32
	err  error
	at   time.Time
}

func newKeeper(driver vm.Driver, report func([]vm.Status), log *slog.Logger) *keeper {
	return &keeper{
		driver: driver, report: report, log: log,
		assigned: make(chan []vm.Spec, 1), finished: make(chan outcome),
		busy: map[id.VM]work{}, failed: map[id.VM]outcome{},
	}
}

// assign never blocks. One goroutine calls it at a time.
func (k *keeper) assign(specs []vm.Spec) {
	select {
	case <-k.assigned:
	default:
	}
	k.assigned <- specs
}

func (k *keeper) run(ctx context.Context) {
	defer k.workers.Wait()
	select {
	case k.want = <-k.assigned:
	case <-ctx.Done():
		return
	}
	poll := time.NewTicker(vmPoll)
	defer poll.Stop()
	for {
		k.reconcile(ctx)
		select {
		case k.want = <-k.assigned:
		case o := <-k.finished:
			k.finish(o)
		case <-poll.C:
		case <-ctx.Done():
			return
		}
	}
}

func (k *keeper) finish(o outcome) {
	delete(k.busy, o.vm)
	delete(k.failed, o.vm)
	if o.err != nil {
		k.log.Error("cannot bring a VM to its state", "vm", o.vm, "err", o.err)
		k.failed[o.vm] = o
	}
}

func (k *keeper) reconcile(ctx context.Context) {
	have := map[id.VM]vm.Status{}
	for _, s := range k.driver.List() {
		have[s.ID] = s
	}
	// A new VM may have an old one's address or memory, so it waits until that one is gone.
	clearing := k.destroyUnwanted(ctx, have)
	statuses := make([]vm.Status, 0, len(k.want))
	for _, spec := range k.want {
		s := have[spec.ID]
		_, busy := k.busy[spec.ID]
		switch {
		case busy:
		case spec.Stopped && s.Phase != vm.Running:
			statuses = append(statuses, vm.Status{ID: spec.ID, Boot: spec.Boot, Phase: vm.Stopped})
			continue
		case !spec.Stopped && s.Boot == spec.Boot && (s.Phase == vm.Running || s.Phase == vm.Crashed):
			statuses = append(statuses, s)
			continue
		case !clearing:
			k.begin(ctx, spec.ID, spec.Boot, false, func(ctx context.Context) error { return k.boot(ctx, spec, s.Phase) })
		}
		if o, ok := k.failed[spec.ID]; ok && o.boot == spec.Boot {
			statuses = append(statuses, vm.Status{ID: spec.ID, Boot: spec.Boot, Phase: vm.Failed, Reason: o.err.Error()})
		}
	}
	if !slices.Equal(statuses, k.reported) {
		k.reported = statuses
		k.report(statuses)
	}
}

func (k *keeper) boot(ctx context.Context, spec vm.Spec, phase vm.Phase) error {
	if phase == vm.Running {
		if err := k.driver.Stop(ctx, spec.ID); err != nil {
			return err
		}
	}
	if spec.Stopped {
		return nil
	}
	return k.driver.Start(ctx, spec)
}

// destroyUnwanted reports whether any VM is being destroyed.
func (k *keeper) destroyUnwanted(ctx context.Context, have map[id.VM]vm.Status) (clearing bool) {
	wanted := make(map[id.VM]bool, len(k.want))
	for _, spec := range k.want {
		wanted[spec.ID] = true
	}
	for v := range have {
		if _, busy := k.busy[v]; !wanted[v] && !busy {
			k.begin(ctx, v, 0, true, func(ctx context.Context) error { return k.driver.Destroy(ctx, v) })
		}
	}
	for v := range k.failed {
		if _, exists := have[v]; !exists && !wanted[v] {
			delete(k.failed, v)
		}
	}
	for v, w := range k.busy {
		if !wanted[v] && !w.destroying {
			w.cancel()
		}
		clearing = clearing || w.destroying
	}
	return clearing
}

// begin starts work on a VM, unless the same has only just failed.
func (k *keeper) begin(ctx context.Context, v id.VM, boot uint32, destroying bool, do func(context.Context) error) {
	if o, ok := k.failed[v]; ok && o.boot == boot && time.Since(o.at) < vmRetry {
		return
	}
	workCtx, cancel := context.WithCancel(ctx)
	k.busy[v] = work{cancel, destroying}
	k.workers.Go(func() {
		defer cancel()
		err := do(workCtx)
		select {
		case k.finished <- outcome{v, boot, err, time.Now()}:
		case <-ctx.Done():
		}
	})
}
