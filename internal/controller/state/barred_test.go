package state

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func TestAMachineThatVMsCouldReachPassesABarrierAsItEnrols(t *testing.T) {
	f := newFixture(t, 2, "10.0.0.0/24")
	enrol := func(name, addr string) apply.Command {
		tunnel := policy.Endpoint{Addr: prefix(addr + "/32").Addr, Port: 4789}
		return apply.Command{EnrolHost: &apply.EnrolHost{Name: name, Capacity: model.Size{CPUs: 1, MemoryMiB: 1024}, Key: model.HashToken(name), Tunnel: tunnel}}
	}
	controller := apply.Command{PutController: &model.Controller{Node: 9, Name: "c", APIAddr: "203.0.113.9:1", HostsAddr: "203.0.113.9:2", PeerAddr: "203.0.113.9:3"}}
	for addr, c := range map[string]apply.Command{"203.0.113.1": enrol("public", "203.0.113.1"), "203.0.113.9": controller} {
		r := f.must(c)
		listed := slices.ContainsFunc(slices.Collect(f.Machines), func(m policy.Endpoint) bool { return m.Addr.String() == addr })
		equal(t, addr+" is listed, and waits", listed && f.EnforcedUpTo(id.Fleet) < r.Version, true)
		f.clear(id.Fleet)
		equal(t, addr+" is enforced", f.EnforcedUpTo(id.Fleet) >= r.Version, true)
	}
	r := f.must(enrol("private", "192.168.0.1"))
	equal(t, "a host in a closed network waits", len(r.Affected) > 0 || !f.Settled(id.Fleet), false)
}

func TestAHostThatEnrolsAgainAtAnotherAddressPassesABarrier(t *testing.T) {
	f := newFixture(t, 2, "10.0.0.0/24")
	host := f.Hosts("", 1).Items[0]
	former, moved := policy.Endpoint{Addr: prefix("203.0.113.1/32").Addr, Port: 4789}, policy.Endpoint{Addr: prefix("203.0.113.2/32").Addr, Port: 4789}
	join := func(token id.Token, from policy.Endpoint) {
		f.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: host.ID, Token: token, After: f.Ledger().Host(host.ID).Latest, Tunnel: from, Lease: time.Second}}})
	}
	reserved := func() (atFormer, atMoved bool) {
		var fleet policy.Fleet
		fleet.Network, _ = f.Ledger().Network()
		fleet.Route(f.Ledger().Host(host.ID).Route())
		return fleet.Reserved(former.Addr), fleet.Reserved(moved.Addr)
	}
	join(98, former)
	f.must(apply.Command{RevokeHost: &apply.HostCommand{Host: host.ID}})
	for _, attempt := range []string{"the enrolment", "its retry"} {
		r := f.must(apply.Command{EnrolHost: &apply.EnrolHost{Name: host.Name, Capacity: host.Capacity, Key: model.HashToken("new"), Tunnel: moved}})
		equal(t, attempt+" waits", len(r.Affected) > 0 && f.EnforcedUpTo(id.Fleet) < r.Version, true)
	}
	f.Live = reload(t, f.Live)
	atFormer, atMoved := reserved()
	equal(t, "both addresses are barred until the join", atFormer && atMoved, true)

	join(99, moved)
	atFormer, atMoved = reserved()
	network, _ := f.Ledger().Network()
	equal(t, "only its route bars it afterwards", !atFormer && atMoved && len(network.Expected) == 0, true)
}
