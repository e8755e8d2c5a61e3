package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// An operator may copy a guest's folder back in place, in any order of files, and the copy may break off.

var (
	errBeingCopied = errors.New("its folder on its host is still being written by another program")
	errOtherImage  = errors.New("is not the image that its disk was made on, which has the checksum")
	errOthersLink  = errors.New("is the host's link for another disk, so what was copied into it is not used")
)

// closePatience is how long a QEMU that has dropped its lock may take to close its other files.
const closePatience = time.Second

// checkAtRest refuses a folder whose copy is under way.
func (g *guest) checkAtRest(ctx context.Context) error {
	for start := time.Now(); !g.alive() && g.beingWritten(); {
		if time.Since(start) > closePatience {
			return errBeingCopied
		}
		if err := pause.For(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// wholeDisk prepares a disk, and refuses one that lacks the end of either of its files. It goes by them alone, so it holds whatever became of the folder.
func (g *guest) wholeDisk(ctx context.Context, image vm.Image) error {
	// Half a disk gets no link to a spare, through which the next copy's base would be written unseen.
	if err := checkQcow2(g.path(diskFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("its file %s %w: the operator must put the whole file back on its host", diskFile, err)
	}
	stamp, note := image.SHA256, ""
	if !missing(g.path(diskFile)) {
		if stamp = stampExtension.of(g.path(diskFile)); stamp == "" {
			note = noteExtension.of(g.path(diskFile))
		}
	}
	if sum := cmp.Or(stamp, note, image.SHA256); sum != image.SHA256 { // an operator has given it another VM's disk
		image = vm.Image{SHA256: sum}
	}
	if err := g.checkLink(stamp, note); err != nil {
		return err
	}
	if err := g.driver.images.checkSource(g.path(baseFile)); err != nil {
		return err
	}
	if err := g.prepareDisk(ctx, image); err != nil {
		return err
	}
	if err := g.checkBase(ctx, image, stamp); err != nil {
		return fmt.Errorf("its file %s %w: the operator must put the whole file back on its host, or remove it if it is the VM's own image", baseFile, err)
	}
	return nil
}

// checkLink lets no disk boot on a link to the cache that was made for another. A stamp says which image is right,
// so that link is removed, and what is copied there next is a file of its own. With no stamp, only the operator knows.
func (g *guest) checkLink(stamp, note string) error {
	switch linked, spare := g.driver.images.linkedTo(g.path(baseFile)); {
	case stamp != "" && linked != "" && linked != stamp:
		return os.Remove(g.path(baseFile))
	case stamp == "" && spare && note != linked:
		return fmt.Errorf("its file %s %w: the operator must put the disk's own there on its host, with cp --remove-destination", baseFile, errOthersLink)
	}
	return nil
}

// checkBase takes the image that the disk is stamped with. With no stamp it takes any that is whole,
// since an operator may give a VM both files of another's disk.
func (g *guest) checkBase(ctx context.Context, image vm.Image, want string) error {
	path := g.base()
	if want != "" {
		if sameFile(path, g.driver.images.original(want)) {
			return nil
		}
		sum, err := checksum(ctx, path)
		if err == nil && sum != want {
			err = fmt.Errorf("%w %s", errOtherImage, want)
		}
		return err
	}
	disk, err := readHeader(g.path(diskFile))
	if err != nil {
		return err
	}
	switch base, inspectErr := inspectImage(path); {
	case errors.Is(inspectErr, errCutShort):
		err = errCutShort
	case inspectErr != nil: // launch says why
	case base.qcow2:
		err = checkQcow2(path)
	case base.size+sectorBytes <= disk.Size: // the disk was made of its size, rounded up
		err = errCutShort
	}
	if err != nil {
		if sum, _ := checksum(ctx, path); sum == image.SHA256 {
			return nil // it was published so, or the disk has been enlarged
		}
	}
	return err
}

// beingWritten reports whether any process has a file of the folder open for writing. The kernel refuses a read lease on such a file.
// A spare is every folder's, and no guest reads it.
func (g *guest) beingWritten() bool {
	entries, _ := os.ReadDir(g.dir)
	return slices.ContainsFunc(entries, func(e os.DirEntry) bool {
		if !e.Type().IsRegular() || e.Name() == baseFile && g.base() != g.path(baseFile) {
			return false
		}
		f, err := os.Open(g.path(e.Name()))
		if err != nil {
			return false
		}
		defer f.Close()
		_, err = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
		_, _ = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // or a child forked meanwhile would hold it
		return errors.Is(err, unix.EAGAIN)
	})
}
