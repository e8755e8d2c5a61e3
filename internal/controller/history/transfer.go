package history

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Export writes the newest segments that overlap the versions after one and through another, newest
// first, until it has written about so many bytes. Each is its span and then its frames.
func (s *Store) Export(ctx context.Context, w io.Writer, after, through id.Version, since state.Time, bytes int64) error {
	s.Flush()
	v, err := s.View(ctx, 0)
	if err != nil {
		return err
	}
	defer v.Close()
	q := Query{After: after, Through: through, Since: since}
	for i, segment := range slices.Backward(v.spans) {
		if bytes <= 0 || segment.Through == segment.After || !q.overlaps(segment.After, segment.Through, segment.Earliest, segment.Latest) {
			continue
		}
		from, done, err := v.reader(i)
		if err != nil {
			return err
		}
		if err = binary.Write(w, binary.LittleEndian, &segment); err == nil {
			_, err = io.Copy(w, io.NewSectionReader(from.file, 0, segment.Frames))
		}
		if done(); err != nil {
			return err
		}
		bytes -= segment.Frames
	}
	return nil
}

// Import reads what Export wrote, and keeps the part of it that is within a gap. It reports whether there was any.
func (s *Store) Import(from io.Reader, gap Gap) (filled bool, _ error) {
	in := bufio.NewReader(from)
	for {
		var theirs span
		if err := binary.Read(in, binary.LittleEndian, &theirs); errors.Is(err, io.EOF) {
			return filled, nil
		} else if err != nil || theirs.Format != format {
			return filled, cmp.Or(err, errDamaged)
		}
		if theirs.After, theirs.Through = max(theirs.After, gap.After), min(theirs.Through, gap.Through); theirs.After >= theirs.Through {
			if _, err := in.Discard(int(theirs.Frames)); err != nil {
				return filled, err
			}
			continue
		}
		ours, err := s.copySegment("incoming.part", in, &theirs)
		if err != nil {
			return filled, err
		}
		s.mu.Lock()
		s.insert(ours)
		s.mu.Unlock()
		filled = true
	}
}

// copySegment reads want.Frames bytes of frames, and seals those that belong in want.
func (s *Store) copySegment(temporary string, in io.Reader, want *span) (span, error) {
	path := filepath.Join(s.dir, temporary)
	w, err := openWriter(path, want.After)
	if err != nil {
		return span{}, err
	}
	defer os.Remove(path)
	defer w.file.Close()
	w.Through, w.Old, w.Without = want.Through, want.Old, want.Without
	var records []state.Record
	var frame bytes.Buffer
	for left := want.Frames; left > 0; {
		r, size, err := readFrame(in, &frame)
		if err != nil {
			return span{}, err
		}
		if left -= size; !isMark(r) && r.Version > want.After && r.Version <= want.Through && (want.Without == 0 || r.Tenant != want.Without) {
			records = append(records, *r)
		}
		if len(records) >= 1024 || left <= 0 {
			if err := w.append(records, want.Through); err != nil {
				return span{}, err
			}
			records = records[:0]
		}
	}
	if w.Without != 0 { // they date that tenant's gap
		w.Earliest, w.Latest = want.Earliest, want.Latest
	}
	return w.span, w.seal(s.dir)
}

// Fetch asks another replica to Export one segment.
type Fetch func(ctx context.Context, after, through id.Version, since state.Time) (io.ReadCloser, error)

// Fill copies from another replica what it has of the gaps, newest first, as far as the retention allows. One call runs at a time.
func (s *Store) Fill(ctx context.Context, fetch Fetch, now time.Time) error {
	for below := id.Forever; ctx.Err() == nil; {
		s.mu.Lock()
		gaps := slices.DeleteFunc(gapsIn(s.spans(), s.reached), func(g Gap) bool { return g.Old || g.Through > below })
		// Pruning leaves less room than this, or what it deleted would be fetched again.
		roomy := s.room() > 4*s.fullSegment()
		s.mu.Unlock()
		if len(gaps) == 0 || gaps[len(gaps)-1].After == 0 && !roomy {
			break
		}
		gap := gaps[len(gaps)-1]
		body, err := fetch(ctx, gap.After, gap.Through, state.TimeOf(now.Add(-s.keep.Period)))
		if err != nil {
			return err
		}
		filled, err := s.Import(body, gap)
		if _ = body.Close(); err != nil {
			return err
		}
		if !filled {
			below = gap.After
		}
	}
	return nil
}
