package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"slices"
	"sort"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A sealed segment's index is its postings and its blocks. A checksum of each page of those follows them.
const (
	// blockRecords is how many records share one entry in the table of versions and times.
	blockRecords = 64
	pageBytes    = 1024
)

type block struct {
	Offset           uint32
	First            id.Version
	Earliest, Latest state.Time
}

var (
	blockSize = int64(binary.Size(block{}))

	// errIndex says that a file must be indexed again from its records.
	errIndex = errors.New("the index is damaged or out of date")
)

func (h *head) indexSize() int64 { return 8*h.Postings + blockSize*h.Blocks }

func (h *head) sumsSize() int64 {
	if h.Format == format030 {
		return 0
	}
	return crc32.Size * pagesIn(h.indexSize())
}

func pagesIn(bytes int64) int64 { return (bytes + pageBytes - 1) / pageBytes }

func packIndex(postings []uint64, blocks []block) []byte {
	b := pack(nil, slices.Sorted(slices.Values(postings)), blocks)
	for page := range slices.Chunk(b, pageBytes) {
		b = binary.LittleEndian.AppendUint32(b, crc32.Checksum(page, castagnoli))
	}
	return b
}

// index reads that of a sealed file, and believes no byte unchecked.
type index struct {
	head
	start int64 // in the file
	file  *os.File
	// pages are the last that were read, which start at from.
	pages []byte
	from  int64
}

func openIndex(file *os.File, want *span, keys []Key) (*index, error) {
	if found, _, err := readHead(file); err != nil || found != want.head || !want.indexes(keys) {
		return nil, errIndex
	}
	return &index{head: want.head, start: want.indexAt(), file: file}, nil
}

func (x *index) read(at, size int64) ([]byte, error) {
	if at < x.from || at+size > x.from+int64(len(x.pages)) {
		first, end := at/pageBytes, pagesIn(at+size)
		pages, sums := make([]byte, min(end*pageBytes, x.indexSize())-first*pageBytes), make([]byte, crc32.Size*(end-first))
		_, pagesErr := x.file.ReadAt(pages, x.start+first*pageBytes)
		if _, err := x.file.ReadAt(sums, x.start+x.indexSize()+crc32.Size*first); err != nil || pagesErr != nil {
			return nil, errIndex
		}
		for page := range slices.Chunk(pages, pageBytes) {
			if crc32.Checksum(page, castagnoli) != binary.LittleEndian.Uint32(sums) {
				return nil, errIndex
			}
			sums = sums[crc32.Size:]
		}
		x.pages, x.from = pages, first*pageBytes
	}
	return x.pages[at-x.from:][:size], nil
}

func (x *index) lookUp(hash uint32) (offsets []uint32, err error) {
	first := int64(sort.Search(int(x.Postings), func(i int) bool {
		posting, failed := x.read(8*int64(i), 8)
		err = cmp.Or(err, failed)
		return failed != nil || binary.LittleEndian.Uint32(posting[4:]) >= hash
	}))
	for n := int64(16); err == nil && first < x.Postings; first, n = first+n, min(8*n, 1<<15) {
		var some []byte
		some, err = x.read(8*first, 8*min(n, x.Postings-first))
		for posting := range slices.Chunk(some, 8) {
			if binary.LittleEndian.Uint32(posting[4:]) != hash {
				return offsets, nil
			}
			offsets = append(offsets, binary.LittleEndian.Uint32(posting))
		}
	}
	return offsets, err
}

func (x *index) blocks() ([]block, error) {
	packed, err := x.read(8*x.Postings, blockSize*x.Blocks)
	if err != nil {
		return nil, err
	}
	blocks := make([]block, x.Blocks)
	_, err = binary.Decode(packed, binary.LittleEndian, blocks)
	return blocks, err
}
