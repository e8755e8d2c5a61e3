package program

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// An address may have been given for any number of names, so it does not join their domains as it does lists.
// Instead, each rule that has a domain and the flow's service looks the address up among the VM's answers.

// domainEffort is what that costs.
const domainEffort = 8

// covering is a domain.Name's. It repeats some if the name has fewer.
type covering [domain.MostCovering]layout.Digest

func (p *program) moment() bpf.Expr { return add(shr(&p.now, policy.MomentShift), policy.FirstMoment) }

// A record that release 0.5.0 wrote has a sequence number in place of its moment. One that lies further ahead than any clock is off
// by marks a flow that is older than every answer, as one that lies far behind does by itself.
const furthestAhead, beforeAnswers = 1 << 10, policy.FirstMoment / 2

// openedAt is opened, for a record that the agent reads.
func openedAt(r *layout.FlowRecord, now time.Duration) policy.Moment {
	if policy.Moment(r.Ack) > policy.MomentOf(now)+furthestAhead {
		return beforeAnswers
	}
	return policy.Moment(r.Ack)
}

// opened is when the flow to the outside began.
func (p *program) opened() *uint64 {
	opened := p.Var(&p.flow.ack)
	p.SetIf(gt(opened, add(p.moment(), furthestAhead)), opened, beforeAnswers)
	p.SetIf(eq(&p.flow.control, 0), opened, p.moment())
	return opened
}

// searchDomains is search for the rules of own's groups that have a domain, towards a peer outside.
func (p *program) searchDomains(own *form, floor *uint64) {
	q := &p.query
	p.If(all(eq(&p.flow.to.vm, 0), ne(and(&q.entryKinds, layout.DomainKind), 0), gt(&q.reached, floor)), func() {
		if p.asked != nil {
			p.walkDomains(own, floor, p.Var(0), p.Var(1<<24), p.continueUnlessAsked)
			return
		}
		slot := p.function("find_answers", func() {
			p.Return(bpf.Lookup[uint32](p.Builder, p.maps.Ports, func() { p.Return(0) }, or(layout.AnswersKey, &p.flow.from.vm)))
		})
		p.If(either(ne(slot, 0), p.isToService()), func() {
			opened, service := p.opened(), p.Var(&q.service)
			p.walkDomains(own, floor, service, service, func(d *layout.Digest) {
				p.If(p.isToService(), func() { p.continueUnlessAPI(d) }, func() {
					k := bpf.LongKey{or(&p.flow.to.addr, shl(&d[0], 32)), or(&d[1], shl(&d[2], 32))} // a flow.AnswerKey
					p.If(lt(&bpf.Lookup[layout.Answer](p.Builder, p.maps.Answers, p.Continue, slot, k).Until, opened), p.Continue)
				})
			})
		})
	})
}

func (p *program) continueUnlessAsked(d *layout.Digest) {
	var matches []bpf.Cond
	for i := range p.asked {
		c := &p.asked[i]
		matches = append(matches, all(eq(&c[0], &d[0]), eq(&c[1], &d[1]), eq(&c[2], &d[2])))
	}
	p.If(not(either(matches...)), p.Continue)
}

// walkDomains takes the rules that have some service of a range. One loop goes through both the groups and their trees, since with two,
// find would be too deep for Linux 6.1.
func (p *program) walkDomains(own *form, floor, firstService, lastService *uint64, continueUnlessNamed func(*layout.Digest)) {
	q, next, at, last := &p.query, p.Var(0), p.Var(0), p.Var(0)
	p.Repeat(forever, func(*uint64) {
		p.If(le(&q.reached, floor), p.Break)
		p.If(either(ge(at, last), le(&q.reached, &q.joined)), func() {
			group := p.Var(bpf.Element[id.Group](p.Builder, own.groups[:], next))
			p.If(eq(group, 0), p.Break)
			p.spend(groupEffort)
			p.setJoined(own, next, floor)
			p.Set(next, add(next, 1))
			p.Set(at, p.find(&p.store, or(layout.EgressKey, group)))
			p.Set(last, at)
			p.If(ne(at, 0), func() { p.Set(last, add(at, &cellOf[layout.Node](p, &p.store, at).Cells)) })
			p.Continue()
		})
		p.spend(1)
		n := cellOf[layout.Node](p, &p.store, at)
		within := all(ne(&n.Groups.Last, 0), le(&n.Services.First, lastService), le(firstService, &n.Services.Last), lt(&n.From, &q.reached), le(&q.reached, &n.To))
		p.If(within, func() { p.Set(at, add(at, 1)) }, func() {
			p.Set(at, add(at, &n.Cells))
			p.Continue()
		})
		p.If(ne(&n.Cells, 1), p.Continue)
		p.spend(domainEffort)
		found := p.find(&p.store, or(layout.DomainKey, &n.Groups.Last))
		p.If(eq(found, 0), p.Continue)
		continueUnlessNamed(&cellOf[layout.Domain](p, &p.store, found).Digest)
		p.Set(&q.reached, &n.From)
		p.SetIf(lt(&q.reached, &q.joined), &q.reached, &q.joined)
	})
}
