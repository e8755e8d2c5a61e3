package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A handler says in words what its command is for. What became of hosts, tenants, tokens, images, controllers and networks is found here,
// by comparing the state before and after the command, so no handler can leave such an effect out.

// ObjectChange is how one of those changed.
type ObjectChange struct {
	Kind    string  `cbor:"1,keyasint"`
	ID      string  `cbor:"2,keyasint,omitempty"`
	Name    string  `cbor:"3,keyasint,omitempty"`
	Created bool    `cbor:"4,keyasint,omitempty"`
	Deleted bool    `cbor:"5,keyasint,omitempty"`
	Values  []Value `cbor:"6,keyasint,omitempty"` // none if it is Deleted
}

// objects is what is compared. Its containers never change once the state has taken a new generation.
type objects struct {
	fleet
	tenants  cow.Map[id.Tenant, *tenant]
	calendar Calendar
}

// administers reports whether the command can alter objects. The others are nearly all of the log, and pay nothing for this.
func (c *Command) administers() bool {
	return c.Revision != 0 || c.Change == nil && c.Rollout == nil && c.Reports == nil && c.Note == nil && c.Settle == nil && c.Expire == nil && c.SetClock == nil &&
		c.OpenConsole == nil && c.CloseConsole == nil
}

func (s *State) keepObjects() *objects {
	kept := &objects{s.fleet, s.tenants, s.Calendar()}
	s.setGeneration(cow.Next())
	return kept
}

// shownObject is one object as the trail shows it. The zero value stands for none.
type shownObject struct {
	id, name string
	values   values
	trails   []id.Tenant
}

func (w *write) recordObjects(before *objects) {
	after, changes := &objects{w.fleet, w.tenants, before.calendar}, map[id.Tenant][]ObjectChange{}
	compare := func(kind string, was, now shownObject) {
		c := ObjectChange{Kind: kind, Created: was.values == nil, Deleted: now.values == nil}
		if c.Deleted {
			now = was
		} else {
			c.Values = changedValues(was.values, now.values)
		}
		c.ID, c.Name = now.id, now.name
		if c.Created != c.Deleted || c.Values != nil {
			for _, t := range now.trails {
				changes[t] = append(changes[t], c)
			}
		}
	}
	for _, key := range sortedSet(after.tenants.Written(&before.tenants)) {
		if before.tenants.Get(key) != after.tenants.Get(key) {
			compare("tenant", before.tenant(key), after.tenant(key))
		}
	}
	for _, key := range sortedSet(after.hosts.Written(&before.hosts)) {
		if before.hosts.Get(key) != after.hosts.Get(key) {
			compare("host", before.host(key), after.host(key))
		}
	}
	for _, key := range sortedSet(after.tokens.Written(&before.tokens)) {
		if before.tokens.Get(key) != after.tokens.Get(key) {
			compare("token", before.token(key), after.token(key))
		}
	}
	for _, key := range sortedSet(after.images.Written(&before.images)) {
		compare("image", before.image(key), after.image(key))
	}
	if before.defaultLimits != after.defaultLimits {
		compare("limits", before.shownLimits(), after.shownLimits())
	}
	if before.apiCertificate != after.apiCertificate {
		compare("certificate", before.shownAPICertificate(), after.shownAPICertificate())
	}
	if before.repository != after.repository {
		compare("repository", before.shownRepository(), after.shownRepository())
	}
	if !slices.Equal(before.controllers, after.controllers) {
		for _, node := range sortedSet(append(before.nodes(), after.nodes()...)) {
			compare("controller", before.controller(node), after.controller(node))
		}
	}
	if !slices.Equal(before.network.Networks, after.network.Networks) {
		was, now := before.outsideNetworks(), after.outsideNetworks()
		for _, cidr := range sortedSet(slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(now))) {
			compare("network", was[cidr], now[cidr])
		}
	}
	w.addObjects(changes)
}

// addObjects puts each trail's changes in the command's entry there, which it makes if the handler has not.
func (w *write) addObjects(changes map[id.Tenant][]ObjectChange) {
	for i := range w.result.Records {
		if r := &w.result.Records[i]; r.IsEntry() && changes[r.Tenant] != nil {
			r.Objects = changes[r.Tenant]
			delete(changes, r.Tenant)
		}
	}
	for _, t := range slices.Sorted(maps.Keys(changes)) {
		w.record(t, "").Objects = changes[t]
	}
}

func (o *objects) tenant(key id.Tenant) shownObject {
	if t := o.tenants.Get(key); t != nil {
		return shownObject{key.String(), t.Name, t.values(), []id.Tenant{key, id.Fleet}}
	}
	return shownObject{}
}

func (o *objects) host(key id.Host) shownObject {
	if h := o.hosts.Get(key); h != nil {
		return shownObject{key.String(), h.Name, h.values(), []id.Tenant{id.Fleet}}
	}
	return shownObject{}
}

func (o *objects) token(key TokenID) shownObject {
	if t := o.tokens.Get(key); t != nil {
		return shownObject{key.String(), t.Name, t.values(o.calendar), []id.Tenant{t.Tenant}}
	}
	return shownObject{}
}

func (o *objects) image(key string) shownObject {
	if image := o.images.Get(key); image != nil {
		return shownObject{"", image.Name, image.values(), []id.Tenant{id.Fleet}}
	}
	return shownObject{}
}

func (o *objects) nodes() (nodes []uint64) {
	for _, c := range o.controllers {
		nodes = append(nodes, c.Node)
	}
	return nodes
}

func (o *objects) controller(node uint64) shownObject {
	if i, found := slices.BinarySearchFunc(o.controllers, node, func(c *Controller, n uint64) int { return cmp.Compare(c.Node, n) }); found {
		return shownObject{"", o.controllers[i].Name, o.controllers[i].values(), []id.Tenant{id.Fleet}}
	}
	return shownObject{}
}

func (o *objects) outsideNetworks() map[string]shownObject {
	byCIDR := map[string]shownObject{}
	for _, n := range o.network.Networks {
		byCIDR[n.Prefix.String()] = shownObject{"", n.Prefix.String(), n.values(), []id.Tenant{id.Fleet}}
	}
	return byCIDR
}

// awaitDarkness makes the operators' record of a command wait until a host has lost the leases that it has now.
// The host passes traffic until then, so that is when its revocation takes hold.
func (w *write) awaitDarkness(h *host) {
	if len(w.ledger.Host(h.ID).Sessions) == 0 {
		return
	}
	for i := range w.result.Records {
		if r := &w.result.Records[i]; r.Tenant == id.Fleet && r.IsEntry() {
			r.WaitsForVMs, h.Darkening = true, append(slices.Clip(h.Darkening), w.version)
			w.storeOperation(operation{Version: w.version, Recorded: true})
		}
	}
}

// followDarkness completes those records, once the host has no session from before them.
func (w *write) followDarkness(h *host) {
	for len(h.Darkening) > 0 {
		if sessions := w.ledger.Host(h.ID).Sessions; len(sessions) > 0 && sessions[0].ID.Joined() < h.Darkening[0] {
			return
		}
		w.complete(id.Fleet, h.Darkening[0])
		h.Darkening = h.Darkening[1:]
	}
	h.Darkening = nil
}
