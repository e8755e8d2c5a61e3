package history

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/parallel"
)

// A frame is a record's length and CRC-32C, and then the record in CBOR or, if that is large, its parts.
// A mark is a record with only a version: all records up to that version are before it.
const (
	frameHead = 8
	maxFrame  = 1 << 30
	// likelyFrame is the most room that is made on the word of a length, which may be damaged.
	likelyFrame = 64 << 20
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	encoding, _ = cbor.EncOptions{OmitEmpty: cbor.OmitEmptyGoValue, NilContainers: cbor.NilContainerAsEmpty}.UserBufferEncMode()
	decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: 1<<31 - 1}.DecMode()

	errDamaged = errors.New("a checksum does not match")
)

func isMark(r *model.Record) bool {
	return r.At == 0 && r.Tenant == 0 && r.What == "" && !r.IsSequel() && r.Machines == nil
}

func appendFrame(to *bytes.Buffer, r *model.Record) {
	inFrame(to, func() {
		if isLarge(r) {
			to.WriteByte(splitFrame)
			appendParts(to, r)
		} else {
			encode(to, r)
		}
	})
}

func encode(to *bytes.Buffer, r *model.Record) {
	_ = encoding.MarshalToBuffer(r, to) // plain data always encodes
}

func inFrame(to *bytes.Buffer, writeBody func()) {
	start := to.Len()
	to.Write(make([]byte, frameHead))
	writeBody()
	frame := to.Bytes()[start:]
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHead))
	binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(frame[frameHead:], castagnoli))
}

// readFrame returns io.EOF only between frames.
func readFrame(from io.Reader, buf *bytes.Buffer) (r *model.Record, size int64, _ error) {
	var head [frameHead]byte
	if _, err := io.ReadFull(from, head[:]); err != nil {
		return nil, 0, err
	}
	size = int64(binary.LittleEndian.Uint32(head[:]))
	buf.Reset()
	buf.Grow(int(min(size, likelyFrame)) + bytes.MinRead) // by doubling it would take up to four times as much
	if _, err := buf.ReadFrom(io.LimitReader(from, min(size, maxFrame))); err != nil {
		return nil, 0, err
	}
	if r = decodeFrame(head[:], buf.Bytes()); r == nil {
		return nil, 0, errDamaged
	}
	return r, frameHead + size, nil
}

// decodeFrame returns nil for a damaged one.
func decodeFrame(head, body []byte) (r *model.Record) {
	if len(body) == 0 || crc32.Checksum(body, castagnoli) != binary.LittleEndian.Uint32(head[4:]) {
		return nil
	}
	switch body[0] {
	case splitFrame:
		for _, part := range partsIn(body) {
			if part == nil {
				return nil
			}
			r = join(r, part)
		}
		return r
	case partFrame:
		body = body[1:]
	}
	if decoding.Unmarshal(body, &r) != nil {
		return nil
	}
	return r
}

// decodeFrames returns the records before the first damage, with the offset of each and of their end.
func decodeFrames(data []byte) (records []*model.Record, offsets []int64) {
	offsets = []int64{0}
	for at := int64(0); at+frameHead < int64(len(data)); {
		size := int64(binary.LittleEndian.Uint32(data[at:]))
		at += frameHead + size
		if size == 0 || at > int64(len(data)) {
			break
		}
		offsets = append(offsets, at)
	}
	records = make([]*model.Record, len(offsets)-1)
	parallel.For(len(records), func(i int) {
		frame := data[offsets[i]:offsets[i+1]]
		records[i] = decodeFrame(frame, frame[frameHead:])
	})
	if i := slices.Index(records, nil); i >= 0 {
		return records[:i], offsets[:i+1]
	}
	return records, offsets
}

// checkFrames fails unless so many bytes are whole frames.
func checkFrames(from io.Reader, size int64) error {
	in := bufio.NewReaderSize(from, 1<<16)
	sum, buf := crc32.New(castagnoli), make([]byte, 1<<12)
	for size > 0 {
		var head [frameHead]byte
		if _, err := io.ReadFull(in, head[:]); err != nil {
			return err
		}
		sum.Reset()
		n, err := io.CopyBuffer(sum, io.LimitReader(in, int64(binary.LittleEndian.Uint32(head[:]))), buf)
		if err != nil || n == 0 || n != int64(binary.LittleEndian.Uint32(head[:])) || sum.Sum32() != binary.LittleEndian.Uint32(head[4:]) {
			return cmp.Or(err, errDamaged)
		}
		size -= frameHead + n
	}
	return nil
}

// damaged reports whether an error says that what was being read is damaged or gone.
func damaged(err error) bool {
	// A bad sector, or a file system's own checksum. A write or a listing that fails says nothing of a file's content.
	if failed, ok := errors.AsType[*fs.PathError](err); ok && failed.Op == "read" && errors.Is(failed, syscall.EIO) {
		return true
	}
	return slices.ContainsFunc([]error{errDamaged, fs.ErrNotExist, io.EOF, io.ErrUnexpectedEOF}, func(kind error) bool { return errors.Is(err, kind) })
}
