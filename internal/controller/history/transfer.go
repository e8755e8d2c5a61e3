package history

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// ErrIncomplete says that Export wrote whole segments, but had to leave out some that may be sound.
var ErrIncomplete = errors.New("some of the history cannot be read")

// exportWait is how long Export waits for a disk that hangs.
const exportWait = 5 * time.Second

// Export writes the newest segments that overlap the versions after one and through another, newest
// first, until it has written about so many bytes. Each is its preface and then its frames. A damaged one is left out.
func (s *Store) Export(ctx context.Context, w io.Writer, after, through id.Version, since model.Time, bytes int64) (incomplete error) {
	view := func(through id.Version) (*View, error) {
		ctx, cancel := context.WithTimeout(ctx, exportWait)
		defer cancel()
		return s.View(ctx, through)
	}
	v, err := view(min(through, s.queue.newest()))
	if err != nil { // a full disk can still be read
		v, err = view(0)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrIncomplete, err)
	}
	defer v.Close()
	q := Query{After: after, Through: through, Since: since}
	for i := range slices.Backward(v.spans) {
		segment := &v.spans[i]
		if bytes <= 0 || segment.Through == segment.After || !q.overlaps(segment.After, segment.Through, segment.Earliest, segment.Latest) {
			continue
		}
		var failed error
		err := v.withFile(i, func(file *os.File) error {
			if !v.isOpen(i) {
				if found, _, err := readHead(file); err != nil || found != segment.head {
					return errIndex
				}
			}
			if err := checkFrames(segment.frames(file), segment.Frames); err != nil {
				return err
			}
			failed, bytes = exportSegment(w, segment, file), bytes-segment.Frames
			return nil
		})
		if failed != nil {
			return failed
		}
		if err != nil {
			incomplete = fmt.Errorf("%w: %w", ErrIncomplete, err)
		}
	}
	return incomplete
}

func exportSegment(w io.Writer, segment *span, frames io.ReaderAt) error {
	if _, err := w.Write(segment.preface()); err != nil {
		return err
	}
	_, err := io.CopyN(w, segment.frames(frames), segment.Frames)
	return err
}

// eachExported visits the segments that Export wrote.
func eachExported(from io.Reader, visit func(segment *span, frames io.Reader) error) error {
	for in := bufio.NewReader(from); ; {
		segment, err := readPreface(in)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		frames := &io.LimitedReader{R: in, N: segment.Frames}
		if err := visit(&segment, frames); err != nil {
			return err
		}
		if _, err := io.CopyN(io.Discard, frames, frames.N); err != nil {
			return err
		}
	}
}

// GapsIn returns the versions, up to one, that are missing, damaged or thinned in what Export wrote.
func GapsIn(exported []byte, through id.Version) ([]Gap, error) {
	var spans []span
	err := eachExported(bytes.NewReader(exported), func(segment *span, frames io.Reader) error {
		if segment.clip(0, through) && checkFrames(frames, segment.Frames) == nil {
			spans = append(spans, *segment)
		}
		return nil
	})
	slices.Reverse(spans)
	gaps := (&View{spans: spans, reached: through}).Gaps(Query{Through: through})
	return slices.DeleteFunc(gaps, func(g Gap) bool { return g.Old }), err
}

// Import reads what Export wrote, and keeps the part of it that is within a gap. It reports whether there was any.
// A damaged segment, which a backup of release 0.3.0 may hold, stays a gap.
func (s *Store) Import(from io.Reader, gap Gap) (filled bool, _ error) {
	err := eachExported(from, func(theirs *span, frames io.Reader) error {
		if !theirs.clip(gap.After, gap.Through) {
			return nil
		}
		ours, err := s.copySegment("incoming.part", frames, theirs)
		if damaged(err) {
			s.log.Error("cannot copy a part of the history", "after", theirs.After, "through", theirs.Through, "error", err)
			return nil
		} else if err != nil {
			return err
		}
		s.mu.Lock()
		defer s.unlock()
		s.insert(ours)
		filled = true
		return nil
	})
	return filled, err
}

// copySegment reads want.Frames bytes of frames, and seals those that belong in want.
func (s *Store) copySegment(temporary string, in io.Reader, want *span) (span, error) {
	file, err := s.create(temporary) // sealing cuts off what it held
	if err != nil {
		return span{}, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	w := newWriter(file, want.After)
	w.Through, w.Old, w.lacks = want.Through, want.Old, want.lacks
	var records []*model.Record
	var frame bytes.Buffer
	for left := want.Frames; left > 0; {
		r, size, err := readFrame(in, &frame)
		if err != nil {
			return span{}, err
		}
		left -= size
		if !isMark(r) && r.Version > max(want.After, want.lacks.of(r.Tenant).Through) && r.Version <= want.Through {
			records = append(records, r)
		}
		if len(records) >= 1024 || left <= 0 {
			if err := w.append(records, want.Through); err != nil {
				return span{}, err
			}
			records = records[:0]
		}
	}
	if !w.lacks.empty() { // it may have no record left to date it
		w.Earliest, w.Latest = min(cmp.Or(w.Earliest, want.Earliest), want.Earliest), max(w.Latest, want.Latest)
	}
	sealed, err := w.seal(s.dir)
	if err != nil {
		return span{}, err
	}
	return sealed, fsync.Dir(s.dir)
}
