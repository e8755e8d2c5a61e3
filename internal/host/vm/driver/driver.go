// Package driver says what an agent needs of the thing that runs its VMs.
package driver

import (
	"context"
	"errors"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

var (
	// ErrIgnored is the answer to a Stop that the guest did not obey in time. It still runs.
	ErrIgnored = errors.New("the guest has not obeyed its power button")
	// ErrHostShutdown is the answer to a Start while the host shuts down.
	ErrHostShutdown = errors.New("its host is shutting down, and will start it again when it is back")
)

// Driver runs VMs behind the host's filter. Calls may be slow, and run at the same time for different VMs.
type Driver interface {
	// List reports every VM that the driver has, those that an earlier agent left included.
	// One is Stopped only if its process and its port are gone.
	// The agent calls it about once a second, so it must be cheap.
	List() []vm.Status
	// Find is List for one VM.
	Find(id.VM) (vm.Status, bool)
	// Start returns once the VM can send and receive. The VM is not running when it is called.
	// ctx bounds the call, not the VM's life.
	Start(ctx context.Context, spec vm.Spec) error
	// Stop shuts a VM down and keeps its disk. It also clears away what is left of one that crashed or failed.
	Stop(ctx context.Context, vm id.VM) error
	// Destroy ends a VM at once and forgets it. Only Disks.Delete removes a disk.
	Destroy(ctx context.Context, vm id.VM) error
	// Call serves a request that a controller passed on. It may take as long as the probe lasts.
	Call(ctx context.Context, call vm.Call) (vm.Answer, error)
}

// Limiter is a Driver that holds VMs to their bandwidth.
type Limiter interface {
	// Limit gives the VMs that are plugged in the bandwidth of their specs. It is given each that has changed, and all about once a second.
	Limit([]vm.Spec)
}

// Disks is a Driver whose VMs hold data. Its methods are the tasks of package reconcile, which says what each does.
type Disks interface {
	// CutPower is Stop without asking the guest, which loses what it has not yet written.
	CutPower(ctx context.Context, vm id.VM) error
	SetAside(ctx context.Context, vm id.VM, disk id.Disk) error

	// Survey says what is in the store's place now. It is called about once a second.
	Survey(want *vm.Assignment) *vm.Inventory
	Adopt(ctx context.Context, want *vm.Assignment) error
	Raise(ctx context.Context) error
	// Note takes vm.StoreSpec's AllNotes too.
	Note(switches []vm.Note, all bool) error

	Reserve(ctx context.Context, disk vm.DiskSpec, image vm.Image) error
	Make(ctx context.Context, disk vm.DiskSpec, image vm.Image) error
	Fill(ctx context.Context, disk vm.DiskSpec) error
	Attach(disk vm.DiskSpec) error
	Grow(ctx context.Context, spec vm.Spec) error
	Delete(disk id.Disk) error
	Accept(disk vm.DiskSpec) error
	MakeRescue(ctx context.Context, spec vm.Spec) error
	DropRescue(of id.Disk) error

	HandOver(ctx context.Context, disk vm.DiskSpec) error
	Keep(disk, from id.Disk) error
	Receive(ctx context.Context, disk vm.DiskSpec) error
	Resume(ctx context.Context, vm id.VM) error

	// SignBy comes before any other call. A host has no key to a bucket, so controllers sign each of its requests.
	SignBy(signing.Signer)
	Capture(ctx context.Context, to vm.Repository, order vm.SnapshotOrder) (vm.Stored, error)
	Sweep(ctx context.Context, work *vm.SnapshotWork, order vm.SnapshotOrder) error
	// Restore is Make, or Fill, for a disk that has a Snapshot.
	Restore(ctx context.Context, from vm.Repository, disk vm.DiskSpec) error
}
