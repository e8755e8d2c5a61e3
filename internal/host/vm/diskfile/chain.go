package diskfile

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/klauspost/compress/zstd"
)

// A layer reads the disk in one qcow2 file, which may lie on another.
type layer struct {
	*qcow2File
	below *layer
	// raw says that the file is the disk itself, and has no header. Earlier releases kept such images as they came.
	raw bool

	// onLost, unless it is nil, is told of each block of the disk that the device or its file system refuses, which then reads as zeros.
	onLost func(at, length int64)

	l2   []uint64 // the table that was read last
	l2At uint64

	inflated   []byte // the compressed cluster that was read last
	inflatedOf uint64 // its entry
}

// openImage reads a file that lies beneath a disk.
func openImage(file *os.File) (*layer, error) {
	q, err := openQcow2(file)
	if !errors.Is(err, ErrNotQcow2) {
		return &layer{qcow2File: q}, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	length := uint64(info.Size())
	return &layer{qcow2File: &qcow2File{qcow2Header: qcow2Header{Size: length}, file: file, length: length}, raw: true}, nil
}

// An extent is a run of a disk's bytes that are stored alike.
type extent struct {
	length uint64
	// in is the layer that stores the bytes, or nil if they are zeros.
	in *layer
	// offset is in that layer's file, or else within the cluster whose entry is compressed.
	offset, compressed uint64
}

// locate finds the extent that begins at a place on the disk. It ends no later than limit bytes on.
func (l *layer) locate(at, limit uint64) (extent, error) {
	if l == nil || at >= l.Size {
		return extent{length: limit}, nil
	}
	limit = min(limit, l.Size-at)
	if l.raw {
		return extent{length: limit, in: l, offset: at}, nil
	}
	table := l.l1[at/l.l2Span()] & entryOffset
	if table == 0 {
		return l.below.locate(at, min(limit, l.l2Span()-at%l.l2Span()))
	}
	if table != l.l2At {
		l2, err := l.table(table, l.cluster())
		if err != nil {
			return extent{}, err
		}
		l.l2, l.l2At = l2, table
	}
	index, within := at%l.l2Span()/l.cluster()*l.entryWords(), at%l.cluster()
	entry := l.l2[index]
	limit = min(limit, l.cluster()-within)
	if entry&entryCompressed != 0 {
		return extent{length: limit, in: l, offset: within, compressed: entry}, nil
	}
	zeros, stored := entry&entryZeros != 0, entry&entryOffset != 0
	if l.has(qcow2Subclusters) {
		part := l.cluster() / subclusters
		bitmap := l.l2[index+1] >> (within / part)
		zeros, stored, limit = bitmap>>subclusters&1 != 0, bitmap&1 != 0, min(limit, part-within%part)
	}
	switch {
	case zeros:
		return extent{length: limit}, nil
	case stored && !l.holds(entry&entryOffset+within, limit):
		return extent{}, ErrCutShort
	case stored:
		return extent{length: limit, in: l, offset: entry&entryOffset + within}, nil
	}
	return l.below.locate(at, limit)
}

// read fills p with the disk's bytes from a place on.
func (l *layer) read(p []byte, at uint64) error {
	for len(p) > 0 {
		e, err := l.locate(at, uint64(len(p)))
		if err != nil {
			return err
		}
		err = e.read(p[:e.length])
		if errors.Is(err, syscall.EIO) && l.onLost != nil {
			err = l.salvage(e, p[:e.length], at)
		}
		if err != nil {
			return err
		}
		p, at = p[e.length:], at+e.length
	}
	return nil
}

func (e extent) read(p []byte) error {
	switch {
	case e.in == nil:
		clear(p)
		return nil
	case e.compressed != 0:
		cluster, err := e.in.inflate(e.compressed)
		if err != nil {
			return fmt.Errorf("a compressed cluster is damaged: %w", err)
		}
		copy(p, cluster[e.offset:])
		return nil
	}
	_, err := e.in.file.ReadAt(p, int64(e.offset))
	return err
}

func (l *layer) inflate(entry uint64) ([]byte, error) {
	if entry == l.inflatedOf {
		return l.inflated, nil
	}
	start, lastSector := l.compressedAt(entry)
	packed, err := io.ReadAll(io.NewSectionReader(l.file, int64(start), int64(lastSector+sectorBytes-start)))
	if err != nil {
		return nil, err
	}
	var r io.Reader
	if l.has(qcow2Zstd) {
		decoder, err := zstd.NewReader(bytes.NewReader(packed), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(8<<20))
		if err != nil {
			return nil, err
		}
		defer decoder.Close()
		r = decoder
	} else {
		r = flate.NewReader(bytes.NewReader(packed))
	}
	cluster := make([]byte, l.cluster())
	if _, err := io.ReadFull(r, cluster); err != nil {
		return nil, err
	}
	l.inflated, l.inflatedOf = cluster, entry
	return cluster, nil
}
