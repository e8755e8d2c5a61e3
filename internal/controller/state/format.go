package state

import (
	"fmt"
	"io"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// format is the layout of a snapshot. Formats 1 and 2 are only read.
type format int

const (
	format1 format = 1 + iota // release 0.1.0
	format2                   // releases 0.2.x
	format3
	format4
	format5
	format6
	format7
)

// formats has the format in which each revision's state is written. So a snapshot that is taken during the replay
// of an older log is the one that the older release would have taken.
var formats = [revision.Current + 1]format{revision.Release030: format3, revision.Release031: format4, revision.Release040: format5, revision.Release050: format7, revision.Release060: format7}

func (f format) heading() string { return fmt.Sprintf("palisade state, format %d\n", f) }

func (f format) revision() revision.Number {
	return revision.Number(max(0, slices.Index(formats[:], f)))
}

// readFormat reads the heading of a snapshot.
func readFormat(in io.Reader) (format, error) {
	newest := formats[revision.Current]
	heading := make([]byte, len(newest.heading()))
	if _, err := io.ReadFull(in, heading); err != nil {
		return 0, fmt.Errorf("state: read the start of the snapshot: %w", err)
	}
	for f := format1; f <= newest; f++ {
		if string(heading) == f.heading() {
			return f, nil
		}
	}
	return 0, fmt.Errorf("state: not a snapshot that this release can read: it starts with %q, not %q", heading, newest.heading())
}
