package history

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// lack says that a tenant's records were taken out, up to a version and a time.
type lack struct {
	Tenant  id.Tenant
	Through id.Version
	Until   model.Time
}

// lackList holds a segment's lacks in the order of their tenants, and never changes.
//
// Queries need those of every file, and a region's full history can have tens of millions. So each is packed into about four bytes:
// the distance from the tenant before it, and the number of its end. A file has few ends, since each thinning gives all its losers the same.
type lackList struct {
	count  int
	ends   []lack // with no tenant
	blocks []lackBlock
}

type lackBlock struct {
	first  id.Tenant
	packed string
}

const lacksPerBlock = 32

// listLacks takes them in the order of their tenants.
func listLacks(lacks []lack) lackList {
	list, numbers := lackList{count: len(lacks)}, map[lack]int{}
	for block := range slices.Chunk(lacks, lacksPerBlock) {
		var packed []byte
		previous := block[0].Tenant
		for _, l := range block {
			end := lack{Through: l.Through, Until: l.Until}
			if _, known := numbers[end]; !known {
				numbers[end], list.ends = len(list.ends), append(list.ends, end)
			}
			packed = binary.AppendUvarint(packed, uint64(l.Tenant-previous))
			packed = binary.AppendUvarint(packed, uint64(numbers[end]))
			previous = l.Tenant
		}
		list.blocks = append(list.blocks, lackBlock{block[0].Tenant, string(packed)})
	}
	return list
}

func (list *lackList) empty() bool { return list.count == 0 }

func (list *lackList) equal(other *lackList) bool {
	return slices.Equal(list.ends, other.ends) && slices.Equal(list.blocks, other.blocks)
}

func (list *lackList) unpack(to []lack, block lackBlock) []lack {
	tenant := block.first
	for rest := []byte(block.packed); len(rest) > 0; {
		distance, n := binary.Uvarint(rest)
		end, m := binary.Uvarint(rest[n:])
		tenant += id.Tenant(distance)
		to, rest = append(to, lack{tenant, list.ends[end].Through, list.ends[end].Until}), rest[n+m:]
	}
	return to
}

// all returns a new slice.
func (list *lackList) all() []lack {
	lacks := make([]lack, 0, list.count)
	for _, block := range list.blocks {
		lacks = list.unpack(lacks, block)
	}
	return lacks
}

// of returns the zero lack if all the tenant's records are there.
func (list *lackList) of(t id.Tenant) lack {
	after := sort.Search(len(list.blocks), func(i int) bool { return list.blocks[i].first > t })
	if after == 0 {
		return lack{}
	}
	for _, l := range list.unpack(make([]lack, 0, lacksPerBlock), list.blocks[after-1]) {
		if l.Tenant == t {
			return l
		}
	}
	return lack{}
}

// ofAny returns how far any tenant's records are missing.
func (list *lackList) ofAny() (l lack) {
	for _, end := range list.ends {
		l.Through, l.Until = max(l.Through, end.Through), max(l.Until, end.Until)
	}
	return l
}
