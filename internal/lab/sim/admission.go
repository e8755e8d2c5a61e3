package sim

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/lab/check"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// modestRate is more edits a second than any tenant of a run asks for, unless a script floods.
const modestRate = 256

// demand is the edits that a tenant has asked for, of which modestRate are forgiven each second.
type demand struct {
	paidAt record.Time
	floods bool // it has at some time been a second in debt
}

// admission joins the real scheduler to one run of a controller, as the API does.
type admission struct {
	*scheduler.Scheduler
	c        *controller
	inFlight []*attempt
	stepAt   time.Time // when Step is next due, or zero
}

// attempt is a client's one try at a change, through one controller.
type attempt struct {
	command *apply.Command
	encoded []byte
	by      *admission
	ticket  *scheduler.Ticket // nil if it was refused at once
}

// queued reports whether a controller that still runs has the attempt in its queue. Its client then waits.
func (a *attempt) queued() bool {
	return a != nil && a.ticket != nil && a.ticket.Outcome == scheduler.Waiting && a.by.c.raft != nil && a.by.c.admission == a.by && a.by.c.pauses == 0
}

func newAdmission(c *controller, salt uint64) *admission {
	return &admission{Scheduler: scheduler.New(scheduler.Config{Salt: salt, Outpaced: func() bool { return false }}), c: c}
}

func (a *admission) submit(command *apply.Command, encoded []byte) *attempt {
	now, impact := a.c.clock(), command.Impact(a.c.replica.State())
	w := a.c.w
	d := w.demands[command.Change.Tenant]
	d.paidAt = max(d.paidAt, w.now).Add(time.Duration(impact.Ops) * time.Second / modestRate)
	w.demands[command.Change.Tenant] = demand{d.paidAt, d.floods || d.paidAt.Sub(w.now) > time.Second}
	ticket, outcome := a.Submit(now, scheduler.Request{
		Tenant: command.Change.Tenant, Impact: impact, Class: scheduler.ClassOf(impact), Deadline: now.Add(3 * timing.Turn), Bytes: len(encoded),
	})
	try := &attempt{command, encoded, a, ticket}
	if ticket != nil {
		ticket.Waiter = try
	}
	a.judge(command.Change.Tenant, outcome)
	a.step()
	return try
}

// judge holds the scheduler to Good neighbours: no fault, and no other tenant, may cost a modest one a refusal.
func (a *admission) judge(tenant id.Tenant, outcome scheduler.Outcome) {
	if w := a.c.w; outcome == scheduler.Overloaded && !w.demands[tenant].floods {
		w.fail(check.GoodNeighbours, "%s refused tenant %d for overload", a.c.name, tenant)
	}
}

// hear takes what a step of the replica has found.
func (a *admission) hear(leader scheduler.Peer, backlog *scheduler.Backlog) {
	a.SetLeader(leader)
	a.Tick(a.c.clock())
	if backlog != nil {
		a.Hear(a.c.clock(), backlog)
	}
	a.step()
}

// applied runs inside consensus, so it leaves the next proposals to an event of their own.
func (a *admission) applied(results []replica.Applied) {
	now := a.c.clock()
	for i := range results {
		r := &results[i]
		own := false
		a.inFlight = slices.DeleteFunc(a.inFlight, func(try *attempt) bool {
			if try.command.Request != r.Request {
				return false
			}
			a.Finish(now, try.ticket, true, r.Version)
			own = true
			return true
		})
		if r.Cost.Edits > 0 {
			a.Applied([]scheduler.Change{{Cost: r.Cost, Version: r.Version, At: now, Bytes: r.Bytes, Elsewhere: !own}})
		}
	}
	if a.Waiting() > 0 {
		a.c.later(0, a.step)
	}
}

func (a *admission) step() {
	c := a.c
	out := a.Step(c.clock())
	for _, e := range out.Send {
		peer := c.w.controllers[e.To-1]
		c.send(peer, func() {
			peer.admission.Receive(peer.clock(), scheduler.Peer(c.id), e.Payload)
			peer.admission.step()
		})
	}
	for _, t := range out.Decided {
		a.judge(t.Tenant, t.Outcome)
		if t.Outcome == scheduler.Started {
			a.propose(t.Waiter.(*attempt))
		}
	}
	if again := out.Again; !again.IsZero() && (a.stepAt.IsZero() || again.Before(a.stepAt)) {
		a.stepAt = again
		c.later(c.until(again), func() {
			if a.stepAt.Equal(again) {
				a.stepAt = time.Time{}
				a.step()
			}
		})
	}
}

// propose gives the attempt as long as the API would.
func (a *admission) propose(try *attempt) {
	a.inFlight = append(a.inFlight, try)
	a.c.later(0, func() { a.c.propose(try.encoded) })
	a.c.later(2*timing.Turn, func() {
		if i := slices.Index(a.inFlight, try); i >= 0 {
			a.inFlight = slices.Delete(a.inFlight, i, i+1)
			a.Finish(a.c.clock(), try.ticket, false, 0)
			a.step()
		}
	})
}

// schedulersIdle reports that every place and all credit has been returned.
func (w *world) schedulersIdle() bool {
	return !slices.ContainsFunc(w.controllers, func(c *controller) bool { return !c.admission.Idle() })
}
