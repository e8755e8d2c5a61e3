package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// MaxNetworks bounds the operator's list, since every host is sent all of it.
const MaxNetworks = 1024

// DefaultFloatingRest outlasts TCP's retransmissions, and the lifetime of most DNS records.
const DefaultFloatingRest = time.Hour

// OutsideNetwork is the operator's word on whether rules can reach a block of addresses. policy.Outside says how such words combine.
type OutsideNetwork struct {
	Prefix policy.Prefix `cbor:"1,keyasint"`
	Open   bool          `cbor:"2,keyasint,omitempty"`
	Since  id.Version    `cbor:"3,keyasint,omitempty"`
	// Suspended says that a restore has closed it, and that the backup had it open.
	Suspended bool `cbor:"4,keyasint,omitempty"`
	// ClosesPools says that the floating pools which it held when it was closed no longer count as opened.
	ClosesPools bool `cbor:"510,keyasint,omitempty"`
}

// reportedAddr is an address that some host has named since a version: as a resolver for its guests, or as a further one of its own.
type reportedAddr struct {
	Addr  policy.Addr `cbor:"1,keyasint"`
	Since id.Version  `cbor:"2,keyasint"`
}

// former is an item that a version ended, which is kept for questions about the past.
type former[T any] struct {
	Item  T          `cbor:"1,keyasint"`
	Until id.Version `cbor:"2,keyasint"`
}

// network holds the network's settings. Its present lists are replaced whole, and the former ones only appended to.
type network struct {
	Networks        []OutsideNetwork         `cbor:"1,keyasint,omitempty"`
	Resolvers       []reportedAddr           `cbor:"2,keyasint,omitempty"`
	FormerNetworks  []former[OutsideNetwork] `cbor:"3,keyasint,omitempty"`
	FormerResolvers []former[reportedAddr]   `cbor:"4,keyasint,omitempty"`
	FloatingRest    *time.Duration           `cbor:"5,keyasint,omitzero"`
	rests
	// Public has the floating pools, each since VMs could call it.
	Public       []OutsideNetwork         `cbor:"440,keyasint,omitempty"`
	FormerPublic []former[OutsideNetwork] `cbor:"441,keyasint,omitempty"`
	// Reported has the hosts' further addresses, which are closed.
	Reported       []reportedAddr         `cbor:"512,keyasint,omitempty"`
	FormerReported []former[reportedAddr] `cbor:"513,keyasint,omitempty"`

	DefaultBlocks []DefaultBlock `cbor:"465,keyasint,omitempty"`

	Delegation   policy.Delegation `cbor:"1170,keyasint,omitzero"`
	ZonesUnnamed bool              `cbor:"1171,keyasint,omitempty"`
}

// DecideNetwork opens or closes a network, or forgets that the operator did.
type DecideNetwork struct {
	Prefix policy.Prefix `cbor:"1,keyasint"`
	Open   bool          `cbor:"2,keyasint,omitempty"`
	Forget bool          `cbor:"3,keyasint,omitempty"`
}

// SetNetwork changes the settings that are not nil.
type SetNetwork struct {
	MTU          *int           `cbor:"1,keyasint,omitzero"`
	FloatingRest *time.Duration `cbor:"2,keyasint,omitzero"`
	// DNSZones are all those under .internal that are the operator's.
	DNSZones *[]string `cbor:"1170,keyasint,omitzero"`
}

// OutsideNetworks returns the networks that the operator has opened or closed. The caller must not modify them.
func (s *State) OutsideNetworks() []OutsideNetwork { return s.network.Networks }

// Outside returns what hosts are told of the networks and the resolvers. A floating pool counts as opened when it was added.
func (s *State) Outside() (outside policy.Outside) {
	for _, p := range s.network.Public {
		if !p.Suspended && !s.closedSince(p) {
			outside.Opened = append(outside.Opened, p.Prefix)
		}
	}
	for _, n := range s.network.Networks {
		if n.Open {
			outside.Opened = append(outside.Opened, n.Prefix)
		} else {
			outside.Closed = append(outside.Closed, n.Prefix)
		}
	}
	for _, r := range s.network.Resolvers {
		outside.Resolvers = append(outside.Resolvers, r.Addr)
	}
	outside.Delegation = s.network.Delegation
	var reported []policy.Addr
	for _, r := range s.network.Reported {
		reported = append(reported, r.Addr)
	}
	outside.Reported = policy.Cover(sortedSet(reported), maxReported) // The past's are in no order.
	return outside
}

// FloatingRest is how long a released floating address is kept from other tenants.
func (s *State) FloatingRest() time.Duration {
	if rest := s.network.FloatingRest; rest != nil {
		return *rest
	}
	return DefaultFloatingRest
}

// decideNetwork passes a barrier even if it restates an earlier command, which may not be enforced yet.
func (w *write) decideNetwork(d *DecideNetwork) *Error {
	if err := checkPrefix("cidr", d.Prefix); err != nil {
		return err
	}
	// A closure takes back every opening within it, so that it closes all that it names.
	next := slices.DeleteFunc(slices.Clone(w.network.Networks), func(n OutsideNetwork) bool {
		return n.Prefix == d.Prefix || !d.Forget && !d.Open && (n.Open || n.Suspended) && d.Prefix.Covers(n.Prefix)
	})
	verb := "close"
	switch held := slices.IndexFunc(policy.PrivateBlocks[:], func(p policy.Prefix) bool { return p != d.Prefix && d.Prefix.Covers(p) }); {
	case d.Forget && len(next) == len(w.network.Networks):
		return refuse(CodeNotFound, "cidr", "%s has not been opened or closed: list the networks to see those that have", d.Prefix)
	case d.Forget:
		verb = "forget"
	case d.Open && held >= 0:
		return refuse(CodeInvalid, "cidr", "%s holds the private block %s, which would stay closed: open each private network by itself", d.Prefix, policy.PrivateBlocks[held])
	case len(next) >= MaxNetworks:
		return refuse(CodeQuota, "", "%d networks have been opened or closed, which is the limit: forget some, or put a larger one in their place", MaxNetworks)
	case d.Open:
		verb = "open"
	}
	if !d.Forget {
		next = append(next, OutsideNetwork{Prefix: d.Prefix, Open: d.Open, Since: w.version, ClosesPools: !d.Open})
	}
	what := fmt.Sprintf("%s network %s", verb, d.Prefix)
	for _, n := range w.network.Networks {
		if n.Prefix != d.Prefix && !slices.Contains(next, n) {
			what += fmt.Sprintf(", and with it %s", n.Prefix)
		}
	}
	w.setNetworks(next)
	w.record(id.Fleet, what, id.Fleet)
	return nil
}

// setNetworks is the one way in which the list changes. An item that is new or altered must have the present version as Since.
func (w *write) setNetworks(next []OutsideNetwork) {
	n := &w.network
	n.Networks, n.FormerNetworks = next, appendEnded(n.FormerNetworks, n.Networks, next, w.version)
	w.ledger.SetOutside(w.Outside())
	// The machines that a closed network has covered must now be barred one by one.
	w.closeReported()
	w.barUnjoinedHosts()
}

func appendEnded[T comparable](ended []former[T], was, now []T, at id.Version) []former[T] {
	for _, item := range was {
		if !slices.Contains(now, item) {
			ended = append(ended, former[T]{item, at})
		}
	}
	return ended
}

// at returns the lists that held at a version.
func (n *network) at(v id.Version) network {
	since := func(n OutsideNetwork) id.Version { return n.Since }
	return network{
		Networks:  itemsAt(n.Networks, n.FormerNetworks, v, since),
		Public:    itemsAt(n.Public, n.FormerPublic, v, since),
		Resolvers: itemsAt(n.Resolvers, n.FormerResolvers, v, func(r reportedAddr) id.Version { return r.Since }),
		Reported:  itemsAt(n.Reported, n.FormerReported, v, func(r reportedAddr) id.Version { return r.Since }),
	}
}

func itemsAt[T any](present []T, ended []former[T], v id.Version, since func(T) id.Version) []T {
	items := slices.Clone(present)
	for _, f := range ended {
		if v < f.Until {
			items = append(items, f.Item)
		}
	}
	return slices.DeleteFunc(items, func(item T) bool { return since(item) > v })
}

// followResolvers comes after a host's resolvers have changed, and words what that did to the fleet's.
// All are open to every VM, since a guest keeps those of its last host when it moves.
func (w *write) followResolvers(was, now []policy.Addr) (change string) {
	listed := func(a policy.Addr) int {
		return slices.IndexFunc(w.network.Resolvers, func(r reportedAddr) bool { return r.Addr == a })
	}
	if slices.Equal(was, now) || len(was) == 0 && !slices.ContainsFunc(now, func(a policy.Addr) bool { return listed(a) < 0 }) {
		return "" // Most hosts name the same ones, and this spares each a visit to all the others.
	}
	next := w.gather(w.network.Resolvers, func(h *host) []policy.Addr { return h.Resolvers })
	n := &w.network
	if slices.Equal(next, n.Resolvers) {
		return ""
	}
	n.Resolvers, n.FormerResolvers = next, appendEnded(n.FormerResolvers, n.Resolvers, next, w.version)
	w.ledger.SetOutside(w.Outside())
	return "set the guests' resolvers, whose port 53 is open, to " + cmp.Or(strings.Join(namesOfReported(next), ", "), "none")
}

// gather lists, in order, the addresses that any host has reported. Those that were listed before keep their versions.
func (w *write) gather(before []reportedAddr, of func(*host) []policy.Addr) (all []reportedAddr) {
	var addrs []policy.Addr
	for h := range w.hosts.Values() {
		addrs = append(addrs, of(h)...)
	}
	for _, a := range sortedSet(addrs) {
		all = append(all, reportedAddr{a, cmp.Or(reportedSince(before, a), w.version)})
	}
	return all
}

// reportedSince is zero for an address that the list lacks.
func reportedSince(all []reportedAddr, a policy.Addr) id.Version {
	if i, found := slices.BinarySearchFunc(all, a, func(r reportedAddr, a policy.Addr) int { return cmp.Compare(r.Addr, a) }); found {
		return all[i].Since
	}
	return 0
}

func namesOfReported(all []reportedAddr) (names []string) {
	for _, r := range all {
		names = append(names, r.Addr.String())
	}
	return names
}

func (w *write) setNetwork(set *SetNetwork) *Error {
	var what []string
	if rest := set.FloatingRest; rest != nil {
		if *rest < 0 {
			return refuse(CodeInvalid, "floating_rest_seconds", "a rest cannot be negative")
		}
		what = append(what, fmt.Sprintf("the rest of floating addresses to %v", *rest))
	}
	delegation, err := w.delegationOf(*cmp.Or(set.DNSZones, new([]string)))
	if err != nil {
		return err
	}
	if set.MTU != nil {
		if err := w.checkMTU(*set.MTU); err != nil {
			return err
		}
		w.ledger.SetMTU(uint16(*set.MTU))
		what = append(what, fmt.Sprintf("the network's MTU to %d", *set.MTU))
	}
	if set.DNSZones != nil {
		what = append(what, w.delegate(delegation))
	}
	if len(what) == 0 {
		return refuse(CodeInvalid, "", "there is nothing to set: give mtu, floating_rest_seconds or dns_zones")
	}
	if set.FloatingRest != nil {
		w.network.FloatingRest = set.FloatingRest
	}
	w.record(id.Fleet, "set "+strings.Join(what, ", and "), id.Fleet)
	return nil
}

// checkMTU refuses a change under running guests, which learn their MTU as they boot and would silently lose their longest packets.
func (s *State) checkMTU(mtu int) *Error {
	if mtu < policy.MinMTU || mtu > policy.MaxMTU {
		return refuse(CodeInvalid, "mtu", "the MTU between hosts must be from %d to %d, not %d", policy.MinMTU, policy.MaxMTU, mtu)
	}
	if network, _ := s.ledger.Network(); network.GuestMTU()+policy.TunnelOverhead == mtu {
		return nil
	}
	var running []string
	for h := range s.ledger.Hosts() {
		record, _ := s.Host(h.ID)
		for _, v := range s.HostVMs(h.ID, "", record.VMs).Items {
			if t, _ := s.Tenant(v.Tenant); !v.Stopped || v.Reported == vm.Ignored {
				running = append(running, t.Name+"/"+v.Name)
			}
		}
	}
	if len(running) > 0 {
		return refuse(CodeInUse, "mtu", "VMs learn the MTU as they boot, so stop them all first: %s", list(sortedSet(running)[:min(len(running), listed)], len(running)))
	}
	return nil
}
