package daemon

import (
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

func TestAHostKeepsTheNATAddressThatItChose(t *testing.T) {
	dir := t.TempDir()
	network := node.HostNetwork{Tunnel: netip.MustParseAddrPort("192.0.2.1:20001"), Witness: netip.MustParseAddrPort("192.0.2.1:20002")}
	for _, c := range []struct {
		chosen netip.Addr
		flag   string
		want   string
	}{{netip.Addr{}, "", "192.0.2.1"}, {netip.MustParseAddr("203.0.113.5"), "", "203.0.113.5"}, {netip.MustParseAddr("203.0.113.5"), "198.51.100.9", "198.51.100.9"}} {
		if err := settings.Write(filepath.Join(dir, natFile), natChoice{node.Format, c.chosen}); err != nil {
			t.Fatal(err)
		}
		config, err := natFlags{address: c.flag, hostPorts: []string{"27017"}}.config(dir, network, true)
		if err != nil || config.Addr.String() != c.want || config.Masquerades(20001) || config.Masquerades(20002) || config.Masquerades(27017) || !config.Masquerades(20003) {
			t.Errorf("%+v gave %+v, %v", c, config, err)
		}
	}
}

func TestBadNATFlagsAreNamed(t *testing.T) {
	for want, flags := range map[string]natFlags{
		`--nat-address: "192.0.2.0/24"`: {address: "192.0.2.0/24"},
		`--nat-address: "127.0.0.1"`:    {address: "127.0.0.1"},
		`--host-ports: "mongo"`:         {hostPorts: []string{"mongo"}},
		"--host-ports: VMs need":        {hostPorts: []string{"1-65535"}},
	} {
		if _, err := flags.config(t.TempDir(), node.HostNetwork{}, false); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
