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
	Life    string `json:"life"`
	Boot    uint32 `json:"boot"`
	Stopped bool   `json:"stopped,omitempty"`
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
	if d.life, err = namespace.Identity(); err != nil {
		return nil, err
	}
	for _, folder := range folders {
		v, ok := id.ParseVM(folder.Name())
		if !ok {
			continue
		}
		var s saved
		if settings.Read(d.path(v, savedFile), format, &s) == nil && s.Life == d.life {
			d.vms[v] = s
		} else if err := d.Destroy(context.Background(), v); err != nil { // The agent starts it again, if it should run.
			return nil, err
		}
	}
	return d, nil
}

// Close leaves the VMs running.
func (d *Driver) Close() error { return nil }

func (d *Driver) path(v id.VM, file string) string { return filepath.Join(d.Dir, v.String(), file) }

func (d *Driver) save(v id.VM, s saved) error {
	if err := settings.Write(d.path(v, savedFile), s); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.vms[v] = s
	return nil
}

// List implements driver.Driver.
func (d *Driver) List() []vm.Status {
	d.mu.Lock()
	defer d.mu.Unlock()
	var list []vm.Status
	for _, v := range slices.Sorted(maps.Keys(d.vms)) {
		s := vm.Status{ID: v, Boot: d.vms[v].Boot, Phase: vm.Running}
		if d.vms[v].Stopped {
			s.Phase = vm.Stopped
		} else if _, err := PID(d.Dir, v); errors.Is(err, vm.ErrNotRunning) {
			s.Phase, s.Reason = vm.Crashed, "its first process ended"
		}
		list = append(list, s)
	}
	return list
}

// Start implements driver.Driver.
func (d *Driver) Start(ctx context.Context, spec vm.Spec) error {
	// A crash leaves the port for a moment, or for as long as a program holds the namespace.
	if err := errors.Join(os.MkdirAll(d.path(spec.ID, ""), 0o700), d.end(ctx, spec.ID)); err != nil {
		return err
	}
	err := d.boot(ctx, spec)
	if err == nil {
		err = d.save(spec.ID, saved{Format: format, Life: d.life, Boot: spec.Boot})
	}
	if err != nil {
		return errors.Join(err, d.Destroy(context.WithoutCancel(ctx), spec.ID))
	}
	return nil
}

// Stop implements driver.Driver.
func (d *Driver) Stop(ctx context.Context, v id.VM) error {
	d.mu.Lock()
	s, ok := d.vms[v]
	d.mu.Unlock()
	if !ok {
		return nil
	}
	s.Stopped = true
	// Saved first, so that its end is never taken for a crash.
	return errors.Join(d.save(v, s), d.end(ctx, v))
}

// Destroy implements driver.Driver.
func (d *Driver) Destroy(ctx context.Context, v id.VM) error {
	d.mu.Lock()
	delete(d.vms, v)
	d.mu.Unlock()
	if err := d.end(ctx, v); err != nil {
		return err
	}
	return os.RemoveAll(d.path(v, ""))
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
	if answer, err = callGuest(ctx, pid, call); err != nil {
		return answer, fmt.Errorf("calling %s: %w", call.VM, err)
	}
	return answer, nil
}
