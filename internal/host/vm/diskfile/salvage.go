package diskfile

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// deviceBlock is the least that a host's file system refuses.
const deviceBlock = 4096

// salvage reads an extent block by block.
func (l *layer) salvage(e extent, p []byte, at uint64) error {
	for len(p) > 0 {
		n := min(uint64(len(p)), deviceBlock-e.offset%deviceBlock)
		err := e.read(p[:n])
		if errors.Is(err, unix.EIO) && e.compressed == 0 {
			err = readUncached(e.in.file, p[:n], int64(e.offset))
		}
		if errors.Is(err, unix.EIO) {
			clear(p[:n])
			l.onLost(int64(at), int64(n))
		} else if err != nil {
			return err
		}
		p, at, e.offset = p[n:], at+n, e.offset+n
	}
	return nil
}

// readUncached reads again, within one block, what the kernel's cache has refused. The cache refuses a whole folio,
// which can be megabytes, for one bad block. Its word stands on a file system that has no other way to read.
func readUncached(file *os.File, p []byte, at int64) error {
	direct, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", file.Fd()), os.O_RDONLY|unix.O_DIRECT, 0)
	if errors.Is(err, unix.EINVAL) {
		return unix.EIO
	} else if err != nil {
		return err
	}
	defer direct.Close()
	block, err := unix.Mmap(-1, 0, deviceBlock, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_POPULATE) // It must be aligned, and present, or Btrfs turns to the cache.
	if err != nil {
		return err
	}
	within := at % deviceBlock
	n, err := unix.Pread(int(direct.Fd()), block, at-within)
	switch {
	case errors.Is(err, unix.EINVAL): // The file system's blocks are larger.
		err = unix.EIO
	case err == nil && n < int(within)+len(p):
		err = io.ErrUnexpectedEOF
	}
	copy(p, block[within:])
	return errors.Join(err, unix.Munmap(block))
}
