// Package driver says what an agent needs of the thing that runs its VMs.
package driver

import (
	"context"
	"errors"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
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
	// Start returns once the VM can send and receive. The VM is not running when it is called.
	// ctx bounds the call, not the VM's life.
	Start(ctx context.Context, spec vm.Spec) error
	// Stop shuts a VM down and keeps its disk. It also clears away what is left of one that crashed or failed.
	Stop(ctx context.Context, vm id.VM) error
	// Destroy ends a VM at once and removes all trace of it.
	Destroy(ctx context.Context, vm id.VM) error
	// Call serves a request that a controller passed on. It may take as long as the probe lasts.
	Call(ctx context.Context, call vm.Call) (vm.Answer, error)
}

// Disks is a Driver whose VMs hold data.
type Disks interface {
	// CutPower is Stop without asking the guest, which loses what it has not yet written.
	CutPower(ctx context.Context, vm id.VM) error
	// Claim makes the host's place for a VM's disk the spec's, in a way that survives a power cut. It names a disk
	// that an earlier release made, or takes back one that is kept, or else reserves a new one. Start claims too.
	Claim(ctx context.Context, spec vm.Spec) error
	// Rescan makes List show the disks that have come since the driver was opened, by a late mount or a copy.
	Rescan() error
	// SetAside takes a VM off the network, stops it and forgets it, but keeps its disk.
	SetAside(ctx context.Context, vm id.VM) error
	// Kept lists the disks that are set aside.
	Kept() ([]vm.Stored, error)
	// Discard deletes a disk that is set aside.
	Discard(vm.Stored) error
	// SaveObeyed leaves later agents the orders that have been carried out. Obeyed returns the last that were saved.
	SaveObeyed([]vm.Discard) error
	Obeyed() ([]vm.Discard, error)
}
