package history

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sort"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Query selects the records that have all of Keys, of which there is at least one.
type Query struct {
	Keys []Key
	// Through is a version that this replica has applied.
	After, Through id.Version
	// Since and Until are included. Zero is no bound.
	Since, Until state.Time
	NewestFirst  bool
}

func (q *Query) overlaps(after, through id.Version, earliest, latest state.Time) bool {
	return after < q.Through && through > q.After && (latest == 0 || latest >= q.Since) && (q.Until == 0 || earliest <= q.Until)
}

// ErrChanged says that a file went away during a query, which may be tried again.
var ErrChanged = errors.New("the history was pruned or found damaged while it was being read")

// View is the history as it stood at one time. One goroutine uses it, and closes it.
type View struct {
	store   *Store
	spans   []span
	reached id.Version
	open    *writer  // of the last span, if that was open
	tail    *os.File // its file, which may be renamed meanwhile
	frame   bytes.Buffer
	in      bufio.Reader
}

// View returns the history up to at least a version that this replica has applied.
func (s *Store) View(ctx context.Context, through id.Version) (*View, error) {
	for {
		s.mu.Lock()
		if s.reached < through {
			s.flush()
		}
		if s.reached >= through {
			break
		}
		s.mu.Unlock()
		if err := pause.For(ctx, time.Millisecond); err != nil { // readers see a command a moment before Add does
			return nil, err
		}
	}
	defer s.mu.Unlock()
	v := &View{store: s, spans: s.spans(), reached: s.reached, open: s.open}
	v.in = *bufio.NewReaderSize(nil, 512)
	var err error
	if s.open != nil {
		v.tail, err = os.Open(s.open.file.Name())
	}
	return v, err
}

// Close releases the view's file.
func (v *View) Close() {
	if v.tail != nil {
		_ = v.tail.Close()
	}
}

// Gaps returns, in order, those that could hide a record of the query.
func (v *View) Gaps(q Query) []Gap {
	gaps := gapsIn(v.spans, v.reached)
	within := slices.IndexFunc(q.Keys, func(k Key) bool { return k.kind != addressKey && k.kind != tokenKey })
	var thinned []Gap
	for _, s := range v.spans {
		switch n := len(thinned); {
		case s.Without == 0 || within >= 0 && q.Keys[within].tenant != s.Without:
		case n > 0 && thinned[n-1].Through == s.After:
			thinned[n-1].Through, thinned[n-1].Until = s.Through, max(thinned[n-1].Until, s.Latest)
		default:
			thinned = append(thinned, Gap{After: s.After, Through: s.Through, Until: s.Latest, thinned: true})
		}
	}
	gaps = append(gaps, thinned...)
	slices.SortFunc(gaps, func(a, b Gap) int { return cmp.Compare(a.Through, b.Through) })
	return slices.DeleteFunc(gaps, func(g Gap) bool { return !q.overlaps(g.After, g.Through, g.Since, g.Until) })
}

// Scan visits the query's records in order, until visit returns false.
func (v *View) Scan(ctx context.Context, q Query, visit func(*state.Record) bool) error {
	each := slices.All(v.spans)
	if q.NewestFirst {
		each = slices.Backward(v.spans)
	}
	for i, s := range each {
		if s.Postings == 0 || !q.overlaps(s.After, s.Through, s.Earliest, s.Latest) {
			continue
		}
		if more, err := v.scanSegment(ctx, i, &q, visit); err != nil || !more {
			return err
		}
	}
	return nil
}

// reader is one segment of a view.
type reader struct {
	span
	file *os.File
	open *writer
}

func (v *View) reader(i int) (r reader, done func(), err error) {
	if v.open != nil && i == len(v.spans)-1 {
		return reader{v.spans[i], v.tail, v.open}, func() {}, nil
	}
	file, err := os.Open(v.spans[i].path(v.store.dir))
	return reader{span: v.spans[i], file: file}, func() { _ = file.Close() }, v.blame(&v.spans[i], err)
}

// blame sets a sealed file aside if the error shows that it is damaged or gone.
func (v *View) blame(s *span, err error) error {
	if !errors.Is(err, errDamaged) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	if v.store.open != nil && s.same(v.store.open.span) {
		v.store.sealOpen()
	}
	if i := slices.IndexFunc(v.store.sealed, s.same); i >= 0 {
		v.store.setAside(v.store.sealed[i].path(v.store.dir), err)
		v.store.forget(s)
	}
	return fmt.Errorf("%w: %w", ErrChanged, err)
}

func (v *View) scanSegment(ctx context.Context, i int, q *Query, visit func(*state.Record) bool) (more bool, _ error) {
	segment, done, err := v.reader(i)
	if err != nil {
		return false, err
	}
	defer done()
	offsets, err := v.find(&segment, q)
	if err != nil {
		return false, v.blame(&segment.span, err)
	}
	if q.NewestFirst {
		slices.Reverse(offsets)
	}
	for _, offset := range offsets {
		if err := ctx.Err(); err != nil {
			return false, err
		}
		v.in.Reset(io.NewSectionReader(segment.file, int64(offset), segment.Frames-int64(offset)))
		r, _, err := readFrame(&v.in, &v.frame)
		if err != nil {
			return false, v.blame(&segment.span, err)
		}
		if q.overlaps(r.Version-1, r.Version, r.At, r.At) && matches(r, q.Keys) && !visit(r) {
			return false, nil
		}
	}
	return true, nil
}

// find returns, in order, the offsets of a superset of the query's records.
func (v *View) find(segment *reader, q *Query) (offsets []uint32, err error) {
	var scratch []byte
	for i, key := range q.Keys {
		found, err := v.lookUp(segment, key.hash(&scratch))
		if err != nil {
			return nil, err
		}
		if i > 0 {
			found = slices.DeleteFunc(offsets, func(offset uint32) bool { _, both := slices.BinarySearch(found, offset); return !both })
		}
		if offsets = found; len(offsets) == 0 {
			return nil, nil
		}
	}
	if len(offsets) <= blockRecords {
		return offsets, nil
	}
	blocks, err := v.blocks(segment)
	if err != nil {
		return nil, err
	}
	at := 0
	return slices.DeleteFunc(offsets, func(offset uint32) bool {
		for at+1 < len(blocks) && blocks[at+1].Offset <= offset {
			at++
		}
		last := segment.Through
		if at+1 < len(blocks) {
			last = blocks[at+1].First
		}
		return !q.overlaps(blocks[at].First-1, last, blocks[at].Earliest, blocks[at].Latest)
	}), nil
}

func (v *View) lookUp(segment *reader, hash uint32) (offsets []uint32, err error) {
	if segment.open != nil {
		v.store.mu.Lock()
		defer v.store.mu.Unlock()
		return slices.DeleteFunc(segment.open.lookUp(hash), func(offset uint32) bool { return int64(offset) >= segment.Frames }), nil
	}
	var posting [8]byte
	first := int64(sort.Search(int(segment.Postings), func(i int) bool {
		_, failed := segment.file.ReadAt(posting[:], segment.Frames+8*int64(i))
		err = cmp.Or(err, failed)
		return binary.LittleEndian.Uint32(posting[4:]) >= hash
	}))
	for n := int64(16); err == nil && first < segment.Postings; first, n = first+n, min(8*n, 1<<15) {
		some := make([]byte, 8*min(n, segment.Postings-first))
		_, err = segment.file.ReadAt(some, segment.Frames+8*first)
		for posting := range slices.Chunk(some, 8) {
			if binary.LittleEndian.Uint32(posting[4:]) != hash {
				return offsets, err
			}
			offsets = append(offsets, binary.LittleEndian.Uint32(posting))
		}
	}
	return offsets, err
}

func (v *View) blocks(segment *reader) ([]block, error) {
	if segment.open != nil {
		v.store.mu.Lock()
		defer v.store.mu.Unlock()
		return slices.Clone(segment.open.blocks[:segment.Blocks]), nil
	}
	blocks := make([]block, segment.Blocks)
	return blocks, binary.Read(io.NewSectionReader(segment.file, segment.Frames+8*segment.Postings, blockSize*segment.Blocks), binary.LittleEndian, blocks)
}

// EnforcedAt returns when a record that no longer waits came to be enforced, or zero if that is in a gap.
func (v *View) EnforcedAt(ctx context.Context, r *state.Record) (at state.Time, _ error) {
	if !r.Waits {
		return cmp.Or(r.Enforced, r.At), nil
	}
	q := Query{Keys: []Key{confirmation(r.Tenant, r.Version)}, After: r.Version, Through: v.reached}
	first := sort.Search(len(v.spans), func(i int) bool { return v.spans[i].Through >= r.Version })
	for i := first; i < len(v.spans) && at == 0 && (i == first || v.spans[i].After == v.spans[i-1].Through); i++ {
		if without := v.spans[i].Without; without != 0 && without == r.Tenant {
			break
		}
		// Two controllers' clocks may have given the two times.
		if _, err := v.scanSegment(ctx, i, &q, func(c *state.Record) bool { at = max(c.At, r.At); return false }); err != nil {
			return 0, err
		}
	}
	return at, nil
}
