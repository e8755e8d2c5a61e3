package diskfile

import (
	"archive/tar"
	"archive/zip"
	"bufio"
	"bytes"
	"compress/bzip2"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/mikelolasagasti/xz"
)

const (
	// maxWindow is the most that a decompressor may keep. It is twice what xz -9 needs, and what zstd --long does.
	maxWindow = 128 << 20
	// maxWrappers allows for a compressed disk in a compressed archive, and ends a file that unpacks to itself.
	maxWrappers = 4
	maxMembers  = 1000
	blockBytes  = 64 << 10
)

var compressors = []struct {
	signature
	name string
	open func(io.Reader) (io.Reader, error)
}{
	{signature{0, "\x1f\x8b\x08"}, "gzip", func(r io.Reader) (io.Reader, error) { return gzip.NewReader(r) }},
	{signature{0, "\xfd7zXZ\x00"}, "xz", func(r io.Reader) (io.Reader, error) { return xz.NewReader(r, maxWindow) }},
	{signature{0, "BZh"}, "bzip2", func(r io.Reader) (io.Reader, error) { return bzip2.NewReader(r), nil }},
	{signature{0, "\x28\xb5\x2f\xfd"}, "zstd", openZstd},
	{signature{0, "\x50\x2a\x4d\x18"}, "zstd", openZstd}, // pzstd begins with a skippable frame
}

func openZstd(r io.Reader) (io.Reader, error) {
	return zstd.NewReader(r, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindow))
}

var (
	tarSignature = signature{257, "ustar"}
	zipSignature = signature{0, "PK\x03\x04"}
)

// An unpacker takes the wrappers off a stream, and writes what is inside to a sparse file.
type unpacker struct {
	// maxSize is the limit on the disk's size.
	maxSize int64
	// reserve is asked before a block is written.
	reserve  func(n int64) error
	wrappers int
}

func (u *unpacker) enter() error {
	u.wrappers++
	if u.wrappers > maxWrappers {
		return fmt.Errorf("the file is packed more than %d times over: %s", maxWrappers, adviceUnpack)
	}
	return nil
}

func (u *unpacker) unpack(to *os.File, from io.Reader) error {
	r := bufio.NewReaderSize(from, blockBytes)
	head, err := r.Peek(sectorBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	for _, c := range compressors {
		if !c.in(head) {
			continue
		}
		if err := u.enter(); err != nil {
			return err
		}
		inner, err := c.open(r)
		if err != nil {
			return unpackError(c.name, err)
		}
		return u.unpack(to, &wrapped{inner, c.name, u.maxSize, 0})
	}
	if tarSignature.in(head) {
		return u.untar(to, r)
	}
	// Nobody should have to send a whole disk to learn what its header shows.
	if qcow2Signature.in(head) {
		if err := new(qcow2Header).decode(bytes.NewReader(head), u.maxSize); err != nil {
			return err
		}
	}
	return u.store(to, r)
}

// wrapped reads what a wrapper holds. It ends a bomb even where nothing is stored, as in an archive's other members.
type wrapped struct {
	io.Reader
	name          string
	maxSize, read int64
}

func (w *wrapped) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	w.read += int64(n)
	switch {
	case w.read > MaxLength(w.maxSize):
		return n, &TooLargeError{Limit: w.maxSize}
	case err != nil && !errors.Is(err, io.EOF):
		return n, unpackError(w.name, err)
	}
	return n, err
}

// damageError is a fault in a wrapper.
type damageError struct{ error }

// unpackError passes on a verdict from a wrapper further out, which is the first cause.
func unpackError(wrapper string, err error) error {
	_, damaged := errors.AsType[damageError](err)
	_, tooLarge := errors.AsType[*TooLargeError](err)
	switch {
	case damaged || tooLarge || errors.Is(err, ErrCutShort):
		return err
	case errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) || errors.Is(err, xz.ErrBuf):
		return fmt.Errorf("%w: its %s data does not end", ErrCutShort, wrapper)
	}
	return damageError{fmt.Errorf("the file's %s data cannot be unpacked: %w", wrapper, err)}
}

var diskSuffixes = []string{".qcow2", ".qcow", ".img", ".raw", ".vmdk", ".vhd", ".vhdx", ".vdi"}

// isDisk goes by a member's name, which is never used as a path. Archives made on macOS have a hidden twin of each file.
func isDisk(name string) bool {
	name = strings.ToLower(path.Base(name))
	for _, suffix := range []string{".gz", ".xz", ".zst", ".bz2"} {
		name = strings.TrimSuffix(name, suffix)
	}
	return slices.Contains(diskSuffixes, path.Ext(name)) && !strings.HasPrefix(name, ".")
}

func oneDisk(archive string, names []string) error {
	switch len(names) {
	case 0:
		return fmt.Errorf("the file is cut short, or is a %s archive with no disk in it: no member's name ends in %s", archive, strings.Join(diskSuffixes, ", "))
	case 1:
		return nil
	}
	return fmt.Errorf("the file is a %s archive with several disks, such as %.80q and %.80q: %s", archive, names[0], names[1], adviceUnpack)
}

func (u *unpacker) untar(to *os.File, from io.Reader) error {
	if err := u.enter(); err != nil {
		return err
	}
	var disks []string
	archive := tar.NewReader(from)
	for range maxMembers {
		member, err := archive.Next()
		if errors.Is(err, io.EOF) {
			// A compressor's checksum comes after the archive's end.
			_, err := io.Copy(io.Discard, from)
			return errors.Join(err, oneDisk("tar", disks))
		} else if err != nil {
			return unpackError("tar", err)
		}
		if member.Typeflag != tar.TypeReg && member.Typeflag != tar.TypeGNUSparse || !isDisk(member.Name) {
			continue
		}
		disks = append(disks, member.Name)
		if err := oneDisk("tar", disks); err != nil {
			return err
		}
		if err := u.unpack(to, &wrapped{archive, "tar", u.maxSize, 0}); err != nil {
			return err
		}
	}
	return fmt.Errorf("the file is a tar archive of over %d members: %s", maxMembers, adviceDisk)
}

// unzip needs the whole archive in a file, since its index is at its end.
func (u *unpacker) unzip(to, from *os.File, length int64) error {
	if err := u.enter(); err != nil {
		return err
	}
	archive, err := zip.NewReader(from, length)
	if err != nil {
		return fmt.Errorf("%w, or damaged: it is a zip archive whose index cannot be read", ErrCutShort)
	}
	var names []string
	var disk *zip.File
	for _, member := range archive.File {
		if member.Mode().IsRegular() && isDisk(member.Name) {
			names, disk = append(names, member.Name), member
		}
	}
	if err := oneDisk("zip", names); err != nil {
		return err
	}
	inner, err := disk.Open()
	if err != nil {
		return unpackError("zip", err)
	}
	defer inner.Close()
	return u.unpack(to, &wrapped{inner, "zip", u.maxSize, 0})
}

var zeroBlock [blockBytes]byte

func (u *unpacker) store(to *os.File, from io.Reader) error {
	block := make([]byte, blockBytes)
	for length := int64(0); ; {
		n, err := io.ReadFull(from, block)
		ended := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
		if err != nil && !ended {
			return err
		}
		if length+int64(n) > MaxLength(u.maxSize) {
			return &TooLargeError{Limit: u.maxSize}
		}
		if !bytes.Equal(block[:n], zeroBlock[:n]) {
			if err := u.reserve(int64(n)); err != nil {
				return err
			}
			if _, err := to.WriteAt(block[:n], length); err != nil {
				return err
			}
		}
		length += int64(n)
		if ended {
			return to.Truncate(length)
		}
	}
}
