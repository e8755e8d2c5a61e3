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

// A readOutcome is what became of one of the workload's reads. It holds no pointers.
type readOutcome struct {
	record.Glance
	due          record.Time
	phase        int32
	list, failed bool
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

type drawnRead struct {
	workload.Read
	vm client.VMID
}

// sendReads starts each of the workload's reads when it is due.
func (r *run) sendReads(ctx context.Context) error {
	reader, callers := workload.NewReader(r.changes), newCrew()
	defer callers.dismiss()
	for batch := r.drawReads(reader); len(batch) > 0; batch = r.drawReads(reader) {
		for i := range batch {
			if !sleepExactly(ctx, r.start.Add(batch[i].Due)) {
				return nil
			}
			callers.start(func() { r.readLog.Put(r.makeRead(ctx, &batch[i])) })
		}
	}
	return nil
}

func (r *run) drawReads(reader *workload.Reader) []drawnRead {
	batch := make([]drawnRead, 0, readsAtOnce)
	r.mu.Lock()
	defer r.mu.Unlock()
	for range readsAtOnce {
		read, ok := reader.Next()
		if !ok {
			break
		}
		drawn := drawnRead{Read: read}
		if read.VM != workload.None {
			drawn.vm = r.names.vms[read.VM]
		}
		batch = append(batch, drawn)
	}
	return batch
}

func (r *run) makeRead(ctx context.Context, read *drawnRead) readOutcome {
	o := readOutcome{due: r.start.Add(read.Due), phase: int32(read.Phase), list: read.List}
	o.Glance = record.Glance{Tenant: tenantNumber(read.Tenant), OfVMs: read.OfVMs, Sent: fleet.Now()}
	api := &r.names.readers[read.Tenant]
	var nonsense error
	switch {
	case read.List && read.OfVMs:
		nonsense = readPage(ctx, api, "/vms", &o, r.names.sumOfVM)
	case read.List:
		nonsense = readPage(ctx, api, "/groups", &o, r.names.sumOfGroup)
	case read.OfVMs:
		o.Object = uint64(vmNumber(read.VM))
		nonsense = readObject(ctx, api, "/vms/"+string(read.vm), &o, r.names.sumOfVM)
	default:
		o.Object = uint64(groupNumber(read.Group))
		nonsense = readObject(ctx, api, "/groups/"+string(r.names.groups[read.Group]), &o, r.names.sumOfGroup)
	}
	if nonsense != nil {
		r.fail(nonsense)
	}
	return o
}

// A tenantReader reads with a tenant's token, and does not retry a 429.
type tenantReader struct {
	client *client.Client
	path   string
}

func (t *tenantReader) get(ctx context.Context, path string, out any, o *readOutcome) (found bool) {
	err := t.client.Get(ctx, t.path+path, out)
	o.Answered, o.failed = fleet.Now(), err != nil && (o.list || client.CodeOf(err) != client.CodeNotFound)
	return err == nil
}

// A summer gives an object's number and the sum of its facts, or an error if the bench never made such an object.
type summer[T any] func(*T) (number, sum uint64, _ error)

func readObject[T any](ctx context.Context, api *tenantReader, path string, o *readOutcome, sum summer[T]) (nonsense error) {
	var object T
	if api.get(ctx, path, &object, o) {
		_, o.Sum, nonsense = sum(&object)
	}
	return nonsense
}

func readPage[T any](ctx context.Context, api *tenantReader, path string, o *readOutcome, sum summer[T]) error {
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

func glancesOf(reads []readOutcome) []record.Glance {
	var glances []record.Glance
	glances = slices.Grow(glances, len(reads))
	for i := range reads {
		if !reads[i].failed {
			glances = append(glances, reads[i].Glance)
		}
	}
	return glances
}

// readsOf sums up the reads that keep accepts. It is nil if there are none.
func readsOf(reads []readOutcome, keep func(*readOutcome) bool) *Reads {
	var sum Reads
	times := map[bool][]time.Duration{}
	for i := range reads {
		o := &reads[i]
		if !keep(o) {
			continue
		}
		sum.Due++
		if o.failed {
			sum.Failed++
		} else {
			times[o.list] = append(times[o.list], o.Answered.Sub(o.due))
		}
	}
	if sum.Due == 0 {
		return nil
	}
	sum.ObjectMs, sum.PageMs = timesOf(times[false]), timesOf(times[true])
	return &sum
}

func (r *Report) setReads(reads []readOutcome) {
	r.Reads = readsOf(reads, func(*readOutcome) bool { return true })
	for i := range r.Phases {
		r.Phases[i].Reads = readsOf(reads, func(o *readOutcome) bool { return int(o.phase) == i })
	}
}
