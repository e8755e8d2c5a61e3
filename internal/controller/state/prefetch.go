package state

import (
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
	actor  *Token
	tenant *tenant
	key    [16]byte
}

type editAhead struct {
	tenant  id.Tenant
	groupID id.Group
	vmID    id.VM
	used    id.Group // whose groupUse changes
	group   *Group
	peer    *Group // the one that is used
	vm      *VM
	use     *groupUse
}

// prefetchedEdits is about as many as the nearer caches hold.
const prefetchedEdits = 256

// Prefetch brings what the commands will touch into the processor's cache. It changes nothing that
// readers see, so it may run beside them, but only the goroutine that calls Apply may call it.
func (s *State) Prefetch(commands []*Command) {
	p := &s.prefetcher
	p.changes, p.edits, p.places = p.changes[:0], p.edits[:0], p.places[:0]
	for _, c := range commands {
		p.list(c)
		p.sum += PrefetchVMs(s, c.Reports[:min(len(c.Reports), prefetchedEdits)], func(r *VMReport) id.VM { return r.Status.ID })
	}
	p.readChanges(s)
	p.readEdits(s)
	p.sum += s.ledger.Prefetch(p.places)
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

func (p *prefetcher) readChanges(s *State) {
	cow.GetEach(&s.tokens, p.changes, func(c *changeAhead) TokenID { return c.Actor }, func(c *changeAhead, t *Token) { c.actor = t })
	cow.GetEach(&s.tenants, p.changes, func(c *changeAhead) id.Tenant { return c.Change.Tenant }, func(c *changeAhead, t *tenant) { c.tenant = t })
	for _, c := range p.changes {
		p.sum += int(s.requests.seen.Peek(c.Request.Nonce))
	}
	for _, c := range p.changes {
		if c.actor != nil && c.tenant != nil {
			p.sum += int(c.actor.Expires) + int(c.actor.ID) + int(c.tenant.ID) + c.tenant.Quotas.Rules + c.tenant.Usage.Rules + len(c.actor.Name) + c.tenant.vmNames.Len() + c.tenant.floating.Len() + len(c.tenant.Quarantines) + len(c.tenant.groupRenames.list)
		}
	}
	for i := range p.changes {
		if c := &p.changes[i]; c.actor != nil {
			c.key = scopedKey(c.actor, c.IdempotencyKey)
		}
	}
	for _, c := range p.changes {
		p.sum += int(s.receipts.byKey.peek(c.key))
	}
	// Under a steady load each new key ages the oldest recent one.
	if chunks := s.receipts.recent.chunks; len(chunks) > 0 {
		for i := range min(len(p.changes), len(chunks[0].marks)) {
			p.sum += int(s.receipts.byKey.peek(keyOf(chunks[0].at(i))))
		}
	}
}

func (p *prefetcher) readEdits(s *State) {
	cow.GetEach(&s.groups, p.edits, func(e *editAhead) id.Group { return e.groupID }, func(e *editAhead, g *Group) { e.group = g })
	cow.GetEach(&s.groups, p.edits, func(e *editAhead) id.Group { return e.used }, func(e *editAhead, g *Group) { e.peer = g })
	cow.GetEach(&s.vms, p.edits, func(e *editAhead) id.VM { return e.vmID }, func(e *editAhead, v *VM) { e.vm = v })
	cow.GetEach(&s.groupUses, p.edits, func(e *editAhead) id.Group { return e.used }, func(e *editAhead, u *groupUse) { e.use = u })
	for _, e := range p.edits {
		place := rollout.Place{Tenant: e.tenant, Group: e.groupID}
		if e.group != nil {
			p.sum += len(e.group.Rules) + int(e.group.Tenant)
		}
		if e.vm != nil {
			place.Addr, p.sum = e.vm.Addr, p.sum+e.vm.peek()
		}
		if e.peer != nil {
			p.sum += len(e.peer.Name)
		}
		if e.use != nil {
			p.sum += e.use.referrers.Len()
		}
		p.places = append(p.places, place)
	}
	for _, e := range p.edits {
		const perLine = 3
		if e.vm != nil && len(e.vm.Groups) > 0 {
			p.sum += int(e.vm.Groups[0])
		} else if rules := e.group.rules(); e.vm == nil {
			for i := 0; i < len(rules) && i < 8*perLine; i += perLine {
				p.sum += int(rules[i].Lo)
			}
		}
	}
}

// PrefetchVMs brings the VMs that some items name into the cache. The result means nothing, but the caller must use it.
func PrefetchVMs[T any](s *State, items []T, vmOf func(*T) id.VM) (sum int) {
	cow.GetEach(&s.vms, items, vmOf, func(_ *T, v *VM) {
		if v != nil {
			sum += v.peek()
		}
	})
	return sum
}

// peek reads fields that lie about a cache line apart.
func (v *VM) peek() int {
	return int(v.ID) + len(v.Groups) + len(v.SSHKeys) + int(v.Placed) + len(v.Reason) + int(v.NextDisk) + int(v.Serial) + int(v.Heard.At)
}
