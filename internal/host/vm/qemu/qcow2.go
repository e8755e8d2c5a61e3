package qemu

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
}

const (
	qcow2Magic        = "QFI\xfb"
	qcow2ExternalData = 1 << 2
	qcow2Subclusters  = 1 << 4

	// The parts of a table's entry.
	entryOffset     = 1<<56 - 1<<9
	entryZeros      = 1 << 0
	entryCompressed = 1 << 62

	sectorBytes   = 512
	maxTableBytes = 32 << 20 // QEMU opens no file with a larger one
)

func (h *qcow2Header) has(feature uint64) bool {
	return h.Version >= 3 && h.IncompatibleFeatures&feature != 0
}

func readHeader(path string) (h qcow2Header, _ error) {
	f, err := os.Open(path)
	if err != nil {
		return h, err
	}
	defer f.Close()
	if err = binary.Read(f, binary.BigEndian, &h); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errCutShort
	}
	return h, err
}

var errCutShort = errors.New("is cut short")

// qcow2File reads no more bytes of tables than the file has, wherever they point.
type qcow2File struct {
	qcow2Header
	file         *os.File
	length, read uint64
}

// checkQcow2 fails with errCutShort unless the file has every table and cluster that its tables point to.
//
// QEMU syncs a cluster before it writes a pointer to it, so a disk passes after any crash or power cut.
// It counts a reference before it writes the cluster, so the refcounts say nothing of the file's end.
func checkQcow2(path string) error {
	h, err := readHeader(path)
	if err != nil {
		return err
	}
	if string(h.Magic[:]) != qcow2Magic || h.ClusterBits < 9 || h.ClusterBits > 21 {
		return errors.New("has no qcow2 header")
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	q := qcow2File{qcow2Header: h, file: file, length: uint64(info.Size())}
	if err := q.checkRefcountBlocks(); err != nil {
		return err
	}
	return q.checkClusters()
}

func (q *qcow2File) cluster() uint64 { return 1 << q.ClusterBits }

func (q *qcow2File) holds(offset, n uint64) bool { return n <= q.length && offset <= q.length-n }

func (q *qcow2File) table(offset, n uint64) ([]uint64, error) {
	if q.read += n; !q.holds(offset, n) || q.read > q.length || n > maxTableBytes {
		return nil, errCutShort
	}
	entries := make([]uint64, n/8)
	return entries, binary.Read(io.NewSectionReader(q.file, int64(offset), int64(n)), binary.BigEndian, entries)
}

func (q *qcow2File) checkRefcountBlocks() error {
	blocks, err := q.table(q.RefcountTableOffset, uint64(q.RefcountTableClusters)*q.cluster())
	for _, block := range blocks {
		if block != 0 && !q.holds(block, q.cluster()) {
			return errCutShort
		}
	}
	return err
}

func (q *qcow2File) checkClusters() error {
	l1, err := q.table(q.L1Offset, uint64(q.L1Entries)*8)
	if err != nil {
		return err
	}
	words := 1
	if q.has(qcow2Subclusters) {
		words = 2
	}
	for i, pointer := range l1 {
		if pointer&entryOffset == 0 {
			continue
		}
		l2, err := q.table(pointer&entryOffset, q.cluster())
		if err != nil {
			return err
		}
		for j := 0; j < len(l2); j += words {
			at := uint64((i*len(l2)+j)/words) * q.cluster()
			if offset, n := q.data(l2[j : j+words]); at < q.Size && n > 0 && !q.holds(offset, min(n, q.Size-at)) {
				return errCutShort
			}
		}
	}
	return nil
}

// data returns the last bytes of the file that an L2 entry needs, if any.
func (q *qcow2File) data(entry []uint64) (offset, n uint64) {
	switch e := entry[0]; {
	case e&entryCompressed != 0:
		// It says only in which sector it ends.
		offsetBits := 70 - q.ClusterBits
		start, sectors := e&(1<<offsetBits-1), e&(entryCompressed-1)>>offsetBits
		return (start/sectorBytes + sectors) * sectorBytes, 1
	case len(entry) == 2:
		return e & entryOffset, uint64(bits.Len32(uint32(entry[1]))) * q.cluster() / 32
	case e&entryOffset == 0 || e&entryZeros != 0:
		return 0, 0
	default:
		return e & entryOffset, q.cluster()
	}
}
