package bench

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/fault"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// Reader is a part that makes a share of the workload's reads, for a driver whose own machine could not make them all.
type Reader struct {
	*fleet.Common
	board   *fault.Board
	callers *crew

	ctx  context.Context
	stop context.CancelFunc

	// names has only what reads need, from Prepare on.
	names names
}

// NewReader returns one for fleet.Serve.
func NewReader() *Reader {
	r := &Reader{board: fault.NewBoard(), callers: newCrew()}
	r.ctx, r.stop = context.WithCancel(context.Background())
	r.Common = fleet.NewCommon(r.ctx, fleet.Description{Reader: true})
	return r
}

// Preparation is what a Reader must know of a loaded cluster. Its lists are by the world's indexes.
type Preparation struct {
	Clients ClientSpec
	Tenants []TenantAccess
	Groups  []client.GroupID
}

// Prepare comes before the first Read.
func (r *Reader) Prepare(p Preparation, _ *fleet.None) error {
	clients, err := newTenantClients(p.Clients.config(r.board))
	if err != nil {
		return err
	}
	r.names = names{access: p.Tenants, groups: p.Groups}
	r.names.prepareReads(clients)
	return nil
}

// Impose has the reader's connections obey the faults.
func (r *Reader) Impose(all fault.Conditions, _ *fleet.None) error {
	r.board.Post(all)
	return nil
}

// Read makes each read when it is due. All times are on the reader's clock.
func (r *Reader) Read(orders []ReadOrder, outcomes *[]ReadOutcome) error {
	*outcomes = make([]ReadOutcome, len(orders))
	nonsense := make([]error, len(orders))
	var flying sync.WaitGroup
	var pace pacer
	for i := 0; i < len(orders) && pace.until(r.ctx, orders[i].At); i++ {
		flying.Add(1)
		r.callers.start(func() {
			defer flying.Done()
			(*outcomes)[i], nonsense[i] = r.names.makeRead(r.ctx, &orders[i])
		})
	}
	flying.Wait()
	return errors.Join(errors.Join(nonsense...), r.ctx.Err())
}

// Close ends the reads that are under way.
func (r *Reader) Close() error {
	r.stop()
	return nil
}

const (
	// Readers are sent their orders in batches of ordersAtOnce, and orderLead before the first is due.
	ordersAtOnce = 8 * readsAtOnce
	orderLead    = 200 * time.Millisecond
)

// orderReads is sendReads for a run with readers. Each has some of the tenants' clients, so the controllers see as many connections as without them.
func (r *run) orderReads(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	clocks, drawer := make([]conversion, len(r.readers)), workload.NewReader(r.changes)
	for i, clock := range r.readerClocks {
		if err := clock.sample(ctx, r.readers[i]); err != nil {
			return err
		}
		clocks[i] = clock.since(r.start)
	}
	for {
		batch := r.drawReads(drawer, ordersAtOnce)
		if len(batch) == 0 || !r.until(ctx, batch[0].Due-orderLead) {
			return nil
		}
		shares := make([][]ReadOrder, len(r.readers))
		for _, order := range batch {
			i := clientIndex(order.Tenant) % len(shares)
			order.At = order.At.Add(-clocks[i][0].offset)
			shares[i] = append(shares[i], order)
		}
		for i, share := range shares {
			calls.Go(func() {
				outcomes, err := fleet.Call[[]ReadOutcome](ctx, r.readers[i], "Read", share)
				if err != nil {
					r.fail(err)
				}
				for _, o := range outcomes {
					o.reader = i
					r.readLog.Put(o)
				}
			})
		}
	}
}

// takeReads returns the outcomes on the driver's clock. It widens each request of a reader's by the doubt between their clocks.
func (r *run) takeReads(ctx context.Context) ([]ReadOutcome, error) {
	reads := r.readLog.TakeAll()
	for i, reader := range r.readers {
		if err := r.readerClocks[i].sample(ctx, reader); err != nil {
			return nil, err
		}
		clock := r.readerClocks[i].since(r.start.Add(-orderLead))
		doubt := clock.uncertainty()
		for n := range reads {
			if o := &reads[n]; o.reader == i {
				o.Sent, o.Answered = clock.local(o.Sent).Add(-doubt), clock.local(o.Answered).Add(doubt)
			}
		}
	}
	return reads, nil
}
