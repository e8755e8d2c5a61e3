// Package process runs each VM as a child process that sends and receives bare IP packets.
// It needs no root. The VMs end with the agent.
package process

import (
	"context"
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// Config describes a host.
type Config struct {
	// Plug connects a VM to the filter, which gives deliver the packets for it.
	Plug func(spec vm.Spec, deliver func(packet []byte)) Port
	// Command starts a program that calls Main.
	Command []string
}

// Port takes a VM's packets to the filter.
type Port interface {
	Send(packet []byte)
	Close()
}

// Driver implements driver.Driver.
type Driver struct {
	Config
	drops *dropLog

	mu  sync.Mutex
	vms map[id.VM]*entry
}

var _ driver.Driver = (*Driver)(nil)

type entry struct {
	*machine
	spec    vm.Spec
	stopped bool // it was asked to end
}

// Open returns a driver with no VM.
func Open(cfg Config) *Driver {
	return &Driver{Config: cfg, drops: newDropLog(), vms: map[id.VM]*entry{}}
}

// List implements driver.Driver.
func (d *Driver) List() []vm.Status {
	d.mu.Lock()
	defer d.mu.Unlock()
	list := make([]vm.Status, 0, len(d.vms))
	for _, e := range d.vms {
		list = append(list, e.status())
	}
	return list
}

// Find implements driver.Driver.
func (d *Driver) Find(vmID id.VM) (vm.Status, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if e := d.vms[vmID]; e != nil {
		return e.status(), true
	}
	return vm.Status{}, false
}

func (e *entry) status() vm.Status {
	s := vm.Status{ID: e.spec.ID, Boot: e.spec.Boot, Instance: e.spec.Instance(), Size: e.spec.Size()}
	switch {
	case e.running():
		s.Phase = vm.Running
	case e.stopped:
		s.Phase = vm.Stopped
	default:
		s.Phase, s.Reason = vm.Crashed, "its process ended: "+e.cmd.ProcessState.String()
	}
	return s
}

// Start implements driver.Driver.
func (d *Driver) Start(ctx context.Context, spec vm.Spec) error {
	m, err := boot(ctx, d.Config, spec)
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.vms[spec.ID] = &entry{machine: m, spec: spec}
	return nil
}

// Stop implements driver.Driver.
func (d *Driver) Stop(_ context.Context, vmID id.VM) error {
	d.mu.Lock()
	e := d.vms[vmID]
	if e != nil {
		e.stopped = true
	}
	d.mu.Unlock()
	if e != nil {
		e.kill()
	}
	return nil
}

// Destroy implements driver.Driver.
func (d *Driver) Destroy(ctx context.Context, vmID id.VM) error {
	err := d.Stop(ctx, vmID)
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.vms, vmID)
	return err
}

// Call implements driver.Driver.
func (d *Driver) Call(ctx context.Context, call vm.Call) (vm.Answer, error) {
	d.mu.Lock()
	e := d.vms[call.VM]
	d.mu.Unlock()
	if e != nil && call.Console {
		return vm.Answer{Console: e.console.bytes()}, nil
	}
	var answer vm.Answer
	tag := call.Trace
	if call.Probe != nil {
		tag = call.Probe.Tag
	}
	if e != nil && e.running() {
		if err := e.call(ctx, "Guest.Call", call, &answer); err != nil {
			return vm.Answer{}, err
		}
	} else if call.Trace == 0 { // the host can trace what was sent to a VM that is off
		return vm.Answer{}, vm.ErrNotRunning
	}
	answer.Drops = d.drops.of(call.VM, tag)
	return answer, nil
}

// Close ends every VM.
func (d *Driver) Close() error {
	for _, s := range d.List() {
		_ = d.Destroy(context.Background(), s.ID) // cannot fail
	}
	return nil
}
