package apply

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// packs reports whether pack has a place for every field that is set.
func (c *Command) packs() bool {
	rest := *c
	rest.Steady = model.SteadyReading{}
	rest.Request, rest.At, rest.Actor, rest.IdempotencyKey, rest.Digest, rest.SentAfter = model.RequestID{}, 0, 0, "", 0, nil
	switch {
	case c.Change != nil:
		rest.Change = nil
		return model.IsZero(&rest) && !c.Change.IgnoreMembers && !slices.ContainsFunc(c.Change.Edits, func(e change.Edit) bool {
			if e.KeepsDescription() || e.HasTerm() || e.ChecksMembersGroup() {
				return true
			}
			e.IfVersion, e.AddRule, e.RemoveRule, e.AddMember, e.RemoveMember = 0, nil, nil, nil, nil
			return e != change.Edit{}
		})
	case c.Rollout != nil:
		others := *c.Rollout
		rest.Rollout, others.Advances = nil, nil
		return model.IsZero(&rest) && model.IsZero(&others)
	}
	return false
}

func (c *Command) pack(p *model.Packer) {
	model.PackNumber(p, &c.Request.After)
	model.PackWord(p, &c.Request.Nonce)
	model.PackNumber(p, &c.At)
	model.PackNumber(p, &c.Actor)
	model.PackText(p, &c.IdempotencyKey)
	model.PackWord(p, &c.Digest)
	if model.PackOptional(p, &c.SentAfter) {
		model.PackNumber(p, c.SentAfter)
	}
	if model.PackOptional(p, &c.Change) {
		c.Change.Pack(p)
	}
	if model.PackOptional(p, &c.Rollout) {
		p.Advances(&c.Rollout.Advances)
	}
}
