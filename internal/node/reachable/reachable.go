// Package reachable decides at which of its addresses a machine may take every call: those that every host keeps VMs from.
// An agent or a controller keeps that in a file, and package shield enforces it.
package reachable

import (
	"errors"
	"io/fs"
	"log/slog"
	"net/netip"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// File is the name of a List in a node's folder.
const File = "reachable.json"

const format = 1

// A List is where a machine takes every call.
type List struct {
	Format int `json:"format"`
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

// A Keeper follows a machine's views.
type Keeper struct {
	path    string
	log     *slog.Logger
	list    *List
	unsaved bool
	// awaited is the oldest view that is not known to be enforced.
	awaited *policy.AddressView
}

// Open goes on from the last list. A first list admits the addresses that the machine has now, since somebody may be logged in through any of them.
// A damaged one is no first, and gives way to an empty one.
func Open(path string, own []policy.Addr, log *slog.Logger) *Keeper {
	list, err := Read(path)
	k := &Keeper{path: path, log: log, list: list}
	if err != nil {
		log.Warn("starting a new list of this machine's reachable addresses", "err", err)
		own = nil
	}
	if list == nil {
		first := &List{Format: format}
		for _, a := range own {
			first.Addresses = append(first.Addresses, a.IP())
		}
		k.save(first)
	}
	return k
}

// Follow takes the newest view, and saves the list unless the file has it.
func (k *Keeper) Follow(v policy.AddressView) {
	if k.awaited == nil || v.At < k.awaited.At || v.Enforced == 0 { // A restore forgets addresses, and its versions can fall.
		k.awaited = &v
	}
	var enforced *policy.AddressView
	if v.At <= v.Enforced {
		enforced, k.awaited = &v, nil
	} else if k.awaited.At <= v.Enforced {
		enforced, k.awaited = k.awaited, &v
	}

	next := &List{Format: format}
	for _, a := range v.Own {
		if k.list.has(a) || slices.Contains(v.Joined, a) || enforced != nil && records(enforced, a) && records(&v, a) {
			next.Addresses = append(next.Addresses, a.IP())
		}
	}

	if saved, _ := Read(k.path); saved == nil || !slices.Equal(saved.Addresses, next.Addresses) {
		k.save(next)
	}
	k.list = next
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

func records(v *policy.AddressView, a policy.Addr) bool {
	_, found := slices.BinarySearch(v.Recorded, a)
	return found
}
