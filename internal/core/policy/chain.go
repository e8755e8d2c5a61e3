package policy

import (
	"iter"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// links joins a group's changes, so that a verdict reads the rules of one version, however many others the window has.
type links struct {
	previous uint32
	// leap is an earlier change, leapt steps back. The steps are those of a skew binary count, so any change is a few leaps away.
	leap, leapt uint32
	// earliest is the first start of the lives that end at this change, and at those that leap passes.
	earliest id.Version
	// living is the last earlier change whose life has not ended. Such a change's namedBy is the last one whose living it is.
	living, namedBy uint32
}

// chain adds a change to the table, and to its group.
func (t *Table) chain(g *group, c ruleChange) {
	none := t.ruleChanges.none()
	c.links = links{previous: none, leap: none, leapt: 1, earliest: id.Forever, living: none}
	if c.life.To != id.Forever {
		c.earliest = c.life.From
	}
	if last := t.lastChange(g); last != nil {
		c.previous, c.leap, c.living = g.newest, g.newest, t.lastLiving(g)
		if far := t.ruleChanges.at(last.leap); far != nil && far.leapt == last.leapt {
			c.leap, c.leapt, c.earliest = far.leap, 1+2*last.leapt, min(c.earliest, last.earliest, far.earliest)
		}
	}
	g.newest, g.changing = t.ruleChanges.push(c), true
	if living := t.ruleChanges.at(c.living); living != nil {
		living.namedBy = g.newest
	}
}

// takeOver empties a change whose life a later one is about to end.
func (t *Table) takeOver(g *group, c *ruleChange) {
	c.life = (Span{})
	if c == t.lastChange(g) {
		return
	}
	t.ruleChanges.at(c.namedBy).living = c.living
	if living := t.ruleChanges.at(c.living); living != nil {
		living.namedBy = c.namedBy
	}
}

func (t *Table) lastChange(g *group) *ruleChange {
	if !g.changing {
		return nil
	}
	return t.ruleChanges.at(g.newest)
}

func (t *Table) lastLiving(g *group) uint32 {
	switch last := t.lastChange(g); {
	case last == nil:
		return t.ruleChanges.none()
	case last.life.To == id.Forever:
		return g.newest
	default:
		return last.living
	}
}

// changes yields the group's changes, newest first.
func (t *Table) changes(g *group) iter.Seq[*ruleChange] {
	return func(yield func(*ruleChange) bool) {
		for c := t.lastChange(g); c != nil && yield(c); {
			c = t.ruleChanges.at(c.previous)
		}
	}
}

// living yields the group's changes whose rules the newest version has.
func (t *Table) living(g *group) iter.Seq[*ruleChange] {
	return func(yield func(*ruleChange) bool) {
		for c := t.ruleChanges.at(t.lastLiving(g)); c != nil && yield(c); {
			c = t.ruleChanges.at(c.living)
		}
	}
}
