package history

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math"
	"os"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// writer is an open segment. Its index is in memory: each posting is chained to the one before with its hash.
type writer struct {
	span
	file     *os.File
	mender   fsync.Mender
	postings []uint64
	earlier  []int32 // counts from 1
	newest   map[uint32]int32
	blocks   []block
	weights  map[id.Tenant]int64
	records  int
	frames   bytes.Buffer
	scratch  []byte
}

// openWriter keeps what a file holds up to its last mark. It closes the file if it fails.
func openWriter(file *os.File, after id.Version, log *slog.Logger) (*writer, error) {
	w, err := readWriter(file, after)
	if err == nil {
		err = w.keepEnd(log)
	}
	if err == nil {
		err = file.Truncate(w.Frames + w.spared)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return w, nil
}

// newWriter writes a file from its start.
func newWriter(file *os.File, after id.Version) *writer {
	w := &writer{file: file, newest: map[uint32]int32{}, weights: map[id.Tenant]int64{}}
	w.head = head{After: after, Through: after, Format: format}
	return w
}

// readWriter indexes what a file holds up to its last mark.
func readWriter(file *os.File, after id.Version) (*writer, error) {
	w := newWriter(file, after)
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	records, offsets := decodeFrames(data)
	unmarked := 0
	for i, r := range records {
		if !isMark(r) {
			continue
		}
		for ; unmarked < i; unmarked++ {
			w.index(records[unmarked], offsets[unmarked], data[offsets[unmarked]:offsets[unmarked+1]])
		}
		w.Through, w.Frames, unmarked = r.Version, offsets[i+1], i+1
	}
	return w, nil
}

// append adds the records up to a version, all or none.
func (w *writer) append(records []*model.Record, through id.Version) error {
	if w.spared > 0 {
		return errors.New("the file has a damaged end, which must not be overwritten")
	}
	w.frames.Reset()
	offsets := append(make([]int64, 0, len(records)+1), w.Frames)
	for i := range records {
		appendFrame(&w.frames, records[i])
		offsets = append(offsets, w.Frames+int64(w.frames.Len()))
	}
	appendFrame(&w.frames, &model.Record{Version: through})
	if w.Frames+int64(w.frames.Len()) > math.MaxUint32 {
		return errors.New("the records do not fit a segment")
	}
	if err := w.writeAt(w.frames.Bytes(), w.Frames); err != nil {
		return err
	}
	for i := range records {
		w.index(records[i], offsets[i], w.frames.Bytes()[offsets[i]-w.Frames:offsets[i+1]-w.Frames])
	}
	w.Through, w.Frames = through, w.Frames+int64(w.frames.Len())
	return nil
}

func (w *writer) writeAt(data []byte, offset int64) error {
	if err := w.mender.PutBack(w.file); err != nil {
		return err
	}
	_, err := w.file.WriteAt(data, offset)
	return err
}

func (w *writer) sync() error { return w.mender.Again(w.file) }

func (w *writer) index(r *model.Record, offset int64, frame []byte) {
	if w.records%blockRecords == 0 {
		w.blocks = append(w.blocks, block{uint32(offset), r.Version, r.At, r.At})
	}
	w.records++
	if w.records == 1 {
		w.Earliest = r.At
	}
	w.Old = w.Old || r.Old
	b := &w.blocks[len(w.blocks)-1]
	b.Earliest, b.Latest = min(b.Earliest, r.At), max(b.Latest, r.At)
	w.Earliest, w.Latest = min(w.Earliest, r.At), max(w.Latest, r.At)
	EachKey(r, func(k Key) { w.post(k, offset) })
	for at, part := range partsIn(frame[frameHead:]) {
		EachKey(part, func(k Key) {
			if k.kind != tenantKey || isHeading(part) {
				w.post(k, offset+frameHead+at)
			}
		})
	}
	w.weights[r.Tenant] += int64(len(frame)) + 8*(int64(len(w.postings))-w.Postings)
	w.Postings, w.Blocks = int64(len(w.postings)), int64(len(w.blocks))
}

// reserve makes room for a few more postings than another segment had. To grow to that many would take five times their bytes.
func (w *writer) reserve(postings int) {
	postings += postings / 8
	w.postings, w.earlier = slices.Grow(w.postings, postings), slices.Grow(w.earlier, postings)
}

func (w *writer) post(k Key, offset int64) {
	hash := k.hash(&w.scratch)
	posting, last := uint64(hash)<<32|uint64(offset), w.newest[hash]
	if last == 0 || w.postings[last-1] != posting {
		w.postings, w.earlier = append(w.postings, posting), append(w.earlier, last)
		w.newest[hash] = int32(len(w.postings))
	}
}

func (w *writer) lookUp(hash uint32) (offsets []uint32) {
	for i := w.newest[hash]; i != 0; i = w.earlier[i-1] {
		offsets = append(offsets, uint32(w.postings[i-1]))
	}
	slices.Reverse(offsets)
	return offsets
}

// seal makes the segment durable, and gives it its final name. After an error it is still open.
func (w *writer) seal(dir string) (span, error) {
	sealed, tail := w.tail()
	if err := w.writeAt(tail, w.indexAt()); err != nil {
		return span{}, err
	}
	if err := errors.Join(w.file.Truncate(w.indexAt()+int64(len(tail))), w.sync()); err != nil {
		return span{}, err
	}
	return sealed, os.Rename(w.file.Name(), sealed.path(dir))
}

// tail is what sealing puts after the frames.
func (w *writer) tail() (span, []byte) {
	sealed, shares := w.span, make([]share, 0, len(w.weights))
	sealed.tenants = len(w.weights)
	for _, t := range slices.Sorted(maps.Keys(w.weights)) {
		shares = append(shares, share{t, uint32(min(w.weights[t], math.MaxUint32))})
	}
	return sealed, append(packIndex(w.postings, w.blocks), sealed.trailer(shares)...)
}
