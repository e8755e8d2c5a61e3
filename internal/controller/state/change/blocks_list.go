package change

import (
	"cmp"
	"iter"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// distinctBlocks yields each block of a list once, with its place. Of its copies the longest counts, and of those that are as long the first.
// If that has no description, another's does. So an edit never takes a block through an end that it does not keep.
func distinctBlocks(specs []model.BlockSpec, endOf func(model.Term) model.Time) iter.Seq2[int, model.BlockSpec] {
	longest, described := make(map[policy.Block]int, len(specs)), map[policy.Block]*string{}
	for i, spec := range specs {
		if other, listed := longest[spec.Flows]; !listed || policy.Time(endOf(specs[other].Term)).Before(policy.Time(endOf(spec.Term))) {
			longest[spec.Flows] = i
		}
		if spec.Description != nil && described[spec.Flows] == nil {
			described[spec.Flows] = spec.Description
		}
	}
	return func(yield func(int, model.BlockSpec) bool) {
		for i, spec := range specs {
			spec.Description = cmp.Or(spec.Description, described[spec.Flows])
			if longest[spec.Flows] == i && !yield(i, spec) {
				return
			}
		}
	}
}

func (e *blockEditor) checkSparesVMs(l *BlockList) *model.Error {
	if !l.SpareVMs {
		return nil
	}
	return e.base.CheckSparesVMs(l.Blocks, e.rangesNow(), func(spec model.BlockSpec) bool {
		return spec.Term.Over(e.date()) || len(e.Tenant.BlocksOf(spec.Flows)) > 0
	})
}

// retime gives a draft's block a term, or leaves it its end if that is later. Either way it lasts for at least the term's life from the commit.
func (e *blockEditor) retime(b *model.Block, term model.Term, keepsEnd bool) {
	if was, end := b.End(e.base.Calendar()), e.endOf(term); !keepsEnd && end != was {
		if end == 0 || policy.Time(end).Before(policy.Time(was)) {
			b.Owed = model.OwedLife{}
		}
		b.Expires, b.Ends, b.Grace, b.TimedAt, b.Timed = term.Expires, 0, 0, e.at, e.version
		if term.Life != 0 {
			b.Ends = end
		}
	}
	if life := term.Life; (b.Expires != 0 || b.Ends != 0) && life != 0 {
		b.Owed = model.OwedLife{Life: max(b.Owed.Life, life), Asked: e.version}
	}
}
