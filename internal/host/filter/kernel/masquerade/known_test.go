package masquerade

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

func TestKnownATenantPastTheLastBlockHasNoPrivatePort(t *testing.T) {
	const last = id.Tenant(len(BlockUsers{}) + 1)
	d := deal{hands: map[id.Tenant][]uint16{last: nil}}
	for i := range len(d.users) {
		d.hands[id.Tenant(1+i)], d.free = nil, append(d.free, nat.Private.First+uint16(i*layout.BlockSize))
	}
	d.topUp(1)
	known.Issue(t, len(d.hands[last]) == 0)
}
