// Package reachable decides at which of its addresses a machine may take calls: those that every host keeps VMs from.
// An agent or a controller keeps that in a file, and package shield enforces it.
package reachable

import (
	"errors"
	"io/fs"
	"log/slog"
	"net/netip"
	"slices"

	"go4.org/netipx"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// File is the name of a List in a node's folder.
const File = "reachable.json"

const format = 1

// A List is where a machine takes calls.
type List struct {
	Format int `json:"format"`
	// Networks are closed to VMs, so an address that the machine gains there needs no confirmation.
	Networks []netip.Prefix `json:"networks"`
	// Addresses are the machine's own. One stays for as long as the machine has it, so no outage or restore can lock an operator out.
	Addresses []netip.Addr `json:"addresses"`
}

// Read returns nil if there is no such file.
func Read(path string) (*List, error) {
	list := new(List)
	if err := settings.Read(path, format, list); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return list, nil
}

// A View is what a machine has heard from the cluster.
type View struct {
	// Network is as it was at the version At.
	Network policy.Network
	At      id.Version
	// Enforced is a version up to which all hosts enforce every change of the network.
	Enforced id.Version
	// Own are the addresses that the machine has, or that linger, in order. Joined are those that its session names.
	Own, Joined []policy.Addr
}

// A Keeper follows a machine's views.
type Keeper struct {
	path    string
	log     *slog.Logger
	list    *List
	unsaved bool
	// awaited is the oldest view that is not known to be enforced.
	awaited *View
}

// Open goes on from the last list. A first list admits the addresses that the machine has now, since somebody may be logged in through any of them.
func Open(path string, own []policy.Addr, log *slog.Logger) *Keeper {
	list, err := Read(path)
	if err != nil {
		log.Warn("starting a new list of this machine's reachable addresses", "err", err)
	}
	k := &Keeper{path: path, log: log, list: list}
	if list == nil {
		first := &List{Format: format, Networks: valid(closedIn(new(policy.Network)).IPSet()).Prefixes()}
		for _, a := range own {
			first.Addresses = append(first.Addresses, a.IP())
		}
		k.save(first)
	}
	return k
}

// Follow takes the newest view, and saves the list if that has changed.
func (k *Keeper) Follow(v View) {
	if k.awaited == nil || v.At < k.awaited.At { // Versions can fall in a restore.
		k.awaited = &v
	}
	var enforced *View
	if v.At <= v.Enforced {
		enforced, k.awaited = &v, nil
	} else if k.awaited.At <= v.Enforced {
		enforced, k.awaited = k.awaited, &v
	}

	networks := closedIn(&v.Network)
	if enforced != nil {
		networks.Intersect(valid(closedIn(&enforced.Network).IPSet()))
	} else {
		networks.Intersect(setOf(k.list.Networks))
	}
	closed := valid(networks.IPSet())
	next := &List{Format: format, Networks: closed.Prefixes()}
	for _, a := range v.Own {
		if k.list.has(a) || closed.Contains(a.IP()) || slices.Contains(v.Joined, a) || enforced != nil && enforced.settles(a) && v.settles(a) {
			next.Addresses = append(next.Addresses, a.IP())
		}
	}

	if k.unsaved || !slices.Equal(next.Networks, k.list.Networks) || !slices.Equal(next.Addresses, k.list.Addresses) {
		k.save(next)
	}
}

func (k *Keeper) save(next *List) {
	err := settings.Write(k.path, next)
	if err != nil && !k.unsaved {
		k.log.Error("cannot save the list of this machine's reachable addresses, so new ones stay shut", "err", err)
	}
	k.list, k.unsaved = next, err != nil
}

func (l *List) has(a policy.Addr) bool {
	_, found := slices.BinarySearchFunc(l.Addresses, a.IP(), netip.Addr.Compare)
	return found
}

// settles reports whether hosts keep VMs from an address, or the operator has opened exactly that one.
func (v *View) settles(a policy.Addr) bool {
	fleet := policy.Fleet{Network: v.Network}
	return fleet.Bars(a, policy.AnyProto, 0) != policy.Allow || slices.Contains(v.Network.Outside.Opened, policy.Prefix{Addr: a, Bits: 32})
}

// closedIn leaves out the addresses that are closed only for as long as some machine has them.
func closedIn(n *policy.Network) *netipx.IPSetBuilder {
	set, outside := new(netipx.IPSetBuilder), n.Outside
	outside.Reported = nil
	for first, last := range outside.ClosedRanges {
		set.AddRange(netipx.IPRangeFrom(first.IP(), last.IP()))
	}
	for _, block := range policy.NotUnicastBlocks {
		set.AddRange(netipx.IPRangeFrom(block.Addr.IP(), block.Last().IP()))
	}
	return set
}

func setOf(prefixes []netip.Prefix) *netipx.IPSet {
	var set netipx.IPSetBuilder
	for _, p := range prefixes {
		set.AddPrefix(p)
	}
	return valid(set.IPSet())
}

// valid drops a builder's complaint about an invalid network, which it has left out.
func valid(set *netipx.IPSet, _ error) *netipx.IPSet { return set }
