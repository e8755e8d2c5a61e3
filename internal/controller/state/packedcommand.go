package state

import (
	"reflect"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Nearly all of the log is edits of rules and members, and their advances. Every replica
// decodes each on the one goroutine that applies them, so those two kinds of command are packed.

func isZero[T any](v *T) bool { return reflect.ValueOf(v).Elem().IsZero() }

// packs reports whether pack has a place for every field that is set.
func (c *Command) packs() bool {
	rest := *c
	rest.Steady = SteadyReading{}
	rest.Request, rest.At, rest.Actor, rest.IdempotencyKey, rest.Digest, rest.SentAfter = RequestID{}, 0, 0, "", 0, nil
	switch {
	case c.Change != nil:
		rest.Change = nil
		return isZero(&rest) && !c.Change.IgnoreMembers && !slices.ContainsFunc(c.Change.Edits, func(e Edit) bool {
			if e.keepsDescription() || e.hasTerm() || e.checksMembersGroup() {
				return true
			}
			e.IfVersion, e.AddRule, e.RemoveRule, e.AddMember, e.RemoveMember = 0, nil, nil, nil, nil
			return e != Edit{}
		})
	case c.Rollout != nil:
		others := *c.Rollout
		rest.Rollout, others.Advances = nil, nil
		return isZero(&rest) && isZero(&others)
	}
	return false
}

// packOptional packs whether there is a value, and reports that for the caller to pack it.
func packOptional[T any](p *packer, v **T) bool {
	there := *v != nil
	p.flag(&there)
	if there && p.reading {
		*v = new(T)
	}
	return there
}

func (c *Command) pack(p *packer) {
	packNumber(p, &c.Request.After)
	packWord(p, &c.Request.Nonce)
	packNumber(p, &c.At)
	packNumber(p, &c.Actor)
	packText(p, &c.IdempotencyKey)
	packWord(p, &c.Digest)
	if packOptional(p, &c.SentAfter) {
		packNumber(p, c.SentAfter)
	}
	if packOptional(p, &c.Change) {
		c.Change.pack(p)
	}
	if packOptional(p, &c.Rollout) {
		p.advances(&c.Rollout.Advances)
	}
}

func (p *packer) advances(list *[]rollout.Advance) {
	for i := range packList(p, list) {
		a := &(*list)[i]
		packNumber(p, &a.Tenant)
		packNumber(p, &a.Cleared)
		packNumber(p, &a.Opened)
	}
}

func (c *Change) pack(p *packer) {
	packNumber(p, &c.Tenant)
	packNumber(p, &c.IfPolicy)
	p.flag(&c.WholePolicy)
	for i := range packList(p, &c.Edits) {
		c.Edits[i].pack(p)
	}
}

func (e *Edit) pack(p *packer) {
	packNumber(p, &e.IfVersion)
	if packOptional(p, &e.AddRule) {
		e.AddRule.Group.pack(p)
		e.AddRule.Rule.pack(p)
	}
	if packOptional(p, &e.RemoveRule) {
		e.RemoveRule.Group.pack(p)
		packNumber(p, &e.RemoveRule.ID)
		if packOptional(p, &e.RemoveRule.Rule) {
			e.RemoveRule.Rule.pack(p)
		}
	}
	if packOptional(p, &e.AddMember) {
		e.AddMember.pack(p)
	}
	if packOptional(p, &e.RemoveMember) {
		e.RemoveMember.pack(p)
	}
}

func (r *GroupRef) pack(p *packer) {
	packNumber(p, &r.ID)
	packText(p, &r.Name)
}

func (r *RuleSpec) pack(p *packer) {
	p.rule(&r.Rule)
	packText(p, &r.PeerName)
	if packOptional(p, &r.Description) {
		packText(p, r.Description)
	}
}

func (m *Member) pack(p *packer) {
	m.Group.pack(p)
	packNumber(p, &m.VM.ID)
	packText(p, &m.VM.Name)
}
