package announce_test

import (
	"slices"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/announce"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
)

func TestMain(m *testing.M) { namespacetest.Main(m) }

func TestRoutesOutliveTheAgentAndNotTheLease(t *testing.T) {
	const a, b policy.Addr = 203<<24 | 113<<8 | 1, 203<<24 | 113<<8 | 2
	ok := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listed := func() (addrs []string) {
		routes, err := netlink.RouteListFiltered(netlink.FAMILY_V4, &netlink.Route{Table: announce.Table}, netlink.RT_FILTER_TABLE)
		ok(err)
		for _, r := range routes {
			addrs = append(addrs, r.Dst.IP.String())
		}
		return addrs
	}
	want := func(when string, addrs ...string) {
		t.Helper()
		if got := listed(); !slices.Equal(got, addrs) {
			t.Fatalf("%s the table has %v, want %v", when, got, addrs)
		}
	}
	routes, err := announce.Open()
	ok(err)
	ok(routes.Publish([]policy.Addr{a, b}, 0))
	want("with no lease")
	ok(routes.Publish([]policy.Addr{a, b}, time.Minute))
	routes.Close()

	routes, err = announce.Open()
	ok(err)
	defer routes.Close()
	want("after a restart", a.String(), b.String())
	const lease = 900 * time.Millisecond
	began := time.Now()
	ok(routes.Publish([]policy.Addr{b}, lease))
	want("after a detachment", b.String())
	for len(listed()) > 0 {
		time.Sleep(10 * time.Millisecond)
		if time.Since(began) > 20*time.Second {
			t.Fatal("the routes did not run out")
		}
	}
	if took := time.Since(began); took < lease {
		t.Errorf("the routes went after %v, before the lease", took)
	}

	ok(routes.Publish([]policy.Addr{b}, time.Minute))
	want("with a new lease", b.String())
	link, err := netlink.LinkByName(announce.Device)
	ok(err)
	ok(netlink.LinkDel(link))
	ok(routes.Publish([]policy.Addr{a}, time.Minute))
	want("after a repair", a.String())
}
