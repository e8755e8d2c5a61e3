package kernel

import (
	"fmt"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A store holds records by key, in memory that the agent shares with the program.
//
// Records are only ever added, each under the number of its update, and a packet passes over those
// that are newer than the commit which it read. So an update needs no lock and no system call, and shows
// all at once. A full store moves what is still of use to a new array, which the same commit puts in force.
type store struct {
	outerMap *outerMap
	array    *ebpf.Map
	cells    []cell
	bits     int      // the index has 1<<bits words
	ref      storeRef // zero until the array is in the outer map
	// left has the slots of the arrays that it has moved out of since it was last published.
	left []uint32

	update uint64     // under which it adds records
	floor  id.Version // below which no packet will look
}

func newStore(outerMap *outerMap, keys, cells int) (*store, error) {
	s := &store{outerMap: outerMap}
	return s, s.allocate(keys, cells)
}

// allocate gives the store an empty array with space for these, and some to spare.
func (s *store) allocate(keys, cells int) error {
	const spare = 1024
	indexBits := bits.Len(uint(2*keys + 64))
	start := 1 + 1<<indexBits/len(cell{})
	size := start + cells + cells/4 + spare
	if size > 1<<cellBits {
		return fmt.Errorf("a store of %d cells is over the kernel filter's limit of %d", size, 1<<cellBits)
	}
	array, err := s.outerMap.newArray(size >> sheetBits)
	if err != nil {
		return err
	}
	mapped, err := share[cell](array)
	if err != nil {
		array.Close()
		return err
	}
	s.array, s.cells, s.bits, s.ref = array, mapped, indexBits, 0
	s.header().used = uint32(start)
	return nil
}

// openStore takes over a store, without the records of any update that was not committed.
func openStore(outerMap *outerMap, ref storeRef, committed uint64) (_ *store, err error) {
	s := &store{outerMap: outerMap, bits: ref.hashBits(), ref: ref}
	if s.array, err = outerMap.get(ref.slot()); err != nil {
		return nil, err
	}
	if s.cells, err = share[cell](s.array); err != nil {
		s.array.Close()
		return nil, err
	}
	for k, n := range s.all {
		if r := at[record](s, n); r.update > committed {
			s.point(k, r.replaces)
		}
	}
	return s, nil
}

// share maps an array of the kernel's into memory.
func share[T any](array *ebpf.Map) ([]T, error) {
	n := uintptr(array.MaxEntries()) * uintptr(array.ValueSize()) / unsafe.Sizeof(*new(T))
	start, err := unix.MmapPtr(array.FD(), 0, nil, n*unsafe.Sizeof(*new(T)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return unsafe.Slice((*T)(start), n), nil
}

func unshare[T any](values []T) {
	_ = unix.MunmapPtr(unsafe.Pointer(&values[0]), uintptr(len(values))*unsafe.Sizeof(values[0])) // fails only for what share did not give
}

// close lets go of the store, and returns the slots that it has had.
func (s *store) close() []uint32 {
	unshare(s.cells)
	s.array.Close()
	if s.ref == 0 {
		return s.left
	}
	return append(s.left, s.ref.slot())
}

// publish lets the program find the store, and returns the slots that it has left.
func (s *store) publish() (left []uint32, err error) {
	if s.ref == 0 {
		slot, err := s.outerMap.put(s.array)
		if err != nil {
			return nil, err
		}
		s.ref = newStoreRef(slot, s.bits)
	}
	left, s.left = s.left, nil
	return left, nil
}

func at[T any](s *store, n uint32) *T { return as[T](&s.cells[n]) }

func (s *store) header() *storeHeader { return at[storeHeader](s, 0) }
func (s *store) index() []uint64      { return unsafe.Slice(&s.cells[1][0], 1<<s.bits) }

// word is the one that has the key, or else the empty one that would.
func (s *store) word(k key) *uint64 {
	index := s.index()
	for i := int(uint64(k) * hashFactor >> (64 - s.bits)); ; i++ {
		if w := &index[i&(len(index)-1)]; *w == 0 || key(*w>>cellBits) == k {
			return w
		}
	}
}

// find returns the cell of the key's newest record, or zero.
func (s *store) find(k key) uint32 { return uint32(*s.word(k) & (1<<cellBits - 1)) }

func (s *store) all(yield func(key, uint32) bool) {
	for _, w := range s.index() {
		if n := uint32(w & (1<<cellBits - 1)); n != 0 && !yield(key(w>>cellBits), n) {
			return
		}
	}
}

func (s *store) point(k key, n uint32) {
	w := s.word(k)
	if *w == 0 {
		s.header().keys++
	}
	atomic.StoreUint64(w, uint64(k)<<cellBits|uint64(n))
}

func (s *store) append(cells []cell) uint32 {
	n := s.header().used
	s.header().used += uint32(len(cells))
	copy(s.cells[n:s.header().used], cells)
	return n
}

// put adds a record, and fills in the start of its first cell.
func (s *store) put(k key, cells []cell) error {
	if err := s.reserve(len(cells)); err != nil {
		return err
	}
	r := record{update: s.update, replaces: s.find(k), cells: uint32(len(cells))}
	if old := at[record](s, r.replaces); r.replaces != 0 && old.update == s.update {
		r.replaces = old.replaces
	}
	*as[record](&cells[0]) = r
	s.point(k, s.append(cells))
	return nil
}

// reserve makes space for a key and some cells. The numbers of all cells may change.
func (s *store) reserve(cells int) error {
	if h := s.header(); int(h.used)+cells <= len(s.cells) && h.keys < 1<<s.bits*5/8 {
		return nil
	}
	old, keys, used := *s, 0, 0
	for k, n := range old.all {
		if old.needs(k, n) {
			for keys++; n != 0; n = old.earlier(k, n) {
				used += int(at[record](&old, n).cells)
			}
		}
	}
	if err := s.allocate(keys, used+cells+min(3*cells, 1<<12)); err != nil {
		return err
	}
	for k, n := range old.all {
		if old.needs(k, n) {
			s.point(k, s.copyFrom(&old, k, n))
		}
	}
	s.left = old.close()
	return nil
}

func (s *store) copyFrom(old *store, k key, n uint32) uint32 {
	to := s.append(old.cells[n:][:at[record](old, n).cells])
	at[record](s, to).replaces = 0
	if earlier := old.earlier(k, n); earlier != 0 {
		at[binding](s, to).older = s.copyFrom(old, k, earlier)
	}
	return to
}

func (k key) kind() key { return k >> 32 << 32 }

// needs reports whether a key's newest record still says anything.
func (s *store) needs(k key, n uint32) bool {
	switch k.kind() {
	case bindingKey:
		b := at[binding](s, n)
		return !b.ended() || b.from > s.floor
	case ingressKey, egressKey, poolsKey, reservedKey, closedKey, resolversKey:
		return at[node](s, n).to > s.floor
	case floatingKey:
		b := s.find(bindingKey | key(uint32(k)))
		return s.fact(k)[0] != 0 && b != 0 && s.needs(bindingKey, b)
	case localKey:
		return s.fact(tenantKey | key(s.fact(k)[0]))[0] != 0
	}
	return s.fact(k)[0] != 0
}

// earlier returns the record that the window needs beside this one, if any.
func (s *store) earlier(k key, n uint32) uint32 {
	if b := at[binding](s, n); k.kind() == bindingKey && b.from > s.floor {
		return b.older
	}
	return 0
}

func (s *store) fact(k key) (values [6]uint64) {
	if n := s.find(k); n != 0 {
		values = at[fact](s, n).values
	}
	return values
}

func (s *store) setFact(k key, values ...uint64) error {
	var c [1]cell
	copy(as[fact](&c).values[:], values)
	return s.put(k, c[:])
}
