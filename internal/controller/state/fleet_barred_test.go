package state

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func TestAMachineThatVMsCouldReachPassesABarrierAsItEnrols(t *testing.T) {
	f := newFixture(t, 2, "10.0.0.0/24")
	enrol := func(name, addr string) Command {
		tunnel := policy.Endpoint{Addr: prefix(addr + "/32").Addr, Port: 4789}
		return Command{EnrolHost: &EnrolHost{Name: name, Capacity: Size{1, 1024}, Key: HashToken(name), Tunnel: tunnel}}
	}
	controller := Command{PutController: &Controller{Node: 9, Name: "c", APIAddr: "203.0.113.9:1", HostsAddr: "203.0.113.9:2", PeerAddr: "203.0.113.9:3"}}
	for addr, c := range map[string]Command{"203.0.113.1": enrol("public", "203.0.113.1"), "203.0.113.9": controller} {
		r := f.must(c)
		listed := slices.ContainsFunc(slices.Collect(f.Machines), func(m policy.Endpoint) bool { return m.Addr.String() == addr })
		equal(t, addr+" is listed, and waits", listed && f.EnforcedUpTo(id.Fleet) < r.Version, true)
		f.clear(id.Fleet)
		equal(t, addr+" is enforced", f.EnforcedUpTo(id.Fleet) >= r.Version, true)
	}
	r := f.must(enrol("private", "192.168.0.1"))
	equal(t, "a host in a closed network waits", len(r.Affected) > 0 || !f.Settled(id.Fleet), false)
}
