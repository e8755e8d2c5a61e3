package apply

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// recordMachines leaves a record that no trail shows.
func (w *write) recordMachines(left, came []policy.Endpoint) {
	if !slices.Equal(left, came) {
		w.result.Records = append(w.result.Records, model.Record{Version: w.version, At: w.at, Machines: &model.MachineChange{Came: came, Left: left}})
	}
}

// recordHost is recordMachines for a host that had some addresses, and has joined or been removed.
func (w *write) recordHost(h *store.HostEntry, left []policy.Endpoint, formerNAT policy.Addr) {
	if came := w.TunnelOf(h.ID); formerNAT == w.NATOf(h.ID) {
		w.recordMachines(left, came)
	} else {
		w.result.Records = append(w.result.Records, model.Record{Version: w.version, At: w.at, Machines: &model.MachineChange{Came: came, Left: left, Host: h.Name, FormerNAT: formerNAT}})
	}
}

// barNewHost lists the address from which a host has yet to join, if VMs could reach it, and makes every host acknowledge that.
// Result.Affected then has id.Fleet. Most hosts are in a closed network, and need no barrier.
func (w *write) barNewHost(host id.Host, tunnel policy.Endpoint) {
	if h := w.Ledger().Host(host); h.Latest != 0 && h.Tunnel.Addr == tunnel.Addr {
		tunnel = policy.Endpoint{}
	}
	w.EditHost(host).JoinsFrom = tunnel
	w.IndexAddresses(host)
	if w.expectIfOpen(host, tunnel) {
		w.result.Affected = []id.Tenant{id.Fleet}
	}
}

// barUnjoinedHosts follows a change of the networks, and shares its barrier.
func (w *write) barUnjoinedHosts() {
	for _, host := range w.HostsByName() {
		if from, h := w.HostEntry(host).JoinsFrom, w.Ledger().Host(host); from != h.Tunnel && from.Addr != h.Expected {
			w.expectIfOpen(host, from)
		}
	}
}

func (w *write) expectIfOpen(host id.Host, tunnel policy.Endpoint) (open bool) {
	var fleet policy.Fleet
	fleet.Network, _ = w.Ledger().Network()
	fleet.Expected, fleet.Leaving, fleet.Outside.Reported = nil, nil, nil // A retry finds its address listed, but perhaps not yet on every host.
	if tunnel.Addr == 0 || fleet.InPool(tunnel.Addr) || fleet.Bars(tunnel.Addr, policy.AnyProto, 0) != policy.Allow {
		return false
	}
	was := w.TunnelOf(host)
	w.Ledger().Expect(host, tunnel)
	w.IndexAddresses(host)
	w.recordMachines(was, w.TunnelOf(host))
	w.touch(id.Fleet)
	return true
}
