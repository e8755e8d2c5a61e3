package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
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
	version             record.Version
	tenant              workload.TenantIx // None if no change could be drawn
	edits               int32             // how many of the log's edits are its own
	phase               int32
	state               record.Outcome
	kind                workload.Kind
	large               bool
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
	// errors counts the changes that were not enforced, by cause.
	errors map[string]int

	// For showing progress.
	waiting int
	recent  []time.Duration
}

func (l *changeLog) put(o outcome, edits []record.Edit, cause string) {
	o.edits = int32(len(edits))
	l.outcomes.Put(o)
	for _, e := range edits {
		l.edits.Put(e)
	}
	l.recent = append(l.recent, o.took())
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
			Tenant: tenantNumber(o.tenant), Outcome: o.state, Version: o.version,
			Due: o.due, Sent: o.sent, Answered: o.answered, Edits: edits[:o.edits:o.edits],
		}
		if edits = edits[o.edits:]; o.state == record.Enforced {
			c.Confirmed = o.answered
		}
		if o.tenant != workload.None {
			to = append(to, c)
		}
	}
	return to
}

// sendChanges starts each change when it is due, however many are still in flight.
// Their answers are waited for until answering ends.
func (r *run) sendChanges(ctx, answering context.Context, flying *sync.WaitGroup) {
	for a := range r.spec.Arrivals() {
		if !r.until(ctx, a.Due) {
			return
		}
		o := outcome{due: r.start.Add(a.Due), phase: int32(a.Phase), tenant: workload.None}
		if c, request := r.draw(a, &o); c != nil {
			flying.Go(func() { r.makeChange(ctx, answering, c, request, o) })
		}
	}
}

func (r *run) draw(a workload.Arrival, o *outcome) (*workload.Change, []client.Edit) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.log.waiting++
	c := r.changes.Draw(a)
	if c == nil {
		o.state, o.sent = record.Refused, fleet.Now()
		r.log.put(*o, nil, "changes in flight had reserved all that it could touch")
		return nil, nil
	}
	o.tenant, o.kind, o.large = c.Tenant, c.Kind, c.Large
	r.prober.Sent(c)
	r.edited = c
	request := make([]client.Edit, len(c.Edits))
	for i, e := range c.Edits {
		request[i] = r.names.apiEdit(e)
	}
	return c, request
}

func (r *run) makeChange(ctx, answering context.Context, c *workload.Change, request []client.Edit, o outcome) {
	api := r.names.tenants[c.Tenant]
	o.sent = fleet.Now()
	reply, err := api.Change(answering, request)
	for client.CodeOf(err) == client.CodeNoAddress && sleep(answering, 50*time.Millisecond+rand.N(100*time.Millisecond)) {
		reply, err = api.Change(answering, request)
	}
	o.answered = fleet.Now()

	var cause string
	switch refusal, _ := errors.AsType[*client.Error](err); {
	case err == nil:
		o.state = record.Enforced
	case reply != nil:
		o.state, cause = record.Committed, "committed, then "+string(client.CodeOf(err))
	case refusal != nil && !refusal.InDoubt:
		o.state, cause = record.Refused, string(refusal.Code)
	default:
		o.state, cause = record.Unknown, "in doubt after "+string(client.CodeOf(err))
	}
	var made []placedVM
	if reply != nil {
		if o.version = record.Version(reply.Version); c.Kind == workload.VMCreate {
			if made, err = r.locate(ctx, c.Tenant, reply.Results); err != nil {
				r.fail(err)
				return
			}
		}
	}
	r.settle(c, o, made, cause)
}

type placedVM struct {
	id   client.VMID
	addr record.Addr
	host workload.HostIx
}

// locate finds where the cluster has placed new VMs.
func (r *run) locate(ctx context.Context, t workload.TenantIx, results []client.EditResult) ([]placedVM, error) {
	made := make([]placedVM, len(results))
	return made, forEach(ctx, len(made), 16, func(ctx context.Context, i int) error {
		vm, err := r.names.asOperator[t].VM(ctx, results[i].VM)
		if err != nil {
			return fmt.Errorf("read %s, whose creation was acknowledged: %w", results[i].VM, err)
		}
		addr, badAddr := parseAddr(results[i].Address)
		host, badHost := lookUp(r.names.hostOf, vm.Host)
		made[i] = placedVM{vm.ID, addr, host}
		return errors.Join(badAddr, badHost)
	})
}

func (r *run) settle(c *workload.Change, o outcome, made []placedVM, cause string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, vm := range made {
		v := c.Edits[i].VM
		for len(r.names.vms) <= int(v) {
			r.names.vms = append(r.names.vms, "")
		}
		r.names.vms[v], r.world.VMs[v].Addr, r.world.VMs[v].Host = vm.id, uint32(vm.addr), vm.host
	}
	switch o.state {
	case record.Enforced, record.Committed:
		r.changes.Commit(c)
	case record.Refused:
		r.changes.Abort(c)
	default:
	}
	r.prober.Answered(c, o.state == record.Enforced)
	edits := make([]record.Edit, 0, 8)
	for _, e := range c.Edits {
		edits = appendEdit(edits, r.world, e)
	}
	r.log.put(o, edits, cause)
}
