package qemu

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// openDisk checks that the guest's place holds its own disk, whole, and raises its generation for the boot.
func (g *guest) openDisk(ctx context.Context, spec vm.Spec) (*store.Disk, error) {
	disk, err := g.driver.store.Attached(g.id)
	switch {
	case err != nil:
		return nil, err
	case disk.Disk != spec.Disk || disk.Blank:
		return nil, store.ErrAbsent
	case g.alive():
		return nil, errors.New("another QEMU has the guest's disk")
	}
	if _, err := diskfile.Check(disk.Path(store.LayerFile)); err != nil {
		return nil, fmt.Errorf("its disk is damaged: %w", err)
	}
	if err := g.mendBase(ctx, disk, spec); err != nil {
		return nil, err
	}
	return g.driver.store.Boot(disk.Disk)
}

// mendBase links a disk to its image again if that file is cut short, or if the link is gone, as a power cut could leave it before release 0.3.1.
func (g *guest) mendBase(ctx context.Context, disk *store.Disk, spec vm.Spec) error {
	if disk.Standalone() || disk.Image() == "" {
		return nil
	}
	if _, err := diskfile.Check(disk.Path(store.BaseFile)); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, diskfile.ErrCutShort) {
		return nil // formatOfBase judges any other fault.
	}
	image := vm.Image{SHA256: disk.Image()}
	if spec.Image != nil && spec.Image.SHA256 == image.SHA256 {
		image = *spec.Image
	}
	if _, err := g.driver.images.Link(ctx, image, disk.Path(store.BaseFile)); err != nil {
		return fmt.Errorf("its disk lies on the image with the checksum %s: %w", image.SHA256, err)
	}
	return fsync.Dir(disk.Dir)
}

// holdDisk notes that the guest's QEMU has its disk, unless that is noted already.
func (g *guest) holdDisk() {
	if err := g.driver.store.JoinRun(g.id); err != nil {
		g.log.Warn("cannot note that a guest runs on its disk", "err", err)
	}
}

// storeDeparture gives up the disk that the guest writes to.
func (g *guest) storeDeparture(order vm.Departure) error {
	disk, err := g.driver.store.Attached(g.id)
	if err != nil {
		return err
	}
	return g.driver.store.Decide(disk, order.Verdict())
}

// releaseDisk follows the guest's end.
func (g *guest) releaseDisk() {
	if err := g.driver.store.EndRun(g.id); err != nil && !errors.Is(err, store.ErrAbsent) {
		g.log.Warn("cannot raise the generation of a guest's disk", "err", err)
	}
}

// baseFormat is how QEMU reads the file beneath a layer.
type baseFormat uint8

const (
	noBase baseFormat = iota
	qcow2Base
	rawBase // only releases before 0.4.0 kept an image so
)

func formatOfBase(disk *store.Disk) (baseFormat, error) {
	if disk.Standalone() {
		return noBase, nil
	}
	_, err := diskfile.Check(disk.Path(store.BaseFile))
	switch {
	case errors.Is(err, diskfile.ErrNotQcow2):
		return rawBase, nil
	case err != nil:
		return 0, fmt.Errorf("the image beneath its disk is damaged: %w", err)
	}
	return qcow2Base, nil
}
