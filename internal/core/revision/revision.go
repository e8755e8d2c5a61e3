// Package revision says which rules the replicated state machine follows at each point of its log.
//
// A log must mean the same at every replay, so a release cannot simply change what a command does. It names the
// change in the table of rules, and the change holds only from the command that raises the log's revision.
// That is the first command that the release logs, so it applies the older rules only when it replays an older log.
package revision

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// Number is a revision. A minor release adds one, and a patch release never does.
type Number uint8

// Each revision is named after the last or only release that wrote it.
const (
	Release030 Number = iota // and all before it
	Release031
	Release040
	Release050
	Release060

	Current = Release060
)

// Has reports whether a rule holds at this revision.
func (n Number) Has(r Rule) bool { return n >= Number(r) }

// UnmarshalCBOR also reads the flag with which release 0.3.1 logged its revision.
// It refuses a later release's number, because the commands that follow would be misread.
func (n *Number) UnmarshalCBOR(data []byte) error {
	var value any
	if err := cbor.Unmarshal(data, &value); err != nil {
		return err
	}
	if value == true {
		value = uint64(Release031)
	}
	number, ok := value.(uint64)
	if !ok || number > uint64(Current) {
		return fmt.Errorf("revision %v is that of a newer release", value)
	}
	*n = Number(number)
	return nil
}
