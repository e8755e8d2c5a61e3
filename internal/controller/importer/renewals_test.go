package importer

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/importer/bridgetest"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestTheGuestsOfAnUpgradedHostCountAsNotRenewed(t *testing.T) {
	checked := 0
	for name, old := range bridgetest.States(t, "0.5.0") {
		for _, was := range old.Hosts {
			if vm.Kind(was.Kind) != vm.Guests {
				continue
			}
			if h, _ := upgraded(t, old).Host(id.Host(was.ID)); h.Store.Renewal != vm.Renewing {
				t.Fatalf("%s: the store of %s is %+v", name, h.Name, h.Store)
			}
			checked++
			break
		}
	}
	if checked == 0 {
		t.Error("no state has a host of guests")
	}
}
