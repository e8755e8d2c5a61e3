package history

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// roomy reports whether what was thinned can be copied back without being thinned again. It waits for no disk.
func (s *Store) roomy() bool { return s.spare.Load() > max(2*s.fullSegment(), s.needed.Load()) }

// eachFuller visits, newest first, the parts of another replica's segments that have what a thinned one here lacks, while they fit.
func (s *Store) eachFuller(ctx context.Context, fetch Fetch, since model.Time, visit func(ours, theirs *span, frames io.Reader) (more bool, _ error)) error {
	for below, more := id.Forever, true; more; {
		thinned := s.summary.Load().thinned
		i, _ := slices.BinarySearchFunc(thinned, below, func(segment span, v id.Version) int { return cmp.Compare(segment.After, v) })
		if i == 0 || !s.roomy() {
			return nil
		}
		ours := &thinned[i-1]
		through := min(below, ours.Through)
		below = ours.After
		if s.wasSought(s.gapOf(ours)) {
			continue
		}
		body, err := fetch(ctx, ours.After, through, since)
		if err != nil {
			return err
		}
		theirs, err := readPreface(body)
		if err == nil && theirs.clip(ours.After, through) {
			below = theirs.After
			switch {
			case !theirs.addsTo(ours):
			case theirs.size() > s.spare.Load():
				s.needed.Store(theirs.size())
			default:
				more, err = visit(ours, &theirs, body)
			}
		} else if errors.Is(err, io.EOF) {
			err = nil
		}
		if _ = body.Close(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) gapOf(thinned *span) Gap {
	return Gap{After: thinned.After, Through: thinned.Through, thinned: true, thinnings: s.thinnings.Load()}
}

// addsTo reports whether a span within another has versions of a tenant that the other lacks.
func (s *span) addsTo(other *span) bool {
	return s.Old == other.Old && slices.ContainsFunc(other.lacks.all(), func(l lack) bool {
		return min(l.Through, s.Through) > max(s.After, s.lacks.of(l.Tenant).Through)
	})
}

// copyBack gives a thinned segment what another replica has of a part of it. The part becomes a segment of its own.
func (s *Store) copyBack(ours, theirs *span, frames io.Reader) error {
	records, err := readRecords(frames, theirs.Frames)
	if err != nil {
		return err
	}
	s.rewriting.Lock()
	defer s.rewriting.Unlock()
	sealed := s.sealedNow()
	i := slices.IndexFunc(sealed, ours.same)
	if i < 0 {
		return ErrChanged
	}
	ours = &sealed[i]
	kept, err := s.recordsOf(ours)
	if err != nil {
		return err
	}

	before, part, after := *ours, *ours, *ours
	part.clip(theirs.After, theirs.Through)
	part.Earliest, part.Latest = cmp.Or(theirs.Earliest, ours.Earliest), cmp.Or(theirs.Latest, ours.Latest)
	before.Latest, after.Earliest = max(ours.Earliest, cmp.Or(theirs.Earliest, ours.Latest)), min(ours.Latest, cmp.Or(theirs.Latest, ours.Earliest))
	records = slices.DeleteFunc(records, func(r *model.Record) bool {
		return r.Version <= part.After || r.Version > part.lacks.of(r.Tenant).Through
	})
	records = append(records, kept...)
	slices.SortStableFunc(records, func(a, b *model.Record) int { return cmp.Compare(a.Version, b.Version) })
	lacks := part.lacks.all()
	for i, l := range lacks {
		if other := theirs.lacks.of(l.Tenant); other.Through < l.Through {
			lacks[i] = other
		}
	}
	part.lacks = listLacks(slices.DeleteFunc(lacks, func(l lack) bool { return l.Through == 0 }))
	var all bytes.Buffer
	for _, r := range records {
		appendFrame(&all, r)
	}

	// Until the thinned file is removed, a restart keeps that and removes these.
	var made []span
	for _, want := range []*span{&before, &part, &after} {
		if want == &before && !want.clip(0, part.After) || want == &after && !want.clip(part.Through, id.Forever) {
			continue
		}
		want.Frames = int64(all.Len())
		one, err := s.copySegment(rewrittenName, bytes.NewReader(all.Bytes()), want)
		if err != nil {
			for i := range made {
				_ = os.Remove(made[i].path(s.dir))
			}
			return err
		}
		made = append(made, one)
	}
	s.replace([]span{*ours}, made...)
	return nil
}

// recordsOf reads a sealed segment, or sets it aside. The caller holds rewriting.
func (s *Store) recordsOf(segment *span) ([]*model.Record, error) {
	file, err := s.openChecked(segment)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readRecords(segment.frames(file), segment.Frames)
}

// readRecords reads so many bytes of frames, and leaves out the marks.
func readRecords(from io.Reader, left int64) (records []*model.Record, _ error) {
	var frame bytes.Buffer
	for in := bufio.NewReader(from); left > 0; {
		r, size, err := readFrame(in, &frame)
		if err != nil {
			return nil, err
		}
		left -= size
		if !isMark(r) {
			records = append(records, r)
		}
	}
	return records, nil
}
