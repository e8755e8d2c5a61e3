package apply

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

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

// decideNetwork passes a barrier even if it restates an earlier command, which may not be enforced yet.
func (w *write) decideNetwork(d *DecideNetwork) *model.Error {
	if err := change.CheckPrefix("cidr", d.Prefix); err != nil {
		return err
	}
	// A closure takes back every opening within it, so that it closes all that it names.
	next := slices.DeleteFunc(slices.Clone(w.Settings().Network.Networks), func(n model.OutsideNetwork) bool {
		return n.Prefix == d.Prefix || !d.Forget && !d.Open && (n.Open || n.Suspended) && d.Prefix.Covers(n.Prefix)
	})
	verb := "close"
	switch held := slices.IndexFunc(policy.PrivateBlocks[:], func(p policy.Prefix) bool { return p != d.Prefix && d.Prefix.Covers(p) }); {
	case d.Forget && len(next) == len(w.Settings().Network.Networks):
		return model.Refuse(model.CodeNotFound, "cidr", "%s has not been opened or closed: list the networks to see those that have", d.Prefix)
	case d.Forget:
		verb = "forget"
	case d.Open && held >= 0:
		return model.Refuse(model.CodeInvalid, "cidr", "%s holds the private block %s, which would stay closed: open each private network by itself", d.Prefix, policy.PrivateBlocks[held])
	case len(next) >= model.MaxNetworks:
		return model.Refuse(model.CodeQuota, "", "%d networks have been opened or closed, which is the limit: forget some, or put a larger one in their place", model.MaxNetworks)
	case d.Open:
		verb = "open"
	}
	if !d.Forget {
		next = append(next, model.OutsideNetwork{Prefix: d.Prefix, Open: d.Open, Since: w.version, ClosesPools: !d.Open})
	}
	what := fmt.Sprintf("%s network %s", verb, d.Prefix)
	for _, n := range w.Settings().Network.Networks {
		if n.Prefix != d.Prefix && !slices.Contains(next, n) {
			what += fmt.Sprintf(", and with it %s", n.Prefix)
		}
	}
	w.setNetworks(next)
	w.record(id.Fleet, what, id.Fleet)
	return nil
}

// setNetworks is the one way in which the list changes. An item that is new or altered must have the present version as Since.
func (w *write) setNetworks(next []model.OutsideNetwork) {
	n := &w.Settings().Network
	n.Networks, n.FormerNetworks = next, appendEnded(n.FormerNetworks, n.Networks, next, w.version)
	w.Ledger().SetOutside(w.Outside())
	// The machines that a closed network has covered must now be barred one by one.
	w.closeReported()
	w.barUnjoinedHosts()
}

func appendEnded[T comparable](ended []model.Former[T], was, now []T, at id.Version) []model.Former[T] {
	for _, item := range was {
		if !slices.Contains(now, item) {
			ended = append(ended, model.Former[T]{Item: item, Until: at})
		}
	}
	return ended
}

// followResolvers comes after a host's resolvers have changed, and words what that did to the fleet's.
// All are open to every VM, since a guest keeps those of its last host when it moves.
func (w *write) followResolvers(was, now []policy.Addr) (change string) {
	listed := func(a policy.Addr) int {
		return slices.IndexFunc(w.Settings().Network.Resolvers, func(r model.ReportedAddr) bool { return r.Addr == a })
	}
	if slices.Equal(was, now) || len(was) == 0 && !slices.ContainsFunc(now, func(a policy.Addr) bool { return listed(a) < 0 }) {
		return "" // Most hosts name the same ones, and this spares each a visit to all the others.
	}
	next := w.gather(w.Settings().Network.Resolvers, func(h *store.HostEntry) []policy.Addr { return h.Resolvers })
	n := &w.Settings().Network
	if slices.Equal(next, n.Resolvers) {
		return ""
	}
	n.Resolvers, n.FormerResolvers = next, appendEnded(n.FormerResolvers, n.Resolvers, next, w.version)
	w.Ledger().SetOutside(w.Outside())
	return "set the guests' resolvers, whose port 53 is open, to " + cmp.Or(strings.Join(namesOfReported(next), ", "), "none")
}

// gather lists, in order, the addresses that any host has reported. Those that were listed before keep their versions.
func (w *write) gather(before []model.ReportedAddr, of func(*store.HostEntry) []policy.Addr) (all []model.ReportedAddr) {
	var addrs []policy.Addr
	for h := range w.EachHost() {
		addrs = append(addrs, of(h)...)
	}
	for _, a := range model.SortedSet(addrs) {
		all = append(all, model.ReportedAddr{Addr: a, Since: cmp.Or(store.ReportedSince(before, a), w.version)})
	}
	return all
}

func namesOfReported(all []model.ReportedAddr) (names []string) {
	for _, r := range all {
		names = append(names, r.Addr.String())
	}
	return names
}

func (w *write) setNetwork(set *SetNetwork) *model.Error {
	var what []string
	if rest := set.FloatingRest; rest != nil {
		if *rest < 0 {
			return model.Refuse(model.CodeInvalid, "floating_rest_seconds", "a rest cannot be negative")
		}
		what = append(what, fmt.Sprintf("the rest of floating addresses to %v", *rest))
	}
	delegation, err := w.DelegationOf(*cmp.Or(set.DNSZones, new([]string)))
	if err != nil {
		return err
	}
	if set.MTU != nil {
		if err := w.CheckMTU(*set.MTU); err != nil {
			return err
		}
		w.Ledger().SetMTU(uint16(*set.MTU))
		what = append(what, fmt.Sprintf("the network's MTU to %d", *set.MTU))
	}
	if set.DNSZones != nil {
		what = append(what, w.delegate(delegation))
	}
	if len(what) == 0 {
		return model.Refuse(model.CodeInvalid, "", "there is nothing to set: give mtu, floating_rest_seconds or dns_zones")
	}
	if set.FloatingRest != nil {
		w.Settings().Network.FloatingRest = set.FloatingRest
	}
	w.record(id.Fleet, "set "+strings.Join(what, ", and "), id.Fleet)
	return nil
}

func (w *write) delegate(d policy.Delegation) (what string) {
	w.Settings().Network.Delegation, w.Settings().Network.ZonesUnnamed = d, false
	w.Ledger().SetOutside(w.Outside())
	return "the operator's zones to " + cmp.Or(strings.Join(names.Domains(d.Zones), ", "), "none")
}

// askForZones is for a cluster from before release 0.6.0, whose hosts passed on any dotted name that no VM had.
func (w *write) askForZones() {
	w.Settings().Network.ZonesUnnamed = len(w.Settings().Network.Resolvers) > 0
}

// publishPools follows a change of the pools, and the upgrade that made floating addresses public.
func (w *write) publishPools() {
	n := &w.Settings().Network
	var next []model.OutsideNetwork
	for _, p := range w.Settings().Pools {
		if i := slices.Index(w.PublicPools(), p.Prefix); i >= 0 {
			next = append(next, n.Public[i])
		} else if p.Floating {
			next = append(next, model.OutsideNetwork{Prefix: p.Prefix, Open: true, Since: w.version})
		}
	}
	if slices.Equal(next, n.Public) {
		return
	}
	n.Public, n.FormerPublic = next, appendEnded(n.FormerPublic, n.Public, next, w.version)
	w.Ledger().SetFloatingPools(w.PublicPools())
	w.Ledger().SetOutside(w.Outside())
}
