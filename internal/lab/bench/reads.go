package bench

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// A ReadOutcome is what became of one of the workload's reads. It holds no pointers.
type ReadOutcome struct {
	record.Glance
	// Took runs from when it was due.
	Took         time.Duration
	Phase        int32
	List, Failed bool
	// Refused says that it failed with a 429.
	Refused bool
	reader  int // that made it, if the run has any
}

// Reads is what became of the workload's reads. Their times run from when each was due, and leave out those that failed.
type Reads struct {
	Due      int   `json:"due"`
	Failed   int   `json:"failed"`
	ObjectMs Times `json:"object_ms"`
	PageMs   Times `json:"page_ms"`
}

// readsAtOnce are drawn ahead, under one hold of the lock. That is a few milliseconds of a busy phase.
const readsAtOnce = 32

// A ReadOrder is a read to make at a time.
type ReadOrder struct {
	workload.Read
	At   record.Time
	VMID client.VMID
}

// sendReads starts each of the workload's reads when it is due.
func (r *run) sendReads(ctx context.Context) error {
	if len(r.readers) > 0 {
		return r.orderReads(ctx)
	}
	drawer, callers := workload.NewReader(r.changes), newCrew()
	defer callers.dismiss()
	var pace pacer
	for batch := r.drawReads(drawer, readsAtOnce); len(batch) > 0; batch = r.drawReads(drawer, readsAtOnce) {
		for i := range batch {
			if !pace.until(ctx, batch[i].At) {
				return nil
			}
			if !r.valve.passes(workload.Reads, batch[i].Phase) {
				continue
			}
			callers.start(func() {
				outcome, nonsense := r.names.makeRead(ctx, &batch[i])
				if nonsense != nil {
					r.fail(nonsense)
				}
				r.valve.answered(workload.Reads, batch[i].Phase, !outcome.Failed)
				r.readLog.Put(outcome)
			})
		}
	}
	return nil
}

func (r *run) drawReads(drawer *workload.Reader, most int) []ReadOrder {
	batch := make([]ReadOrder, 0, most)
	r.mu.Lock()
	defer r.mu.Unlock()
	for range most {
		read, ok := drawer.Next()
		if !ok {
			break
		}
		order := ReadOrder{Read: read, At: r.start.Add(read.Due)}
		if read.VM != workload.None {
			order.VMID = r.names.vms[read.VM]
		}
		batch = append(batch, order)
	}
	return batch
}

// makeRead returns an error only for an answer that names what the bench never made.
func (n *names) makeRead(ctx context.Context, read *ReadOrder) (ReadOutcome, error) {
	o := ReadOutcome{Phase: int32(read.Phase), List: read.List}
	o.Glance = record.Glance{Tenant: tenantNumber(read.Tenant), OfVMs: read.OfVMs, Sent: fleet.Now()}
	path, sum := "/groups", n.groupSum
	if read.OfVMs {
		path, sum = "/vms", n.vmSum
	}
	switch {
	case read.List:
	case read.OfVMs:
		o.Object, path = uint64(vmNumber(read.VM)), path+"/"+string(read.VMID)
	default:
		o.Object, path = uint64(groupNumber(read.Group)), path+"/"+string(n.groups[read.Group])
	}
	nonsense := n.readers[read.Tenant].read(ctx, path, &o, sum)
	o.Took = o.Answered.Sub(read.At)
	return o, nonsense
}

// TenantAccess is what it takes to act as a tenant.
type TenantAccess struct {
	ID    client.TenantID
	Token string
}

// prepareReads follows from the tenants' access and the groups.
func (n *names) prepareReads(clients []*client.Client) {
	n.vmSum, n.groupSum = remembering(n.sumOfVM), remembering(n.sumOfGroup)
	n.groupOf = make(map[client.GroupID]workload.GroupIx, len(n.groups))
	for g, groupID := range n.groups {
		n.groupOf[groupID] = workload.GroupIx(g)
	}
	for t, a := range n.access {
		own := clients[clientIndex(workload.TenantIx(t))].WithToken(a.Token)
		n.readers = append(n.readers, tenantReader{own.WithNoRetryOverloaded(), "/v1/tenants/" + string(a.ID)})
	}
}

func glancesOf(reads []ReadOutcome) []record.Glance {
	var glances []record.Glance
	glances = slices.Grow(glances, len(reads))
	for i := range reads {
		if !reads[i].Failed {
			glances = append(glances, reads[i].Glance)
		}
	}
	return glances
}

// readsOf sums up the reads that keep accepts. It is nil if there are none.
func readsOf(reads []ReadOutcome, keep func(*ReadOutcome) bool) *Reads {
	var sum Reads
	times := map[bool][]time.Duration{}
	for i := range reads {
		o := &reads[i]
		if !keep(o) {
			continue
		}
		sum.Due++
		if o.Failed {
			sum.Failed++
		} else {
			times[o.List] = append(times[o.List], o.Took)
		}
	}
	if sum.Due == 0 {
		return nil
	}
	sum.ObjectMs, sum.PageMs = timesOf(times[false]), timesOf(times[true])
	return &sum
}

func (r *Report) setReads(reads []ReadOutcome) {
	r.Reads = readsOf(reads, func(*ReadOutcome) bool { return true })
	for i := range r.Phases {
		r.Phases[i].Reads = readsOf(reads, func(o *ReadOutcome) bool { return int(o.Phase) == i })
	}
}
