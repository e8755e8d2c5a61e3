package masquerade

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// An uplink leaves the packets of an address that is not in this table to Linux, and so to rp_filter.
func TestKnownUplinksMissOneOfTwoFloatingAddressesThatEndAlike(t *testing.T) {
	const first policy.Addr = 198<<24 | 18<<16 | 1
	hasBoth := func(second policy.Addr) bool {
		table := Table{NATMaps: layout.NATMaps{Shared: new(layout.NATSettings)}}
		table.SetFloating([]policy.Addr{first, second})
		return slices.Contains(table.Shared.Floating[:], first) && slices.Contains(table.Shared.Floating[:], second)
	}
	if !hasBoth(first + 1<<10) {
		t.Fatal("the table lacks one of two addresses that end differently")
	}
	known.Issue(t, !hasBoth(first+1<<11))
}
