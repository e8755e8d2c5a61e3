package history

import (
	"bytes"
	"cmp"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Salvage is the history of a stopped replica whose log is being replayed. It writes nothing to the
// folder, since the log's end may never have been committed.
type Salvage struct {
	Dir      string
	replayed batch
}

// batch is a segment in memory.
type batch struct {
	span
	frames bytes.Buffer
}

func (b *batch) add(through id.Version, records []model.Record) {
	for i := range records {
		appendFrame(&b.frames, &records[i])
		b.Earliest, b.Latest = min(cmp.Or(b.Earliest, records[i].At), records[i].At), max(b.Latest, records[i].At)
	}
	b.Through, b.Frames = through, int64(b.frames.Len())
}

// Loaded is that of a Store. It comes first, if at all.
func (s *Salvage) Loaded(version id.Version) { s.replayed.After, s.replayed.Through = version, version }

// Add is that of a Store.
func (s *Salvage) Add(through id.Version, records []model.Record) { s.replayed.add(through, records) }

// Dated returns a time that is no later than the snapshot, or zero.
func (s *Salvage) Dated() (at model.Time) {
	eachFile(s.Dir, s.replayed.After, func(segment *span, file *os.File) bool {
		data, _ := io.ReadAll(segment.frames(file)) // any part will do
		records, _ := decodeFrames(data)
		for _, r := range records {
			if r.Version <= s.replayed.After && !isMark(r) {
				at = r.At
			}
		}
		return at == 0
	})
	return at
}

// Export is that of a Store, for all versions.
func (s *Salvage) Export(w io.Writer, most int64) (err error) {
	below := s.replayed.Through
	export := func(segment *span, frames io.ReaderAt) bool {
		if most > 0 && segment.clip(0, below) && checkFrames(segment.frames(frames), segment.Frames) == nil {
			err, most, below = exportSegment(w, segment, frames), most-segment.Frames, segment.After
		}
		return err == nil && most > 0
	}
	if export(&s.replayed.span, bytes.NewReader(s.replayed.frames.Bytes())) {
		eachFile(s.Dir, s.replayed.After, func(segment *span, file *os.File) bool { return export(segment, file) })
	}
	return err
}

// eachFile visits, newest first, the segments that can be read and begin before a version.
func eachFile(dir string, before id.Version, visit func(*span, *os.File) bool) {
	names, _ := os.ReadDir(dir) // history may be lost
	for _, name := range slices.Backward(names) {
		file, err := os.Open(filepath.Join(dir, name.Name()))
		if err != nil {
			continue
		}
		var segment span
		if after, isOpen := openAfter(name.Name()); isOpen {
			if w, err := readWriter(file, after); err == nil {
				segment = w.span
			}
		} else {
			segment, err = readSpan(file.Name())
		}
		more := err != nil || segment.After >= min(segment.Through, before) || visit(&segment, file)
		if _ = file.Close(); !more {
			return
		}
	}
}
