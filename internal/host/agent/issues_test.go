package agent

import (
	"slices"
	"testing"
	"time"

	issues "github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Only a report closes an address, so each is open until then, and those that no report has room for stay open.
func TestKnownAnAddressThatAHostCannotReportStaysOpen(t *testing.T) {
	c := &Core{profile: &wire.Profile{}}
	var addrs []policy.Addr
	for i := range policy.Addr(wire.MaxExposed + 1) {
		addrs = append(addrs, 198<<24|51<<16|100<<8|i)
	}
	c.SetAddresses(time.Time{}, addrs)
	for range 2 {
		c.profile.Network.Outside.Reported = *c.exposed()
	}
	fleet := policy.Fleet{Network: c.profile.Network}
	isOpen := func(a policy.Addr) bool { return fleet.Bars(a, policy.TCP, 22) == policy.Allow }
	if isOpen(addrs[0]) {
		t.Fatal("a reported address is open")
	}
	issues.Issue(t, slices.ContainsFunc(addrs, isOpen))
}
