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

// keeper makes the driver's VMs match the host's assignment. It touches none before it has been given one.
type keeper struct {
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

func newKeeper(driver driver.Driver, dir string, report func([]vm.Status), log *slog.Logger) *keeper {
	disks, _ := driver.(DiskDriver)
	return &keeper{
		driver: driver, disks: disks, dir: dir, report: report, log: log,
		assigned: make(chan assignment, 1), finished: make(chan outcome),
		busy: map[id.VM]work{}, failed: map[id.VM]outcome{}, strays: map[id.VM]bool{},
	}
}

// assign never blocks. One goroutine calls it at a time.
func (k *keeper) assign(epoch id.Epoch, specs []vm.Spec) {
	select {
	case <-k.assigned:
	default:
	}
	k.assigned <- assignment{epoch, specs}
}

func (k *keeper) run(ctx context.Context) {
	defer k.workers.Wait()
	select {
	case a := <-k.assigned:
		k.accept(a)
	case <-ctx.Done():
		return
	}
	k.firstAssigned = time.Now()
	poll := time.NewTicker(vmPoll)
	defer poll.Stop()
	for {
		k.reconcile(ctx)
		select {
		case a := <-k.assigned:
			k.accept(a)
		case o := <-k.finished:
			k.finish(o)
			k.finishRest()
		case <-poll.C:
		case <-ctx.Done():
			return
		}
	}
}

func (k *keeper) accept(a assignment) {
	if k.disks != nil && a.epoch != k.epoch {
		saved, _ := os.ReadFile(filepath.Join(k.dir, epochName))
		if k.recorded = string(saved) == epochText(a.epoch); !k.recorded {
			for _, s := range k.driver.List() {
				k.strays[s.ID] = true
			}
			for v := range k.busy {
				k.strays[v] = true
			}
		}
	}
	k.epoch, k.want = a.epoch, a.specs
	for _, spec := range k.want {
		delete(k.strays, spec.ID)
	}
}

func epochText(e id.Epoch) string { return fmt.Sprintf("format 1 epoch %x\n", uint64(e)) }

// recordEpoch waits for the last stray to be set aside, so that an agent that is restarted before then finds the rest again.
func (k *keeper) recordEpoch(have map[id.VM]vm.Status) {
	for v := range k.strays {
		_, exists := have[v]
		if _, busy := k.busy[v]; !exists && !busy {
			delete(k.strays, v)
		}
	}
	if k.disks == nil || k.recorded || len(k.strays) > 0 {
		return
	}
	err := renameio.WriteFile(filepath.Join(k.dir, epochName), []byte(epochText(k.epoch)), 0o600, renameio.WithTempDir(k.dir))
	if k.recorded = err == nil; err != nil {
		k.log.Warn("cannot record the VMs' epoch", "err", err)
	}
}

func (k *keeper) adopt() {
	if k.adopter == nil {
		return
	}
	if err := k.adopter.Adopt(k.want); err != nil {
		k.log.Error("cannot take over a VM's port", "err", err)
	} else {
		k.adopter = nil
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

// finishRest takes the outcomes that are ready, so that many VMs that start together cost few passes over them all.
func (k *keeper) finishRest() {
	for {
		select {
		case o := <-k.finished:
			k.finish(o)
		default:
			return
		}
	}
}

func (k *keeper) reconcile(ctx context.Context) {
	have := make(map[id.VM]vm.Status, len(k.want))
	for _, s := range k.driver.List() {
		have[s.ID] = s
	}
	k.recordEpoch(have)
	k.adopt()
	// A new VM may need an old one's memory, so it gives that one time to go. It can have
	// the address at once: the filter has already cut the old one off.
	clearing, waiting := k.destroyUnwanted(ctx, have), map[id.VM]time.Time{}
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
		default:
			if since := cmp.Or(k.waiting[spec.ID], time.Now()); clearing && time.Since(since) < clearPatience {
				waiting[spec.ID] = since
				break
			}
			k.begin(ctx, spec.ID, spec.Boot, false, func(ctx context.Context) error { return k.boot(ctx, spec, s.Phase) })
		}
		if o, ok := k.failed[spec.ID]; ok && o.boot == spec.Boot {
			statuses = append(statuses, vm.Status{ID: spec.ID, Boot: spec.Boot, Phase: vm.Failed, Reason: o.err.Error()})
		}
	}
	k.waiting = waiting
	if k.booting && len(statuses) < len(k.want) && time.Since(k.firstAssigned) < bootPatience {
		return
	}
	if k.booting || !slices.Equal(statuses, k.reported) {
		k.booting, k.reported = false, statuses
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

// destroyUnwanted reports whether any VM is being destroyed or set aside, other than one that seems stuck.
func (k *keeper) destroyUnwanted(ctx context.Context, have map[id.VM]vm.Status) (clearing bool) {
	wanted := make(map[id.VM]bool, len(k.want))
	for _, spec := range k.want {
		wanted[spec.ID] = true
	}
	for v := range have {
		if _, busy := k.busy[v]; !wanted[v] && !busy {
			remove := k.driver.Destroy
			if k.strays[v] {
				remove = k.disks.SetAside
			}
			k.begin(ctx, v, 0, true, func(ctx context.Context) error { return remove(ctx, v) })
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
		clearing = clearing || w.destroying && time.Since(w.began) < clearPatience
	}
	return clearing
}

// begin starts work on a VM, unless the same has only just failed.
func (k *keeper) begin(ctx context.Context, v id.VM, boot uint32, destroying bool, do func(context.Context) error) {
	if o, ok := k.failed[v]; ok && o.boot == boot && time.Since(o.at) < vmRetry {
		return
	}
	workCtx, cancel := context.WithCancel(ctx)
	k.busy[v] = work{cancel, destroying, time.Now()}
	k.workers.Go(func() {
		defer cancel()
		err := do(workCtx)
		select {
		case k.finished <- outcome{v, boot, err, time.Now()}:
		case <-ctx.Done():
		}
	})
}
