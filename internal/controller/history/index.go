package history

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"os"
	"slices"
	"sort"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A sealed segment's index is its postings and its blocks. A checksum of each page of those follows them.
const (
	// blockRecords is how many records share one entry in the table of versions and times.
	blockRecords = 64
	pageBytes    = 1024
	// After readsOfParts an index is read whole, which costs about as much as they did.
	readsOfParts = 256
)

type block struct {
	Offset           uint32
	First            id.Version
	Earliest, Latest model.Time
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
	sorted := slices.Clone(postings)
	slices.Sort(sorted)
	b := pack(nil, sorted, blocks)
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
	reads int
}

func openIndex(file *os.File, want *span) (*index, error) {
	if found, _, err := readHead(file); err != nil || found != want.head {
		return nil, errIndex
	}
	return &index{head: want.head, start: want.indexAt(), file: file}, nil
}

func (x *index) read(at, size int64) ([]byte, error) {
	if at < x.from || at+size > x.from+int64(len(x.pages)) {
		first, end := at/pageBytes, pagesIn(at+size)
		x.reads++
		if x.reads == readsOfParts {
			first, end = 0, pagesIn(x.indexSize())
		}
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

// search returns the place of the first posting whose hash is not below the given one. Hashes are spread evenly, so
// a guess in proportion finds its page in three or four reads, where halving takes a dozen. But one key may have most
// of a file's postings, so every third read halves.
func (x *index) search(hash uint32) (int64, error) {
	const perPage = pageBytes / 8
	low, high := int64(0), x.Postings // the place is one of these, or between them
	lowHash, highHash := int64(0), int64(math.MaxUint32)
	for reads := 1; low < high; reads++ {
		guess := low + (high-low)*(int64(hash)-lowHash)/(highHash-lowHash+1)
		if reads%3 == 0 {
			guess = (low + high) / 2
		}
		first := guess - guess%perPage
		n := min(perPage, x.Postings-first)
		page, err := x.read(8*first, 8*n)
		if err != nil {
			return 0, err
		}
		hashAt := func(i int64) uint32 { return binary.LittleEndian.Uint32(page[8*i+4:]) }
		switch i := int64(sort.Search(int(n), func(i int) bool { return hashAt(int64(i)) >= hash })); i {
		case 0:
			high, highHash = first, int64(hashAt(0))
		case n:
			low, lowHash = first+n, int64(hashAt(n-1))
		default:
			return first + i, nil
		}
	}
	return low, nil
}

func (x *index) lookUp(hash uint32) (offsets []uint32, _ error) {
	first, err := x.search(hash)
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
