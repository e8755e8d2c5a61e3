package transfer

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/images"
)

// A rescue disk moves with its VM's own, since its owner may have saved the only sound copy of something there.
type rescueDescription struct {
	vm.RescueDisk
	Files description
}

func (s *Service) describeRescue(d *store.Disk) *rescueDescription {
	if d.Rescue.ID == 0 || d.Rescue.ID == vm.UnfinishedRescue {
		return nil
	}
	about := &rescueDescription{RescueDisk: d.Rescue}
	base, _ := os.Stat(d.RescuePath(store.BaseFile)) // Its copy fails if it is gone.
	for sum, path := range s.Images.Paths() {
		if cached, err := os.Stat(path); err == nil && os.SameFile(cached, base) {
			about.Files = description{Image: sum, BaseVerified: images.Verified(cached)}
		}
	}
	return about
}

// obtainRescue comes before the disk's own layer, so that a disk which is whole has its rescue disk too.
func (c *copying) obtainRescue(ctx context.Context, from remote, about *rescueDescription) error {
	if about == nil || c.to.Rescue == about.RescueDisk {
		return nil
	}
	from.request.Rescue = true
	if err := c.to.BeginRescue(); err != nil && !errors.Is(err, fs.ErrExist) {
		return storeError{err}
	}
	if err := c.obtainBase(ctx, from, about.Files, c.to.RescuePath(store.BaseFile)); err != nil {
		return err
	}
	layer, err := os.OpenFile(c.to.RescuePath(store.LayerFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return storeError{err}
	}
	defer layer.Close()
	if err := c.pullLayer(ctx, from, layer); err != nil {
		return err
	}
	if err := c.to.CommitRescue(about.ID, int64(about.SizeMiB)<<20, int64(about.BaseMiB)<<20); err != nil {
		return storeError{err}
	}
	c.to.Rescue = about.RescueDisk
	return nil
}
