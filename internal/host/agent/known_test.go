package agent

import (
	"log/slog"
	"net/netip"
	"path/filepath"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/agent/core"
)

func TestEveryControllerAndPeerIsRememberedThoughTheDataIsLost(t *testing.T) {
	file := filepath.Join(t.TempDir(), "controllers.json")
	peer := func(port uint16) netip.AddrPort { return policy.Endpoint{Addr: 1, Port: port}.IP() }
	start := func() *daemon {
		d := newDaemon(t.Context(), Config{Dir: t.TempDir(), ControllersFile: file, Peers: []netip.AddrPort{peer(9)}, Log: slog.New(slog.DiscardHandler)})
		d.core = &core.Core{Config: core.Config{Saved: d.load()}}
		return d
	}
	for _, named := range [][]string{{"a"}, {"a", "b", "c"}, {"b", "c"}, {"d"}} {
		d := start()
		d.core.Saved.Controllers, d.core.Env = named, d
		d.core.Saved.Peers = core.LatestFirst([]policy.Endpoint{{Addr: 1, Port: uint16(len(named))}}, d.core.Saved.Peers, core.FormerKept)
		d.Save(d.core.Saved)
		d.saveAll()
	}
	if got := start().known; !got.equal(known{Present: []string{"d"}, Former: []string{"b", "c", "a"}, Peers: []netip.AddrPort{peer(1), peer(2), peer(3), peer(9)}}) {
		t.Errorf("it knows %+v", got)
	}
}
