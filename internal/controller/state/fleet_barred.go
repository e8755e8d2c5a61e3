package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// MachineChange is how the list of Machines changed.
type MachineChange struct {
	Came []policy.Endpoint `cbor:"1,keyasint,omitempty"`
	Left []policy.Endpoint `cbor:"2,keyasint,omitempty"`
	// First says that no earlier change was recorded. Only the history of an upgrade from release 0.3.0 or before has it.
	First bool `cbor:"3,keyasint,omitempty"`
	// Host, unless empty, is the name of one whose NAT address was FormerNAT until now.
	Host      string      `cbor:"4,keyasint,omitempty"`
	FormerNAT policy.Addr `cbor:"5,keyasint,omitempty"`
}

// Machines visits what no rule lets a VM reach: each host's tunnel and, with no port, its NAT address, those at which it is expected or that it is leaving, and the controllers'.
func (s *State) Machines(yield func(policy.Endpoint) bool) {
	network, _ := s.ledger.Network()
	for _, m := range withoutPorts(slices.Concat(network.Controllers, network.Expected, network.Leaving)) {
		if !yield(m) {
			return
		}
	}
	for h := range s.ledger.Hosts() {
		if h.Tunnel != (policy.Endpoint{}) && !yield(h.Tunnel) {
			return
		}
		if nat := h.Route().NAT; nat != 0 && !yield(policy.Endpoint{Addr: nat}) {
			return
		}
	}
}

func withoutPorts(addrs []policy.Addr) (machines []policy.Endpoint) {
	for _, a := range addrs {
		machines = append(machines, policy.Endpoint{Addr: a})
	}
	return machines
}

// tunnelOf is one host's part of Machines, with the addresses that any host is leaving.
func (s *State) tunnelOf(host id.Host) []policy.Endpoint {
	network, _ := s.ledger.Network()
	machines, h := withoutPorts(network.Leaving), s.ledger.Host(host)
	if h == nil {
		return machines
	}
	for _, m := range []policy.Endpoint{h.Tunnel, {Addr: h.Route().NAT}, {Addr: h.Expected}} {
		if m != (policy.Endpoint{}) {
			machines = append(machines, m)
		}
	}
	return machines
}

// recordMachines leaves a record that no trail shows.
func (w *write) recordMachines(left, came []policy.Endpoint) {
	if !slices.Equal(left, came) {
		w.result.Records = append(w.result.Records, Record{Version: w.version, At: w.at, Machines: &MachineChange{Came: came, Left: left}})
	}
}

// recordHost is recordMachines for a host that had some addresses, and has joined or been removed.
func (w *write) recordHost(h *host, left []policy.Endpoint, formerNAT policy.Addr) {
	if came := w.tunnelOf(h.ID); formerNAT == w.natOf(h.ID) {
		w.recordMachines(left, came)
	} else {
		w.result.Records = append(w.result.Records, Record{Version: w.version, At: w.at, Machines: &MachineChange{Came: came, Left: left, Host: h.Name, FormerNAT: formerNAT}})
	}
}

// barNewHost lists the address from which a host has yet to join, if VMs could reach it, and makes every host acknowledge that.
// Result.Affected then has id.Fleet. Most hosts are in a closed network, and need no barrier.
func (w *write) barNewHost(host id.Host, tunnel policy.Endpoint) {
	if h := w.ledger.Host(host); h.Latest != 0 && h.Tunnel.Addr == tunnel.Addr {
		tunnel = policy.Endpoint{}
	}
	w.editHost(host).JoinsFrom = tunnel
	w.indexAddresses(host)
	if w.expectIfOpen(host, tunnel) {
		w.result.Affected = []id.Tenant{id.Fleet}
	}
}

// barUnjoinedHosts follows a change of the networks, and shares its barrier.
func (w *write) barUnjoinedHosts() {
	for _, host := range w.hostNames.Values() {
		if from, h := w.hosts.Get(host).JoinsFrom, w.ledger.Host(host); from != h.Tunnel && from.Addr != h.Expected {
			w.expectIfOpen(host, from)
		}
	}
}

func (w *write) expectIfOpen(host id.Host, tunnel policy.Endpoint) (open bool) {
	var fleet policy.Fleet
	fleet.Network, _ = w.ledger.Network()
	fleet.Expected, fleet.Leaving, fleet.Outside.Reported = nil, nil, nil // A retry finds its address listed, but perhaps not yet on every host.
	if tunnel.Addr == 0 || fleet.InPool(tunnel.Addr) || fleet.Bars(tunnel.Addr, policy.AnyProto, 0) != policy.Allow {
		return false
	}
	was := w.tunnelOf(host)
	w.ledger.Expect(host, tunnel)
	w.indexAddresses(host)
	w.recordMachines(was, w.tunnelOf(host))
	w.touch(id.Fleet)
	return true
}
