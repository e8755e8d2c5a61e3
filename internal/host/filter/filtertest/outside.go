package filtertest

import (
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Office is a private network of the operator's. Every host has a route to it.
var Office = policy.Prefix{Addr: 192<<24 | 168<<16 | 7<<8, Bits: 24}

func (w *world) setOutside(outside policy.Outside) {
	w.t.Helper()
	w.setNetwork(func(n *policy.Network) { n.Outside = outside }, w.hosts()...)
}

func privateNetworksAreClosedUntilOpened(w *world) {
	w.allowEverything()
	a := w.boot(red, w.h1, spare)
	for _, block := range policy.PrivateBlocks {
		w.refusedBothWays(a, outsider(w.h1, block.Addr))
		w.refusedBothWays(a, outsider(w.h1, block.Last()))
	}
	want := uint64(2 * len(policy.PrivateBlocks) * len(services))
	if drops := w.drops(a); drops.From[packet.Closed] != want || drops.To[packet.Closed] != want {
		w.t.Errorf("the drops are %v, want %d closed each way", drops, want)
	}

	machines := policy.Prefix{Addr: Office.Addr + 64, Bits: 26}
	w.setOutside(policy.Outside{Opened: []policy.Prefix{Office, {Addr: machines.Addr + 1, Bits: 32}}, Closed: []policy.Prefix{machines}})
	for _, addr := range []policy.Addr{Office.Addr, machines.Addr - 1, machines.Addr + 1, machines.Last() + 1, Office.Last()} {
		w.openAll(a, outsider(w.h1, addr))
		w.openAll(outsider(w.h1, addr), a)
	}
	for _, addr := range []policy.Addr{Office.Addr - 1, machines.Addr, machines.Addr + 2, machines.Last(), Office.Last() + 1} {
		w.refusedBothWays(a, outsider(w.h1, addr))
	}

	// Closing a VM's address costs that VM nothing, and opening a machine's lets no VM reach it.
	b := w.boot(red, w.h2, spare)
	only := func(addr policy.Addr) policy.Prefix { return policy.Prefix{Addr: addr, Bits: 32} }
	w.setOutside(policy.Outside{Opened: []policy.Prefix{only(w.h2.Tunnel().Addr), only(controller)}, Closed: []policy.Prefix{only(a.Addr), only(b.Addr)}})
	w.openAll(a, b)
	w.openAll(b, a)
	w.refused(a, outsider(w.h1, w.h2.Tunnel().Addr), dns)
	w.refused(a, outsider(w.h1, controller), dns)
}

func closingANetworkCutsItsFlows(w *world) {
	w.allowEverything()
	a, peer := w.boot(red, w.h1, spare), outsider(w.h1, stranger)
	flows := append(w.openAll(a, peer), w.openAll(peer, a)...)
	kept := w.open(a, outsider(w.h1, stranger+1), https)
	w.setOutside(policy.Outside{Closed: []policy.Prefix{{Addr: stranger, Bits: 32}}})
	for _, f := range flows {
		f.dropped()
	}
	kept.passes()

	// Routers often have private addresses, and path MTU discovery needs their errors.
	sent := kept.out.passes()
	router := w.flow(outsider(w.h1, Office.Addr+1), a, dns).via(w.h1.Tunnel().Addr).out
	w.expect(router.errorAbout(sent), a.ID, "a private router's error about an allowed flow")
}

func aResolverIsOpenOnlyForQueries(w *world) {
	w.allowEverything()
	a, resolver := w.boot(red, w.h1, spare), outsider(w.h1, Office.Addr+53)
	w.setOutside(policy.Outside{Resolvers: []policy.Addr{resolver.Addr, controller}})
	queries := []conversation{w.open(a, resolver, dns), w.open(a, resolver, service{policy.TCP, policy.DNSPort})}
	for _, s := range []service{https, ping, {policy.UDP, 54}} {
		w.refused(a, resolver, s)
	}
	w.refused(a, outsider(w.h1, resolver.Addr+1), dns)
	w.refused(a, outsider(w.h1, controller), dns)
	w.refused(w.boot(red, w.h1), resolver, dns) // It still takes a rule.
	call := w.flow(resolver, a, dns).out
	call.header.SrcPort = policy.DNSPort
	call.dropped()

	w.setOutside(policy.Outside{})
	for _, f := range queries {
		f.dropped()
	}
}

func anExpectedHostIsOutOfReach(w *world) {
	w.allowEverything()
	a, machine := w.boot(red, w.h1, spare), outsider(w.h1, stranger)
	open := w.open(a, machine, https)
	w.setNetwork(func(n *policy.Network) { n.Expected = []policy.Addr{machine.Addr} }, w.hosts()...)
	open.dropped()
	w.refusedBothWays(a, machine)
}

func aHostsFurtherAddressIsOutOfReach(w *world) {
	w.allowEverything()
	a, machine := w.boot(red, w.h1, spare), outsider(w.h1, stranger)
	open := w.open(a, machine, https)
	w.setOutside(policy.Outside{Reported: policy.Runs{{First: machine.Addr}}})
	open.dropped()
	w.refusedBothWays(a, machine)
	w.open(a, outsider(w.h1, stranger+1), https)
}
