package history

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A segment is a file with the records of a range of versions. It is appended to while it is open. Sealing
// adds its index and its span, and from then on it is only ever replaced whole.
const (
	openName    = "%016x.open"
	sealedName  = "%016x-%016x.history"
	thinnedName = "%016x-%016x-thinned.history"

	// format follows those in migrate.go.
	format = 3
)

// head is the part of a span that has a fixed size. With a checksum, it ends a sealed file.
type head struct {
	After, Through id.Version
	// Earliest and Latest bound the records' times. They are zero if there is no record.
	Earliest, Latest model.Time
	// Frames is in bytes. Each posting is a key's hash above a frame's offset, and they are sorted.
	Frames, Postings, Blocks int64
	// These are all that format030 has of the shares and the lacks.
	Heaviest, Without id.Tenant
	HeaviestBytes     int64
	// Old marks the trail of a release before 0.3.0, which may lack records and has no details.
	Old    bool
	Format uint8
}

// span describes a segment.
type span struct {
	head
	tenants int // that its trailer has shares of
	lacks   lackList
	// spared is how many bytes of a damaged end lie between the frames and the index. See keepEnd.
	spared int64
}

// share is how much of a segment one tenant takes.
type share struct {
	Tenant id.Tenant
	Bytes  uint32
}

var headSize, shareSize, lackSize = int64(binary.Size(head{})), int64(binary.Size(share{})), int64(binary.Size(lack{}))

func (s *span) size() int64 {
	return s.Frames + s.indexSize() + s.sumsSize() + shareSize*int64(s.tenants) + lackSize*int64(s.lacks.count)
}

func (s *span) indexAt() int64 { return s.Frames + s.spared }

func (h *head) frames(file io.ReaderAt) *io.SectionReader {
	return io.NewSectionReader(file, 0, h.Frames)
}

// same holds for two segments with the same records.
func (s *span) same(other span) bool {
	return s.After == other.After && s.Through == other.Through && s.lacks.equal(&other.lacks)
}

// clip narrows the span to the versions that are within a range too, and reports whether there are any.
func (s *span) clip(after, through id.Version) bool {
	s.After, s.Through = max(s.After, after), min(s.Through, through)
	lacks := slices.DeleteFunc(s.lacks.all(), func(l lack) bool { return l.Through <= s.After })
	for i := range lacks {
		lacks[i].Through = min(lacks[i].Through, s.Through)
	}
	s.lacks = listLacks(lacks)
	return s.After < s.Through
}

func (s *span) path(dir string) string {
	if !s.lacks.empty() {
		return filepath.Join(dir, fmt.Sprintf(thinnedName, s.After, s.Through))
	}
	return filepath.Join(dir, fmt.Sprintf(sealedName, s.After, s.Through))
}

// pack appends values of a fixed size, and lists of them.
func pack(to []byte, values ...any) []byte {
	for _, v := range values {
		to, _ = binary.Append(to, binary.LittleEndian, v) // such values always encode
	}
	return to
}

// trailer ends a sealed file: the shares, the lacks, their numbers, the head, and a checksum of all those.
func (s *span) trailer(shares []share) []byte {
	b := pack(nil, shares, s.lacks.all(), uint32(len(shares)), uint32(s.lacks.count), &s.head)
	return pack(b, crc32.Checksum(b, castagnoli))
}

// readHead returns a sealed file's head, unchecked, and where it starts.
func readHead(file *os.File) (h head, at int64, _ error) {
	size, err := file.Seek(0, io.SeekEnd)
	if at = size - headSize - crc32.Size; err != nil || at < 0 {
		return h, at, cmp.Or(err, errDamaged)
	}
	return h, at, readAt(file, at, &h)
}

func readAt(from io.ReaderAt, at int64, values ...any) error {
	in := io.NewSectionReader(from, at, 1<<62)
	for _, v := range values {
		if err := binary.Read(in, binary.LittleEndian, v); err != nil {
			return err
		}
	}
	return nil
}

func readSpan(path string) (span, error) {
	s, _, err := readTrailer(path)
	return s, err
}

// readTrailer checks what a sealed file says of itself.
func readTrailer(path string) (s span, shares []share, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return s, nil, err
	}
	defer file.Close()
	h, at, err := readHead(file)
	if err != nil {
		return s, nil, err
	}
	start := at
	s.head = h
	switch {
	case h.Format == format030:
		s, shares = spanOf030(h), sharesOf030(h)
	case h.Format > format030 && h.Format <= format && at >= 8:
		var tenants, lacks uint32
		if err := readAt(file, at-8, &tenants, &lacks); err != nil {
			return s, nil, err
		}
		start -= 8 + shareSize*int64(tenants) + lackSize*int64(lacks)
		if start < 0 {
			return s, nil, errDamaged
		}
		shares = make([]share, tenants)
		lacking := make([]lack, lacks)
		if err := readAt(file, start, shares, lacking); err != nil {
			return s, nil, err
		}
		s.lacks = listLacks(lacking)
	default:
		return s, nil, errDamaged
	}
	trailer, sum := make([]byte, at+headSize-start), uint32(0)
	if err := readAt(file, start, trailer, &sum); err != nil {
		return s, nil, err
	}
	s.spared = start - s.Frames - s.indexSize() - s.sumsSize()
	if crc32.Checksum(trailer, castagnoli) != sum || s.spared < 0 || path != s.path(filepath.Dir(path)) {
		return s, nil, errDamaged
	}
	s.tenants = len(shares)
	return s, shares, nil
}

// preface comes before a segment's frames in a backup, or on the way to another controller.
func (s *span) preface() []byte {
	h := s.head
	h.Format = format
	return pack(nil, &h, uint32(s.lacks.count), s.lacks.all())
}

// readPreface returns io.EOF only between segments.
func readPreface(in io.Reader) (s span, err error) {
	if err := binary.Read(in, binary.LittleEndian, &s.head); err != nil || s.Format == format030 {
		return spanOf030(s.head), err
	}
	var n uint32
	if s.Format < format031 || s.Format > format || binary.Read(in, binary.LittleEndian, &n) != nil {
		return s, errDamaged
	}
	var lacks []lack
	for range n {
		var l lack
		if binary.Read(in, binary.LittleEndian, &l) != nil {
			return s, io.ErrUnexpectedEOF
		}
		lacks = append(lacks, l)
	}
	s.lacks = listLacks(lacks)
	return s, nil
}
