package core

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// NameBook is the part of a names.Book that follows the filter.
type NameBook interface {
	Resume(names.Position, names.Serial)
	Follow(u *policy.Update, has func(id.Tenant) bool, apply func(names.Serial) error) error
}

func (c *Core) resumeNames() {
	if c.Names != nil {
		c.Names.Resume(names.Position{Epoch: c.epoch, Head: c.head, Behind: c.storedBehind}, c.memo.Names)
	}
}

// applyWithNames gives an update to the filter and to the book of names, as one step.
func (c *Core) applyWithNames(p *policy.Update) error {
	if c.Names == nil {
		return c.Filter.Apply(p)
	}
	hasTenant := func(t id.Tenant) bool { return has(c.held, t) || c.findLoading(t) != nil }
	return c.Names.Follow(p, hasTenant, func(serial names.Serial) error {
		if m := c.memo; m.Names != serial {
			m.Names = serial
			if err := c.remember(m); err != nil {
				return err
			}
		}
		return c.Filter.Apply(p)
	})
}

// Dated gives a question the epoch and the head of the filter.
func (c *Core) Dated(q names.Question) names.Question {
	q.Epoch, q.Head = c.epoch, c.head
	return q
}
