package policy

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
)

func TestTheSmallestNetworkDecides(t *testing.T) {
	block := func(text string) Prefix { return PrefixFrom(netip.MustParsePrefix(text)) }
	var f Fleet
	f.Outside = Outside{
		Opened: []Prefix{block("10.0.0.0/8"), block("10.1.2.0/24"), block("192.168.7.0/24")},
		Closed: []Prefix{block("10.1.0.0/16"), block("198.51.100.0/24")},
	}
	for text, want := range map[string]Verdict{
		"10.0.0.1": Allow, "10.1.0.1": Closed, "10.1.2.1": Allow, "192.168.7.255": Allow, "192.168.8.0": Closed, "198.51.100.9": Closed,
		"172.15.255.255": Allow, "172.16.0.0": Closed, "172.31.255.255": Closed, "172.32.0.0": Allow,
		"100.63.255.255": Allow, "100.64.0.0": Closed, "100.127.255.255": Closed, "100.128.0.0": Allow,
	} {
		if got := f.Bars(AddrFrom(netip.MustParseAddr(text)), TCP, 22); got != want {
			t.Errorf("%s: got %q, want %q", text, got, want)
		}
	}
}

func TestClosedRangesAgreeWithCloses(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		var o Outside
		edges := []Addr{0}
		for range random.IntN(12) {
			near := []Addr{0, 10 << 24, 172<<24 | 31<<16, 0xffff0000}[random.IntN(4)] + Addr(random.IntN(1<<16))
			p := PrefixFrom(netip.PrefixFrom(near.IP(), random.IntN(33)))
			list := []*[]Prefix{&o.Opened, &o.Closed}[random.IntN(2)]
			*list, edges = append(*list, p), append(edges, p.Addr-1, p.Addr, p.Last(), p.Last()+1)
		}
		reported := slices.Compact(slices.Sorted(slices.Values(edges)))
		o.Reported = Cover(slices.DeleteFunc(reported, func(Addr) bool { return random.IntN(8) > 0 }), 3)
		for _, r := range o.Reported {
			edges = append(edges, r.First-1, r.Last()+1)
		}
		for _, a := range edges {
			listed := false
			for first, last := range o.ClosedRanges {
				listed = listed || first <= a && a <= last
			}
			if listed != o.Closes(a) {
				t.Fatalf("%+v: %s is listed: %v", o, a, listed)
			}
		}
	}
}
