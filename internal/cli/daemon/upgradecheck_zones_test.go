package daemon

import (
	"net"
	"testing"
)

func TestTheUpgradeCheckWantsTheZonesOfAHostThatHasResolvers(t *testing.T) {
	for given, want := range map[string]struct{ problems, invalid bool }{"": {problems: true}, "none": {}, "corp.internal": {}, "corp": {invalid: true}} {
		var zones []string
		if given != "" {
			zones = []string{given}
		}
		var with, without findings
		err := with.checkZones([]net.IP{{192, 0, 2, 53}}, zones)
		if _ = without.checkZones(nil, zones); (len(with.problems) > 0) != want.problems || (err != nil) != want.invalid || len(without.problems) > 0 {
			t.Errorf("with the zones %q it finds %v, %v and %v", given, with.problems, without.problems, err)
		}
	}
}
