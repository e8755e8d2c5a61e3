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
	reader       int // that made it, if the run has any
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
	for batch := r.drawReads(drawer, readsAtOnce); len(batch) > 0; batch = r.drawReads(drawer, readsAtOnce) {
		for i := range batch {
			if !sleepExactly(ctx, batch[i].At) {
				return nil
			}
			callers.start(func() {
				outcome, nonsense := r.names.makeRead(ctx, &batch[i])
				if nonsense != nil {
					r.fail(nonsense)
				}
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
	api := &n.readers[read.Tenant]
	var nonsense error
	switch {
	case read.List && read.OfVMs:
		nonsense = readPage(ctx, api, "/vms", &o, n.sumOfVM)
	case read.List:
		nonsense = readPage(ctx, api, "/groups", &o, n.sumOfGroup)
	case read.OfVMs:
		o.Object = uint64(vmNumber(read.VM))
		nonsense = readObject(ctx, api, "/vms/"+string(read.VMID), &o, n.sumOfVM)
	default:
		o.Object = uint64(groupNumber(read.Group))
		nonsense = readObject(ctx, api, "/groups/"+string(n.groups[read.Group]), &o, n.sumOfGroup)
	}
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
	n.groupOf = make(map[client.GroupID]workload.GroupIx, len(n.groups))
	for g, groupID := range n.groups {
		n.groupOf[groupID] = workload.GroupIx(g)
	}
	for t, a := range n.access {
		own := clients[clientIndex(workload.TenantIx(t))].WithToken(a.Token)
		n.readers = append(n.readers, tenantReader{own.WithNoRetryOverloaded(), "/v1/tenants/" + string(a.ID)})
	}
}

// A tenantReader reads with a tenant's token, and does not retry a 429.
type tenantReader struct {
	client *client.Client
	path   string
}

func (t *tenantReader) get(ctx context.Context, path string, out any, o *ReadOutcome) (found bool) {
	err := t.client.Get(ctx, t.path+path, out)
	o.Answered, o.Failed = fleet.Now(), err != nil && (o.List || client.CodeOf(err) != client.CodeNotFound)
	return err == nil
}

// A summer gives an object's number and the sum of its facts, or an error if the bench never made such an object.
type summer[T any] func(*T) (number, sum uint64, _ error)

func readObject[T any](ctx context.Context, api *tenantReader, path string, o *ReadOutcome, sum summer[T]) (nonsense error) {
	var object T
	if api.get(ctx, path, &object, o) {
		_, o.Sum, nonsense = sum(&object)
	}
	return nonsense
}

func readPage[T any](ctx context.Context, api *tenantReader, path string, o *ReadOutcome, sum summer[T]) error {
	var page client.Page[T]
	if !api.get(ctx, path, &page, o) {
		return nil
	}
	o.Version = record.Version(page.Version)
	for i := range page.Items {
		number, part, nonsense := sum(&page.Items[i])
		if nonsense != nil {
			return nonsense
		}
		o.Sum += part
		if page.Next != "" {
			o.Object = number
		}
	}
	return nil
}

func (n *names) sumOfVM(vm *client.VM) (number, sum uint64, _ error) {
	facts, err := n.appendReadVM(make([]record.Edit, 0, 8), vm)
	if err != nil {
		return 0, 0, err
	}
	return uint64(facts[0].VM), record.SumOf(facts), nil
}

func (n *names) sumOfGroup(group *client.Group) (number, sum uint64, _ error) {
	if group.Name == defaultGroup {
		return 0, 0, nil
	}
	facts, err := n.appendReadRules(make([]record.Edit, 0, 48), group)
	return uint64(groupNumber(n.groupOf[group.ID])), record.SumOf(facts), err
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
