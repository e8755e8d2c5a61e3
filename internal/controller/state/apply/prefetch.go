package apply

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Applying a change is mostly a wait for dozens of cache misses, each of which leads to the next.
// The misses of different changes do not depend on each other, so a loop over many overlaps them.

// prefetcher is used again for each call of Prefetch.
type prefetcher struct {
	changes  []changeAhead
	edits    []editAhead
	places   []rollout.Place
	reported []store.Wanted
	creates  []id.Tenant
	nextVM   uint64
	pages    store.Lookahead
	sum      int // keeps the compiler from dropping the reads
}

type changeAhead struct {
	*Command
	actor  *model.Token
	tenant *store.TenantEntry
	key    [16]byte
}

// editAhead is an edit whose tenant exists.
type editAhead struct {
	*change.Edit
	tenant *store.TenantEntry
}

// prefetchedEdits is about as many as the nearer caches hold.
const prefetchedEdits = 256

// Prefetch brings what the commands will touch into the processor's cache. It changes nothing that
// readers see, so it may run beside them, but only the goroutine that calls Apply may call it.
func (a *Applier) Prefetch(commands []*Command) {
	s, p := a.txn, &a.prefetcher
	p.changes, p.edits, p.places, p.reported = p.changes[:0], p.edits[:0], p.places[:0], p.reported[:0]
	for _, c := range commands {
		p.list(c)
	}
	p.pages.ReadVMs(s.View, p.reported, func(*store.Wanted, model.PackedVM) {})
	p.readChanges(s)
	p.readEdits(s.View)
	p.sum += s.Ledger().Prefetch(p.places)
}

func (p *prefetcher) list(c *Command) {
	if c.Rollout != nil {
		for _, a := range c.Rollout.Advances[:min(len(c.Rollout.Advances), prefetchedEdits)] {
			p.places = append(p.places, rollout.Place{Tenant: a.Tenant})
		}
	}
	for i := range min(len(c.Reports), prefetchedEdits-len(p.reported)) {
		p.reported = append(p.reported, store.Wanted{VM: c.Reports[i].Status.ID})
	}
	if c.Change != nil {
		p.changes = append(p.changes, changeAhead{Command: c})
	}
}

func (p *prefetcher) readChanges(s *store.Txn) {
	store.EachToken(s.View, p.changes, func(c *changeAhead) model.TokenID { return c.Actor }, func(c *changeAhead, t *model.Token) { c.actor = t })
	store.EachTenant(s.View, p.changes, func(c *changeAhead) id.Tenant { return c.Change.Tenant }, func(c *changeAhead, t *store.TenantEntry) { c.tenant = t })
	for _, c := range p.changes {
		p.sum += int(s.Requests().Seen.Peek(c.Request.Nonce))
	}
	for _, c := range p.changes {
		if c.actor != nil && c.tenant != nil {
			p.sum += int(c.actor.Expires) + int(c.actor.ID) + len(c.actor.Name) + c.tenant.Peek()
		}
	}
	for i := range p.changes {
		if c := &p.changes[i]; c.actor != nil {
			c.key = receipt.ScopedKey(c.actor, c.IdempotencyKey)
		}
	}
	for _, c := range p.changes {
		p.sum += int(s.Receipts().ByKey.Peek(c.key))
	}
	// Under a steady load each new key ages the oldest recent one.
	if chunks := s.Receipts().Recent.Chunks; len(chunks) > 0 {
		for i := range min(len(p.changes), len(chunks[0].Marks)) {
			p.sum += int(s.Receipts().ByKey.Peek(receipt.KeyOf(chunks[0].At(i))))
		}
	}
}

func (p *prefetcher) readEdits(s *store.View) {
	for _, c := range p.changes {
		for i := 0; c.tenant != nil && i < len(c.Change.Edits) && len(p.edits) < prefetchedEdits; i++ {
			p.edits = append(p.edits, editAhead{&c.Change.Edits[i], c.tenant})
		}
	}
	p.nextVM, p.creates = s.Issued().VMs, p.creates[:0]
	for _, e := range p.edits {
		p.askForRecords(s, e)
	}
	p.askForAddresses(s)
	p.pages.Read()
	for _, e := range p.edits {
		p.followVM(s, e)
	}
	p.pages.Read()
}

// askForRecords asks for what an edit names.
func (p *prefetcher) askForRecords(s *store.View, e editAhead) {
	t := e.tenant
	switch m := cmp.Or(e.AddMember, e.RemoveMember); {
	case e.AddRule != nil:
		p.askForRule(t, e.AddRule.Group.ID, e.AddRule.Rule.Rule.Peer)
	case e.RemoveRule != nil && e.RemoveRule.Rule != nil:
		p.askForRule(t, e.RemoveRule.Group.ID, e.RemoveRule.Rule.Rule.Peer)
	case e.RemoveRule != nil:
		p.askForRule(t, e.RemoveRule.Group.ID, 0)
	case m != nil:
		p.pages.VM(t, m.VM.ID)
		p.pages.Member(t, m.Group.ID, m.VM.ID)
	case e.DeleteVM != nil:
		p.pages.VM(t, e.DeleteVM.ID)
		p.pages.Owner(s, e.DeleteVM.ID)
	case e.CreateVM != nil:
		v := change.Issue(s, &p.nextVM, id.VMBits, func(id.VM) bool { return false }) // if no create is refused, or makes several
		p.creates = append(p.creates, t.ID)
		p.pages.VM(t, v)
		p.pages.Owner(s, v)
		p.pages.VMName(t, e.CreateVM.Name)
		for _, g := range e.CreateVM.Groups {
			p.pages.Member(t, g.ID, v)
		}
	}
}

// askForAddresses asks for those that new VMs will probably get.
func (p *prefetcher) askForAddresses(s *store.View) {
	creates := p.creates
	if len(creates) == 0 {
		return
	}
	for a := range s.FreeAddrs() {
		p.pages.Holder(s, creates[0], a)
		p.places = append(p.places, rollout.Place{Tenant: creates[0], Addr: a})
		if creates = creates[1:]; len(creates) == 0 {
			return
		}
	}
}

func (p *prefetcher) askForRule(t *store.TenantEntry, g, peer id.Group) {
	p.pages.Group(t, g)
	p.places = append(p.places, rollout.Place{Tenant: t.ID, Group: g})
	if peer != 0 {
		p.pages.Group(t, peer)
		p.pages.Referrer(t, peer, g)
	}
}

// followVM asks for what an edit's VM names, once that has been read.
func (p *prefetcher) followVM(s *store.View, e editAhead) {
	t := e.tenant
	switch m := cmp.Or(e.AddMember, e.RemoveMember); {
	case m != nil:
		p.places = append(p.places, rollout.Place{Tenant: t.ID, Group: m.Group.ID, Addr: t.PackedVM(m.VM.ID).Addr()})
	case e.DeleteVM != nil:
		v := t.PackedVM(e.DeleteVM.ID)
		p.places = append(p.places, rollout.Place{Tenant: t.ID, Addr: v.Addr()})
		p.pages.Holder(s, t.ID, v.Addr())
		p.pages.Resident(s.HostEntry(v.Host()), e.DeleteVM.ID)
		p.pages.VMName(t, v.Name())
		for _, g := range v.Groups() {
			p.pages.Member(t, g, e.DeleteVM.ID)
		}
	}
}
