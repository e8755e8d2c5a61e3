package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// A segment is a file with all records of a range of versions. It is appended to while it is open. Sealing
// adds its index, its blocks and its span, and it never changes again.
const (
	openName    = "%016x.open"
	sealedName  = "%016x-%016x.history"
	thinnedName = "%016x-%016x-thinned.history"
	format      = 1
	// blockRecords is how many records share one entry in the table of versions and times.
	blockRecords = 64
)

// span describes a segment, and ends a sealed file.
type span struct {
	After, Through id.Version
	// Earliest and Latest bound the records' times, which need not be in order. They are zero if there is no record.
	Earliest, Latest state.Time
	// Frames is in bytes. Each posting is a key's hash above a frame's offset, and they are sorted.
	Frames, Postings, Blocks int64
	// Heaviest is the tenant with most bytes in it. Thinning takes that one out, and names it in Without instead.
	Heaviest, Without id.Tenant
	HeaviestBytes     int64
	// Old marks the trail of a release before 0.3.0, which may lack records and has no details.
	Old    bool
	Format uint8
}

type block struct {
	Offset           uint32
	First            id.Version
	Earliest, Latest state.Time
}

var spanSize, blockSize = int64(binary.Size(span{})), int64(binary.Size(block{}))

func (s span) size() int64 { return s.Frames + 8*s.Postings + blockSize*s.Blocks }

// same holds for a segment that has grown, but not for its thinned copy.
func (s span) same(other span) bool { return s.After == other.After && s.Without == other.Without }

func (s span) path(dir string) string {
	if s.Without != 0 {
		return filepath.Join(dir, fmt.Sprintf(thinnedName, s.After, s.Through))
	}
	return filepath.Join(dir, fmt.Sprintf(sealedName, s.After, s.Through))
}

func readSpan(path string) (s span, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return s, err
	}
	defer file.Close()
	tail := make([]byte, spanSize+crc32.Size)
	end, err := file.Seek(-int64(len(tail)), io.SeekEnd)
	if err == nil {
		_, err = io.ReadFull(file, tail)
	}
	if err == nil {
		_, err = binary.Decode(tail, binary.LittleEndian, &s)
	}
	if err == nil && (crc32.Checksum(tail[:spanSize], castagnoli) != binary.LittleEndian.Uint32(tail[spanSize:]) || s.Format != format || s.size() != end) {
		err = errDamaged
	}
	return s, err
}

// writer is an open segment. Its index is in memory: each posting is chained to the one before with its hash.
type writer struct {
	span
	file     *os.File
	postings []uint64
	earlier  []int32 // counts from 1
	newest   map[uint32]int32
	blocks   []block
	weights  map[id.Tenant]int64
	records  int
	frames   bytes.Buffer
	scratch  []byte
}

// openWriter keeps what a file holds up to its last mark.
func openWriter(path string, after id.Version) (*writer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	w := &writer{span: span{After: after, Through: after, Format: format}, file: file, newest: map[uint32]int32{}, weights: map[id.Tenant]int64{}}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	records, offsets := decodeFrames(data)
	unmarked := 0
	for i, r := range records {
		if !isMark(r) {
			continue
		}
		for ; unmarked < i; unmarked++ {
			w.index(records[unmarked], offsets[unmarked], offsets[unmarked+1])
		}
		w.Through, w.Frames, unmarked = r.Version, offsets[i+1], i+1
	}
	if err := file.Truncate(w.Frames); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return w, nil
}

// append adds the records up to a version, all or none.
func (w *writer) append(records []state.Record, through id.Version) error {
	w.frames.Reset()
	offsets := append(make([]int64, 0, len(records)+1), w.Frames)
	for i := range records {
		appendFrame(&w.frames, &records[i])
		offsets = append(offsets, w.Frames+int64(w.frames.Len()))
	}
	appendFrame(&w.frames, &state.Record{Version: through})
	if w.Frames+int64(w.frames.Len()) > math.MaxUint32 {
		return errors.New("the records do not fit a segment")
	}
	if _, err := w.file.WriteAt(w.frames.Bytes(), w.Frames); err != nil {
		return err
	}
	for i := range records {
		w.index(&records[i], offsets[i], offsets[i+1])
	}
	w.Through, w.Frames = through, w.Frames+int64(w.frames.Len())
	return nil
}

func (w *writer) index(r *state.Record, offset, end int64) {
	if w.records%blockRecords == 0 {
		w.blocks = append(w.blocks, block{uint32(offset), r.Version, r.At, r.At})
	}
	if w.records++; w.records == 1 {
		w.Earliest = r.At
	}
	w.Old = w.Old || r.Old
	b := &w.blocks[len(w.blocks)-1]
	b.Earliest, b.Latest = min(b.Earliest, r.At), max(b.Latest, r.At)
	w.Earliest, w.Latest = min(w.Earliest, r.At), max(w.Latest, r.At)
	eachKey(r, func(k Key) {
		hash := k.hash(&w.scratch)
		posting, last := uint64(hash)<<32|uint64(offset), w.newest[hash]
		if last == 0 || w.postings[last-1] != posting {
			w.postings, w.earlier = append(w.postings, posting), append(w.earlier, last)
			w.newest[hash] = int32(len(w.postings))
		}
	})
	weight := w.weights[r.Tenant] + end - offset + 8*(int64(len(w.postings))-w.Postings)
	if w.weights[r.Tenant] = weight; weight > w.HeaviestBytes && r.Tenant != id.Fleet && w.Without == 0 {
		w.Heaviest, w.HeaviestBytes = r.Tenant, weight
	}
	w.Postings, w.Blocks = int64(len(w.postings)), int64(len(w.blocks))
}

func (w *writer) lookUp(hash uint32) (offsets []uint32) {
	for i := w.newest[hash]; i != 0; i = w.earlier[i-1] {
		offsets = append(offsets, uint32(w.postings[i-1]))
	}
	slices.Reverse(offsets)
	return offsets
}

// seal makes the segment durable under its final name.
func (w *writer) seal(dir string) error {
	sorted := slices.Clone(w.postings) // views still use the chains
	slices.Sort(sorted)
	tail, _ := binary.Append(nil, binary.LittleEndian, sorted)
	tail, _ = binary.Append(tail, binary.LittleEndian, w.blocks)
	tail, _ = binary.Append(tail, binary.LittleEndian, &w.span)
	tail = binary.LittleEndian.AppendUint32(tail, crc32.Checksum(tail[int64(len(tail))-spanSize:], castagnoli))
	if _, err := w.file.WriteAt(tail, w.Frames); err != nil {
		return err
	}
	if err := errors.Join(w.file.Truncate(w.Frames+int64(len(tail))), w.file.Sync()); err != nil {
		return err
	}
	if err := os.Rename(w.file.Name(), w.path(dir)); err != nil {
		return err
	}
	return errors.Join(w.file.Close(), fsync.Dir(dir))
}
