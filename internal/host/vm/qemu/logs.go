package qemu

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// QEMU appends to its logs directly, so that no output is lost, and no guest
// stalls, while the agent restarts.

// trim frees the disk space of all but a log's last vm.MaxConsole bytes. A
// hole keeps every offset, so it cannot race with QEMU's appends.
func trim(f *os.File) error {
	var st unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &st); err != nil || st.Blocks*512 <= 2*vm.MaxConsole || st.Size <= vm.MaxConsole {
		return err
	}
	return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, st.Size-vm.MaxConsole)
}

// readTail returns at most the last n bytes of a log, which need not exist.
func readTail(path string, n int64) ([]byte, error) {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	tail, err := io.ReadAll(io.NewSectionReader(f, max(0, info.Size()-n), n))
	return bytes.TrimLeft(tail, "\x00"), err
}
