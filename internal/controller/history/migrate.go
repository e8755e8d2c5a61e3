package history

import (
	"context"
	"slices"
	"time"
)

// The records in the files of earlier releases are read as they are. What differs is the index, so to convert a file
// is to index it again. That is done in the background, since a start cannot wait for 16 GiB, and at once for a
// file that a query cannot do without. Releases before 0.3.0 had no files, and the bridge writes one with their trail.
const (
	// format030 has an index with no checksums, which is never believed.
	format030 = 1
	// format031 splits no record, and lacks tokens' names in its index.
	format031 = 2
)

// indexes reports whether a sealed file can be searched for the keys as it is.
func (h *head) indexes(keys []Key) bool {
	byName := slices.ContainsFunc(keys, func(k Key) bool { return k.kind == tokenNameKey })
	return h.Format == format || h.Format == format031 && !byName
}

// spanOf030 reads the one lack for which that format had room.
func spanOf030(h head) span {
	s := span{head: h}
	if h.Without != 0 {
		s.lacks = listLacks([]lack{{h.Without, h.Through, h.Latest}})
	}
	return s
}

// sharesOf030 likewise reads the one share.
func sharesOf030(h head) []share {
	if h.Heaviest == 0 {
		return nil
	}
	return []share{{h.Heaviest, uint32(h.HeaviestBytes)}}
}

// migrate spends a while on converting files, the newest first. A file stays as it is until its copy is durable.
func (s *Store) migrate(ctx context.Context) {
	began := time.Now()
	for _, segment := range slices.Backward(s.sealedNow()) {
		if ctx.Err() != nil || time.Since(began) > flushEvery {
			return
		}
		if segment.Format == format {
			continue
		}
		if _, err := s.rebuild(&segment); err != nil {
			s.log.Error("cannot convert a file of the history", "file", segment.path(s.dir), "error", err)
			return
		}
	}
}
