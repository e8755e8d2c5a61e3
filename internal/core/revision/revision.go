// Package revision numbers the minor releases, so that a log or a snapshot can say which of them wrote it.
//
// The state machine has only this release's rules, and replays no earlier release's commands. An earlier number
// marks a state that has been imported, and whose next command finishes the upgrade.
package revision

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// Number is a revision. A minor release adds one, and a patch release never does.
type Number uint8

// Each revision is named after the release that began it.
const (
	// Release050 is that of every state from before 0.6, once it has been imported.
	Release050 Number = 3
	Release060 Number = 4
	Release070 Number = 5

	Current = Release070
)

// UnmarshalCBOR refuses a later release's number, because the commands that follow would be misread.
func (n *Number) UnmarshalCBOR(data []byte) error {
	var number uint64
	if err := cbor.Unmarshal(data, &number); err != nil {
		return err
	}
	*n = Number(number)
	return checkKnown(number)
}

// Check is UnmarshalCBOR's refusal, for other encodings.
func (n Number) Check() error { return checkKnown(uint64(n)) }

func checkKnown(number uint64) error {
	if number > uint64(Current) {
		return fmt.Errorf("revision %d is that of a newer release", number)
	}
	return nil
}
