package qemu

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"

	"github.com/google/renameio/v2"
	"github.com/kdomanski/iso9660"

	"github.com/palisade-cloud/palisade/internal/core/seed"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// maxDisk bounds the size of the disk that an image describes.
const maxDisk = 2 << 40

// imageFormat is what an image's first bytes say. Whatever is not qcow2 is a raw disk.
type imageFormat struct {
	qcow2 bool
	size  uint64 // as the guest sees it
}

// inspectImage refuses an image that names another file. It reads the header
// itself, since qemu-img would parse the whole untrusted file as root.
func inspectImage(path string) (imageFormat, error) {
	h, err := readHeader(path)
	if err != nil {
		return imageFormat{}, fmt.Errorf("the image %w", err)
	}
	switch {
	case string(h.Magic[:]) != qcow2Magic:
		info, err := os.Stat(path)
		if err != nil {
			return imageFormat{}, err
		}
		return imageFormat{size: uint64(info.Size())}, nil
	case h.BackingFileOffset != 0 || h.has(qcow2ExternalData):
		return imageFormat{}, errors.New("the image names another file as its backing or data file: flatten it with qemu-img convert")
	case h.CryptMethod != 0:
		return imageFormat{}, errors.New("the image is encrypted")
	case h.Size > maxDisk:
		return imageFormat{}, fmt.Errorf("the image's disk is over the limit of %d GiB", maxDisk>>30)
	}
	return imageFormat{qcow2: true, size: h.Size}, nil
}

// prepareDisk gives the guest a copy-on-write disk, unless it has one. Both its files survive a power cut before the guest runs.
func (g *guest) prepareDisk(ctx context.Context, image vm.Image) error {
	if image.URL == "" && missing(g.path(baseFile)) && missing(g.driver.images.original(image.SHA256)) {
		return fmt.Errorf("its file %s %w %s: the operator must copy that file to its folder on its host", baseFile, errOtherImage, image.SHA256)
	}
	// Before 0.3.1 a power cut could leave a disk without its base, which is only the image.
	if missing(g.path(baseFile)) || missing(g.path(diskFile)) {
		if err := g.driver.images.link(ctx, image, g.path(baseFile)); err != nil {
			return err
		}
	} else if err := g.driver.images.takeIn(ctx, image.SHA256, g.path(baseFile)); err != nil {
		g.log.Warn("cannot part a guest's base from those of others", "err", err) // its next start tries again
	}
	if missing(g.path(diskFile)) {
		if err := g.createDisk(ctx, image); err != nil {
			return err
		}
	}
	return g.driver.syncDir(g.dir)
}

// base is the file that QEMU reads beneath the guest's disk.
func (g *guest) base() string { return g.driver.images.source(g.path(baseFile)) }

func (g *guest) createDisk(ctx context.Context, image vm.Image) error {
	base, err := inspectImage(g.base())
	if err != nil {
		return err
	}
	disk, err := renameio.NewPendingFile(g.path(diskFile), renameio.WithTempDir(g.dir))
	if err != nil {
		return err
	}
	defer func() { _ = disk.Cleanup() }()
	// The disk names no backing file: QEMU's command line joins the two.
	create := exec.CommandContext(ctx, diskTool, "create", "-q", "-f", "qcow2", "/proc/self/fd/3", strconv.FormatUint(base.size, 10))
	create.ExtraFiles = []*os.File{disk.File}
	if out, err := create.CombinedOutput(); err != nil {
		return fmt.Errorf("creating the disk: %w: %s", err, bytes.TrimSpace(out))
	}
	if err := stampExtension.write(disk.File, image.SHA256); err != nil {
		return fmt.Errorf("creating the disk: %w", err)
	}
	return disk.CloseAtomicallyReplace()
}

// writeSeed writes cloud-init's NoCloud disk, the only way in which a tenant's text reaches its guest.
func writeSeed(path string, spec vm.Spec) error {
	// JSON is YAML, and quotes whatever the text holds.
	metaData, err := json.Marshal(struct {
		ID   string   `json:"instance-id"`
		Name string   `json:"local-hostname,omitempty"`
		Keys []string `json:"public-keys,omitempty"`
	}{spec.ID.String(), spec.Name, spec.SSHKeys})
	if err != nil {
		return err
	}
	iso, err := iso9660.NewWriter()
	if err != nil {
		return err
	}
	defer func() { _ = iso.Cleanup() }()
	var image bytes.Buffer
	if err := errors.Join(
		iso.AddFile(bytes.NewReader(metaData), "meta-data"),
		iso.AddFile(bytes.NewReader(seed.ForGuest(spec.UserData)), "user-data"),
		iso.WriteTo(&image, "cidata"),
	); err != nil {
		return fmt.Errorf("making the NoCloud disk: %w", err)
	}
	// BusyBox finds no label on a disk so small that its probes for other file systems read past the end.
	const padding = 1 << 20
	return errors.Join(os.WriteFile(path, image.Bytes(), 0o600), os.Truncate(path, int64(image.Len())+padding))
}
