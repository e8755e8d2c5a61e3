package history

import (
	"bytes"
	"io"
	"iter"
	"os"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Stretch is all records of the versions after one and through another.
type Stretch struct {
	After, Through id.Version
	Records        []*state.Record
}

// Backward yields, newest first, the stretches of a stopped replica's history that begin before a version.
// It passes over each file that is damaged or thinned.
func Backward(dir string, before id.Version) iter.Seq[Stretch] {
	return func(yield func(Stretch) bool) {
		eachFile(dir, before, func(segment *span, file *os.File) bool {
			if !segment.lacks.empty() || checkFrames(segment.frames(file), segment.Frames) != nil {
				return true
			}
			data, _ := io.ReadAll(segment.frames(file))
			records, ends := decodeFrames(data)
			return ends[len(records)] < segment.Frames || yield(Stretch{segment.After, segment.Through, records})
		})
	}
}

// Saying returns the records after a version that can be read, and whose What is a text.
func Saying(dir string, after id.Version, what string) (found []*state.Record) {
	eachFile(dir, id.Forever, func(segment *span, file *os.File) bool {
		if data, _ := io.ReadAll(segment.frames(file)); bytes.Contains(data, []byte(what)) {
			records, _ := decodeFrames(data)
			for _, r := range records {
				if r.Version > after && r.What == what {
					found = append(found, r)
				}
			}
		}
		return segment.After > after
	})
	return found
}
