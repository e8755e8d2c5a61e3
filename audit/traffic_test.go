package main

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"testing/synctest"
)

func TestServersWriteOnlyToAVMThatIsWatched(t *testing.T) {
	for name, test := range map[string]struct {
		story   func(a *audit, to *sockets)
		watched bool
	}{
		"running":                     {func(*audit, *sockets) {}, true},
		"starting, moving or deleted": {func(a *audit, to *sockets) { delete(a.tenants[0].running, to.VM) }, false},
		"moved":                       {func(a *audit, to *sockets) { a.tenants[0].running[to.VM] = &vm{sockets: new(*to)} }, false},
		"failed":                      {func(_ *audit, to *sockets) { to.stale = true }, false},
		"being entered anew":          {(*audit).detach, false},
		"on a host that rebooted":     {func(a *audit, to *sockets) { a.links[to.Host] = &link{} }, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a, l := newAudit(), &link{}
				a.links["host0"] = l
				enter := func(name, address string) *sockets {
					g := &guest{0, name, "host0", netip.MustParseAddr(address), 1, forever, 0}
					a.record.Guests = append(a.record.Guests, g)
					return &sockets{guest: g, index: len(a.record.Guests) - 1, link: l}
				}
				from, to := enter("deleted", "10.0.0.1"), enter("db", "10.0.0.2") // Any guest may send.
				a.tenants = []*tenant{{running: map[string]*vm{to.VM: {sockets: to}}}}
				test.story(a, to)

				const tries = 1000
				rng := rand.New(rand.NewPCG(1, 0))
				for range tries {
					a.sendOne(rng, from, to, from)
				}
				a.work.Wait()
				sent := map[packetKind]int{}
				for _, p := range a.record.Packets {
					sent[p.Kind]++
				}
				if (sent[peer] > 0) != test.watched || len(a.record.Packets) != tries {
					t.Errorf("%d tries sent %v", tries, sent)
				}
			})
		})
	}
}
