package state

import (
	"fmt"
	"testing"
)

func TestAControllerKeepsTheZoneThatTheOperatorGaveIt(t *testing.T) {
	f := newFixture(t, 0, "10.0.0.0/24")
	record := Controller{Node: 1, Name: "c", Zone: " East ", APIAddr: "c:1", HostsAddr: "c:2", PeerAddr: "c:3"}
	f.must(Command{PutController: &record})
	equal(t, "its first zone", f.Controllers()[0].Zone, "east")
	f.must(Command{UpdateController: &UpdateController{Node: 1, Zone: "west"}})
	record.APIAddr = "c:4"
	f.must(Command{PutController: &record})
	equal(t, "its zone", reload(t, f.State).Controllers()[0].Zone, "west")
}

func TestAHostKeepsItsZoneUnlessItIsGivenAnother(t *testing.T) {
	f := newFixture(t, 0, "10.0.0.0/24")
	enrol := EnrolHost{Name: "h", Zone: "A", Capacity: Size{1, 1}, Key: [32]byte{1}}
	h := f.must(Command{EnrolHost: &enrol}).Host
	isIn := func(zone string) {
		t.Helper()
		s := reload(t, f.State)
		equal(t, "the zones of the record and the ledger", [2]string{s.hosts.Get(h).Zone, s.ledger.Host(h).Zone}, [2]string{zone, zone})
	}
	isIn("a")
	f.must(Command{UpdateHost: &UpdateHost{Host: h, Zone: "b"}})
	isIn("b")
	f.must(Command{RevokeHost: &HostCommand{Host: h}})
	enrol.Zone, enrol.Key = "", [32]byte{2}
	f.must(Command{EnrolHost: &enrol})
	isIn("b")
}

func TestTheLimitOfZonesCountsThoseThatHostsWouldBeIn(t *testing.T) {
	f := newFixture(t, 0, "10.0.0.0/24")
	enrol := func(n, zone int) Command {
		return Command{EnrolHost: &EnrolHost{Name: fmt.Sprint("host", n), Zone: fmt.Sprint("z", zone), Capacity: Size{1, 1}, Key: [32]byte{1, byte(n)}}}
	}
	alone := f.must(enrol(0, 0)).Host
	for n := 1; n < MaxZones; n++ {
		f.must(enrol(n, n))
	}
	second := f.must(enrol(MaxZones, 1)).Host
	f.must(Command{UpdateHost: &UpdateHost{Host: alone, Zone: "renamed"}})
	f.refused(Command{UpdateHost: &UpdateHost{Host: second, Zone: "further"}}, CodeQuota)

	f.must(Command{PutController: &Controller{Node: 1, Name: "c", APIAddr: "c:1", HostsAddr: "c:2", PeerAddr: "c:3"}})
	f.must(Command{UpdateController: &UpdateController{Node: 1, Zone: "further"}})
	equal(t, "the zones that a VM can be in", reload(t, f.State).zones.Len(), MaxZones)
}
