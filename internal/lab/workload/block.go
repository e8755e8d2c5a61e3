package workload

import (
	"slices"
	"time"
)

// Block denies what its Rule, which has no Peer, would allow. With Both it has no one direction.
type Block struct {
	Rule
	Both bool
}

type heldBlock struct {
	Block
	// It was drawn to cut some of the flows that this rule gives this group.
	group GroupIx
	cuts  Rule
	// taken says that a change in flight adds or lifts it, or that it is left to expire.
	taken bool
}

// HasBlocks reports whether any change adds a block, and HasExpiry whether any adds something that expires.
func (s *Spec) HasBlocks() bool {
	return slices.ContainsFunc(s.Phases, func(p Phase) bool { return p.BlockShare > 0 })
}

// HasExpiry is described at HasBlocks.
func (s *Spec) HasExpiry() bool {
	return slices.ContainsFunc(s.Phases, func(p Phase) bool { return p.TTLShare > 0 })
}

func (e *Edit) ofBlock() bool { return e.Kind == BlockAdd || e.Kind == BlockRemove }

// addOrLiftBlock lifts more often the more blocks the tenant has, so that most of its flows stay open.
func (g *Generator) addOrLiftBlock(c *Change, group GroupIx) {
	t := &g.Tenants[c.Tenant]
	if i := g.rng.IntN(len(t.blocks) + 2); i < len(t.blocks) && !t.blocks[i].taken {
		b := &t.blocks[i]
		b.taken, c.Kind = true, BlockRemove
		c.Edits = append(c.Edits, Edit{Kind: BlockRemove, Block: b.Block, Group: b.group, Rule: b.cuts})
		return
	}
	if len(g.Groups[group].rules) == 0 {
		return
	}
	cuts, way := pick(g.rng, g.Groups[group].rules).Rule, g.rng.IntN(3)
	b := Block{Rule{Egress: way == 0, Proto: cuts.Proto, Lo: cuts.Lo, Hi: cuts.Hi, Peer: None}, way == 1}
	b.Net, b.Bits = g.drawCIDR(g.rng, t)
	if !cuts.Egress && t.findBlock(b) < 0 {
		t.blocks = append(t.blocks, heldBlock{b, group, cuts, true})
		c.Edits = append(c.Edits, Edit{Kind: BlockAdd, Block: b, Group: group, Rule: cuts})
	}
}

func (t *Tenant) findBlock(b Block) int {
	return slices.IndexFunc(t.blocks, func(held heldBlock) bool { return held.Block == b })
}

func (t *Tenant) releaseBlock(b Block, forget bool) {
	if i := t.findBlock(b); forget {
		t.blocks = slices.Delete(t.blocks, i, i+1)
	} else {
		t.blocks[i].taken = false
	}
}

func (g *Generator) drawTTL(c *Change, p *Phase) {
	if p.TTLShare == 0 || c.Kind != RuleAdd && c.Kind != BlockAdd || g.rng.Float64() >= p.TTLShare {
		return
	}
	ttl := time.Duration(between(g.rng, [2]int{2, p.TTLMaxS})) * time.Second
	for i := range c.Edits {
		c.Edits[i].TTL = ttl
	}
}

type expiring struct {
	change *Change
	forget time.Duration
}

// expectExpiry keeps later changes from removing what a change has added for a time.
func (g *Generator) expectExpiry(c *Change) {
	if c.Edits[0].TTL == 0 {
		return
	}
	for _, e := range c.Edits {
		if t, group := &g.Tenants[c.Tenant], &g.Groups[e.Group]; e.ofBlock() {
			t.blocks[t.findBlock(e.Block)].taken = true
		} else {
			group.rules[group.find(e.Rule)].pinned = true
		}
	}
	g.expiring = append(g.expiring, expiring{c, g.now + 2*c.Edits[0].TTL})
}

// forgetExpired makes room for what has long run out of time.
func (g *Generator) forgetExpired(now time.Duration) {
	g.now = now
	for len(g.expiring) > 0 && g.expiring[0].forget < now {
		g.Abort(g.expiring[0].change)
		g.expiring = g.expiring[1:]
	}
}
