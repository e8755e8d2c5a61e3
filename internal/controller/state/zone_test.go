package state

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func TestAControllerKeepsTheZoneThatTheOperatorGaveIt(t *testing.T) {
	f := newFixture(t, 0, "10.0.0.0/24")
	record := model.Controller{Node: 1, Name: "c", Zone: " East ", APIAddr: "c:1", HostsAddr: "c:2", PeerAddr: "c:3"}
	f.must(apply.Command{PutController: &record})
	equal(t, "its first zone", f.Controllers()[0].Zone, "east")
	f.must(apply.Command{UpdateController: &apply.UpdateController{Node: 1, Zone: "west"}})
	record.APIAddr = "c:4"
	f.must(apply.Command{PutController: &record})
	equal(t, "its zone", reload(t, f.Live).Controllers()[0].Zone, "west")
}

func TestAHostKeepsItsZoneUnlessItIsGivenAnother(t *testing.T) {
	f := newFixture(t, 0, "10.0.0.0/24")
	enrol := apply.EnrolHost{Name: "h", Zone: "A", Capacity: model.Size{CPUs: 1, MemoryMiB: 1}, Key: [32]byte{1}}
	h := f.must(apply.Command{EnrolHost: &enrol}).Host
	isIn := func(zone string) {
		t.Helper()
		s := reload(t, f.Live)
		equal(t, "the zones of the record and the ledger", [2]string{s.HostEntry(h).Zone, s.Ledger().Host(h).Zone}, [2]string{zone, zone})
	}
	isIn("a")
	f.must(apply.Command{UpdateHost: &apply.UpdateHost{Host: h, Zone: "b"}})
	isIn("b")
	f.must(apply.Command{RevokeHost: &apply.HostCommand{Host: h}})
	enrol.Zone, enrol.Key = "", [32]byte{2}
	f.must(apply.Command{EnrolHost: &enrol})
	isIn("b")
}

func TestTheLimitOfZonesCountsThoseThatHostsWouldBeIn(t *testing.T) {
	f := newFixture(t, 0, "10.0.0.0/24")
	enrol := func(n, zone int) apply.Command {
		return apply.Command{EnrolHost: &apply.EnrolHost{Name: fmt.Sprint("host", n), Zone: fmt.Sprint("z", zone), Capacity: model.Size{CPUs: 1, MemoryMiB: 1}, Key: [32]byte{1, byte(n)}}}
	}
	alone := f.must(enrol(0, 0)).Host
	for n := 1; n < model.MaxZones; n++ {
		f.must(enrol(n, n))
	}
	second := f.must(enrol(model.MaxZones, 1)).Host
	f.must(apply.Command{UpdateHost: &apply.UpdateHost{Host: alone, Zone: "renamed"}})
	f.refused(apply.Command{UpdateHost: &apply.UpdateHost{Host: second, Zone: "further"}}, model.CodeQuota)

	f.must(apply.Command{PutController: &model.Controller{Node: 1, Name: "c", APIAddr: "c:1", HostsAddr: "c:2", PeerAddr: "c:3"}})
	f.must(apply.Command{UpdateController: &apply.UpdateController{Node: 1, Zone: "further"}})
	equal(t, "the zones that a VM can be in", lenOf(reload(t, f.Live).View, "zones"), model.MaxZones)
}
