package apply

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// objects is what is compared.
type objects struct {
	*store.View
	calendar model.Calendar
}

// administers reports whether the command can alter objects. The others are nearly all of the log, and pay nothing for this.
func (c *Command) administers() bool {
	return c.Revision != 0 || c.Change == nil && c.Rollout == nil && c.Reports == nil && c.Note == nil && c.Settle == nil && c.Expire == nil && c.SetClock == nil &&
		c.OpenConsole == nil && c.CloseConsole == nil
}

func (w *write) keepObjects() *objects { return &objects{w.Mark(), w.Calendar()} }

// shownObject is one object as the trail shows it. The zero value stands for none.
type shownObject struct {
	id, name string
	values   model.Values
	trails   []id.Tenant
}

func (w *write) recordObjects(before *objects) {
	after, changes := &objects{w.View, before.calendar}, map[id.Tenant][]model.ObjectChange{}
	compare := func(kind string, was, now shownObject) {
		c := model.ObjectChange{Kind: kind, Created: was.values == nil, Deleted: now.values == nil}
		if c.Deleted {
			now = was
		} else {
			c.Values = store.ChangedValues(was.values, now.values)
		}
		c.ID, c.Name = now.id, now.name
		if c.Created != c.Deleted || c.Values != nil {
			for _, t := range now.trails {
				changes[t] = append(changes[t], c)
			}
		}
	}
	written := w.WrittenSince(before.View)
	for _, key := range written.Tenants {
		compare("tenant", before.tenant(key), after.tenant(key))
	}
	for _, key := range written.Hosts {
		compare("host", before.host(key), after.host(key))
	}
	for _, key := range written.Tokens {
		compare("token", before.token(key), after.token(key))
	}
	for _, key := range written.Images {
		compare("image", before.image(key), after.image(key))
	}
	if before.OperatorLimits() != after.OperatorLimits() {
		compare("limits", before.shownLimits(), after.shownLimits())
	}
	if before.DefaultQuotas() != after.DefaultQuotas() {
		compare("quota", before.shownQuotas(), after.shownQuotas())
	}
	if before.APICertificate() != after.APICertificate() {
		compare("certificate", before.shownAPICertificate(), after.shownAPICertificate())
	}
	if before.Repository() != after.Repository() {
		compare("repository", before.shownRepository(), after.shownRepository())
	}
	if !slices.Equal(before.Controllers(), after.Controllers()) {
		for _, node := range model.SortedSet(append(before.nodes(), after.nodes()...)) {
			compare("controller", before.controller(node), after.controller(node))
		}
	}
	if !slices.Equal(before.Network().Networks, after.Network().Networks) {
		was, now := before.outsideNetworks(), after.outsideNetworks()
		for _, cidr := range model.SortedSet(slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(now))) {
			compare("network", was[cidr], now[cidr])
		}
	}
	w.addObjects(changes)
}

// addObjects puts each trail's changes in the command's entry there, which it makes if the handler has not.
func (w *write) addObjects(changes map[id.Tenant][]model.ObjectChange) {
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
	if t := o.TenantEntry(key); t != nil {
		return shownObject{key.String(), t.Name, t.Values(), []id.Tenant{key, id.Fleet}}
	}
	return shownObject{}
}

func (o *objects) host(key id.Host) shownObject {
	if h := o.HostEntry(key); h != nil {
		return shownObject{key.String(), h.Name, h.Values(), []id.Tenant{id.Fleet}}
	}
	return shownObject{}
}

func (o *objects) token(key model.TokenID) shownObject {
	if t := o.Token(key); t != nil {
		return shownObject{key.String(), t.Name, t.Values(o.calendar), []id.Tenant{t.Tenant}}
	}
	return shownObject{}
}

func (o *objects) image(key string) shownObject {
	if image := o.Image(key); image != nil {
		return shownObject{"", image.Name, image.Values(), []id.Tenant{id.Fleet}}
	}
	return shownObject{}
}

func (o *objects) nodes() (nodes []uint64) {
	for _, c := range o.Controllers() {
		nodes = append(nodes, c.Node)
	}
	return nodes
}

func (o *objects) controller(node uint64) shownObject {
	if i, found := slices.BinarySearchFunc(o.Controllers(), node, func(c *model.Controller, n uint64) int { return cmp.Compare(c.Node, n) }); found {
		return shownObject{"", o.Controllers()[i].Name, o.Controllers()[i].Values(), []id.Tenant{id.Fleet}}
	}
	return shownObject{}
}

func (o *objects) outsideNetworks() map[string]shownObject {
	byCIDR := map[string]shownObject{}
	for _, n := range o.Network().Networks {
		byCIDR[n.Prefix.String()] = shownObject{"", n.Prefix.String(), n.Values(), []id.Tenant{id.Fleet}}
	}
	return byCIDR
}

// awaitDarkness makes the operators' record of a command wait until a host has lost the leases that it has now.
// The host passes traffic until then, so that is when its revocation takes hold.
func (w *write) awaitDarkness(h *store.HostEntry) {
	if len(w.Ledger().Host(h.ID).Sessions) == 0 {
		return
	}
	for i := range w.result.Records {
		if r := &w.result.Records[i]; r.Tenant == id.Fleet && r.IsEntry() {
			r.WaitsForVMs, h.Darkening = true, append(slices.Clip(h.Darkening), w.version)
			w.StoreOperation(model.StoredOperation{Version: w.version, Recorded: true})
		}
	}
}

// followDarkness completes those records, once the host has no session from before them.
func (w *write) followDarkness(h *store.HostEntry) {
	for len(h.Darkening) > 0 {
		if sessions := w.Ledger().Host(h.ID).Sessions; len(sessions) > 0 && sessions[0].ID.Joined() < h.Darkening[0] {
			return
		}
		w.complete(id.Fleet, h.Darkening[0])
		h.Darkening = h.Darkening[1:]
	}
	h.Darkening = nil
}
