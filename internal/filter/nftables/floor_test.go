package nftables

import (
	"fmt"
	"net"
	"os"

	"github.com/palisade-cloud/palisade/internal/namespace"
	"github.com/palisade-cloud/palisade/internal/policy"
)

// floorRules check nothing. They only do what gets the benchmark's packets a route, and their datagrams an address.
const floorRules = `flush ruleset
table ip floor {
	chain pre { type filter hook prerouting priority -450; udp dport 4789-4790 notrack accept; %s meta mark set 0x1a180000; }
	chain forward { type filter hook forward priority 0; meta mark set 0; ct state established accept; }
	chain out { type route hook output priority -450; notrack ip daddr set %s udp dport set %d; }
	chain nat { type nat hook postrouting priority 100; oifname "none" masquerade; }
}
table netdev floor { chain gate { type filter hook ingress device palisade0 priority 0; meta pkttype set host; }; }
`

// bypassRules have the lookups of a flow cache ahead of the IP stack: the stamp, the flow and the lease.
const bypassRules = `table netdev bypass {
	map stamp { type mark : mark; elements = { 0 : 1 }; }
	set flows { type mark . ifname . ether_addr . ipv4_addr . ipv4_addr . inet_proto . inet_service . inet_service; flags timeout;
		elements = { 1 . "%[1]s" . %[2]s . %[3]s . %[4]s . udp . 53 . 53 }; }
	set tickets { type mark; flags timeout; elements = { 1 }; }
	chain port { type filter hook ingress device %[1]s priority 0; meta protocol ip meta mark set meta mark map @stamp \
		meta mark . iifname . ether saddr . ip saddr . ip daddr . ip protocol . th sport . th dport @flows \
		meta time < "2100-01-01" meta mark @tickets fwd ip to %[4]s device %[5]s; }
}
`

// trial changes the rules of the benchmark's ith host, if TRIAL is "floor" or "bypass".
func trial(h *testHost, i int, vms []policy.VM) {
	switch mac := vms[0].ID.MAC(); os.Getenv("TRIAL") {
	case "floor":
		direct := fmt.Sprintf("ip saddr != %[1]s ip daddr != %[1]s meta mark set 0x1a1c0000 accept;", vms[2].Addr)
		h.nft(fmt.Sprintf(floorRules, []string{direct, ""}[i], namespace.MachineAddr(2-i), 4790-i))
	case "bypass":
		if i == 0 {
			h.nft(fmt.Sprintf(bypassRules, PortName(vms[0].ID), net.HardwareAddr(mac[:]), vms[0].Addr, vms[1].Addr, PortName(vms[1].ID)))
		}
	}
}
