// Package importer turns the state that the bridge hands over into one of this release. It does no I/O and reads no clock,
// since every controller must come to the same state by itself.
//
// It first copies each old field to the live one that has the same key, and then runs the conversions.
// It knows the live state only as save.Records.
package importer

import (
	"fmt"
	"io"

	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/save"
)

// A conversion does what a plain copy cannot, for records whose fields or meaning have changed.
type conversion struct {
	// replaces names the old fields that are not copied, as "Disk.MissingHeir". Every other field needs a live one.
	replaces []string
	// convert, unless nil, completes the copy. Each of the copy's lists is in the order of the old one. It must not change old.
	convert func(old *handover.State, to *save.Records) error
}

// conversions run in this order.
var conversions = []conversion{
	windows,
	renewals,
	clusterClock,
	heirs,
	makers,
	sockets,
	spent,
}

// Read imports a handover, once it has verified that against its digest.
func Read(from io.Reader) (*state.Live, handover.Digest, error) {
	old, digest, err := handover.Read(from)
	if err != nil {
		return nil, digest, err
	}
	s, err := Import(old)
	return s, digest, err
}

// Import returns a state whose first command finishes the upgrade.
func Import(old *handover.State) (*state.Live, error) {
	records, err := convert(old)
	if err != nil {
		return nil, fmt.Errorf("converting the state of the earlier release: %w", err)
	}
	return state.FromRecords(records)
}

func convert(old *handover.State) (*save.Records, error) {
	var replaced []string
	for _, c := range conversions {
		replaced = append(replaced, c.replaces...)
	}
	records, err := copyAs[save.Records](old, replaced)
	for _, c := range conversions {
		if err == nil && c.convert != nil {
			err = c.convert(old, records)
		}
	}
	return records, err
}
