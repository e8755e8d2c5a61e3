package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// The audit holds what expires to its own clock, and does not ask the cluster when that ended.
// So the model keeps such a rule or block until a change removes it, with the times between which it may end.

// timedRule has ports that no lasting rule has.
type timedRule struct {
	group client.GroupID
	client.Rule
}

// ending is when guarantees.md lets something end that a change has added.
func (c *change) ending(term client.Term) span {
	if term.TTLSeconds == nil {
		return span{forever, forever}
	}
	life := time.Duration(*term.TTLSeconds) * time.Second
	return span{c.Asked + life - time.Second, c.Answered + life + life*21/1000 + 10*time.Second}
}

// atBest is the policy for a packet that flew between two times, if its rules ended as late, and its blocks as early, as they may.
func (p policy) atBest(from, to instant) policy {
	p.ruleEnded, p.blockEnded = func(end span) bool { return end.To < from }, func(end span) bool { return end.From < to }
	p.wasTold = func(*guest) bool { return true } // Its answer may have been lost on the way.
	return p
}

// atWorst is the opposite. A block may outlast its time for as long as any fault.
func (p policy) atWorst(to instant) policy {
	p.ruleEnded, p.blockEnded = func(end span) bool { return end.From < to }, func(span) bool { return false }
	p.wasTold = func(g *guest) bool { return g.Told != 0 && g.Told+long < to }
	return p
}

func (p policy) hasTimedRule(vm modelVM, matches func(client.Rule) bool) bool {
	for r, end := range p.timed {
		if slices.Contains(vm.groups, r.group) && matches(r.Rule) && !p.ruleEnded(end) {
			return true
		}
	}
	return false
}

func (p policy) hasBlock(way client.Direction, peer netip.Addr, protocol client.Protocol, port uint16) bool {
	for b, end := range p.blocks {
		if (b.Direction == way || b.Direction == client.Both) && b.Protocol == protocol && hasPort(b.Ports, port) &&
			netip.MustParsePrefix(b.CIDR).Contains(peer) && !p.blockEnded(end) {
			return true
		}
	}
	return false
}

// owner is the role in whose name a change adds and lifts blocks.
func (c *change) owner() client.Role {
	if c.ByOperator {
		return client.RoleOperator
	}
	return client.RoleTenant
}

func (p policy) addBlocks(c *change, list client.BlockList) {
	for _, b := range list.Blocks {
		end := c.ending(b.Term)
		b.Term, b.By, b.Set = client.Term{}, c.owner(), cmp.Or(list.Set, client.OwnRuleSet)
		if end.From >= cmp.Or(p.blocks[b], end).From {
			p.blocks[b] = end
		}
	}
}

func (p policy) liftBlocks(c *change, named func(client.Block) bool) {
	maps.DeleteFunc(p.blocks, func(b client.Block, _ span) bool { return b.By == c.owner() && named(b) })
}

func unowned(b client.Block) client.Block {
	b.By, b.Set = "", ""
	return b
}

// distinctBlocks lists what is blocked, whoever blocks it.
func (p policy) distinctBlocks() (blocks []client.Block) {
	for b := range p.blocks {
		blocks = with(blocks, unowned(b))
	}
	slices.SortFunc(blocks, func(a, b client.Block) int { return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	return blocks
}

func randomTerm(rng *rand.Rand) client.Term {
	return client.For(time.Duration(2+rng.IntN(4)) * time.Second)
}

// blockEdit keeps a tenant's blocks few, so that most flows still depend on its rules. None is for the steady port.
// A tenant and the operator each try to lift the other's blocks too, which must do nothing.
func blockEdit(rng *rand.Rand, view policy) client.Edit {
	if rng.IntN(2) < len(view.blocks) {
		return liftEdit(pick(rng, view.distinctBlocks()))
	}
	list := client.BlockList{Blocks: []client.Block{randomBlock(rng)}, CoverOwnVMs: true}
	if rng.IntN(4) == 0 {
		list.Set, list.Blocks[0].Term = "feed", client.Term{}
		return client.Edit{SetBlocks: &list}
	}
	return client.Edit{AddBlocks: &client.AddBlocks{BlockList: list}}
}

func liftEdit(blocks ...client.Block) client.Edit {
	return client.Edit{RemoveBlocks: &client.RemoveBlocks{BlockList: client.BlockList{Blocks: blocks}, IfPresent: true}}
}

// blockAsOperator adds one block after another until load ends, often one that the tenant has too, and lifts each soon.
func (a *audit) blockAsOperator(ctx, load context.Context, t *tenant, rng *rand.Rand) {
	for sleep(load, time.Duration(rng.Int64N(int64(long)))) {
		_, view := a.anyVM(t, rng)
		b := pick(rng, append(view.distinctBlocks(), randomBlock(rng)))
		a.commit(ctx, t, client.Edit{AddBlocks: &client.AddBlocks{BlockList: client.BlockList{Blocks: []client.Block{b}}}})
		sleep(load, time.Duration(rng.Int64N(int64(long/2))))
		_, view = a.anyVM(t, rng)
		a.commit(ctx, t, liftEdit(view.distinctBlocks()...))
	}
}

func randomBlock(rng *rand.Rand) client.Block {
	return client.Block{
		Direction: pick(rng, []client.Direction{client.Ingress, client.Egress, client.Both}),
		Protocol:  pick(rng, []client.Protocol{client.UDP, client.TCP}),
		Ports:     pick(rng, []client.Ports{"5001", "5002", "5001-5002"}),
		CIDR:      pick(rng, ruleNetworks),
		Term:      pick(rng, []client.Term{{}, randomTerm(rng)}),
	}
}

func addTimedRule(rng *rand.Rand, g client.GroupID) client.Edit {
	r := randomRule(rng)
	r.Protocol, r.Ports, r.ICMPType, r.Term = pick(rng, []client.Protocol{client.UDP, client.TCP}), "5001-5003", nil, randomTerm(rng)
	return client.Edit{AddRule: &client.AddRule{Group: g, Rule: r}}
}
