package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/store"
)

// TryStart has this machine's QEMU make a guest as the agent would, with blank disks in a temporary folder within parent, and ends it before it runs.
// It tries nothing on a machine that has no QEMU. It needs root.
func TryStart(ctx context.Context, parent string) error {
	if findTools() == nil {
		return tryStart(ctx, parent, "")
	}
	return nil
}

func tryStart(ctx context.Context, parent, emulator string) error {
	dir, err := os.MkdirTemp(parent, "try-qemu-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	d := &Driver{cfg: Config{Log: slog.New(slog.DiscardHandler), emulator: emulator}, run: runFolder(dir)}
	if d.accel, err = kvm(); err != nil {
		d.accel = emulation
	}
	// A rescue's command line has all that another guest's has.
	spec := vm.Spec{ID: 1, CPUs: 1, MemoryMB: 16, Rescue: &vm.Rescue{AttachAtBoot: true}}
	disk := &store.Disk{Dir: filepath.Join(dir, "disk")}
	g := d.guestIn(disk.Dir, spec.ID)
	g.note(func(r *record) { r.UID = firstUID + uidCount }) // No guest has this user.
	err = cmp.Or(store.MakeLayersDir(disk.Dir), disk.BeginRescue(), writeSeed(g.path(seedFile), spec))
	for _, path := range []string{disk.Path(store.BaseFile), disk.Path(store.LayerFile), disk.RescuePath(store.BaseFile), disk.RescuePath(store.LayerFile)} {
		err = cmp.Or(err, createLayer(ctx, path, 1<<20))
	}
	if err != nil {
		return err
	}
	pid, err := g.launch(spec, disk, model{machine: newestMachine, cpu: fullestCPU, accel: d.accel, layer: store.LayerFile}, func(fd int) (*os.File, error) {
		if fd == tapFD {
			return isolatedTap()
		}
		return g.afresh(spec)(fd)
	})
	if err != nil {
		return err
	}
	g.note(func(r *record) { r.PID = pid })
	if _, err = g.monitor(ctx, startTimeout, "query-status"); err != nil {
		err = fmt.Errorf("QEMU did not start: %s", g.lastError(err))
	}
	return errors.Join(err, g.kill(context.WithoutCancel(ctx)))
}

// isolatedTap is alone in a network namespace, which ends with it.
func isolatedTap() (tap *os.File, _ error) {
	net, err := namespace.New()
	if err != nil {
		return nil, err
	}
	defer net.Close()
	err = net.Do(func() (err error) {
		tap, err = addTap("tap")
		return err
	})
	return tap, err
}
