package agent

import (
	"fmt"
	"testing"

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
	c.SetAddresses(append(addrs, c.Tunnel.Addr, public+201))
	if got := fmt.Sprint(*c.exposed()); got != "[198.51.100.201]" {
		t.Errorf("it reports %s", got)
	}
}
