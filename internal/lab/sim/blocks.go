package sim

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// longestLife is short, so that most terms end under the run's faults.
const longestLife = 6 * time.Second

// timeOfDay is the cluster's clock, which is right on every controller: package clock has a simulation of its own.
// Their steady clocks, and the hosts', each have a rate of their own.
func (w *world) timeOfDay() time.Time { return time.Unix(0, int64(w.now)) }

// term gives a rule or a block an end, unless the life is zero.
func (w *world) term(life time.Duration, r *record.Rule) model.Term {
	if life == 0 {
		return model.Term{}
	}
	return until(model.TimeOf(w.timeOfDay().Add(life)), life, r)
}

func until(end model.Time, life time.Duration, r *record.Rule) model.Term {
	r.Expires, r.Life = record.Time(time.Duration(end)*time.Millisecond), life
	return model.Term{Expires: model.Date(end)}
}

func (w *world) allowFor(g id.Group, r policy.Rule, life time.Duration) (d draft) {
	d.addRule(g, r)
	d.edits[0].AddRule.Rule.Term = w.term(life, &d.record[0].Rule)
	return d
}

func recordBlock(op record.Op, b policy.Block) record.Edit {
	e := record.Edit{Op: op, Group: record.Blocks, Rule: recordRule(b.Rule())}
	e.Rule.Both = b.Direction == policy.Both
	return e
}

func (w *world) blockFor(b policy.Block, life time.Duration) draft {
	e := recordBlock(record.AddRule, b)
	list := &change.BlockList{Blocks: []model.BlockSpec{{Flows: b, Term: w.term(life, &e.Rule)}}, Shorten: true}
	return draft{edits: []change.Edit{{AddBlocks: list}}, record: []record.Edit{e}}
}

func (d *draft) unblock(b policy.Block) {
	d.edits = append(d.edits, change.Edit{RemoveBlocks: &change.BlockList{Blocks: []model.BlockSpec{{Flows: b}}}})
	d.record = append(d.record, recordBlock(record.RemoveRule, b))
}

func (w *world) drawBlock(t *tenant) policy.Block {
	s, b := w.schedule, w.drawRule(t).Block()
	b.Direction = pick(s, b.Direction, policy.Both)
	if b.Proto == policy.AnyProto || w.chance(0.5) {
		b.CIDR = pick(s, outside, w.pool.Addr+policy.Addr(w.rng.IntN(4))).Network(pick[uint8](s, 31, 32))
	}
	return b
}

// changeBlocksOrTerms adds or lifts a block, or gives a rule a term: a new rule, or one that it extends or shortens.
func (w *world) changeBlocksOrTerms(t *tenant) {
	if len(w.truth.waiting) >= maxWaiting {
		return
	}
	s, g := w.schedule, pick(w.schedule, t.groups...)
	blocks := slices.Collect(w.truth.Blocks(t.id, model.BlockKey{}))
	life := w.between(100*time.Millisecond, longestLife)
	var d draft
	switch {
	case w.chance(0.5):
		rules := append(slices.Clone(w.truth.Group(t.id, model.GroupRef{ID: g}).Rules), w.drawRule(t))
		d = w.allowFor(g, pick(s, pick(s, rules...), w.drawRule(t)), pick(s, life, life, 0))
	case w.rng.IntN(3) < len(blocks):
		d.unblock(pick(s, blocks...).Flows)
	default:
		d = w.blockFor(w.drawBlock(t), pick(s, life, 0))
	}
	w.send(t, d)
}

// watchDeadlines is the daemon's loop of the same job, for one run of the process.
func (c *controller) watchDeadlines(turns *apply.ExpiryTurns) {
	due := turns.Next(c.replica.State(), model.TimeOf(c.w.timeOfDay()))
	if due != nil && c.leads() && !c.w.expiriesHeld {
		c.propose((&apply.Command{Expire: due}).Encode())
	}
	c.later(timing.Share, func() { c.watchDeadlines(turns) })
}

// recordExpiries records what the leader has removed by itself.
func (w *world) recordExpiries(result *model.Result) {
	for _, r := range result.Records {
		var d draft
		for _, g := range r.Groups {
			for _, gone := range g.Removed {
				w.saw(RuleExpired)
				d.removeRule(g.ID, gone.Rule)
			}
		}
		for _, c := range r.Blocks {
			w.saw(BlockExpired)
			d.unblock(c.Key().Flows)
		}
		if d.record != nil {
			w.recordChange(r.Tenant, w.now, r.Version, d.record)
			w.rec.Changes[len(w.rec.Changes)-1].Expiry = true
		}
	}
}

func (w *world) awaitExpiries() {
	w.await(2*timing.Lease+longestLife, "every rule and block that has a term to end", func() bool {
		return !w.truth.HasTimedBlocks() && w.truth.NextRuleDeadline() == 0
	})
}
