package reachable

import (
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func TestOnlyTheAddressThatAHostEnrolledWithOutlastsABoot(t *testing.T) {
	tunnel, other := netip.MustParseAddr("198.51.100.1"), netip.MustParseAddr("198.51.100.7")
	own, both := []policy.Addr{policy.AddrFrom(tunnel), policy.AddrFrom(other)}, []netip.Addr{tunnel, other}
	for name, c := range map[string]struct {
		listed   bool
		enrolled netip.Addr
		lasting  []netip.Addr
	}{"a new host": {false, tunnel, both[:1]}, "a host of 0.5.0": {}, "a host of 0.6.0": {listed: true}} {
		path := filepath.Join(t.TempDir(), File)
		admits := func(boot string, want []netip.Addr) {
			t.Helper()
			list, err := Read(path)
			if got := Admitted(boot, list); err != nil || !slices.Equal(got, want) {
				t.Errorf("%s admits %v in its %s boot, want %v: %v", name, got, boot, want, err)
			}
		}
		if c.listed {
			Open(path, own, slog.Default())
		}
		OpenOnHost(path, "first", c.enrolled, own, slog.Default())
		admits("first", both)
		admits("second", c.lasting)
		keeper := OpenOnHost(path, "second", c.enrolled, own, slog.Default())
		keeper.Follow(policy.AddressView{Own: own, At: 2, Enforced: 1}, own)
		admits("second", c.lasting)
		keeper.Follow(policy.AddressView{Own: own, Recorded: own, At: 3, Enforced: 3}, own)
		admits("second", both)
		admits("third", c.lasting)
	}
}
