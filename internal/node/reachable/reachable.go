// Package reachable decides at which of its addresses a machine may take every call: those that every host keeps VMs from.
// An agent or a controller keeps that in a file, and package shield enforces it.
package reachable

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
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
	// Addresses are the machine's own. One stays for as long as the machine has it, so no outage or restore shuts it under a caller.
	// It goes as soon as the machine has lost it, which is a minute before the cluster is told.
	Addresses []netip.Addr `json:"addresses"`
	// Gained are those of a host's Addresses that it did not enrol with, each with the latest boot in which the cluster confirmed it, or else in which it was first listed.
	Gained map[netip.Addr]string `json:"gained,omitempty"`
}

// Admitted returns the addresses at which a machine with some lists takes every call in a boot. An address that its host gained in
// an earlier boot is not among them until the cluster confirms it again, whatever a controller's list says: the cluster may have gone
// back to a backup that lacks it, and declared the host off. A host that stays up is waited for, and lists its addresses.
func Admitted(boot string, lists ...*List) (admitted []netip.Addr) {
	for _, l := range lists {
		admitted = append(admitted, l.Addresses...)
	}
	return slices.DeleteFunc(admitted, func(a netip.Addr) bool {
		return slices.ContainsFunc(lists, func(l *List) bool { return cmp.Or(l.Gained[a], boot) != boot })
	})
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
	path string
	// boot is empty on a controller.
	boot  string
	log   *slog.Logger
	write func(path string, value any) error
	// list also has the addresses that linger, so that one which comes back takes calls at once. saved is what the file was last known to have.
	list, saved *List
	unsaved     bool
	// awaited is the oldest view that is not known to be enforced.
	awaited *policy.AddressView
}

// OpenOnHost is Open for an agent, whose host may belong to a cluster that is restored while it is off. No controller outlasts a restore.
// Only the address that it enrolled with, if that is known, is in every backup that has the host. So no other outlasts a boot.
func OpenOnHost(path, boot string, enrolled netip.Addr, own []policy.Addr, log *slog.Logger) *Keeper {
	k := Open(path, own, log)
	dated := &List{Format: format, Addresses: k.list.Addresses, Gained: map[netip.Addr]string{}}
	for _, a := range dated.Addresses {
		if confirmedIn, gained := k.list.Gained[a]; gained || a != enrolled {
			dated.Gained[a] = cmp.Or(confirmedIn, boot)
		}
	}
	if !maps.Equal(dated.Gained, k.list.Gained) {
		k.save(dated)
	}
	k.boot, k.list = boot, dated
	return k
}

// Open goes on from the last list. A first list admits the addresses that the machine has now, since somebody may be logged in through any of them.
// A damaged one is no first, and gives way to an empty one.
func Open(path string, own []policy.Addr, log *slog.Logger) *Keeper {
	list, err := Read(path)
	k := &Keeper{path: path, log: log, write: settings.Write, list: list, saved: list}
	if err != nil {
		log.Warn("starting a new list of this machine's reachable addresses", "err", err)
		own = nil
	}
	if list == nil {
		first := &List{Format: format}
		for _, a := range own {
			first.Addresses = append(first.Addresses, a.IP())
		}
		k.list = first
		k.save(first)
	}
	return k
}

// Follow takes the newest view and the addresses that the machine has now, and saves the list unless the file has it.
// It returns those that it could not take out of the file. The machine would take calls there if it got them back, so it must report them as its own.
func (k *Keeper) Follow(v policy.AddressView, present []policy.Addr) (stuck []policy.Addr) {
	if k.awaited == nil || v.At < k.awaited.At || v.Enforced == 0 { // A restore forgets addresses, and its versions can fall.
		k.awaited = &v
	}
	var enforced *policy.AddressView
	if v.At <= v.Enforced {
		enforced, k.awaited = &v, nil
	} else if k.awaited.At <= v.Enforced {
		enforced, k.awaited = k.awaited, &v
	}

	present = slices.Sorted(slices.Values(present))
	kept, next := &List{Gained: map[netip.Addr]string{}}, &List{Format: format, Gained: map[netip.Addr]string{}}
	for _, a := range v.Own {
		confirmedIn, gained := k.list.Gained[a.IP()]
		confirmed := slices.Contains(v.Joined, a) || enforced != nil && records(enforced, a) && records(&v, a)
		if listed := k.list.has(a); confirmed && (gained || !listed) {
			confirmedIn = k.boot
		} else if !listed {
			continue
		}
		kept.add(a, confirmedIn)
		if _, has := slices.BinarySearch(present, a); has {
			next.add(a, confirmedIn)
		}
	}
	k.list = kept

	read, _ := Read(k.path)
	if k.saved = cmp.Or(read, k.saved, new(List)); read == nil || !slices.Equal(read.Addresses, next.Addresses) || !maps.Equal(read.Gained, next.Gained) {
		k.save(next)
	}
	for _, ip := range k.saved.Addresses {
		if a := policy.AddrFrom(ip); !next.has(a) {
			stuck = append(stuck, a)
		}
	}
	return stuck
}

func (k *Keeper) save(next *List) {
	err := k.write(k.path, next)
	if err != nil && !k.unsaved {
		k.log.Error("cannot save the list of this machine's reachable addresses, so new ones stay shut, and lost ones stay closed to VMs", "err", err)
	}
	if k.unsaved = err != nil; err == nil {
		k.saved = next
	}
}

// add takes no boot for an address that outlasts boots.
func (l *List) add(a policy.Addr, confirmedIn string) {
	if l.Addresses = append(l.Addresses, a.IP()); confirmedIn != "" {
		l.Gained[a.IP()] = confirmedIn
	}
}

func (l *List) has(a policy.Addr) bool {
	_, found := slices.BinarySearchFunc(l.Addresses, a.IP(), netip.Addr.Compare)
	return found
}

func records(v *policy.AddressView, a policy.Addr) bool {
	_, found := slices.BinarySearch(v.Recorded, a)
	return found
}
