package core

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
	c := &Core{Config: Config{Env: new(memory), Tunnel: policy.Endpoint{Addr: public + 200}}, profile: &wire.Profile{}}
	c.profile.Network.Outside.Closed = []policy.Prefix{{Addr: public, Bits: 25}}
	var addrs []policy.Addr
	for i := range policy.Addr(100) {
		addrs = append(addrs, private+i, public+i)
	}
	c.SetAddresses(time.Time{}, append(addrs, c.Tunnel.Addr, public+201))
	if got := fmt.Sprint(*c.addressReport().Exposed); got != "[198.51.100.201]" {
		t.Errorf("it reports %s", got)
	}
}

func (c *Core) addressReport() (q wire.Request) {
	c.reportAddresses(&q)
	return q
}

func TestAHostReportsEveryAddressHoweverManyItHas(t *testing.T) {
	const private, public, pages = 10 << 24, 198<<24 | 18<<16, 5
	c := &Core{Config: Config{Env: new(memory)}, profile: &wire.Profile{}}
	var addrs, exposed, sheltered []policy.Addr
	for i := range policy.Addr(2*wire.MaxExposed + 1) {
		addrs = append(addrs, private+i, public+2*i)
	}
	var now time.Time
	reportsAll := func() bool {
		c.SetAddresses(now, addrs)
		q := c.addressReport()
		if n := len(*q.Exposed) + len(q.Sheltered); n > wire.MaxExposed {
			t.Fatalf("the page %+v has %d of %d addresses", q.Page, n, len(addrs))
		}
		exposed, sheltered = q.Page.Replace(exposed, *q.Exposed), q.Page.Replace(sheltered, q.Sheltered)
		c.profile.Network.Outside.Reported = policy.Cover(exposed, len(exposed))
		all := slices.Equal(slices.Concat(sheltered, exposed), slices.Sorted(slices.Values(addrs)))
		if q.Page.Completes(exposed, sheltered) != all {
			t.Fatalf("the page %+v does not say that the list's being whole is %v", q.Page, all)
		}
		return all
	}
	for i := range policy.Addr(2 * pages) {
		addrs = append(addrs, private+1000+i)
		reportsAll()
	}
	if len(exposed) != 2*wire.MaxExposed+1 {
		t.Errorf("while it keeps gaining others, it reports %d open addresses", len(exposed))
	}
	for range pages + 1 {
		reportsAll()
	}
	for i := range policy.Addr(pages) {
		addrs = append(addrs, public+201+2*i)
		for range 2 {
			if !reportsAll() {
				t.Fatal("a new address waits for its page's turn")
			}
		}
	}
	addrs[0], now = public+1001, now.Add(time.Minute)
	for range 3 {
		reportsAll()
	}
	if !reportsAll() {
		t.Error("an exchange of two distant addresses takes over four requests")
	}
}

func TestAnAddressIsReportedUntilItHasBeenGoneForAMinute(t *testing.T) {
	addrs, start := []policy.Addr{198<<24 | 51<<16 | 100<<8}, time.Unix(100, 0)
	c := &Core{Config: Config{Env: new(memory)}, profile: &wire.Profile{}}
	c.profile.Network.Outside.Reported = policy.Cover(addrs, len(addrs))
	c.SetAddresses(start, addrs)
	for _, gone := range []time.Duration{time.Second, 59 * time.Second, time.Minute} {
		if c.SetAddresses(start.Add(gone), nil); slices.Equal(*c.addressReport().Exposed, addrs) != (gone < time.Minute) {
			t.Errorf("after %v it reports %v", gone, *c.addressReport().Exposed)
		}
	}
}

func TestAHostReportsItsAddressesInClosedNetworksApart(t *testing.T) {
	c := &Core{Config: Config{Env: new(memory)}, profile: &wire.Profile{}}
	c.SetAddresses(time.Time{}, []policy.Addr{10 << 24, 198 << 24})
	if got := fmt.Sprint(*c.addressReport().Exposed, c.addressReport().Sheltered); got != "[198.0.0.0] [10.0.0.0]" {
		t.Errorf("it reports %s", got)
	}
}

// rebootedWith had these addresses before its host's reboot.
func rebootedWith(t *testing.T, addrs ...policy.Addr) (*Core, time.Time) {
	first, f := atSharedEnd(t, 0)
	disk := new(memory)
	first.profile, first.Env = &wire.Profile{}, disk
	first.SetAddresses(f.now, addrs)
	rebooted, _ := atSharedEnd(t, 0) // Its filter knows nothing of the first's.
	rebooted.Saved, rebooted.Env = disk.saved, disk
	c, err := New(f.now, rebooted.Config)
	if err != nil {
		t.Fatal(err)
	}
	c.profile = first.profile
	return c, f.now
}

func TestAHostThatWasDeclaredOffClosesOnlyTheAddressesThatItStillHas(t *testing.T) {
	const lost, kept = 198 << 24, 198<<24 + 1
	c, now := rebootedWith(t, lost, kept)
	c.SetAddresses(now, []policy.Addr{kept})
	if got := fmt.Sprint(*c.addressReport().Exposed); got != "[198.0.0.1]" {
		t.Errorf("it reports %s", got)
	}
}

func TestTheNextAgentStillReportsAnAddressThatWasJustLost(t *testing.T) {
	const lost = 198<<24 | 51<<16 | 100<<8
	c, now := rebootedWith(t, lost)
	c.profile.Network.Outside.Reported = policy.Runs{{First: lost}}
	for i, want := range []string{"[198.51.100.0]", "[]"} {
		after := time.Duration(59+i) * time.Second
		if c.SetAddresses(now.Add(after), nil); fmt.Sprint(*c.addressReport().Exposed) != want {
			t.Errorf("after %v, it reports %v", after, *c.addressReport().Exposed)
		}
	}
}
