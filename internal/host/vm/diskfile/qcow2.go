package diskfile

import (
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"os"
)

// qcow2Header is the start of a qcow2 file. Version 2 ends before IncompatibleFeatures.
type qcow2Header struct {
	Magic                 [4]byte
	Version               uint32
	BackingFileOffset     uint64
	_                     uint32
	ClusterBits           uint32
	Size                  uint64
	CryptMethod           uint32
	L1Entries             uint32
	L1Offset              uint64
	RefcountTableOffset   uint64
	RefcountTableClusters uint32
	_                     [12]byte
	IncompatibleFeatures  uint64
	_                     [16]byte
	RefcountOrder         uint32
	HeaderLength          uint32
}

const (
	qcow2Magic = "QFI\xfb"

	// The incompatible features.
	qcow2Dirty        = 1 << 0
	qcow2Corrupt      = 1 << 1
	qcow2ExternalData = 1 << 2
	qcow2Zstd         = 1 << 3
	qcow2Subclusters  = 1 << 4
	qcow2Known        = qcow2Dirty | qcow2Corrupt | qcow2ExternalData | qcow2Zstd | qcow2Subclusters

	// The parts of a table's entry.
	entryOffset     = 1<<56 - 1<<9
	entryZeros      = 1 << 0
	entryCompressed = 1 << 62
	entryUnshared   = 1 << 63

	subclusters   = 32
	sectorBytes   = 512
	maxTableBytes = 32 << 20 // QEMU opens no file with a larger one
)

func (h *qcow2Header) has(features uint64) bool {
	return h.Version >= 3 && h.IncompatibleFeatures&features != 0
}

func (h *qcow2Header) cluster() uint64 { return 1 << h.ClusterBits }

// entryWords is the length of an L2 entry, in words of 64 bits.
func (h *qcow2Header) entryWords() uint64 {
	if h.has(qcow2Subclusters) {
		return 2
	}
	return 1
}

// l2Span is how many bytes of the disk one L2 table describes.
func (h *qcow2Header) l2Span() uint64 { return h.cluster() / 8 / h.entryWords() * h.cluster() }

// ErrCutShort is the error for a file that lacks its end.
var ErrCutShort = errors.New("the file is cut short")

var (
	ErrNotQcow2  = errors.New("the file has no qcow2 header")
	errNamesFile = errors.New("the file names another as its backing file, parent or extent: flatten it with qemu-img convert -O qcow2")
)

// qcow2File is a qcow2 file whose header has been checked.
type qcow2File struct {
	qcow2Header
	file   *os.File
	length uint64
	l1     []uint64
}

// openQcow2 refuses a file that cannot be read from its own bytes alone.
func openQcow2(file *os.File) (*qcow2File, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	q := &qcow2File{file: file, length: uint64(info.Size())}
	if err := q.decode(io.NewSectionReader(file, 0, info.Size()), MaxSize); err != nil {
		return nil, err
	}
	q.l1, err = q.table(q.L1Offset, uint64(q.L1Entries)*8)
	return q, err
}

// decode reads a header, and refuses a file for all that the header alone shows.
func (h *qcow2Header) decode(r io.Reader, maxSize int64) error {
	switch err := binary.Read(r, binary.BigEndian, h); {
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return ErrCutShort
	case err != nil:
		return err
	case string(h.Magic[:]) != qcow2Magic:
		return ErrNotQcow2
	case h.Version == 1:
		return unsupported("a disk in the old qcow format", adviceConvert)
	case h.BackingFileOffset != 0 || h.has(qcow2ExternalData):
		return errNamesFile
	case h.CryptMethod != 0:
		return errors.New("the file is encrypted")
	case h.Version > 3 || h.has(^uint64(qcow2Known)):
		return unsupported("a qcow2 file with features that this release does not know", adviceConvert)
	case h.Size > uint64(maxSize):
		return &TooLargeError{Size: int64(min(h.Size, 1<<62)), Limit: maxSize}
	case h.Version < 2 || h.ClusterBits < 9 || h.ClusterBits > 21 || uint64(h.L1Entries) < divideUp(h.Size, h.l2Span()):
		return errors.New("the file's qcow2 header is damaged")
	}
	return nil
}

func divideUp(n, by uint64) uint64 { return (n + by - 1) / by }

// Check returns the size of the disk in a qcow2 file. It refuses a file that names another, and fails with ErrCutShort
// unless the file has every table and cluster that its tables point to.
//
// QEMU syncs a cluster before it writes a pointer to it, so a disk passes after any crash or power cut.
// It counts a reference before it writes the cluster, so the refcounts say nothing of the file's end.
func Check(path string) (size int64, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return checkQcow2(file)
}

func checkQcow2(file *os.File) (size int64, _ error) {
	q, err := openQcow2(file)
	if err != nil {
		return 0, err
	}
	if err := q.checkRefcountBlocks(); err != nil {
		return 0, err
	}
	return int64(q.Size), q.checkClusters()
}

func (q *qcow2File) holds(offset, n uint64) bool { return n <= q.length && offset <= q.length-n }

func (q *qcow2File) table(offset, n uint64) ([]uint64, error) {
	if !q.holds(offset, n) || n > maxTableBytes {
		return nil, ErrCutShort
	}
	entries := make([]uint64, n/8)
	return entries, binary.Read(io.NewSectionReader(q.file, int64(offset), int64(n)), binary.BigEndian, entries)
}

func (q *qcow2File) checkRefcountBlocks() error {
	blocks, err := q.table(q.RefcountTableOffset, uint64(q.RefcountTableClusters)*q.cluster())
	for _, block := range blocks {
		if block != 0 && !q.holds(block, q.cluster()) {
			return ErrCutShort
		}
	}
	return err
}

// checkClusters reads no more bytes of tables than the file has, wherever a hostile file's entries point.
func (q *qcow2File) checkClusters() error {
	var read, lastCompressed, lastStart uint64
	words := q.entryWords()
	for i, pointer := range q.l1 {
		if pointer&entryOffset == 0 {
			continue
		}
		read += q.cluster()
		if read > q.length {
			return ErrCutShort
		}
		l2, err := q.table(pointer&entryOffset, q.cluster())
		if err != nil {
			return err
		}
		for j := uint64(0); j < uint64(len(l2)); j += words {
			at := uint64(i)*q.l2Span() + j/words*q.cluster()
			offset, n := q.lastBytes(l2[j : j+words])
			if at < q.Size && n > 0 && !q.holds(offset, min(n, q.Size-at)) {
				return ErrCutShort
			}
			if start, _ := q.compressedAt(l2[j]); l2[j]&entryCompressed != 0 && start > lastStart {
				lastCompressed, lastStart = l2[j], start
			}
		}
	}
	// An entry says only in which sector a compressed cluster ends, so a cut within that sector shows only in unpacking it.
	if _, err := (&layer{qcow2File: q}).inflate(lastCompressed); err != nil {
		return ErrCutShort
	}
	return nil
}

// lastBytes returns the last bytes of the file that an L2 entry needs, if any.
func (q *qcow2File) lastBytes(entry []uint64) (offset, n uint64) {
	switch e := entry[0]; {
	case e&entryCompressed != 0:
		_, lastSector := q.compressedAt(e)
		return lastSector, 1
	case len(entry) == 2:
		return e & entryOffset, uint64(bits.Len32(uint32(entry[1]))) * q.cluster() / subclusters
	case e&entryOffset == 0 || e&entryZeros != 0:
		return 0, 0
	default:
		return e & entryOffset, q.cluster()
	}
}

// compressedAt returns where a compressed cluster begins, and where the sector in which it ends does.
func (q *qcow2File) compressedAt(entry uint64) (start, lastSector uint64) {
	offsetBits := 70 - q.ClusterBits
	start, sectors := entry&(1<<offsetBits-1), entry&(entryCompressed-1)>>offsetBits
	return start, (start/sectorBytes + sectors) * sectorBytes
}
