package qemu

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (d *Driver) obeyedFile() string { return filepath.Join(d.cfg.Dir, "obeyed.json") }

// SaveObeyed implements driver.Disks. With no orders it leaves no file.
func (d *Driver) SaveObeyed(orders []vm.Discard) error {
	if len(orders) == 0 {
		return os.RemoveAll(d.obeyedFile())
	}
	data, err := json.Marshal(orders)
	if err != nil {
		return err
	}
	return errors.Join(renameio.WriteFile(d.obeyedFile(), data, 0o600, renameio.WithTempDir(d.cfg.Dir)), d.syncDir(d.cfg.Dir))
}

// Obeyed implements driver.Disks.
func (d *Driver) Obeyed() (orders []vm.Discard, err error) {
	data, err := os.ReadFile(d.obeyedFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	err = json.Unmarshal(data, &orders)
	return orders, err
}
