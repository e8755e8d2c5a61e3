package rollout

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// vacatedKept is how many NAT addresses are remembered after their hosts have given them up. The ledger has no clock to forget them by.
const vacatedKept = 1024

// vacatedNAT is an address that a host has masqueraded as. Peers may still be answering that host's tenants there.
// Host is zero for a machine that another has replaced under the same id.
type vacatedNAT struct {
	Addr policy.Addr `cbor:"1,keyasint"`
	Host id.Host     `cbor:"2,keyasint"`
}

// giveNAT changes a host's NAT address, and has the filter with this token let it rest if it was last another's.
func (l *Ledger) giveNAT(h *Host, addr policy.Addr, token id.Token) {
	if h.NAT != addr {
		l.reserveNAT(h)
	}
	if h.NATInDoubt && token != h.Token {
		// A machine that has been installed anew knows nothing of the last one's ports.
		l.vacateNAT(vacatedNAT{Addr: h.NAT})
		h.NAT, h.NATRestsFor = 0, 0
	}
	h.NATInDoubt = false
	if h.NAT == addr {
		return
	}
	h.NATRestsFor = 0
	if slices.ContainsFunc(l.vacated, func(v vacatedNAT) bool { return v.Addr == addr && v.Host != h.ID }) {
		h.NATRestsFor = policy.Tag(token)
	}
	if h.NAT != 0 {
		l.vacateNAT(vacatedNAT{h.NAT, h.ID})
	}
	h.NAT, h.NATAwaits = addr, 0
	// With no floating pool there is nothing to call, and the first such pool passes a barrier of its own.
	if addr != 0 && len(l.network.Floating) > 0 {
		h.NATAwaits = l.version
		l.fleetBarrier()
	}
}

// RestNAT follows a join. It has that filter let the host's NAT address rest, which tenants have had for another purpose.
func (l Writer) RestNAT(host id.Host) {
	h := l.hosts[host]
	h.NATRestsFor = policy.Tag(h.Token)
	l.changed(h)
}

// FormerNATs lists the addresses that hosts are remembered to have given up, perhaps with repeats.
func (l *Ledger) FormerNATs() (addrs []policy.Addr) {
	for _, v := range l.vacated {
		addrs = append(addrs, v.Addr)
	}
	return addrs
}

// NATHosts lists the hosts that masquerade as an address, and those that are remembered to have done so. A former one may no longer exist.
func (l *Ledger) NATHosts(addr policy.Addr) (present, former []id.Host) {
	if addr == 0 {
		return nil, nil
	}
	for h := range l.Hosts() {
		if h.NAT == addr {
			present = append(present, h.ID)
		}
	}
	for _, v := range l.vacated {
		if v.Addr == addr {
			former = append(former, v.Host)
		}
	}
	return present, former
}

// KnownNAT is the host's policy.Network.KnownNAT.
func (h *Host) KnownNAT() policy.Addr {
	if h.NATAwaits != 0 {
		return 0
	}
	return h.NAT
}

// openNAT follows a move of the fleet's floor.
func (l *Ledger) openNAT(floor id.Version) {
	for h := range l.Hosts() {
		if h.NATAwaits != 0 && h.NATAwaits <= floor {
			h.NATAwaits = 0
			l.changed(h)
		}
	}
}

// SetFloatingPools says which of the pools VMs may call.
func (l Writer) SetFloatingPools(pools []policy.Prefix) {
	l.network.Floating = pools
	l.changeNetwork()
}

// vacateNAT keeps an earlier host's entry, since this one may have given the address up during its rest.
func (l *Ledger) vacateNAT(left vacatedNAT) {
	vacated := append(slices.DeleteFunc(slices.Clone(l.vacated), func(v vacatedNAT) bool { return v == left }), left)
	l.vacated = vacated[max(0, len(vacated)-vacatedKept):]
}
