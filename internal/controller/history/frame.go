package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// A frame is a record's length and CRC-32C, and then the record in CBOR.
// A mark is a record with only a version: all records up to that version are before it.
const (
	frameHead = 8
	maxFrame  = 1 << 30
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	encoding, _ = cbor.EncOptions{OmitEmpty: cbor.OmitEmptyGoValue, NilContainers: cbor.NilContainerAsEmpty}.UserBufferEncMode()
	decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: 1<<31 - 1}.DecMode()

	errDamaged = errors.New("a checksum does not match")
)

func isMark(r *state.Record) bool {
	return r.At == 0 && r.Tenant == 0 && r.What == "" && r.Confirms == nil
}

func appendFrame(to *bytes.Buffer, r *state.Record) {
	start := to.Len()
	to.Write(make([]byte, frameHead))
	_ = encoding.MarshalToBuffer(r, to) // plain data always encodes
	frame := to.Bytes()[start:]
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHead))
	binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(frame[frameHead:], castagnoli))
}

// readFrame returns io.EOF only between frames.
func readFrame(from io.Reader, buf *bytes.Buffer) (r *state.Record, size int64, _ error) {
	var head [frameHead]byte
	if _, err := io.ReadFull(from, head[:]); err != nil {
		return nil, 0, err
	}
	size = int64(binary.LittleEndian.Uint32(head[:]))
	buf.Reset()
	if _, err := buf.ReadFrom(io.LimitReader(from, min(size, maxFrame))); err != nil {
		return nil, 0, err
	}
	r = new(state.Record)
	if crc32.Checksum(buf.Bytes(), castagnoli) != binary.LittleEndian.Uint32(head[4:]) || decoding.Unmarshal(buf.Bytes(), r) != nil {
		return nil, 0, errDamaged
	}
	return r, frameHead + size, nil
}
