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
	"os"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Query selects the records that have all of Keys, of which there is at least one.
type Query struct {
	Keys []Key
	// Or, unless nil, selects the records that have it too.
	Or *Key
	// Through is a version that this replica has applied.
	After, Through id.Version
	// Since and Until are included. Zero is no bound.
	Since, Until model.Time
	NewestFirst  bool
	// Abridged accepts, of a large record, just the groups and VMs near those that have the keys. All else is then there
	// only if it has the keys itself, as it does a tenant's and a token's. So a record costs the same however large it is.
	Abridged bool
}

func (q *Query) overlaps(after, through id.Version, earliest, latest model.Time) bool {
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
	// former, unless nil, is the last record of an earlier tenant with the reader's id.
	former *model.Record
	// last is the sealed file that was read last, and its index once that has been opened. A page of the trail looks there for each entry's sequel.
	last  openSegment
	frame bytes.Buffer
	in    bufio.Reader
}

type openSegment struct {
	at    int // in spans
	file  *os.File
	index *index
}

func (o *openSegment) close() {
	if o.file != nil {
		_ = o.file.Close()
	}
	*o = openSegment{}
}

// View returns the history up to at least a version that this replica has applied. It waits for no disk beyond ctx.
func (s *Store) View(ctx context.Context, through id.Version) (*View, error) {
	for {
		if s.mu.TryLock() {
			if s.reached >= through {
				break
			}
			s.mu.Unlock()
		}
		s.flushSoon()
		if err := pause.For(ctx, time.Millisecond); err != nil {
			return nil, err
		}
	}
	defer s.unlock()
	v := &View{store: s}
	v.in = *bufio.NewReaderSize(nil, 512)
	if s.open != nil {
		var err error
		if v.tail, err = os.Open(s.open.file.Name()); damaged(err) {
			s.loseOpen(err)
		} else if err != nil {
			return nil, err
		}
	}
	v.spans, v.reached, v.open = slices.Clone(s.spans()), s.reached, s.open
	return v, nil
}

// Close releases the view's files.
func (v *View) Close() {
	v.last.close()
	if v.tail != nil {
		_ = v.tail.Close()
	}
}

// Gaps returns, in order, those that could hide a record of the query.
func (v *View) Gaps(q Query) []Gap {
	gaps := gapsIn(v.spans, v.reached)
	within := slices.IndexFunc(q.Keys, Key.ofOneTenant)
	var thinned []Gap
	for _, s := range v.spans {
		var l lack
		if within >= 0 {
			l = s.lacks.of(q.Keys[within].tenant)
		} else {
			l = s.lacks.ofAny()
		}
		switch n := len(thinned); {
		case l.Through == 0:
		case n > 0 && thinned[n-1].Through == s.After:
			thinned[n-1].Through, thinned[n-1].Until = l.Through, max(thinned[n-1].Until, l.Until)
		default:
			thinned = append(thinned, Gap{After: s.After, Through: l.Through, Until: l.Until, thinned: true})
		}
	}
	gaps = append(gaps, thinned...)
	slices.SortFunc(gaps, func(a, b Gap) int { return cmp.Compare(a.Through, b.Through) })
	return slices.DeleteFunc(gaps, func(g Gap) bool { return !q.overlaps(g.After, g.Through, g.Since, g.Until) })
}

// Scan visits the query's records in order, until visit returns false.
func (v *View) Scan(ctx context.Context, q Query, visit func(*model.Record) bool) error {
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

// finder is a segment's index.
type finder interface {
	lookUp(hash uint32) (offsets []uint32, _ error)
	blocks() ([]block, error)
}

// growing is the index of a segment that was open, as far as it had got.
type growing struct {
	head
	mu   *sync.Mutex
	open *writer
}

func (g *growing) lookUp(hash uint32) ([]uint32, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.DeleteFunc(g.open.lookUp(hash), func(offset uint32) bool { return int64(offset) >= g.Frames }), nil
}

func (g *growing) blocks() ([]block, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Clone(g.open.blocks[:g.Blocks]), nil
}

func (v *View) isOpen(i int) bool { return v.open != nil && i == len(v.spans)-1 }

// withFile runs read on a segment's file. If that is outdated or its index is damaged, it does so again on a new one.
func (v *View) withFile(i int, read func(*os.File) error) (err error) {
	if v.isOpen(i) {
		if err = read(v.tail); damaged(err) {
			v.store.blameOpen(v.open, err)
			return fmt.Errorf("%w: %w", ErrChanged, err)
		}
		return err
	}
	for range 2 {
		if err = v.openSealed(i); err == nil {
			err = read(v.last.file)
		}
		if !damaged(err) && !errors.Is(err, errIndex) {
			return err
		}
		v.last.close()
		rebuilt, failed := v.store.rebuild(&v.spans[i])
		if failed != nil {
			return failed
		}
		v.spans[i] = rebuilt
		if damaged(err) { // read may have got half way
			break
		}
	}
	return fmt.Errorf("%w: %w", ErrChanged, err)
}

func (v *View) openSealed(i int) (err error) {
	if v.last.file == nil || v.last.at != i {
		v.last.close()
		v.last.at = i
		v.last.file, err = os.Open(v.spans[i].path(v.store.dir))
	}
	return err
}

// indexOf is for a segment whose file withFile has opened.
func (v *View) indexOf(i int, keys []Key) (_ finder, err error) {
	switch {
	case v.isOpen(i):
		return &growing{v.spans[i].head, &v.store.mu, v.open}, nil
	case !v.spans[i].indexes(keys):
		return nil, errIndex
	case v.last.index == nil:
		v.last.index, err = openIndex(v.last.file, &v.spans[i])
	}
	return v.last.index, err
}

func (v *View) scanSegment(ctx context.Context, i int, q *Query, visit func(*model.Record) bool) (more bool, _ error) {
	if err := ctx.Err(); err != nil {
		return false, err
	}
	err := v.withFile(i, func(file *os.File) error {
		segment := v.spans[i].head
		index, err := v.indexOf(i, q.Keys)
		if err != nil {
			return err
		}
		offsets, err := find(index, segment.Through, q)
		if err == nil {
			more, err = v.scanFrames(ctx, segment.frames(file), offsets, q, visit)
		}
		return err
	})
	return more, err
}

func (v *View) scanFrames(ctx context.Context, frames *io.SectionReader, offsets []uint32, q *Query, visit func(*model.Record) bool) (more bool, _ error) {
	if q.NewestFirst {
		slices.Reverse(offsets)
	}
	var abridged *model.Record // the parts that have been found of one record
	for _, offset := range offsets {
		if err := ctx.Err(); err != nil {
			return false, err
		}
		r, isPart, err := v.readFor(ctx, q, frames, int64(offset))
		if err != nil {
			return false, err
		}
		if r == nil || v.isFormers(r) || !Matches(r, q.Keys) && (q.Or == nil || !Matches(r, []Key{*q.Or})) {
			continue
		}
		if abridged != nil && (!isPart || r.Version != abridged.Version || r.Tenant != abridged.Tenant) {
			if !visit(abridged) {
				return false, nil
			}
			abridged = nil
		}
		if isPart {
			abridged = join(abridged, r)
		} else if !visit(r) {
			return false, nil
		}
	}
	return abridged == nil || visit(abridged), nil
}

// readFor reads the record or the part at an offset. It returns nil for one outside the query's range, or of the kind that the query does not want.
func (v *View) readFor(ctx context.Context, q *Query, frames *io.SectionReader, offset int64) (r *model.Record, isPart bool, err error) {
	seek := func() { v.in.Reset(io.NewSectionReader(frames, offset, frames.Size()-offset)) }
	seek()
	start, err := v.in.Peek(frameHead + 1)
	if err != nil {
		return nil, false, err
	}
	// Nothing is passed over on the word of this byte alone: a checksum is checked first.
	kind := start[frameHead]
	if kind == splitFrame {
		_, _ = v.in.Discard(len(start)) // its heading comes next
	}
	r, err = v.readPaid(ctx)
	switch {
	case err != nil || !q.overlaps(r.Version-1, r.Version, r.At, r.At), kind == splitFrame && q.Abridged, kind == partFrame && !q.Abridged:
		return nil, false, err
	case kind == splitFrame:
		seek()
		r, err = v.readPaid(ctx)
	}
	return r, kind == partFrame, err
}

type payerKey struct{}

// WithPayer has each scan under the context ask pay for the memory that a record will take, before it is read. An error ends the scan.
func WithPayer(ctx context.Context, pay func(bytes int) error) context.Context {
	return context.WithValue(ctx, payerKey{}, pay)
}

func (v *View) readPaid(ctx context.Context) (*model.Record, error) {
	const growth = 8 // from a frame to its record, with the garbage
	if pay, ok := ctx.Value(payerKey{}).(func(int) error); ok {
		head, err := v.in.Peek(frameHead)
		if err == nil {
			err = pay(growth * int(binary.LittleEndian.Uint32(head)))
		}
		if err != nil {
			return nil, err
		}
	}
	r, _, err := readFrame(&v.in, &v.frame)
	return r, err
}

// find returns, in order, the offsets of a superset of the query's records.
func find(index finder, through id.Version, q *Query) (offsets []uint32, err error) {
	var scratch []byte
	for i, key := range q.Keys {
		found, err := index.lookUp(key.hash(&scratch))
		if err != nil {
			return nil, err
		}
		if i > 0 {
			found = slices.DeleteFunc(offsets, func(offset uint32) bool { _, both := slices.BinarySearch(found, offset); return !both })
		}
		if offsets = found; len(offsets) == 0 {
			break
		}
	}
	if q.Or != nil {
		found, err := index.lookUp(q.Or.hash(&scratch))
		if err != nil {
			return nil, err
		}
		offsets = model.SortedSet(append(offsets, found...))
	}
	if len(offsets) <= blockRecords {
		return offsets, nil
	}
	blocks, err := index.blocks()
	if err != nil {
		return nil, err
	}
	at := 0
	return slices.DeleteFunc(offsets, func(offset uint32) bool {
		for at+1 < len(blocks) && blocks[at+1].Offset <= offset {
			at++
		}
		last := through
		if at+1 < len(blocks) {
			last = blocks[at+1].First
		}
		return !q.overlaps(blocks[at].First-1, last, blocks[at].Earliest, blocks[at].Latest)
	}), nil
}
