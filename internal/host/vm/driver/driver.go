// Package driver says what an agent needs of the thing that runs its VMs.
package driver

import (
	"context"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Driver runs VMs behind the host's filter. Calls may be slow, and run at the same time for different VMs.
type Driver interface {
	// List reports every VM that the driver has, those that an earlier agent left included.
	// The agent calls it about once a second, so it must be cheap.
	List() []vm.Status
	// Start returns once the VM can send and receive. The VM is not running when it is called.
	// ctx bounds the call, not the VM's life.
	Start(ctx context.Context, spec vm.Spec) error
	// Stop shuts a VM down and keeps its disk. It does nothing to one that is not running.
	Stop(ctx context.Context, vm id.VM) error
	// Destroy ends a VM at once and removes all trace of it.
	Destroy(ctx context.Context, vm id.VM) error
	// Call serves a request that a controller passed on. It may take as long as the probe lasts.
	Call(ctx context.Context, call vm.Call) (vm.Answer, error)
}
