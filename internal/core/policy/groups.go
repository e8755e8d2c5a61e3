package policy

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// group is a table's entry for a group that has rules or an alias.
type group struct {
	// rules live over the whole window, and are sorted. Any others are among the table's changes.
	rules []packedRule
	// newest is the number of the group's last change, while it is changing.
	newest   uint32
	changing bool
	alias    alias
}

// packedRule is a Rule in 12 bytes, as the encoding has it.
type packedRule struct {
	peer      uint32 // an address, or a group if bits is groupPeer
	lo, hi    uint16
	direction Direction
	proto     Proto
	bits      uint8
}

func packRule(r *Rule) packedRule {
	p := packedRule{uint32(r.CIDR.Addr), r.Lo, r.Hi, r.Direction, r.Proto, r.CIDR.Bits}
	if r.Peer != 0 {
		p.peer, p.bits = uint32(r.Peer), groupPeer
	}
	return p
}

func (p *packedRule) unpack() Rule {
	r := Rule{Direction: p.direction, Proto: p.proto, Lo: p.lo, Hi: p.hi}
	if p.bits == groupPeer {
		r.Peer = id.Group(p.peer)
	} else {
		r.CIDR = Prefix{Addr(p.peer), p.bits}
	}
	return r
}

func (p *packedRule) major() uint64 { return uint64(p.lo)<<48 | uint64(p.hi)<<32 | uint64(p.peer) }
func (p *packedRule) minor() uint32 {
	return uint32(p.direction)<<16 | uint32(p.proto)<<8 | uint32(p.bits)
}

func (p packedRule) compare(q packedRule) int {
	return cmp.Or(cmp.Compare(p.major(), q.major()), cmp.Compare(p.minor(), q.minor()))
}

// ruleChange holds a rule whose life starts or ends at version. A later change that ends
// that life takes the rule over, and leaves this one's empty.
type ruleChange struct {
	version id.Version
	life    Span
	group   id.Group
	rule    packedRule
	links
}

// setRule makes a rule live from a version on, or not.
func (t *Table) setRule(v id.Version, name id.Group, r packedRule, lives bool) {
	g := t.groups.At(name)
	defer t.tidy(name, g)
	i, steady := g.search(r)
	var starting *ruleChange
	if !steady {
		starting = t.starting(name, g, r)
	}
	life := Span{v, id.Forever}
	switch {
	case lives == (steady || starting != nil):
		return
	case steady:
		g.rules, life = slices.Delete(g.rules, i, i+1), Span{0, v}
	case !lives:
		life = Span{starting.life.From, v}
		t.takeOver(g, starting)
	}
	switch {
	case v > t.floor:
		t.chain(g, ruleChange{version: v, life: life, group: name, rule: r})
		if t.starts != nil && lives {
			t.starts[groupRule{name, r}] = g.newest
		}
	case lives:
		g.insert(i, r)
	}
}

type groupRule struct {
	group id.Group
	rule  packedRule
}

// starting returns the change from which a rule lives, if it is among the table's changes.
func (t *Table) starting(name id.Group, g *group, r packedRule) *ruleChange {
	const longChain = 128
	holds := func(c *ruleChange) bool { return c != nil && c.rule == r && c.life.To == id.Forever }
	if t.starts == nil {
		walked := 0
		for c := range t.changes(g) {
			if holds(c) {
				return c
			} else if walked++; walked == longChain {
				break
			}
		}
		if walked < longChain {
			return nil
		}
		t.starts = map[groupRule]uint32{}
		for i, c := range t.ruleChanges.items {
			if c.life.To == id.Forever {
				t.starts[groupRule{c.group, c.rule}] = t.ruleChanges.first + uint32(i)
			}
		}
	}
	if n, ok := t.starts[groupRule{name, r}]; ok && holds(t.ruleChanges.at(n)) {
		return t.ruleChanges.at(n)
	}
	return nil
}

// search returns where a rule is, or belongs. The first loop has no branch to mispredict, and leaves little for the second.
func (g *group) search(r packedRule) (int, bool) {
	from, key := 0, r.major()
	for n := len(g.rules); n > 1; n -= n / 2 {
		_, less := bits.Sub64(g.rules[from+n/2].major(), key, 0)
		from += n / 2 & -int(less)
	}
	for ; from < len(g.rules); from++ {
		if p := &g.rules[from]; p.major() > key || p.major() == key && p.minor() >= r.minor() {
			return from, *p == r
		}
	}
	return from, false
}

// insert grows the list by an eighth, where append would double it.
func (g *group) insert(i int, r packedRule) {
	if n := len(g.rules); n == cap(g.rules) {
		g.reserve(max(n+n/8+2, 4))
	}
	g.rules = slices.Insert(g.rules, i, r)
}

func (g *group) reserve(n int) { g.rules = append(slices.Grow([]packedRule(nil), n), g.rules...) }

func (t *Table) advanceRules() {
	t.ruleChanges.popWhile(func(n uint32, c *ruleChange) bool {
		if c.version > t.floor {
			return false
		}
		g := t.groups.Find(c.group)
		if c.life.To == id.Forever {
			i, _ := g.search(c.rule)
			g.insert(i, c.rule)
		}
		g.changing = g.newest != n
		t.tidy(c.group, g)
		return true
	})
	if len(t.starts) > 2*len(t.ruleChanges.items) {
		t.starts = nil
	}
}

func (g *group) hasRules() bool { return len(g.rules) > 0 || g.changing }

func (t *Table) tidy(name id.Group, g *group) {
	if !g.hasRules() && g.alias == 0 {
		t.groups.Remove(name)
	}
}

// Rules returns a group's rules over the window, in an order that depends on nothing else.
func (t *Table) Rules(name id.Group) []RuleSpan { return t.rulesIn([]RuleSpan{}, name) }

// rulesIn is Rules in the memory of an earlier result.
func (t *Table) rulesIn(room []RuleSpan, name id.Group) []RuleSpan {
	g := t.groups.Get(name)
	rules := slices.Grow(room[:0], len(g.rules))
	for i := range g.rules {
		rules = append(rules, RuleSpan{g.rules[i].unpack(), Span{0, id.Forever}})
	}
	for c := range t.changes(&g) {
		if life := c.life; life.To != 0 {
			if life.From <= t.floor {
				life.From = 0
			}
			rules = append(rules, RuleSpan{c.rule.unpack(), life})
		}
	}
	slices.SortFunc(rules[len(g.rules):], func(a, b RuleSpan) int {
		return cmp.Or(packRule(&a.Rule).compare(packRule(&b.Rule)), cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
	})
	return rules
}

// NewestRules returns the rules that a group has at the newest version, in the order of Rules.
func (t *Table) NewestRules(name id.Group) []Rule {
	g := t.groups.Get(name)
	packed := slices.Clone(g.rules)
	for c := range t.living(&g) {
		packed = append(packed, c.rule)
	}
	slices.SortFunc(packed[len(g.rules):], packedRule.compare)
	rules := make([]Rule, len(packed))
	for i := range packed {
		rules[i] = packed[i].unpack()
	}
	return rules
}

// Groups yields, in no order, every group that has a rule at some version of the window.
func (t *Table) Groups() iter.Seq[id.Group] {
	return func(yield func(id.Group) bool) {
		for name, g := range t.groups.All() {
			if g.hasRules() && !yield(name) {
				return
			}
		}
	}
}
