package save

import (
	"bytes"
	"fmt"
	"io"
)

// Heading begins a snapshot. Only the bridge reads formats 1 to 6.
const (
	headingStart = "palisade state, format "
	Heading      = headingStart + "7\n"
)

// IsOlder reports whether a snapshot is of a release before 0.6.
func IsOlder(snapshot []byte) bool {
	format, found := bytes.CutPrefix(snapshot, []byte(headingStart))
	return found && len(format) > 1 && format[0] < Heading[len(headingStart)] && format[1] == '\n'
}

func readHeading(in io.Reader) error {
	found := make([]byte, len(Heading))
	if _, err := io.ReadFull(in, found); err != nil {
		return fmt.Errorf("state: read the start of the snapshot: %w", err)
	}
	if string(found) != Heading {
		return fmt.Errorf("state: not a snapshot that this release can read: it starts with %q, not %q", found, Heading)
	}
	return nil
}
