package agent

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestAHostReportsAnOpenAddressHoweverManyAreClosed(t *testing.T) {
	const private, public = 10 << 24, 198<<24 | 51<<16 | 100<<8
	c := &Core{CoreConfig: CoreConfig{Tunnel: policy.Endpoint{Addr: public + 200}}, profile: &wire.Profile{}}
	c.profile.Network.Outside.Closed = []policy.Prefix{{Addr: public, Bits: 25}}
	var addrs []policy.Addr
	for i := range policy.Addr(100) {
		addrs = append(addrs, private+i, public+i)
	}
	c.SetAddresses(time.Time{}, append(addrs, c.Tunnel.Addr, public+201))
	if got := fmt.Sprint(*c.exposed()); got != "[198.51.100.201]" {
		t.Errorf("it reports %s", got)
	}
}

// The controllers take only a full report as a sign that there may be more.
func TestAHostWithTooManyOpenAddressesReportsTheRestOnceTheFirstAreClosed(t *testing.T) {
	const public = 198<<24 | 51<<16 | 100<<8
	c := &Core{profile: &wire.Profile{}}
	var addrs []policy.Addr
	for i := range policy.Addr(wire.MaxExposed + 1) {
		addrs = append(addrs, public+i)
	}
	c.SetAddresses(time.Time{}, addrs)
	first := *c.exposed()
	for _, a := range first {
		c.profile.Network.Outside.Closed = append(c.profile.Network.Outside.Closed, policy.Prefix{Addr: a, Bits: 32})
	}
	if rest := *c.exposed(); len(first) != wire.MaxExposed || !slices.Equal(slices.Concat(first, rest), addrs) {
		t.Errorf("it reports %v, and then %v", first, rest)
	}
}

func TestAnAddressIsReportedUntilItHasBeenGoneForAMinute(t *testing.T) {
	addrs, start := []policy.Addr{198<<24 | 51<<16 | 100<<8}, time.Unix(100, 0)
	c := &Core{profile: &wire.Profile{}}
	c.profile.Network.Outside.Reported = addrs
	c.SetAddresses(start, addrs)
	for _, gone := range []time.Duration{time.Second, 59 * time.Second, time.Minute} {
		if c.SetAddresses(start.Add(gone), nil); slices.Equal(*c.exposed(), addrs) != (gone < time.Minute) {
			t.Errorf("after %v it reports %v", gone, *c.exposed())
		}
	}
}

func TestAHostReportsItsAddressesInClosedNetworksApart(t *testing.T) {
	c := &Core{profile: &wire.Profile{}}
	c.SetAddresses(time.Time{}, []policy.Addr{10 << 24, 198 << 24})
	if got := fmt.Sprint(*c.exposed(), c.furtherAddresses(policy.Closed)); got != "[198.0.0.0] [10.0.0.0]" {
		t.Errorf("it reports %s", got)
	}
}

func TestTheNextAgentStillReportsAnAddressThatWasJustLost(t *testing.T) {
	first, f := atSharedEnd(t, 0)
	first.profile = &wire.Profile{}
	first.SetAddresses(f.now, []policy.Addr{198<<24 | 51<<16 | 100<<8})
	c, err := NewCore(f.now, first.CoreConfig)
	if err != nil {
		t.Fatal(err)
	}
	c.profile = first.profile
	for i, want := range []string{"[198.51.100.0]", "[]"} {
		after := time.Duration(59+i) * time.Second
		if c.SetAddresses(f.now.Add(after), nil); fmt.Sprint(*c.exposed()) != want {
			t.Errorf("after %v, it reports %v", after, *c.exposed())
		}
	}
}
