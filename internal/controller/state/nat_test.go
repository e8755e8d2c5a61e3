package state

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func TestANATAddressThatWasAnotherHostsMustRest(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/30")
	a, b := f.hostAt("192.0.2.1"), f.hostAt("192.0.2.2")
	join := func(h id.Host, nat string) (rests bool) {
		was := f.Ledger().Host(h)
		f.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, After: was.Latest, Tunnel: was.Tunnel, NAT: addr(nat)}}})
		return reload(t, f.Live).Ledger().Host(h).Route().RestsFor == policy.Tag(1)
	}
	equal(t, "a new address", join(a, "192.0.2.77"), false)
	equal(t, "another new one", join(a, "192.0.2.78"), false)
	equal(t, "the host's own last", join(a, "192.0.2.77"), false)
	equal(t, "one that another has left", join(b, "192.0.2.78"), true)
	equal(t, "the same at its next join", join(b, "192.0.2.78"), true)
	equal(t, "a new one after that", join(b, "192.0.2.79"), false)
	join(b, "192.0.2.1")
	join(b, "192.0.2.2")
	equal(t, "a tunnel's address that another has left", join(a, "192.0.2.1"), true)
}

func TestANATAddressRestsForAnotherMachineOfTheSameHost(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/30")
	h := f.hostAt("192.0.2.1")
	join := func(token id.Token) (rests bool) {
		was := f.Ledger().Host(h)
		f.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: token, After: was.Latest, Tunnel: was.Tunnel, NAT: was.Tunnel.Addr}}})
		return reload(t, f.Live).Ledger().Host(h).Route().RestsFor == policy.Tag(token)
	}
	enrolAgain := func() {
		was := *f.HostEntry(h)
		was.Key[1]++
		f.must(apply.Command{RevokeHost: &apply.HostCommand{Host: h}})
		f.must(apply.Command{EnrolHost: &apply.EnrolHost{Name: was.Name, Capacity: was.Capacity, Key: was.Key}})
	}
	join(10)
	equal(t, "after a reboot", join(20), false)
	enrolAgain()
	equal(t, "the same filter with a new key", join(20), false)
	equal(t, "its next boot", join(30), false)
	enrolAgain()
	equal(t, "another machine", join(40), true)
	equal(t, "that one's next boot", join(50), false)
}

func TestANATAddressIsTheHostsAndNoTenants(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/30")
	h, second := f.hostAt("192.0.2.1"), addr("198.51.100.7")
	join := func(nat policy.Addr) *rollout.Host {
		was := f.Ledger().Host(h)
		f.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, After: was.Latest, Tunnel: was.Tunnel, NAT: nat}}})
		return reload(t, f.Live).Ledger().Host(h)
	}
	isBarred := func() bool { return slices.Contains(slices.Collect(f.Machines), policy.Endpoint{Addr: second}) }
	equal(t, "the route of a host with one address", join(addr("192.0.2.1")).Route().NAT, 0)
	equal(t, "the route with a second", join(second).Route().NAT, second)
	equal(t, "it is barred", isBarred(), true)
	f.refused(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("198.51.100.0/24")}}, model.CodeConflict, "198.51.100.7")
	refused := join(addr("10.0.0.2"))
	equal(t, "its address after a move into a pool", refused.NAT, second)
	equal(t, "the one that status names", refused.Misplaced, addr("10.0.0.2"))
	join(addr("192.0.2.1"))
	equal(t, "it is barred once the host has left it", isBarred(), false)
}

func TestAFormerNATAddressIsBarredWhileAFilterMaySendFromIt(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/30")
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("203.0.113.0/24"), Floating: true}})
	h, first, second := f.hostAt("192.0.2.1"), addr("198.51.100.7"), addr("198.51.100.8")
	join := func(token id.Token, nat policy.Addr) {
		was := f.Ledger().Host(h)
		f.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: token, After: was.Latest, Tunnel: was.Tunnel, NAT: nat}}})
	}
	isBarred := func(a policy.Addr) bool { return slices.Contains(slices.Collect(f.Machines), policy.Endpoint{Addr: a}) }
	release := func() {
		f.Live = reload(t, f.Live)
		f.must(apply.Command{Rollout: &rollout.Command{ReleaseNATs: f.Ledger().NATsToRelease()}})
	}
	join(10, first)
	join(20, second)
	release()
	equal(t, "while the old filter may have a lease", isBarred(first), true)
	for _, s := range slices.Clone(f.Ledger().Host(h).Sessions) {
		f.must(apply.Command{Rollout: &rollout.Command{Losses: []rollout.SessionRef{{Host: h, Session: s.ID}}}})
	}
	equal(t, "while its packets may be on their way", isBarred(first), true)
	release()
	equal(t, "after that", isBarred(first), false)

	f.must(apply.Command{RemoveHost: &apply.HostCommand{Host: h}})
	equal(t, "a removed host's", isBarred(second), true)
	release()
	equal(t, "that one, later", isBarred(second), false)
}

func TestARemovedFloatingPoolIsClosedAgainIfItIsPrivate(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/30")
	pool := prefix("192.168.7.0/24")
	verdict := func() policy.Verdict {
		var fleet policy.Fleet
		fleet.Network, _ = f.Ledger().Network()
		return fleet.Bars(pool.Addr, policy.TCP, 80)
	}
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: pool, Floating: true}})
	equal(t, "as a pool", verdict(), policy.Allow)
	f.must(apply.Command{RemovePool: &apply.RemovePool{Prefix: pool}})
	equal(t, "afterwards", verdict(), policy.Closed)
}
