package usage

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sort"

	"github.com/klauspost/compress/zstd"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// A sheet's file is compressed blocks, an index with one entry for each, their number, and its format.
// The first block has its gaps, the second its handover, and the rest its rows in order.
const (
	gapsBlock, handoverBlock, firstRowBlock = 0, 1, 2

	blockSize = 16 << 10
)

// format is the text that ends a file. All have one length.
type format string

const (
	format1 format = "palisade usage 1" // of release 0.4.0, whose spans have no evidence
	format2 format = "palisade usage 2" // of release 0.5.0, whose spans hold no snapshots
	format3 format = "palisade usage 3"
)

// handover is what the next sheet needs of this one.
type handover struct {
	Epoch id.Epoch `cbor:"1,keyasint"`
	Book  vm.Book  `cbor:"2,keyasint"`
	// Booked has each host's last batch in this sheet or an earlier one.
	Booked map[id.Host]vm.BatchID `cbor:"3,keyasint"`
	Open   questions              `cbor:"4,keyasint,omitempty"`
	// Marked has, for each host that has had a VM, the time up to which its losses of counts are marked or concern nobody.
	Marked map[id.Host]Second `cbor:"5,keyasint,omitempty"`
}

// sum is that of an entry of the index. It differs between the formats, so that damage cannot pass one for the other.
func (f format) sum(entry []byte) uint32 {
	switch sum := crc32.ChecksumIEEE(entry); f {
	case format1:
		return sum
	case format2:
		return ^sum
	default:
		return sum ^ 3
	}
}

type indexEntry struct {
	First    model.Asset
	Offset   int64
	Length   uint32
	Number   uint32
	BlockSum uint32
}

var (
	entrySize   = int64(binary.Size(indexEntry{}) + crc32.Size)
	trailerSize = int64(4 + len(format2))

	// These fail only for bad options.
	packer, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(4*blockSize), zstd.WithEncoderCRC(false))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(2))

	errDamaged = errors.New("it is damaged")
)

type fileWriter struct {
	out                  *bufio.Writer // which keeps its first error
	base                 Second
	next                 indexEntry
	block, packed, index []byte
}

// writeFile calls rows, which adds them in order.
func writeFile(to io.Writer, s sheet, gaps []Period, h handover, rows func(add func(*row)) error) error {
	w := &fileWriter{out: bufio.NewWriterSize(to, 4*blockSize), base: s.speaksOf().From}
	w.put(wire.Marshal(gaps))
	w.put(wire.Marshal(h))
	if err := rows(w.add); err != nil {
		return err
	}
	if len(w.block) > 0 {
		w.put(w.block)
	}
	_, _ = w.out.Write(append(binary.BigEndian.AppendUint32(w.index, w.next.Number), format3...))
	return w.out.Flush()
}

func (w *fileWriter) add(r *row) {
	if len(w.block) == 0 {
		w.next.First = r.Asset
	}
	w.block = r.append(w.block, w.base)
	if len(w.block) >= blockSize {
		w.put(w.block)
		w.block = w.block[:0]
	}
}

func (w *fileWriter) put(block []byte) {
	w.packed = packer.EncodeAll(block, w.packed[:0])
	_, _ = w.out.Write(w.packed)
	w.next.Length, w.next.BlockSum = uint32(len(w.packed)), crc32.ChecksumIEEE(w.packed)
	entry, _ := binary.Append(nil, binary.BigEndian, w.next) // It has a fixed size.
	w.index = binary.BigEndian.AppendUint32(append(w.index, entry...), format3.sum(entry))
	w.next.Offset += int64(len(w.packed))
	w.next.Number++
}

// file reads a sheet, and holds one block of it in memory. After its first error it gives nothing more.
type file struct {
	sheet
	*os.File
	err     error
	format  format
	blocks  int
	indexAt int64
	size    int64
	// later says that it follows a report's period, and so renames nothing.
	later bool

	// row is where seek or advance has left it.
	row                 row
	nextBlock           int
	packed, block, rest []byte
}

func readFile(s sheet, from *os.File) *file {
	f, trailer := &file{sheet: s, File: from}, make([]byte, trailerSize)
	f.size, f.err = from.Seek(0, io.SeekEnd)
	f.read(trailer, f.size-trailerSize)
	f.blocks = int(binary.BigEndian.Uint32(trailer))
	f.indexAt = f.size - trailerSize - int64(f.blocks)*entrySize
	f.format = format(trailer[4:])
	f.require((f.format == format1 || f.format == format2 || f.format == format3) && f.blocks >= firstRowBlock)
	return f
}

func (f *file) require(sound bool) {
	if !sound && f.err == nil {
		f.err = fmt.Errorf("reading the usage in %s: %w", f.name(), errDamaged)
	}
}

func (f *file) read(b []byte, at int64) {
	if f.err == nil {
		_, err := f.ReadAt(b, at)
		f.require(err == nil)
	}
}

func (f *file) entry(n int) (e indexEntry) {
	b := make([]byte, entrySize)
	f.read(b, f.indexAt+int64(n)*entrySize)
	size, _ := binary.Decode(b, binary.BigEndian, &e) // It has a fixed size.
	f.require(f.format.sum(b[:size]) == binary.BigEndian.Uint32(b[size:]) && int(e.Number) == n)
	return e
}

func (f *file) load(n int) []byte {
	e := f.entry(n)
	if f.err == nil {
		f.packed = slices.Grow(f.packed[:0], int(e.Length))[:e.Length]
		f.read(f.packed, e.Offset)
		f.require(crc32.ChecksumIEEE(f.packed) == e.BlockSum)
	}
	if f.err == nil {
		f.block, f.err = unpacker.DecodeAll(f.packed, f.block[:0])
	}
	if f.err != nil {
		return nil
	}
	return f.block
}

func decodeBlock[T any](f *file, n int) (value T) {
	err := wire.Unmarshal(f.load(n), &value)
	f.err = cmp.Or(f.err, err)
	return value
}

func (f *file) gaps() []Period     { return decodeBlock[[]Period](f, gapsBlock) }
func (f *file) handover() handover { return decodeBlock[handover](f, handoverBlock) }

// verify reads it all.
func (f *file) verify() error {
	for n := 0; n < f.blocks && f.err == nil; n++ {
		f.load(n)
	}
	return f.err
}

// seek goes to the first row after an asset, and reports whether there is one.
func (f *file) seek(after model.Asset) bool {
	later := sort.Search(f.blocks-firstRowBlock, func(i int) bool { return f.entry(firstRowBlock+i).First.Compare(after) > 0 })
	f.nextBlock, f.rest = firstRowBlock+max(0, later-1), nil
	for f.advance() {
		if f.row.Compare(after) > 0 {
			return true
		}
	}
	return false
}

func (f *file) advance() bool {
	if len(f.rest) == 0 && f.nextBlock < f.blocks {
		f.rest = f.load(f.nextBlock)
		f.nextBlock++
	}
	if len(f.rest) == 0 {
		return false
	}
	f.rest = f.row.parse(f.rest, f.speaksOf().From, f.format)
	return true
}
