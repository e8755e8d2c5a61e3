package policy

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// The leader logs the end of a rule that expires, as a change like any other. Hosts are told its deadline only so that
// they can end it by themselves while no controller does. A deadline is no part of a rule's identity, and no verdict reads it.

// Time is a time of day in Unix milliseconds. As a deadline, zero stands for none.
type Time int64

// Before orders deadlines, with none after every other.
func (t Time) Before(u Time) bool { return uint64(t-1) < uint64(u-1) }

// Sooner returns the earlier of two deadlines.
func (t Time) Sooner(u Time) Time {
	if u.Before(t) {
		return u
	}
	return t
}

// Passed reports whether there is a deadline, and it is no later than now.
func (t Time) Passed(now Time) bool { return t != 0 && t <= now }

// Expiry is how far a host has got with ending rules by itself.
type Expiry struct {
	// Next is no later than the earliest deadline of a rule that it holds. Updates whose Time has reached it move it on, as Expiring says.
	Next Time
	// Last is the latest deadline of a rule that it has ended since its last reset. Only a reset brings back one that it ended too soon.
	Last Time
	// Overdue are the tenants whose due rules the last such update has left. It is never changed in place.
	Overdue []Overdue
}

// Overdue is a tenant, and a time that is no later than the deadline of its most overdue rule.
type Overdue struct {
	Tenant id.Tenant
	Since  Time
}

// Deadlines are those of one tenant's newest rules. The zero value has none.
type Deadlines struct {
	byGroup map[id.Group]map[packedRule]Time
	next    Time
}

// Next is no later than the earliest deadline.
func (d *Deadlines) Next() Time { return d.next }

// Of returns a rule's deadline.
func (d *Deadlines) Of(g id.Group, r Rule) Time { return d.byGroup[g][packRule(&r)] }

// Follow takes each of the tenant's ops, and reports whether it changed a deadline.
func (d *Deadlines) Follow(op *Op) (changed bool) {
	if op.Kind == AddRule && op.Expires != 0 {
		d.set(op.Group, packRule(&op.Rule), op.Expires)
		return true
	}
	if d.byGroup == nil {
		return false
	}
	rules := d.byGroup[op.Group]
	had := len(rules)
	switch op.Kind {
	case AddRule, RemoveRule:
		delete(rules, packRule(&op.Rule))
	case ClearIngress:
		maps.DeleteFunc(rules, func(r packedRule, _ Time) bool { return r.direction == Ingress })
	}
	if len(rules) == 0 {
		delete(d.byGroup, op.Group)
	}
	if len(d.byGroup) == 0 {
		*d = Deadlines{}
	}
	return len(rules) < had
}

func (d *Deadlines) set(g id.Group, r packedRule, at Time) {
	if d.byGroup == nil {
		d.byGroup = map[id.Group]map[packedRule]Time{}
	}
	if d.byGroup[g] == nil {
		d.byGroup[g] = map[packedRule]Time{}
	}
	d.byGroup[g][r], d.next = at, d.next.Sooner(at)
}

// Encode returns the ops from which Follow learns one group's deadlines again.
func (d *Deadlines) Encode(g id.Group) (ops []byte) {
	for r, at := range d.byGroup[g] {
		ops = AppendOp(ops, &Op{Kind: AddRule, Group: g, Rule: r.unpack(), Expires: at})
	}
	return ops
}

// deadlinesAtOnce is about how many an update goes through. A tenant's are never divided, so the last one's may go beyond that.
const deadlinesAtOnce = 10_000

// fewDeadlines take no time to speak of.
const fewDeadlines = deadlinesAtOnce / 10

// Expiring returns the tenants whose due rules an update must end, and sets Next and Overdue by the others. was is Next from before the update.
//
// Any number of tenants may share one end, and the host answers nobody while its filter works. So only an update that does nothing
// else takes on those that were held, some at a time. Those with few due rules go first, so that no neighbour can get them shed, and then the most overdue.
// A deadline that is earlier than was has come with the update, and the lease was given in ignorance of it, so that tenant cannot wait.
func (x *Expiry) Expiring(u *Update, was Time, tenants iter.Seq[id.Tenant], of func(id.Tenant) *Deadlines) (now []id.Tenant) {
	room := 0
	if u.From == u.To && len(u.Edits)+len(u.Loads)+len(u.Drops) == 0 {
		room = deadlinesAtOnce
	}
	var few, many []Overdue
	x.Next, x.Overdue = 0, nil
	for t := range tenants {
		switch d := of(t); {
		case !d.next.Passed(u.Time):
			x.Next = x.Next.Sooner(d.next)
		case room > 0 && d.fewPassed(u.Time):
			few = append(few, Overdue{t, d.next})
		default:
			many = append(many, Overdue{t, d.next})
		}
	}
	inOrder := func(a, b Overdue) int { return cmp.Or(cmp.Compare(a.Since, b.Since), cmp.Compare(a.Tenant, b.Tenant)) }
	slices.SortFunc(few, inOrder)
	slices.SortFunc(many, inOrder)
	for _, o := range append(few, many...) {
		if room <= 0 && !u.Reset && !o.Since.Before(was) {
			x.Next, x.Overdue = x.Next.Sooner(o.Since), append(x.Overdue, o)
			continue
		}
		now = append(now, o.Tenant)
		for _, rules := range of(o.Tenant).byGroup {
			room -= len(rules)
		}
	}
	return now
}

func (d *Deadlines) fewPassed(now Time) bool {
	passed := 0
	for _, rules := range d.byGroup {
		for _, at := range rules {
			if at.Passed(now) {
				passed++
			}
		}
		if passed > fewDeadlines {
			return false
		}
	}
	return true
}

// Expire returns the change, if any, that removes the rules whose time is up. The caller must apply it.
// It takes the tenant's head as its version, so it denies at once, and no later change from the controllers is skipped.
func (x *Expiry) Expire(d *Deadlines, now Time, head id.Version) []byte {
	if !d.next.Passed(now) {
		return nil
	}
	var ops []Op
	d.next = 0
	for g, rules := range d.byGroup {
		for r, at := range rules {
			if at.Passed(now) {
				ops, x.Last = append(ops, Op{Kind: RemoveRule, Group: g, Rule: r.unpack()}), max(x.Last, at)
			} else {
				d.next = d.next.Sooner(at)
			}
		}
	}
	if ops == nil {
		return nil
	}
	slices.SortFunc(ops, func(a, b Op) int { return cmp.Or(cmp.Compare(a.Group, b.Group), a.Rule.Compare(b.Rule)) })
	return AppendChange(nil, head, ops...)
}

// Deadline returns that of one of the newest version's rules.
func (t *Table) Deadline(g id.Group, r Rule) Time { return t.deadlines.Of(g, r) }

// Expiry is of all the held tenants.
func (s *Set) Expiry() Expiry { return s.expiry }

// expire ends an update. was is the Expiry.Next from before it.
func (s *Set) expire(u *Update, was Time) {
	if !s.expiry.Next.Passed(u.Time) {
		return
	}
	now := s.expiry.Expiring(u, was, s.tables.Keys, func(t id.Tenant) *Deadlines { return &s.tables.Get(t).deadlines })
	for _, tenant := range now {
		t := s.tables.Get(tenant)
		s.edit(t, s.expiry.Expire(&t.deadlines, u.Time, s.HeadOf(tenant)), 0)
	}
}

func (s *Set) edit(t *Table, ops []byte, floor id.Version) {
	t.edit(&s.decoder, ops, floor)
	s.expiry.Next = s.expiry.Next.Sooner(t.deadlines.next)
}
