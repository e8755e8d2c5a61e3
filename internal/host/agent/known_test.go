package agent

import (
	"context"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/agent/core"
	"github.com/palisade-cloud/palisade/internal/node/settings"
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

func TestAFleetSavesANewWitnessOverAMinuteOrAsItStops(t *testing.T) {
	const hosts = 20
	root := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		var fleet []*daemon
		for i := range hosts {
			dir := filepath.Join(root, strconv.Itoa(i))
			d := newDaemon(ctx, Config{Dir: dir, ControllersFile: dir + ".json", Log: slog.New(slog.DiscardHandler)})
			d.core, fleet = &core.Core{Config: core.Config{Saved: d.load()}}, append(fleet, d)
			go d.keepSaved()
		}
		seat := func(port uint16) {
			for _, d := range fleet {
				d.mu.Lock()
				d.core.Saved.Peers = core.LatestFirst([]policy.Endpoint{{Addr: 1, Port: port}}, d.core.Saved.Peers, core.FormerKept)
				d.Save(d.core.Saved)
				d.mu.Unlock()
			}
		}
		expect := func(peers, least, most int, when string) {
			t.Helper()
			synctest.Wait()
			have := 0
			for _, d := range fleet {
				var f knownFile
				if settings.Read(d.ControllersFile, savedFormat, &f) == nil && len(f.Peers) == peers {
					have++
				}
				if _, err := os.Stat(d.Dir); err == nil {
					t.Fatal("a host has written a file in which nothing had changed")
				}
			}
			if have < least || have > most {
				t.Errorf("%s, %d of %d hosts have saved witness %d", when, have, hosts, peers)
			}
		}
		seat(1)
		expect(1, hosts, hosts, "though they knew none")
		seat(2)
		expect(2, 0, 0, "at once")
		time.Sleep(peersSpread)
		expect(2, hosts, hosts, "after a minute")
		seat(3)
		stop()
		expect(3, hosts, hosts, "once they have stopped")
	})
}
