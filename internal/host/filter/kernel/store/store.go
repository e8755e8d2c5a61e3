package store

import (
	"fmt"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"

	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/outermap"
)

// A store holds records by key, in memory that the agent shares with the program.
//
// Records are only ever added, each under the number of its update, and a packet passes over those
// that are newer than the commit which it read. So an update needs no lock and no system call, and shows
// all at once. A full store moves what is still of use to a new array, which the same commit puts in force.
type store struct {
	outerMap *outermap.Map
	array    *ebpf.Map
	cells    []layout.Cell
	bits     int             // the index has 1<<bits words
	ref      layout.StoreRef // zero until the array is in the outer map
	// left has the slots of the arrays that it has moved out of since it was last published.
	left []uint32

	update uint64     // under which it adds records
	floor  id.Version // below which no packet will look
}

func newStore(outerMap *outermap.Map, keys, cells int) (*store, error) {
	s := &store{outerMap: outerMap}
	return s, s.allocate(keys, cells)
}

// allocate gives the store an empty array with space for these, and some to spare.
func (s *store) allocate(keys, cells int) error {
	const spare = 1024
	indexBits := bits.Len(uint(2*keys + 64))
	start := 1 + 1<<indexBits/len(layout.Cell{})
	size := start + cells + cells/4 + spare
	if size > 1<<layout.CellBits {
		return fmt.Errorf("a store of %d cells is over the kernel filter's limit of %d", size, 1<<layout.CellBits)
	}
	array, err := s.outerMap.NewArray(size >> layout.SheetBits)
	if err != nil {
		return err
	}
	mapped, err := bpf.Share[layout.Cell](array)
	if err != nil {
		array.Close()
		return err
	}
	s.array, s.cells, s.bits, s.ref = array, mapped, indexBits, 0
	s.header().Used = uint32(start)
	return nil
}

// openStore takes over a store, without the records of any update that was not committed.
func openStore(outerMap *outermap.Map, ref layout.StoreRef, committed uint64) (_ *store, err error) {
	s := &store{outerMap: outerMap, bits: ref.HashBits(), ref: ref}
	if s.array, err = outerMap.Get(ref.Slot()); err != nil {
		return nil, err
	}
	if s.cells, err = bpf.Share[layout.Cell](s.array); err != nil {
		s.array.Close()
		return nil, err
	}
	for k, n := range s.all {
		if r := at[layout.Record](s, n); r.Update > committed {
			s.point(k, r.Replaces)
		}
	}
	return s, nil
}

// close lets go of the store, and returns the slots that it has had.
func (s *store) close() []uint32 {
	bpf.Unshare(s.cells)
	s.array.Close()
	if s.ref == 0 {
		return s.left
	}
	return append(s.left, s.ref.Slot())
}

// publish lets the program find the store, and returns the slots that it has left.
func (s *store) publish() (left []uint32, err error) {
	if s.ref == 0 {
		slot, err := s.outerMap.Put(s.array)
		if err != nil {
			return nil, err
		}
		s.ref = layout.NewStoreRef(slot, s.bits)
	}
	left, s.left = s.left, nil
	return left, nil
}

func at[T any](s *store, n uint32) *T { return bpf.As[T](&s.cells[n]) }

func (s *store) header() *layout.StoreHeader { return at[layout.StoreHeader](s, 0) }
func (s *store) index() []uint64             { return unsafe.Slice(&s.cells[1][0], 1<<s.bits) }

// word is the one that has the key, or else the empty one that would.
func (s *store) word(k layout.Key) *uint64 {
	index := s.index()
	for i := int(uint64(k) * layout.HashFactor >> (64 - s.bits)); ; i++ {
		if w := &index[i&(len(index)-1)]; *w == 0 || layout.Key(*w>>layout.CellBits) == k {
			return w
		}
	}
}

// find returns the cell of the key's newest record, or zero.
func (s *store) find(k layout.Key) uint32 { return uint32(*s.word(k) & (1<<layout.CellBits - 1)) }

func (s *store) all(yield func(layout.Key, uint32) bool) {
	for _, w := range s.index() {
		if n := uint32(w & (1<<layout.CellBits - 1)); n != 0 && !yield(layout.Key(w>>layout.CellBits), n) {
			return
		}
	}
}

func (s *store) point(k layout.Key, n uint32) {
	w := s.word(k)
	if *w == 0 {
		s.header().Keys++
	}
	atomic.StoreUint64(w, uint64(k)<<layout.CellBits|uint64(n))
}

func (s *store) append(cells []layout.Cell) uint32 {
	n := s.header().Used
	s.header().Used += uint32(len(cells))
	copy(s.cells[n:s.header().Used], cells)
	return n
}

// put adds a record, and fills in the start of its first cell.
func (s *store) put(k layout.Key, cells []layout.Cell) error {
	if err := s.reserve(1, len(cells)); err != nil {
		return err
	}
	r := layout.Record{Update: s.update, Replaces: s.find(k), Cells: uint32(len(cells))}
	if old := at[layout.Record](s, r.Replaces); r.Replaces != 0 && old.Update == s.update {
		r.Replaces = old.Replaces
	}
	*bpf.As[layout.Record](&cells[0]) = r
	s.point(k, s.append(cells))
	return nil
}

func (s *store) fits(keys, cells int) bool {
	h := s.header()
	return int(h.Used)+cells <= len(s.cells) && int(h.Keys)+keys <= 1<<s.bits*5/8
}

// reserve makes space for some keys and cells. The numbers of all cells may change.
func (s *store) reserve(keys, cells int) error {
	if s.fits(keys, cells) {
		return nil
	}
	next, err := s.successor(keys, cells, s.needs)
	if err == nil {
		s.moveTo(next)
	}
	return err
}

// successor returns a store that no packet reads, with the records that a function keeps, and space for more.
func (s *store) successor(keys, cells int, keeps func(layout.Key, uint32) bool) (*store, error) {
	var kept []layout.Key
	used := 0
	for k, n := range s.all {
		if keeps(k, n) {
			for kept = append(kept, k); n != 0; n = s.earlier(k, n) {
				used += int(at[layout.Record](s, n).Cells)
			}
		}
	}
	next, err := newStore(s.outerMap, keys+len(kept), used+cells+min(3*cells, 1<<12))
	if err != nil {
		return nil, err
	}
	for _, k := range kept {
		next.point(k, next.copyFrom(s, k, s.find(k)))
	}
	return next, nil
}

// moveTo has the store go on in a successor's array.
func (s *store) moveTo(next *store) {
	next.left, next.update, next.floor = s.close(), s.update, s.floor
	*s = *next
}

func (s *store) copyFrom(old *store, k layout.Key, n uint32) uint32 {
	to := s.append(old.cells[n:][:at[layout.Record](old, n).Cells])
	at[layout.Record](s, to).Replaces = 0
	if earlier := old.earlier(k, n); earlier != 0 {
		at[layout.Binding](s, to).Older = s.copyFrom(old, k, earlier)
	}
	return to
}

// needs reports whether a key's newest record still says anything.
func (s *store) needs(k layout.Key, n uint32) bool {
	switch k.Kind() {
	case layout.BindingKey:
		b := at[layout.Binding](s, n)
		return !b.Ended() || b.From > s.floor
	case layout.PoolsKey, layout.FloatingPoolsKey, layout.ReservedKey, layout.ClosedKey, layout.ResolversKey:
		return true // The program drops a packet that finds one of these missing, even if it was empty.
	case layout.IngressKey, layout.EgressKey, layout.BlocksKey, layout.EntriesKey, layout.RangesKey:
		return at[layout.Node](s, n).To > s.floor
	case layout.DomainKey:
		return at[layout.Domain](s, n).To > s.floor
	case layout.FloatingKey:
		b := s.find(layout.BindingKey | layout.Key(uint32(k)))
		return s.fact(k)[0] != 0 && b != 0 && s.needs(layout.BindingKey, b)
	case layout.LocalKey:
		return s.fact(layout.TenantKey | layout.Key(s.fact(k)[0]))[0] != 0
	}
	return s.fact(k)[0] != 0
}

// earlier returns the record that the window needs beside this one, if any.
func (s *store) earlier(k layout.Key, n uint32) uint32 {
	if b := at[layout.Binding](s, n); k.Kind() == layout.BindingKey && b.From > s.floor {
		return b.Older
	}
	return 0
}

func (s *store) fact(k layout.Key) (values [6]uint64) {
	if n := s.find(k); n != 0 {
		values = at[layout.Fact](s, n).Values
	}
	return values
}

func (s *store) setFact(k layout.Key, values ...uint64) error {
	var c [1]layout.Cell
	copy(bpf.As[layout.Fact](&c).Values[:], values)
	return s.put(k, c[:])
}
