package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// maxReported bounds the runs that close the hosts' further addresses, since every host is sent all of them.
const maxReported = 4096

// ExposedHosts describes each host that has an address which a rule could let VMs reach.
// A host reports such addresses up to a second late, so they are judged again by the present network.
func (s *State) ExposedHosts() (hosts []string) {
	fleet := s.asHostsSeeIt()
	told := fleet.Outside
	fleet.Outside.Reported = nil
	closed := func(a policy.Addr) bool {
		return told.Closes(a) && s.Enforced(id.Fleet, reportedSince(s.network.Reported, a))
	}
	for h := range s.ledger.Hosts() {
		record, _ := s.Host(h.ID)
		var open []string
		for _, a := range record.Exposed {
			if fleet.Bars(a, policy.AnyProto, 0) == policy.Allow && !closed(a) {
				open = append(open, a.String())
			}
		}
		if record.Unreported {
			open = append(open, "perhaps others")
		}
		if len(open) > 0 && !h.Off {
			hosts = append(hosts, fmt.Sprintf("%s (%s)", record.Name, strings.Join(open, ", ")))
		}
	}
	return hosts
}

// RecordsAddresses returns the state's version if a request names further addresses, and the host's record has them all. Otherwise it returns zero.
func (s *State) RecordsAddresses(host id.Host, q *wire.Request) id.Version {
	if q.Exposed == nil || len(*q.Exposed)+len(q.Sheltered) == 0 {
		return 0
	}
	h := s.hosts.Get(host)
	isNew := func(a policy.Addr) bool {
		_, exposed := slices.BinarySearch(h.Exposed, a)
		_, sheltered := slices.BinarySearch(h.Sheltered, a)
		return !exposed && !sheltered
	}
	if h == nil || slices.ContainsFunc(*q.Exposed, isNew) || slices.ContainsFunc(q.Sheltered, isNew) {
		return 0
	}
	return s.ledger.Version()
}

// ClosedForWantOfRoom counts the addresses that no host has, and that are closed because the hosts' own are too scattered to be listed exactly.
func (s *State) ClosedForWantOfRoom() int {
	network, _ := s.ledger.Network()
	return network.Outside.Reported.Size() - len(s.network.Reported)
}

// BarredResolvers lists the guests' resolvers to which no host forwards, since they are at a machine's address, a VM's or a reserved one.
func (s *State) BarredResolvers() (addrs []string) {
	if len(s.network.Resolvers) == 0 {
		return nil
	}
	fleet := s.asHostsSeeIt()
	for _, r := range s.network.Resolvers {
		if fleet.Bars(r.Addr, policy.UDP, policy.DNSPort) != policy.Allow {
			addrs = append(addrs, r.Addr.String())
		}
	}
	return addrs
}

func (s *State) asHostsSeeIt() *policy.Fleet {
	fleet := new(policy.Fleet)
	fleet.Network, _ = s.ledger.Network()
	for h := range s.ledger.Hosts() {
		fleet.Route(h.Route())
	}
	return fleet
}

// addressesAfter returns what is known of the host's further addresses once a note's page is taken in.
func (h *Host) addressesAfter(n *HostNote) (exposed, sheltered []policy.Addr, unreported bool) {
	if n.Exposed == nil {
		return h.Exposed, h.Sheltered, h.Unreported
	}
	exposed, sheltered = n.Page.Replace(h.Exposed, *n.Exposed), n.Page.Replace(h.Sheltered, n.Sheltered)
	return exposed, sheltered, !n.Page.Completes(exposed, sheltered)
}

func (h *Host) readdressedBy(n *HostNote) bool {
	exposed, sheltered, unreported := h.addressesAfter(n)
	return !slices.Equal(h.Resolvers, n.Resolvers) || !slices.Equal(h.Exposed, exposed) || !slices.Equal(h.Sheltered, sheltered) || h.Unreported != unreported
}

func (w *write) noteAddresses(h *host, n *HostNote) {
	var changes []string
	if n.Exposed != nil {
		exposed, sheltered, unreported := h.addressesAfter(n)
		changes, h.Unreported = w.setExposed(h, exposed, sheltered), unreported
	}
	was := h.Resolvers
	h.Resolvers = n.Resolvers
	if change := w.followResolvers(was, n.Resolvers); change != "" {
		changes = append(changes, change)
	}
	if changes != nil {
		w.record(id.Fleet, strings.Join(changes, ", and "), id.Fleet)
	}
}

// setExposed words what a host's addresses did to those that are closed.
func (w *write) setExposed(h *host, exposed, sheltered []policy.Addr) (changes []string) {
	uncovered := w.uncovered()
	was := uncovered(h)
	h.Exposed, h.Sheltered = exposed, sheltered
	w.indexAddresses(h.ID)
	if slices.Equal(was, uncovered(h)) {
		return nil
	}
	return w.closeReported()
}

// routedAddresses are a host's tunnel and NAT addresses, in order, or none before its first session.
func (s *State) routedAddresses(host id.Host) []policy.Addr {
	h := s.ledger.Host(host)
	if h == nil || h.Latest == 0 {
		return nil
	}
	return sortedSet([]policy.Addr{h.Tunnel.Addr, cmp.Or(h.NAT, h.Tunnel.Addr)})
}

// followRoute comes after a join. If that changed the host's addresses, every host must acknowledge it, since the host's shield waits for that.
// The host may still have those that it has left, and take calls there, so they count as further ones until its next report.
func (w *write) followRoute(host id.Host, was []policy.Addr) {
	now := w.routedAddresses(host)
	if was == nil || slices.Equal(was, now) {
		return
	}
	h := w.editHost(host)
	left := slices.DeleteFunc(was, func(a policy.Addr) bool { return slices.Contains(now, a) || slices.Contains(h.Exposed, a) })
	w.ledger.AwaitNetwork()
	w.touch(id.Fleet)
	if changes := w.setExposed(h, h.Exposed, sortedSet(slices.Concat(h.Sheltered, left))); changes != nil {
		w.record(id.Fleet, strings.Join(changes, ", and "), id.Fleet)
	}
}

// uncovered returns what lists those of a host's further addresses that must be closed one by one.
// A network may have been opened since the host's report.
func (s *State) uncovered() func(*host) []policy.Addr {
	network, _ := s.ledger.Network()
	network.Outside.Reported = nil
	return func(h *host) []policy.Addr {
		return append(slices.DeleteFunc(slices.Clone(h.Sheltered), network.Outside.Closes), h.Exposed...)
	}
}

// forgetExposed is for a host that is removed. Its addresses may pass to a machine that VMs should reach.
func (w *write) forgetExposed(h *host) {
	w.setExposed(h, nil, nil)
	h.Unreported = false
}

// closeReported has every host keep its VMs from the addresses that hosts now report.
func (w *write) closeReported() (what []string) {
	n := &w.network
	next := w.gather(n.Reported, w.uncovered())
	without := func(all, others []reportedAddr) []reportedAddr {
		return slices.DeleteFunc(slices.Clone(all), func(r reportedAddr) bool { return reportedSince(others, r.Addr) != 0 })
	}
	if came := without(next, n.Reported); len(came) > 0 {
		what = append(what, "close the hosts' further addresses "+wordReported(came))
	}
	if left := without(n.Reported, next); len(left) > 0 {
		what = append(what, "forget the hosts' former addresses "+wordReported(left))
		n.FormerReported = appendEnded(n.FormerReported, left, nil, w.version)
	}
	if what != nil {
		n.Reported = next
		w.ledger.SetOutside(w.Outside())
	}
	return what
}

// wordReported keeps a record short enough to store, however many addresses an opened network held.
func wordReported(all []reportedAddr) string {
	if len(all) > maxReported {
		return list(namesOfReported(all[:listed]), len(all))
	}
	return strings.Join(namesOfReported(all), ", ")
}
