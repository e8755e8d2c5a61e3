package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"

	"github.com/palisade-cloud/palisade/client"
)

// An operation is something that was asked for a real guest. A VM has one at a time.
type operation struct {
	VM   string
	Kind operationKind
	// One that fails may go on by itself after it is Done, until it has Settled.
	Asked, Done, Settled instant
	Error                string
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
)

func (o *operation) restarts() bool {
	return o.Kind == coldMove || o.Kind == restore || o.Kind == reimport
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
}

func (k *keeper) keepBusy(ctx, load context.Context) error {
	for load.Err() == nil {
		kinds := []operationKind{liveMove, liveMove, liveMove, liveMove, liveMove, liveMove, coldMove, takeSnapshot, takeSnapshot, grow}
		if len(k.snapshots) > 0 {
			kinds = append(kinds, pick(k.rng, []operationKind{restore, restore, reimport}))
		}
		if len(k.snapshots) > 1 {
			kinds = append(kinds, restore, deleteSnapshot, deleteSnapshot)
		}
		o := &operation{VM: string(k.vm), Kind: pick(k.rng, kinds), Asked: now()}
		if err := k.perform(ctx, o); err != nil {
			o.Error = err.Error()
			log.Printf("%6.1f s  the %s of %s failed: %v", now().Seconds(), o.Kind, o.VM, err)
		}
		o.Done = now()
		err := k.settle(ctx)
		o.Settled = now()
		k.note(func(r *record) { r.Operations = append(r.Operations, o) })
		if err != nil {
			return fmt.Errorf("after %v: %w", o, err)
		}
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
		o.Target = pick(k.rng, without(k.record.Hosts, k.host))
		return k.edit(ctx, client.Edit{MoveVM: &client.MoveVM{VM: k.vm, Host: client.HostID(o.Target), Cold: o.Kind == coldMove}})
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
			heard = slices.ContainsFunc(r.Reports, func(got report) bool { return got.At > idle && got.VM == string(k.vm) && got.Kind == readLedger })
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
	case slices.ContainsFunc(moves, func(m client.Move) bool { return m.VM == vm.ID }):
		return fmt.Errorf("it is being moved: %+v", moves)
	case slices.ContainsFunc(disks, func(d client.Disk) bool { return d.VM == vm.ID }):
		return fmt.Errorf("a disk is staged: %+v", disks)
	case slices.ContainsFunc(snapshots, func(s client.Snapshot) bool { return s.State == client.SnapshotCreating }):
		return fmt.Errorf("a snapshot is being taken: %+v", snapshots)
	case vm.Stopped:
		return errors.Join(fmt.Errorf("it was %s: %s", vm.State, vm.Reason), k.edit(ctx, client.Edit{StartVM: k.vm}))
	case vm.State != client.VMRunning:
		return fmt.Errorf("it is %s on %s: %s", vm.State, vm.HostName, vm.Reason)
	}
	return nil
}
