package sim

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
)

// Bug 76. Any change of the product shifts what a seed draws, so this one may stop showing it while others do.
func TestKnownAChangeIsHalfASecondLateWithNoFault(t *testing.T) {
	known.Race(t, len(Run(143005485, nil).Violations) > 0)
}
