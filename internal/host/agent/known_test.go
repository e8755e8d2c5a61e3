package agent

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestEveryControllerAndPeerIsRememberedThoughTheDataIsLost(t *testing.T) {
	file := filepath.Join(t.TempDir(), "controllers.json")
	peer := func(port uint16) netip.AddrPort { return policy.Endpoint{Addr: 1, Port: port}.IP() }
	start := func() *daemon {
		d := newDaemon(t.Context(), Config{Dir: t.TempDir(), ControllersFile: file, Peers: []netip.AddrPort{peer(9)}, Log: slog.New(slog.DiscardHandler)})
		d.core = &Core{CoreConfig: CoreConfig{Saved: d.load()}}
		return d
	}
	for _, named := range [][]string{{"a"}, {"a", "b", "c"}, {"b", "c"}, {"d"}} {
		d := start()
		d.core.Saved.Controllers, d.core.Env = named, d
		d.core.keepPeers([]wire.Seat{{Addr: policy.Endpoint{Addr: 1, Port: uint16(len(named))}}})
		d.saveAll()
	}
	if got := start().known; !got.equal(known{Present: []string{"d"}, Former: []string{"b", "c", "a"}, Peers: []netip.AddrPort{peer(1), peer(2), peer(3), peer(9)}}) {
		t.Errorf("it knows %+v", got)
	}
}

func TestASearchTriesThePresentControllersAndThenTheFormer(t *testing.T) {
	all := []policy.Endpoint{{Port: 1}, {Port: 2}, {Port: 3}, {Port: 4}, {Port: 5}}
	c := &Core{CoreConfig: CoreConfig{Rand: rand.New(rand.NewPCG(1, 1))}, replica: all[2]}
	c.SetControllers(all[:3], all[3:]...)
	var tried []uint16
	for n := range 7 {
		tried = append(tried, c.nthReplica(n).Port)
	}
	if !slices.Equal(tried, []uint16{3, 1, 2, 4, 5, 3, 1}) {
		t.Errorf("it tries %v", tried)
	}
}
