package qemu

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/diskfs/go-diskfs/backend/file"
	"github.com/diskfs/go-diskfs/filesystem/iso9660"

	"github.com/palisade-cloud/palisade/internal/core/seed"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// writeSeed writes cloud-init's NoCloud disk, the only way in which a tenant's text reaches its guest.
// Its files are gathered beside it, so that the text never leaves the guest's folder.
func writeSeed(path string, spec vm.Spec) error {
	instance, keys, userData := seedOf(spec)
	// JSON is YAML, and quotes whatever the text holds.
	metaData, err := json.Marshal(struct {
		ID   string   `json:"instance-id"`
		Name string   `json:"local-hostname,omitempty"`
		Keys []string `json:"public-keys,omitempty"`
	}{instance, spec.Name, keys})
	if err != nil {
		return err
	}
	files := path + ".d"
	defer os.RemoveAll(files)
	err = errors.Join(
		os.RemoveAll(files), os.Mkdir(files, 0o700),
		os.WriteFile(filepath.Join(files, "meta-data"), metaData, 0o600),
		os.WriteFile(filepath.Join(files, "user-data"), seed.ForGuest(userData), 0o600),
	)
	if err == nil {
		err = writeISO(path, files)
	}
	if err != nil {
		return fmt.Errorf("making the NoCloud disk: %w", err)
	}
	return nil
}

// writeISO keeps the files' names in both Rock Ridge and Joliet, since Unix guests read the one and Windows the other.
func writeISO(path, dir string) error {
	out, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer out.Close()
	iso, err := iso9660.Create(file.New(out, false), 0, 0, 0, dir)
	if err != nil {
		return err
	}
	if err := iso.Finalize(iso9660.FinalizeOptions{RockRidge: true, Joliet: true, VolumeIdentifier: "cidata"}); err != nil {
		return err
	}
	// BusyBox finds no label on a disk so small that its probes for other file systems read past the end. No seed is as large as this.
	const size = 2 << 20
	return out.Truncate(size)
}
