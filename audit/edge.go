package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/client"
)

// Each host has an outside of its own, at the same address. So every host gets packets for every floating address, as if no route were ever withdrawn.
var (
	outsideAddress = netip.MustParseAddr("198.51.100.1")
	floatingPool   = netip.MustParsePrefix("203.0.113.0/30")
)

// gateway is each host's own address towards its outside.
const gateway = "198.51.100.2"

// makeOutside runs in a helper. The namespace that it makes is also the host's router for the private pool, and turns its packets back.
func makeOutside() (ns *os.File, err error) {
	err = within(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			ns, err = os.Open("/proc/thread-self/ns/net")
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	err = ipBatch("link add outside type veth peer name eth0 netns %s\naddr add %s/30 dev outside\nlink set outside up\nroute add %s via %s\n",
		fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), ns.Fd()), gateway, pool, outsideAddress)
	return ns, errors.Join(err, within(func() error {
		return errors.Join(os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0),
			ipBatch("link set lo up\naddr add %s/30 dev eth0\nlink set eth0 up\nroute add default via %s\n", outsideAddress, gateway), serveNames())
	}, ns))
}

func anyFloating(rng *rand.Rand) netip.Addr {
	address := floatingPool.Addr()
	for range rng.IntN(1 << (32 - floatingPool.Bits())) {
		address = address.Next()
	}
	return address
}

// publicPort favours the steady port, whose rules admit the outside most often.
func publicPort(rng *rand.Rand) uint16 { return uint16(steadyPort + rng.IntN(2)*rng.IntN(portCount)) }

// callFloating has a VM call a floating address, whoever has that.
func (a *audit) callFloating(rng *rand.Rand, vm *sockets) {
	port := publicPort(rng)
	a.send(vm, packet{Kind: hairpin, Protocol: client.UDP, Port: port, To: vm.index, Public: netip.AddrPortFrom(anyFloating(rng), port)})
}

// sendAcrossTheEdge sends between a VM and its host's outside.
func (a *audit) sendAcrossTheEdge(rng *rand.Rand, vm, outside *sockets) {
	var floating netip.Addr
	var caller packet
	a.note(func(*record) {
		floating = a.tenants[vm.Tenant].view.floating
		if len(outside.callers) > 0 {
			caller = pick(rng, outside.callers)
		}
	})
	if !floating.IsValid() || rng.IntN(8) == 0 {
		floating = anyFloating(rng)
	}
	port := publicPort(rng)
	in := packet{Kind: request, Protocol: client.UDP, Port: port, To: vm.index, Public: netip.AddrPortFrom(floating, port)}
	out := packet{Kind: request, Protocol: client.UDP, Port: port, To: outside.index}
	switch n := rng.IntN(200); {
	case n < 1:
		a.work.Go(func() { a.call(vm, out) })
	case n < 4:
		a.work.Go(func() { a.call(outside, in) })
	case n < 14:
		in.Kind = hairpin
		a.send(vm, in)
	case n < 30: // to the VM's own address
		a.send(outside, packet{Kind: request, Protocol: client.TCP, Port: port, To: vm.index})
	case n < 50 && caller.Sent != 0:
		a.send(outside, packet{Kind: reply, Protocol: client.UDP, Port: caller.Port, To: caller.From, Public: caller.Public, Cause: caller.Sent})
	case n < 100:
		a.send(vm, out)
	default:
		a.send(outside, in)
	}
}
