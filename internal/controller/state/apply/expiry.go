package apply

import (
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Expire ends rules, blocks or VMs whose time the leader has seen run out. For each tenant it is a change like any other.
type Expire struct {
	// RulesUntil, unless zero, ends the rules that expire by then, in Groups.
	RulesUntil model.Time     `cbor:"1,keyasint,omitempty"`
	Blocks     []ExpiredBlock `cbor:"2,keyasint,omitempty"`
	Groups     []id.Group     `cbor:"3,keyasint,omitempty"`
	// Committed is a version up to which blocks begin their lives, if no confirmation has begun them yet.
	Committed id.Version `cbor:"1080,keyasint,omitempty"`
	// VMs end unless they have been given a time after VMsUntil since.
	VMs      []id.VM    `cbor:"1380,keyasint,omitempty"`
	VMsUntil model.Time `cbor:"1381,keyasint,omitempty"`
	// AfterStall says that the leader's last such command took over a lease to commit. That is an outage, though it leaves no gap between stamps.
	AfterStall bool `cbor:"1382,keyasint,omitempty"`
}

// ExpiredBlock is ignored if the block has been given another end since.
type ExpiredBlock struct {
	_      struct{} `cbor:",toarray"`
	Tenant id.Tenant
	Key    model.BlockKey
	Timed  id.Version
}

// editors are those of a command in which the controllers change the ends of several tenants.
type editors map[id.Tenant]*change.Editor

func (all editors) of(w *write, tenant id.Tenant) *change.Editor {
	if all[tenant] == nil {
		t := w.TenantEntry(tenant)
		all[tenant] = &change.Editor{Draft: w.newDraft(), Tenant: t, Quarantines: t.Quarantines}
	}
	return all[tenant]
}

func (all editors) store(w *write) {
	for _, t := range slices.Sorted(maps.Keys(all)) {
		w.storeExpiry(all[t])
	}
}

func (w *write) expire(c *Expire) {
	if c.AfterStall {
		w.Settings().ServedSince = w.at
	}
	editors := editors{}
	for _, due := range c.Groups {
		if stored := w.FindGroup(due); stored != nil {
			g, _ := editors.of(w, stored.Tenant).EditGroup(model.GroupRef{ID: due})
			g.Expire(c.RulesUntil)
		}
	}
	for _, x := range c.Blocks {
		if w.TenantEntry(x.Tenant) != nil {
			ed := editors.of(w, x.Tenant)
			ed.SetBlocksOf(x.Key.Flows, slices.DeleteFunc(ed.BlocksOf(x.Key.Flows), func(b *model.Block) bool { return b.BlockKey == x.Key && b.Timed == x.Timed }))
		}
	}
	for _, due := range c.VMs {
		if owner := w.OwnerOfVM(due); w.MayEndVMs(owner) {
			editors.of(w, owner).EndVM(due, c.VMsUntil)
		}
	}
	editors.store(w)
	for i := range w.result.Records {
		w.result.Records[i].Expired = true
	}
	w.beginLives(c.Committed)
}

func (w *write) storeExpiry(ed *change.Editor) {
	ed.SettleBlocks()
	e := ed.Effect()
	ops := e.Of(ed.Tenant.ID)
	ed.WithholdRules(ops)
	w.store(ed.Draft, e)
	w.storeAsks(ed.Draft)
	if len(*ops) == 0 {
		w.follow(ed.Tenant.ID)
	}
	w.recordChange(ed, e, ed.Quarantines)
}
