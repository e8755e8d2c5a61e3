package rollout

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// leavingNAT is an address that a host has given up, but from which a VM's packet may yet reach a floating address.
// Hosts keep it reserved, since a rule for its network would otherwise admit that packet as a stranger's.
type leavingNAT struct {
	_    struct{} `cbor:",toarray"`
	Addr policy.Addr
	Host id.Host
	// At is the version that took it out of the host's route.
	At id.Version
}

// reserveNAT comes just before a host's route loses its NAT address, so that both reach each host in one update.
func (l *Ledger) reserveNAT(h *Host) {
	if h.NAT != 0 && len(l.network.Floating) > 0 {
		l.setLeaving(append(slices.Clone(l.leaving), leavingNAT{Addr: h.NAT, Host: h.ID, At: l.version}))
	}
}

// NATsToRelease has a value for Command.ReleaseNATs for each such address from which no filter can send any more.
func (l *Ledger) NATsToRelease() (silent []id.Version) {
	if l.held {
		return nil // A lease from before the hold is in no session.
	}
	for _, left := range l.leaving {
		if h := l.Host(left.Host); h == nil || len(h.Sessions) == 0 || id.Version(h.Sessions[0].ID) >= left.At {
			silent = append(silent, left.At)
		}
	}
	return silent
}

func (l *Ledger) releaseNATs(versions []id.Version) {
	released := func(left leavingNAT) bool { return slices.Contains(versions, left.At) }
	if slices.ContainsFunc(l.leaving, released) {
		l.setLeaving(slices.DeleteFunc(slices.Clone(l.leaving), released))
	}
}

func (l *Ledger) setLeaving(leaving []leavingNAT) {
	l.leaving, l.network.Leaving = leaving, nil
	for _, left := range leaving {
		l.network.Leaving = append(l.network.Leaving, left.Addr)
	}
	l.networkAt, l.events.Fleet = l.version, true
}
