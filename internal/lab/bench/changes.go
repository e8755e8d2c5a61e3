package bench

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// outcome is what became of one arrival. It holds no pointers.
type outcome struct {
	due, sent, answered record.Time
	// asked is when the request that settled it began, which for a create may follow others that found no address.
	asked record.Time
	// tries is how many of the log's tries are its own, and detour the time that those at faulty controllers took.
	tries         int32
	detour        time.Duration
	version       record.Version
	tenant        workload.TenantIx // None if no change could be drawn
	edits         int32             // how many of the log's edits are its own
	phase         int32
	state         record.Outcome
	kind          workload.Kind
	large, probed bool
	overloaded    bool
	arrived       workload.Arrival
	// repeat says that it stands in for a refused delete, and was no arrival of its own.
	repeat bool
}

// never is the time of a change that was not enforced: slower than any other.
const never = time.Duration(math.MaxInt64)

func (o *outcome) took() time.Duration {
	if o.state != record.Enforced {
		return never
	}
	return o.answered.Sub(o.due)
}

// changeLog holds outcomes, and their edits in the same order.
type changeLog struct {
	outcomes fleet.Shelf[outcome]
	edits    fleet.Shelf[record.Edit]
	tries    fleet.Shelf[try]
	// errors counts the changes that were not enforced, by cause.
	errors map[string]int
	// placements are those of the VMs created, and moves what the cluster made of some afterwards.
	placements []placement
	moves      []record.Change
	// swaps are those of address lists and of DNS names.
	swaps []record.Change

	// owed is how many more VMs' deletes than creates have been refused, less those that are being repeated.
	owed int

	// For showing progress.
	waiting, refused int
	recent           []time.Duration
}

func (l *changeLog) put(o outcome, edits []record.Edit, cause string) {
	o.edits = int32(len(edits))
	l.outcomes.Put(o)
	for _, e := range edits {
		l.edits.Put(e)
	}
	if o.state == record.Refused {
		l.refused++
	} else {
		l.recent = append(l.recent, o.took())
	}
	l.waiting--
	if cause != "" {
		if l.errors == nil {
			l.errors = map[string]int{}
		}
		l.errors[cause]++
	}
}

func appendChanges(to []record.Change, outcomes []outcome, edits []record.Edit) []record.Change {
	for _, o := range outcomes {
		c := record.Change{
			Tenant: tenantNumber(o.tenant), Outcome: o.state, Overloaded: o.overloaded, Version: o.version,
			Due: o.due, Sent: max(o.sent, o.asked), Answered: o.answered, Detour: o.detour, Edits: edits[:o.edits:o.edits],
		}
		edits = edits[o.edits:]
		if o.state == record.Enforced {
			c.Confirmed = o.answered
		}
		if o.tenant != workload.None {
			to = append(to, c)
		}
	}
	return to
}

// An answer is a change that is over, on its way to the world and the log.
type answer struct {
	change *workload.Change
	outcome
	made  []createdVM
	route []try
	cause string
}

// sendChanges starts each change when it is due, however many are still in flight.
// Their answers are waited for until answering ends, and flying is done once all are in the log.
//
// Only this goroutine and one that takes the answers need the lock. If every request took it,
// thousands would queue for it in a burst, and the next change would be late behind them.
func (r *run) sendChanges(ctx, answering context.Context, flying *sync.WaitGroup) {
	answers, callers := make(chan answer, 1<<14), newCrew()
	flying.Go(func() {
		for a := range answers {
			r.settle(a)
		}
	})
	send := func(a workload.Arrival, o outcome) {
		o.phase, o.tenant, o.arrived = int32(a.Phase), workload.None, a
		c, request := r.draw(a, &o)
		if c == nil {
			r.valve.answered(a.Of(), a.Phase, false)
			return
		}
		callers.start(func() {
			over := r.makeChange(ctx, answering, c, request, o)
			if r.valve.answered(a.Of(), a.Phase, over.state == record.Enforced); ctx.Err() == nil {
				answers <- over
			}
		})
	}
	// Refused deletes are made up for, one beside each later delete. Otherwise the pool would run dry, and creates wait for addresses.
	var lastDelete workload.Arrival
	defer flying.Go(func() {
		for r.owesDeletes() && sleep(answering, 10*time.Millisecond) {
			send(lastDelete, outcome{due: fleet.Now(), repeat: true})
		}
		callers.dismiss()
		close(answers)
	})
	var pace pacer
	for a := range r.spec.Arrivals() {
		due := r.start.Add(a.Due)
		if !pace.until(ctx, due) {
			return
		}
		if !r.valve.passes(a.Of(), a.Phase) {
			continue
		}
		send(a, outcome{due: due})
		if a.Of() == workload.Deletes {
			if lastDelete = a; r.owesDeletes() {
				send(a, outcome{due: due, repeat: true})
			}
		}
	}
}

func (r *run) owesDeletes() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.log.owed > 0
}

func (r *run) draw(a workload.Arrival, o *outcome) (*workload.Change, []client.Edit) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.log.waiting++
	if o.repeat {
		r.log.owed -= r.spec.Phases[a.Phase].VMBatch
		r.rig.RepeatedDeletes++
	}
	c := r.changes.Draw(a)
	if c == nil {
		o.state, o.sent = record.Refused, fleet.Now()
		r.log.put(*o, nil, "changes in flight had reserved all that it could touch")
		return nil, nil
	}
	o.tenant, o.kind, o.large = c.Tenant, c.Kind, c.Large
	// Aiming costs more than drawing, and is wasted on changes that no probe is left for.
	o.probed = c.Kind >= workload.VMCreate || rand.Float64()*2*r.spec.Phases[a.Phase].ChangesPerS < r.spec.ProbesPerS
	if o.probed {
		r.prober.Sent(c)
	}
	r.edited = c
	request := make([]client.Edit, len(c.Edits))
	for i, e := range c.Edits {
		request[i] = r.names.apiEdit(e)
	}
	return c, request
}

func (r *run) makeChange(ctx, answering context.Context, c *workload.Change, request []client.Edit, o outcome) answer {
	var reply *client.Change
	var made []createdVM
	var err error
	var route *route
	if slices.ContainsFunc(r.spec.Faults, func(f workload.Fault) bool { return f.Target.HasControllers() }) {
		answering, route = r.follow(answering)
	}
	o.sent = fleet.Now()
	if c.Kind == workload.VMCreate {
		reply, made, err = r.create(ctx, answering, c.Tenant, request, &o)
	} else {
		// A change is one request. Retrying a 429 would hide the refusal, and add to the stated load.
		reply, err = r.names.tenants[c.Tenant].Change(answering, request, client.NoRetryOverloaded())
		o.answered = fleet.Now()
	}
	var cause string
	if o.state, o.overloaded, cause = outcomeOf(reply, err); reply != nil {
		o.version = record.Version(reply.Version)
	}
	return answer{c, o, made, route.taken(), cause}
}

// outcomeOf gives a cause unless the change was enforced.
func outcomeOf(reply *client.Change, err error) (_ record.Outcome, overloaded bool, cause string) {
	switch refusal, _ := errors.AsType[*client.Error](err); {
	case err == nil:
		return record.Enforced, false, ""
	case reply != nil:
		return record.Committed, false, "committed, then " + string(client.CodeOf(err))
	case refusal != nil && !refusal.InDoubt:
		return record.Refused, refusal.Code == client.CodeOverloaded, string(refusal.Code)
	}
	return record.Unknown, false, "in doubt after " + string(client.CodeOf(err))
}

func (r *run) settle(a answer) {
	c, o, made := a.change, a.outcome, a.made
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, vm := range made {
		v := c.Edits[i].VM
		for len(r.names.vms) <= int(v) {
			r.names.vms = append(r.names.vms, "")
		}
		r.names.vms[v], r.world.VMs[v].Addr, r.world.VMs[v].Host = vm.id, uint32(vm.addr), vm.placed
		r.log.placements = append(r.log.placements, placement{c.Tenant, vm.placed, o.sent})
	}
	edits := make([]record.Edit, 0, 8)
	for _, e := range c.Edits {
		edits = appendEdit(edits, r.world, e)
	}
	for _, t := range a.route {
		r.log.tries.Put(t)
	}
	o.tries = int32(len(a.route))
	r.log.put(o, edits, a.cause)
	for i, vm := range made {
		if v := c.Edits[i].VM; vm.runs != vm.placed {
			r.world.VMs[v].Host = vm.runs
			r.log.moves = append(r.log.moves, record.Change{
				Tenant: tenantNumber(c.Tenant), Outcome: record.Unknown, Due: o.due, Sent: o.sent,
				Edits: []record.Edit{{Op: record.MoveVM, VM: vmNumber(v), Host: hostNumber(vm.runs)}},
			})
		}
	}
	switch o.state {
	case record.Enforced, record.Committed:
		r.changes.Commit(c)
	case record.Refused:
		r.changes.Abort(c)
		if c.Kind == workload.VMDelete && o.overloaded {
			r.log.owed += len(c.Edits)
		} else if c.Kind == workload.VMCreate {
			r.log.owed -= len(c.Edits)
		}
	default:
	}
	if o.probed {
		r.prober.Answered(c, o.state == record.Enforced)
	}
}
