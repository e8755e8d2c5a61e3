package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// An operation is something that was asked for a real guest. A VM has one at a time.
type operation struct {
	VM   string
	Kind operationKind
	// One that fails may go on by itself after it is Done, until it has Settled.
	Asked, Done, Settled instant
	Error                string
	Unanswered           bool   // the audit gave up waiting
	Target               string // of a move
	Snapshot             client.SnapshotID
	DiskMiB              int
}

type operationKind string

const (
	liveMove       operationKind = "live move"
	coldMove       operationKind = "cold move"
	takeSnapshot   operationKind = "snapshot"
	deleteSnapshot operationKind = "deletion of a snapshot"
	restore        operationKind = "restore"
	reimport       operationKind = "export and import"
	grow           operationKind = "growth of a disk"
	panicInMove    operationKind = "move of a guest that panics"
	deafMove       operationKind = "move of a guest that ignores its button"
	forgottenMove  operationKind = "move that a restore of the cluster forgets"
)

func (o *operation) restarts() bool {
	return slices.Contains([]operationKind{coldMove, restore, reimport, panicInMove, deafMove, forgottenMove}, o.Kind)
}

func (o *operation) String() string { return fmt.Sprintf("%+v", *o) }

// A keeper does the operations on one guest.
type keeper struct {
	*audit
	api       *client.TenantClient
	rng       *rand.Rand
	vm        client.VMID
	host      string
	diskMiB   int
	snapshots []client.SnapshotID // that are ready
	restored  bool                // the cluster has been
}

// keepBusy ends with a live move that succeeds, so that no run passes in which all fails.
func (k *keeper) keepBusy(ctx, load context.Context, kind operationKind) error {
	for {
		o := &operation{VM: string(k.vm), Kind: kind, Asked: now()}
		if err := k.perform(ctx, o); err != nil {
			o.Error, o.Unanswered = err.Error(), now()-o.Asked >= guestPatience
			log.Printf("%6.1f s  %s: the %s failed: %v", now().Seconds(), o.VM, o.Kind, err)
		}
		switch err := k.conclude(ctx, o); {
		case err != nil:
			return err
		case load.Err() == nil:
			kind = k.draw()
		case kind == liveMove && o.Error == "":
			return nil
		default:
			kind = liveMove
		}
	}
}

func (k *keeper) draw() operationKind {
	kinds := []operationKind{liveMove, liveMove, liveMove, liveMove, liveMove, liveMove, coldMove, takeSnapshot, takeSnapshot, grow,
		pick(k.rng, []operationKind{panicInMove, deafMove})}
	if len(k.snapshots) > 0 {
		kinds = append(kinds, pick(k.rng, []operationKind{restore, restore, reimport}))
	}
	if len(k.snapshots) > 1 {
		kinds = append(kinds, restore, deleteSnapshot, deleteSnapshot)
	}
	return pick(k.rng, kinds)
}

// conclude records an operation that has had its answer, once it has settled.
func (k *keeper) conclude(ctx context.Context, o *operation) error {
	o.Done = now()
	err := k.settle(ctx)
	o.Settled = now()
	k.note(func(r *record) { r.Operations = append(r.Operations, o) })
	if err != nil {
		return fmt.Errorf("after %v: %w", o, err)
	}
	return nil
}

func (k *keeper) edit(ctx context.Context, edit client.Edit) error {
	_, err := k.api.Change(ctx, []client.Edit{edit})
	return err
}

func (k *keeper) perform(ctx context.Context, o *operation) error {
	ctx, cancel := context.WithTimeout(ctx, guestPatience)
	defer cancel()
	switch o.Kind {
	case liveMove, coldMove:
		return k.edit(ctx, k.move(o))
	case panicInMove:
		return k.movePanicking(ctx, k.move(o))
	case deafMove:
		return k.moveDeaf(ctx, k.move(o))
	case takeSnapshot:
		o.Snapshot = client.SnapshotID(fmt.Sprint(k.vm, "-", o.Asked.Milliseconds()))
		_, err := k.api.CreateSnapshot(ctx, client.SnapshotSpec{VM: k.vm, Name: string(o.Snapshot)})
		if err == nil {
			k.snapshots = append(k.snapshots, o.Snapshot)
		}
		return err
	case deleteSnapshot:
		o.Snapshot = pick(k.rng, k.snapshots)
		k.snapshots = without(k.snapshots, o.Snapshot)
		return k.api.DeleteSnapshot(ctx, o.Snapshot)
	case grow:
		k.diskMiB++
		o.DiskMiB = k.diskMiB
		return k.edit(ctx, client.Edit{UpdateVM: &client.UpdateVM{VM: k.vm, VMPatch: client.VMPatch{DiskMiB: o.DiskMiB}}})
	default:
		return k.replaceDisk(ctx, o)
	}
}

// move gives an operation its target.
func (k *keeper) move(o *operation) client.Edit {
	o.Target = pick(k.rng, without(k.record.Hosts, k.host))
	return client.Edit{MoveVM: &client.MoveVM{VM: k.vm, Host: client.HostID(o.Target), Cold: o.Kind == coldMove || o.Kind == deafMove}}
}

// command gives the guest an order, which stands until it is withdrawn.
func (k *keeper) command(o mischief) (withdraw func()) {
	k.note(func(*record) { k.orders[string(k.vm)] = o })
	return func() { k.command("") }
}

// movePanicking returns once the move has ended, and the VM is shown as crashed.
func (k *keeper) movePanicking(ctx context.Context, move client.Edit) error {
	moved := make(chan error)
	go func() { moved <- k.edit(ctx, move) }()
	sleep(ctx, time.Duration(k.rng.Int64N(int64(2*brief))))
	defer k.command(panicNow)()
	err := <-moved
	for sleep(ctx, slack) {
		if vm, err := k.api.VM(ctx, k.vm); err == nil && vm.State == client.VMCrashed {
			break
		}
	}
	return errors.Join(err, ctx.Err())
}

// moveDeaf forces a cold move whose guest has ignored its button for a while.
func (k *keeper) moveDeaf(ctx context.Context, move client.Edit) error {
	withdraw := k.command(deafen)
	err1 := k.settle(ctx)
	withdraw()
	_, err2 := k.api.Change(ctx, []client.Edit{move}, client.NoWait())
	sleep(ctx, time.Duration(k.rng.Int64N(int64(long))))
	move.MoveVM.Force = true
	if err := errors.Join(err1, err2, k.edit(ctx, move)); err != nil {
		return errors.Join(err, k.edit(ctx, client.Edit{StopVM: k.vm, Force: true})) // It must not stay deaf.
	}
	return nil
}

// replaceDisk leaves the VM stopped.
func (k *keeper) replaceDisk(ctx context.Context, o *operation) error {
	if err := k.edit(ctx, client.Edit{StopVM: k.vm}); err != nil {
		return err
	}
	if o.Kind == restore {
		o.Snapshot = pick(k.rng, k.snapshots)
		_, err := k.api.RestoreVM(ctx, k.vm, o.Snapshot)
		return err
	}
	var file bytes.Buffer
	if err := k.api.ExportDisk(ctx, k.vm, &file); err != nil {
		return err
	}
	_, err := k.api.ImportDisk(ctx, k.vm, client.DiskImport{File: &file})
	return err
}

// settle waits until nothing is under way for the VM, and its guest has then read its ledger. It starts a VM that is stopped.
func (k *keeper) settle(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, guestPatience)
	defer cancel()
	var obstacle error
	for idle := forever; sleep(ctx, slack); {
		if err := k.checkIdle(ctx); err != nil {
			obstacle, idle = err, forever
			continue
		}
		obstacle, idle = errors.New("it runs, and has not read its ledger"), min(idle, now())
		var heard bool
		k.note(func(r *record) {
			heard = slices.ContainsFunc(r.Reports, func(got report) bool { return got.Cue > idle && got.VM == string(k.vm) && got.Kind == readLedger })
		})
		if heard {
			return nil
		}
	}
	return fmt.Errorf("%s did not get back to work: %w", k.vm, obstacle)
}

func (k *keeper) checkIdle(ctx context.Context) error {
	moves, err1 := client.All(k.operator.Moves(ctx, ""))
	disks, err2 := client.All(k.operator.Disks(ctx, client.DiskFilter{State: client.DiskStaged}))
	snapshots, err3 := client.All(k.api.Snapshots(ctx, k.vm))
	vm, err4 := k.api.VM(ctx, k.vm)
	if err := errors.Join(err1, err2, err3, err4); err != nil {
		return err
	}
	k.host = vm.HostName
	switch {
	case *untimed && strings.Contains(vm.Reason, "has not obeyed the power button"): // One that boots slowly enough misses both presses.
		return errors.Join(errors.New(vm.Reason), k.edit(ctx, client.Edit{StopVM: k.vm, Force: true}))
	case slices.ContainsFunc(moves, func(m client.Move) bool { return m.VM == vm.ID }):
		return fmt.Errorf("it is being moved: %+v", moves)
	case slices.ContainsFunc(disks, func(d client.Disk) bool { return d.VM == vm.ID }):
		return fmt.Errorf("a disk is staged: %+v", disks)
	case slices.ContainsFunc(snapshots, func(s client.Snapshot) bool { return s.State == client.SnapshotCreating }):
		return fmt.Errorf("a snapshot is being taken: %+v", snapshots)
	case k.restored && vm.State == client.VMFailed:
		return errors.Join(fmt.Errorf("it had failed: %s", vm.Reason), k.takeKeptDisk(ctx, vm))
	case vm.Stopped:
		return errors.Join(fmt.Errorf("it was %s: %s", vm.State, vm.Reason), k.edit(ctx, client.Edit{StartVM: k.vm}))
	case vm.State != client.VMRunning:
		return fmt.Errorf("it is %s on %s: %s", vm.State, vm.HostName, vm.Reason)
	}
	return nil
}
