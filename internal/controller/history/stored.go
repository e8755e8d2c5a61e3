package history

import (
	"bytes"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Stored is the newest part of a stopped replica's history that lacks no record. It only reads the folder.
type Stored struct {
	segments []storedSegment // oldest first
	dir      string
	cutShort bool // by damaged frames
	err      error
}

type storedSegment struct {
	span
	path string
}

// ReadStored takes a file that it cannot read for the end of that part. It goes on across the versions that the ledger's restores have skipped.
func ReadStored(dir string, ledger *rollout.Ledger) *Stored {
	s := &Stored{dir: dir}
	eachFile(dir, id.Forever, func(segment *span, file *os.File) bool {
		after, _ := s.Covers()
		follows := len(s.segments) == 0 || segment.Through == after || segment.Through < after && Gap{After: segment.Through, Through: after}.Undone(ledger)
		if !follows || segment.Old || !segment.lacks.empty() {
			return false
		}
		if s.cutShort = checkFrames(segment.frames(file), segment.Frames) != nil; s.cutShort {
			return false
		}
		s.segments = slices.Insert(s.segments, 0, storedSegment{*segment, file.Name()})
		return true
	})
	return s
}

// Damaged reports whether records up to a version were stored, and cannot be read. They must have been synced,
// since a power cut may tear what follows.
func (s *Stored) Damaged(upTo id.Version) bool {
	files, _ := os.ReadDir(s.dir) // history may be lost
	return s.cutShort || slices.ContainsFunc(files, func(file os.DirEntry) bool {
		path := filepath.Join(s.dir, file.Name())
		if after, isOpen := openAfter(file.Name()); isOpen {
			return tornBefore(path, after, upTo)
		}
		if filepath.Ext(path) != filepath.Ext(sealedName) {
			return false
		}
		_, err := readSpan(path)
		return err != nil
	})
}

func tornBefore(path string, after, version id.Version) bool {
	file, err := os.Open(path)
	if err != nil {
		return true
	}
	defer file.Close()
	w, err := readWriter(file, after)
	if err != nil {
		return true
	}
	size, err := file.Seek(0, io.SeekEnd)
	return err != nil || w.Frames < size && w.Through < version
}

// Covers returns its range of versions.
func (s *Stored) Covers() (after, through id.Version) {
	if len(s.segments) == 0 {
		return 0, 0
	}
	return s.segments[0].After, s.segments[len(s.segments)-1].Through
}

// Records yields, in order, those after a version. It may pass over any in which some text does not occur.
func (s *Stored) Records(after id.Version, text string) iter.Seq[*state.Record] {
	return func(yield func(*state.Record) bool) {
		for _, segment := range s.segments {
			if segment.Through <= after || s.err != nil {
				continue
			}
			var data []byte
			if data, s.err = segment.read(); !bytes.Contains(data, []byte(text)) {
				continue
			}
			records, _ := decodeFrames(data)
			for _, r := range records {
				if r.Version > after && !isMark(r) && !yield(r) {
					return
				}
			}
		}
	}
}

// Earlier yields the records that can be read of the versions before its range, from the newest file to the oldest.
func (s *Stored) Earlier() iter.Seq[*state.Record] {
	return func(yield func(*state.Record) bool) {
		before := id.Forever
		if len(s.segments) > 0 {
			before = s.segments[0].After
		}
		eachFile(s.dir, before, func(segment *span, file *os.File) bool {
			data, _ := io.ReadAll(segment.frames(file)) // What cannot be read is one more gap.
			records, _ := decodeFrames(data)
			return segment.Old || !slices.ContainsFunc(records, func(r *state.Record) bool { return !isMark(r) && !yield(r) })
		})
	}
}

// Err returns why Records has ended early, if it has.
func (s *Stored) Err() error { return s.err }

func (s *storedSegment) read() ([]byte, error) {
	file, err := os.Open(s.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(s.frames(file))
}
