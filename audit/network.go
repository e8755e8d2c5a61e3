package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
)

// The audit's own namespace is the router between all machines, and is where
// the clients sit. So a cut is silent, and clients reach both of its sides.
const router = "192.0.2.254"

func startRouter() error {
	return errors.Join(ipBatch("link set lo up\naddr add %s dev lo\n", router), os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
}

// routeFloating gives every host a copy of each packet for the floating pool, as if no route were ever withdrawn.
// Copies get a low TTL, so that one which a host sends back is not copied again.
func routeFloating(hosts []*machine) error {
	rules := fmt.Sprintf("ip daddr != %s accept; ip ttl <= 16 drop; ip ttl set 16;", floatingPool)
	for _, m := range hosts {
		rules += " dup to " + m.address + ";"
	}
	return run("nft", "table ip floating { chain in { type filter hook prerouting priority 0; "+rules+" drop; }; }")
}

// hearFloating lets the audit itself answer floating addresses. To it, their calls seem to come from the host that sent them.
func hearFloating(hosts []*machine) error {
	var rules string
	for _, m := range hosts {
		rules += fmt.Sprintf("iifname %s ip saddr %s snat to %s; ", m.name, floatingPool, m.address)
	}
	return errors.Join(ipBatch("route add %s dev lo\n", floatingPool), run("nft", "table ip floating { chain own { type nat hook input priority 100; "+rules+"}; }"))
}

// A barrier is what one fault does to control messages at the router. The VMs' tunnel and floating addresses always pass.
type barrier struct{ table string }

var barriers atomic.Int32

func newBarrier() *barrier { return &barrier{fmt.Sprint("table ip fault", barriers.Add(1))} }

func addresses(machines []*machine) string {
	var all []string
	for _, m := range machines {
		all = append(all, m.address)
	}
	return "{" + strings.Join(all, ",") + "}"
}

func (b *barrier) drop(match string) error {
	tenants := fmt.Sprintf("udp dport 4789 accept; ip saddr %s accept; ", floatingPool)
	return run("nft", b.table+" { chain forward { type filter hook forward priority 0; "+tenants+match+" drop; }; }")
}

// cut drops what any machine of from sends to any of to.
func (b *barrier) cut(from, to []*machine) error {
	return b.drop("ip saddr " + addresses(from) + " ip daddr " + addresses(to))
}

// lose drops a share of the packets to and from some hosts.
func (b *barrier) lose(hosts []*machine, perMille int) error {
	if perMille == 0 {
		return nil
	}
	draw := fmt.Sprint(" numgen random mod 1000 < ", perMille)
	return errors.Join(b.drop("ip saddr "+addresses(hosts)+draw), b.drop("ip saddr != "+addresses(hosts)+" ip daddr "+addresses(hosts)+draw))
}

func (b *barrier) mend() error { return run("nft", "add "+b.table+"; delete "+b.table) }
