package cow

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"unsafe"
)

// page is the start of a block of bytes, which the collector never scans. It holds entries in the order of their keys.
// After it come count+1 slots, then all the keys, then all the values. So a search reads only the first few cache lines.
type page struct {
	owner Generation
	size  uint32
	count uint16
	spare uint16 // bytes past size that the block has
}

// slot has the offsets at which an entry's key and value begin. The last has only the end of the keys.
type slot struct{ key, value uint16 }

const (
	// pageSize bounds a leaf of several entries. A write copies one, and the collector marks each.
	pageSize = 1024 - headSize
	// Each block has headSize bytes after its page and the spare ones, so that the head of any key can be read.
	headSize  = 8
	slotSize  = int(unsafe.Sizeof(slot{}))
	emptySize = int(unsafe.Sizeof(page{})) + slotSize
)

type pair struct{ key, value []byte }

func (e pair) size() int { return slotSize + len(e.key) + len(e.value) }

func allocatePage(g Generation, count, size int) *page {
	block := slices.Grow([]uint64(nil), (size+headSize+7)/8) // which rounds up to what the allocator gives
	p := (*page)(unsafe.Pointer(unsafe.SliceData(block)))
	*p = page{g, uint32(size), uint16(count), uint16(8*cap(block) - headSize - size)}
	return p
}

func sizeOf(entries []pair) int {
	size := emptySize
	for _, e := range entries {
		size += e.size()
	}
	return size
}

func newPage(g Generation, entries []pair) *page {
	p := allocatePage(g, len(entries), sizeOf(entries))
	b, slots, at := p.bytes(), p.slots(), emptySize+slotSize*len(entries)
	for i, e := range entries {
		slots[i].key = uint16(at)
		at += copy(b[at:], e.key)
	}
	slots[len(entries)].key = uint16(at)
	for i, e := range entries {
		slots[i].value = uint16(at)
		at += copy(b[at:], e.value)
	}
	return p
}

func (p *page) bytes() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(p)), p.size) }

func (p *page) slots() []slot {
	return unsafe.Slice((*slot)(unsafe.Add(unsafe.Pointer(p), unsafe.Sizeof(*p))), int(p.count)+1)
}

func (p *page) key(i int) []byte {
	slots := p.slots()
	return p.bytes()[slots[i].key:slots[i+1].key:slots[i+1].key]
}

// valueAt is the offset of a value, or the end of the page for one past the last.
func (p *page) valueAt(i int) int {
	if i == int(p.count) {
		return int(p.size)
	}
	return int(p.slots()[i].value)
}

func (p *page) value(i int) []byte {
	end := p.valueAt(i + 1)
	return p.bytes()[p.valueAt(i):end:end]
}

func (p *page) appendEntries(to []pair) []pair {
	for i := range int(p.count) {
		to = append(to, pair{p.key(i), p.value(i)})
	}
	return to
}

// sought is a key with its head: its first eight bytes as a number, which settles most comparisons.
type sought struct {
	key  []byte
	head uint64
}

func seek(key []byte) sought {
	var head [headSize]byte
	copy(head[:], key)
	return sought{key, binary.BigEndian.Uint64(head[:])}
}

// search returns where a key is, or belongs.
func (p *page) search(s sought) (i int, found bool) {
	slots := p.slots()
	for end := int(p.count); i < end; {
		middle := int(uint(i+end) / 2)
		at, length := slots[middle].key, slots[middle+1].key-slots[middle].key
		head := binary.BigEndian.Uint64((*[headSize]byte)(unsafe.Add(unsafe.Pointer(p), at))[:]) &^ (math.MaxUint64 >> (8 * length))
		before := head < s.head
		if head == s.head {
			order := bytes.Compare(p.key(middle), s.key)
			if order == 0 {
				return middle, true
			}
			before = order < 0
		}
		if before {
			i = middle + 1
		} else {
			end = middle
		}
	}
	return i, false
}

// edit takes drop entries out of a page at an index, and puts add in. Each is 0 or 1.
type edit struct {
	at, drop, add int
	sought
	value []byte
}

// sizeAfter is that of the page once it has the edit.
func (p *page) sizeAfter(e *edit) int {
	size := int(p.size) + e.add*pair{e.key, e.value}.size()
	if e.drop > 0 {
		size -= pair{p.key(e.at), p.value(e.at)}.size()
	}
	return size
}

// with returns the page after an edit. It is the same page if the generation owns that, and it has room. Both sizes are at most pageSize.
func (p *page) with(g Generation, e *edit, size int) *page {
	var key, value []byte
	if e.add > 0 {
		key, value = e.key, e.value
	}
	was, slots, count := p.bytes(), p.slots(), int(p.count)+e.add-e.drop
	// Four stretches stay: up to the slot, from there to the key, from there to the value, and the rest.
	slotAt, keyAt, valueAt := emptySize+slotSize*(e.at-1), int(slots[e.at].key), p.valueAt(e.at)
	slotEnd, keyEnd, valueEnd := slotAt+slotSize*e.drop, int(slots[e.at+e.drop].key), p.valueAt(e.at+e.drop)
	bySlot := slotSize * (e.add - e.drop)
	byKey := bySlot + len(key) - (keyEnd - keyAt)
	byValue := size - len(was)

	q := p
	if room := len(was) + int(p.spare); p.owner == g && size <= room {
		*q = page{g, uint32(size), uint16(count), uint16(room - size)}
	} else {
		q = allocatePage(g, count, size)
		const head = emptySize - slotSize
		copy(q.bytes()[head:], was[head:slotAt])
	}
	now := q.bytes()
	if byValue > 0 { // The order matters within one page.
		copy(now[valueEnd+byValue:], was[valueEnd:])
		copy(now[keyEnd+byKey:], was[keyEnd:valueAt])
		copy(now[slotEnd+bySlot:], was[slotEnd:keyAt])
	} else {
		copy(now[slotEnd+bySlot:], was[slotEnd:keyAt])
		copy(now[keyEnd+byKey:], was[keyEnd:valueAt])
		copy(now[valueEnd+byValue:], was[valueEnd:])
	}
	copy(now[keyAt+bySlot:], key)
	copy(now[valueAt+byKey:], value)

	slots = q.slots()
	if bySlot != 0 {
		shift(slots[:e.at], bySlot, byKey)
	}
	if e.add > 0 {
		slots[e.at] = slot{uint16(keyAt + bySlot), uint16(valueAt + byKey)}
	}
	if byValue != 0 {
		shift(slots[e.at+e.add:], byKey, byValue)
	}
	return q
}

func shift(slots []slot, keys, values int) {
	for i := range slots {
		slots[i].key += uint16(keys)
		slots[i].value += uint16(values)
	}
}
