package apply

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Applying a change is mostly a wait for dozens of cache misses, each of which leads to the next.
// The misses of different changes do not depend on each other, so a loop over many overlaps them.

// prefetcher is used again for each call of Prefetch.
type prefetcher struct {
	changes []changeAhead
	edits   []editAhead
	places  []rollout.Place
	sum     int // keeps the compiler from dropping the reads
}

type changeAhead struct {
	*Command
	actor  *model.Token
	tenant *store.TenantEntry
	key    [16]byte
}

type editAhead struct {
	tenant  id.Tenant
	groupID id.Group
	vmID    id.VM
	used    id.Group // whose GroupUse changes
	group   *model.Group
	peer    *model.Group // the one that is used
	vm      *model.VM
	use     *store.GroupUse
}

// prefetchedEdits is about as many as the nearer caches hold.
const prefetchedEdits = 256

// Prefetch brings what the commands will touch into the processor's cache. It changes nothing that
// readers see, so it may run beside them, but only the goroutine that calls Apply may call it.
func (a *Applier) Prefetch(commands []*Command) {
	s, p := a.txn, &a.prefetcher
	p.changes, p.edits, p.places = p.changes[:0], p.edits[:0], p.places[:0]
	for _, c := range commands {
		p.list(c)
		p.sum += store.PrefetchVMs(s.View, c.Reports[:min(len(c.Reports), prefetchedEdits)], func(r *model.VMReport) id.VM { return r.Status.ID })
	}
	p.readChanges(s)
	p.readEdits(s.View)
	p.sum += s.StoredLedger.Prefetch(p.places)
}

func (p *prefetcher) list(c *Command) {
	if c.Rollout != nil {
		for _, a := range c.Rollout.Advances[:min(len(c.Rollout.Advances), prefetchedEdits)] {
			p.places = append(p.places, rollout.Place{Tenant: a.Tenant})
		}
	}
	if c.Change == nil {
		return
	}
	p.changes = append(p.changes, changeAhead{Command: c})
	for i := range min(len(c.Change.Edits), prefetchedEdits-len(p.edits)) {
		ahead := editAhead{tenant: c.Change.Tenant}
		switch e := &c.Change.Edits[i]; {
		case e.AddRule != nil:
			ahead.groupID, ahead.used = e.AddRule.Group.ID, e.AddRule.Rule.Rule.Peer
		case e.RemoveRule != nil:
			ahead.groupID = e.RemoveRule.Group.ID
			if e.RemoveRule.Rule != nil {
				ahead.used = e.RemoveRule.Rule.Rule.Peer
			}
		case e.AddMember != nil:
			ahead.groupID, ahead.vmID, ahead.used = e.AddMember.Group.ID, e.AddMember.VM.ID, e.AddMember.Group.ID
		case e.RemoveMember != nil:
			ahead.groupID, ahead.vmID, ahead.used = e.RemoveMember.Group.ID, e.RemoveMember.VM.ID, e.RemoveMember.Group.ID
		case e.DeleteVM != nil:
			ahead.vmID = e.DeleteVM.ID
		}
		p.edits = append(p.edits, ahead)
	}
}

func (p *prefetcher) readChanges(s *store.Txn) {
	cow.GetEach(&s.StoredTokens, p.changes, func(c *changeAhead) model.TokenID { return c.Actor }, func(c *changeAhead, t *model.Token) { c.actor = t })
	cow.GetEach(&s.StoredTenants, p.changes, func(c *changeAhead) id.Tenant { return c.Change.Tenant }, func(c *changeAhead, t *store.TenantEntry) { c.tenant = t })
	for _, c := range p.changes {
		p.sum += int(s.Requests.Seen.Peek(c.Request.Nonce))
	}
	for _, c := range p.changes {
		if c.actor != nil && c.tenant != nil {
			p.sum += int(c.actor.Expires) + int(c.actor.ID) + int(c.tenant.ID) + c.tenant.Quotas.Rules + c.tenant.Usage.Rules + len(c.actor.Name) + c.tenant.VMNames.Len() + c.tenant.Floating.Len() + len(c.tenant.Quarantines) + len(c.tenant.GroupRenames.List)
		}
	}
	for i := range p.changes {
		if c := &p.changes[i]; c.actor != nil {
			c.key = receipt.ScopedKey(c.actor, c.IdempotencyKey)
		}
	}
	for _, c := range p.changes {
		p.sum += int(s.Receipts.ByKey.Peek(c.key))
	}
	// Under a steady load each new key ages the oldest recent one.
	if chunks := s.Receipts.Recent.Chunks; len(chunks) > 0 {
		for i := range min(len(p.changes), len(chunks[0].Marks)) {
			p.sum += int(s.Receipts.ByKey.Peek(receipt.KeyOf(chunks[0].At(i))))
		}
	}
}

func (p *prefetcher) readEdits(s *store.View) {
	cow.GetEach(&s.StoredGroups, p.edits, func(e *editAhead) id.Group { return e.groupID }, func(e *editAhead, g *model.Group) { e.group = g })
	cow.GetEach(&s.StoredGroups, p.edits, func(e *editAhead) id.Group { return e.used }, func(e *editAhead, g *model.Group) { e.peer = g })
	cow.GetEach(&s.StoredVMs, p.edits, func(e *editAhead) id.VM { return e.vmID }, func(e *editAhead, v *model.VM) { e.vm = v })
	cow.GetEach(&s.GroupUses, p.edits, func(e *editAhead) id.Group { return e.used }, func(e *editAhead, u *store.GroupUse) { e.use = u })
	for _, e := range p.edits {
		place := rollout.Place{Tenant: e.tenant, Group: e.groupID}
		if e.group != nil {
			p.sum += len(e.group.Rules) + int(e.group.Tenant)
		}
		if e.vm != nil {
			place.Addr, p.sum = e.vm.Addr, p.sum+e.vm.Peek()
		}
		if e.peer != nil {
			p.sum += len(e.peer.Name)
		}
		if e.use != nil {
			p.sum += e.use.Referrers.Len()
		}
		p.places = append(p.places, place)
	}
	for _, e := range p.edits {
		const perLine = 3
		if e.vm != nil && len(e.vm.Groups) > 0 {
			p.sum += int(e.vm.Groups[0])
		} else if rules := e.group.RulesOrNone(); e.vm == nil {
			for i := 0; i < len(rules) && i < 8*perLine; i += perLine {
				p.sum += int(rules[i].Lo)
			}
		}
	}
}
