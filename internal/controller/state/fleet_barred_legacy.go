package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Before revision.ClosedNetworks every network was open, and each host had up to eight more of its addresses closed.

func (s *State) othersOf(host id.Host) []policy.Endpoint {
	return withoutPorts(slices.Collect(s.ledger.Host(host).Others.All))
}

func (w *write) setOthers(host id.Host, others rollout.OtherAddrs) {
	was := w.othersOf(host)
	w.ledger.SetOthers(host, others)
	w.recordMachines(was, w.othersOf(host))
}

// closeNetworks notes that the private blocks were open until now, and keeps the hosts' reported public addresses closed.
// It leaves the operator half of the list. Status names the hosts that have found no room.
func (w *write) closeNetworks() {
	for _, p := range policy.PrivateBlocks {
		w.network.FormerNetworks = append(w.network.FormerNetworks, former[OutsideNetwork]{OutsideNetwork{Prefix: p, Open: true}, w.version})
	}
	var reported []policy.Addr
	var left []policy.Endpoint
	for _, h := range w.hostNames.Values() {
		reported, left = slices.AppendSeq(reported, w.ledger.Host(h).Others.All), append(left, w.othersOf(h)...)
		w.ledger.SetOthers(h, rollout.OtherAddrs{})
	}
	w.recordMachines(left, nil)
	var closed []OutsideNetwork
	for _, a := range sortedSet(slices.DeleteFunc(reported, new(policy.Outside).Closes)) {
		closed = append(closed, OutsideNetwork{Prefix: policy.Prefix{Addr: a, Bits: 32}, Since: w.version})
	}
	if len(closed) > 0 {
		w.setNetworks(closed[:min(len(closed), MaxNetworks/2)])
	}
}

// wordClosure says, for the trail, what closeNetworks has just done.
func (w *write) wordClosure() string {
	words := ", and close the private networks"
	for _, n := range w.network.Networks {
		words += " and " + n.Prefix.String()
	}
	return words
}
