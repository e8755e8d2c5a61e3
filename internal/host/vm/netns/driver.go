// Package netns runs each VM as a set of Linux namespaces behind the kernel
// filter, in which any of the host's programs can be started. It keeps tenants'
// packets apart, but not their files: it is for trials and tests. VMs outlive the agent.
package netns

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// Config describes a host.
type Config struct {
	// Dir gets a folder for each VM.
	Dir string
	// Command starts a program that calls Main.
	Command []string
	Network driver.Network
}

// Driver implements driver.Driver.
type Driver struct {
	Config
	life string

	mu  sync.Mutex
	vms map[id.VM]saved
}

var _ driver.Driver = (*Driver)(nil)

const format = 1

// saved is what a VM's folder says of it. Whether it runs is told by its lock alone.
type saved struct {
	Format int `json:"format"`
	// Life is the host's when the VM was started. No VM outlasts it.
	Life     string      `json:"life"`
	Boot     uint32      `json:"boot"`
	Instance vm.Instance `json:"disk,omitzero"`
	Size     vm.Size     `json:"size,omitzero"`
	// Stopped says that it was told to stop.
	Stopped bool `json:"stopped,omitempty"`
	// lingers says that a VM which should be gone may still have its process or its port.
	lingers bool
}

// The files in a VM's folder.
const (
	savedFile   = "vm.json"
	lockFile    = "running"
	consoleFile = "console"
)

// Open finds the VMs that an earlier agent left in the calling thread's network namespace.
func Open(cfg Config) (*Driver, error) {
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	folders, err := os.ReadDir(cfg.Dir)
	if err != nil {
		return nil, err
	}
	d := &Driver{Config: cfg, vms: map[id.VM]saved{}}
	d.life, err = namespace.Identity()
	if err != nil {
		return nil, err
	}
	ports, err := cfg.Network.Ports()
	if err != nil {
		return nil, err
	}
	// A VM that has a port and no usable folder is listed, so that the agent ends it or starts it afresh.
	unknown := saved{Format: format, Life: d.life, Stopped: true, lingers: true}
	for _, v := range ports {
		d.vms[v] = unknown
	}
	for _, folder := range folders {
		v, ok := id.ParseVM(folder.Name())
		if !ok {
			continue
		}
		var s saved
		_, err := PID(d.Dir, v)
		lingers := d.vms[v].lingers || !errors.Is(err, vm.ErrNotRunning)
		if settings.Read(d.path(v, savedFile), format, &s) == nil && s.Life == d.life {
			s.lingers = s.Stopped && lingers
			d.vms[v] = s
		} else if lingers || os.RemoveAll(d.path(v, "")) != nil {
			d.vms[v] = unknown
		}
	}
	return d, nil
}

// Close leaves the VMs running.
func (d *Driver) Close() error { return nil }

func (d *Driver) path(v id.VM, file string) string { return filepath.Join(d.Dir, v.String(), file) }

func (d *Driver) find(v id.VM) (saved, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	s, ok := d.vms[v]
	return s, ok
}

func (d *Driver) set(v id.VM, s saved) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.vms[v] = s
}

// List implements driver.Driver.
func (d *Driver) List() []vm.Status {
	d.mu.Lock()
	defer d.mu.Unlock()
	var list []vm.Status
	for _, v := range slices.Sorted(maps.Keys(d.vms)) {
		list = append(list, d.status(v))
	}
	return list
}

// Find implements driver.Driver.
func (d *Driver) Find(v id.VM) (vm.Status, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, found := d.vms[v]; found {
		return d.status(v), true
	}
	return vm.Status{}, false
}

func (d *Driver) status(v id.VM) vm.Status {
	s := vm.Status{ID: v, Boot: d.vms[v].Boot, Phase: vm.Running, Instance: d.vms[v].Instance, Size: d.vms[v].Size}
	if d.vms[v].lingers {
		s.Phase, s.Reason = vm.Failed, "it has yet to end"
	} else if d.vms[v].Stopped {
		s.Phase = vm.Stopped
	} else if _, err := PID(d.Dir, v); errors.Is(err, vm.ErrNotRunning) {
		s.Phase, s.Reason = vm.Crashed, "its first process ended"
	}
	return s
}

// Start implements driver.Driver.
func (d *Driver) Start(ctx context.Context, spec vm.Spec) error {
	// A crash leaves the port for a moment, or for as long as a program holds the namespace.
	if err := errors.Join(os.MkdirAll(d.path(spec.ID, ""), 0o700), d.end(ctx, spec.ID)); err != nil {
		return err
	}
	s := saved{Format: format, Life: d.life, Boot: spec.Boot, Instance: spec.Instance(), Size: spec.Size()}
	err := d.boot(ctx, spec)
	if err == nil {
		err = settings.Write(d.path(spec.ID, savedFile), s)
	}
	if err != nil {
		return errors.Join(err, d.Destroy(context.WithoutCancel(ctx), spec.ID))
	}
	d.set(spec.ID, s)
	return nil
}

// Stop implements driver.Driver.
func (d *Driver) Stop(ctx context.Context, v id.VM) error {
	s, ok := d.find(v)
	if !ok {
		return nil
	}
	// This only keeps the next agent from taking its end for a crash, so a full disk need not keep it running.
	s.Stopped = true
	_ = settings.Write(d.path(v, savedFile), s)
	return d.endListed(ctx, v, s)
}

// Destroy implements driver.Driver.
func (d *Driver) Destroy(ctx context.Context, v id.VM) error {
	s, _ := d.find(v)
	if err := d.endListed(ctx, v, s); err != nil {
		return err
	}
	if err := os.RemoveAll(d.path(v, "")); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.vms, v)
	return nil
}

// endListed lists a VM as stopped only once it has ended, so that the agent tries again if it has not.
func (d *Driver) endListed(ctx context.Context, v id.VM, s saved) error {
	s.Stopped, s.lingers = true, true
	d.set(v, s)
	err := d.end(ctx, v)
	s.lingers = err != nil
	d.set(v, s)
	return err
}

// Call implements driver.Driver. The kernel does not say what it drops, so an answer has no Drops.
func (d *Driver) Call(ctx context.Context, call vm.Call) (answer vm.Answer, err error) {
	if call.Console {
		text, err := os.ReadFile(d.path(call.VM, consoleFile))
		if errors.Is(err, fs.ErrNotExist) {
			err = vm.ErrNotRunning
		}
		return vm.Answer{Console: text[max(0, len(text)-vm.MaxConsole):]}, err
	}
	pid, err := PID(d.Dir, call.VM)
	if errors.Is(err, vm.ErrNotRunning) && call.Trace != 0 {
		return answer, nil // A VM that is off has received nothing.
	} else if err != nil {
		return answer, err
	}
	answer, err = callGuest(ctx, pid, call)
	if err != nil {
		return answer, fmt.Errorf("calling %s: %w", call.VM, err)
	}
	return answer, nil
}
