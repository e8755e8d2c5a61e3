package consensus

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// snapshots is the folder of snapshot files. A file is the machine's bytes followed by their CRC-32C. Its
// format has the version of the log beside it.
type snapshots struct{ dir string }

const snapshotName = "%016x-%016x.snapshot" // index, term

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func snapshotsOf(dataDir string) snapshots { return snapshots{filepath.Join(dataDir, "snapshots")} }

// tidy makes the folder, or deletes what a crash has left in it. The current snapshot must have been seen to open.
func (s snapshots) tidy(current core.Position) error {
	if err := errors.Join(os.MkdirAll(s.dir, 0o700), fsync.Dir(filepath.Dir(s.dir))); err != nil {
		return err
	}
	return s.remove(func(name string) bool { return name != filepath.Base(s.path(current)) })
}

func (s snapshots) path(at core.Position) string {
	return filepath.Join(s.dir, fmt.Sprintf(snapshotName, at.Index, at.Term))
}

// size is zero for a snapshot that is not there.
func (s snapshots) size(at core.Position) int64 {
	info, err := os.Stat(s.path(at))
	if err != nil {
		return 0
	}
	return info.Size()
}

// prune deletes the snapshots before keep.
func (s snapshots) prune(keep core.Position) error {
	return s.remove(func(name string) bool {
		return filepath.Ext(name) == ".snapshot" && name < filepath.Base(s.path(keep))
	})
}

func (s snapshots) remove(unwanted func(name string) bool) error {
	files, err := os.ReadDir(s.dir)
	for _, file := range files {
		if unwanted(file.Name()) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(s.dir, file.Name())))
		}
	}
	return err
}

func (s snapshots) save(at core.Position, encode func(io.Writer) error) error {
	return replaceFile(s.path(at), func(file *os.File) error {
		sum := crc32.New(castagnoli)
		w := bufio.NewWriterSize(io.MultiWriter(&syncingWriter{file: file}, sum), 1<<20)
		if err := errors.Join(encode(w), w.Flush()); err != nil {
			return err
		}
		_, err := file.Write(sum.Sum(nil))
		return err
	})
}

// read checks a snapshot whole, and only then gives its content to use.
func (s snapshots) read(at core.Position, use func(*io.SectionReader) error) error {
	file, err := os.Open(s.path(at))
	if err != nil {
		return corrupt(s.dir, err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	size := max(0, info.Size()-crc32.Size)
	sum, want := crc32.New(castagnoli), make([]byte, crc32.Size)
	if _, err = io.CopyN(sum, file, size); err == nil {
		_, err = io.ReadFull(file, want)
	}
	if err == nil && !bytes.Equal(sum.Sum(nil), want) {
		err = errors.New("wrong checksum")
	}
	if err != nil {
		return corrupt(file.Name(), err)
	}
	return use(io.NewSectionReader(file, 0, size))
}

func (s snapshots) restore(at core.Position, machine Machine) error {
	return s.read(at, func(content *io.SectionReader) error {
		if err := machine.Restore(bufio.NewReaderSize(content, 1<<20)); err != nil {
			return fmt.Errorf("cannot load %s: %w", s.path(at), err)
		}
		return nil
	})
}

// syncingWriter syncs as it goes. One sync of a whole snapshot would hold up the log's on the same disk.
type syncingWriter struct {
	file     *os.File
	unsynced int
}

func (w *syncingWriter) Write(p []byte) (int, error) {
	const step = 1 << 20
	written := 0
	for part := range slices.Chunk(p, step) {
		n, err := w.file.Write(part)
		written += n
		w.unsynced += n
		if err == nil && w.unsynced >= step {
			w.unsynced, err = 0, w.file.Sync()
		}
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// replaceFile writes a file whole and durably, or not at all.
func replaceFile(path string, write func(*os.File) error) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // it only removes the temporary file
	if err := write(file.File); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return fsync.Dir(filepath.Dir(path))
}

var errCorrupt = errors.New("corrupt")

// corrupt describes damage to the data folder, and the way out. An error of the system, such as a full disk, is no damage.
func corrupt(path string, cause error) error {
	if errno, ofSystem := errors.AsType[syscall.Errno](cause); ofSystem && errno != syscall.ENOENT {
		return fmt.Errorf("cannot use %s: %w", path, cause)
	}
	return fmt.Errorf("%s is %w (%w); move the data folder aside and start again to fetch it from the other replicas, or restore a backup if there are none", path, errCorrupt, cause)
}
