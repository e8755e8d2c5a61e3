package transfer

import (
	"context"
	"net/http"
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

// slots bound how many pieces of work run at a time.
type slots chan struct{}

func (s slots) take(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s slots) tryTake() error {
	select {
	case s <- struct{}{}:
		return nil
	default:
		return bulk.Refuse(http.StatusTooManyRequests, "the host is busy with other disks")
	}
}

func (s slots) release() { <-s }

type tenantWork struct {
	tenant id.Tenant
	kind   slots
}

// takeFor gives a tenant a slot, unless it has a quarter of them.
func (s *Service) takeFor(tenant id.Tenant, kind slots) (release func(), _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	work := tenantWork{tenant, kind}
	if s.busy[work] >= cap(kind)/4 {
		return nil, bulk.Refuse(http.StatusTooManyRequests, "the host is busy with another of this tenant's disks")
	}
	if err := kind.tryTake(); err != nil {
		return nil, err
	}
	s.busy[work]++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		kind.release()
		s.busy[work]--
		if s.busy[work] == 0 {
			delete(s.busy, work)
		}
	}, nil
}

// turns are slots of which a tenant holds, or waits for, one at a time. So one that asks for much delays another by a single piece of work.
type turns struct {
	all     slots
	tenants sync.Map // id.Tenant to slots
}

func (t *turns) take(ctx context.Context, tenant id.Tenant) (release func(), _ error) {
	found, _ := t.tenants.LoadOrStore(tenant, make(slots, 1))
	own := found.(slots)
	if err := own.take(ctx); err != nil {
		return nil, err
	}
	if err := t.all.take(ctx); err != nil {
		own.release()
		return nil, err
	}
	return func() {
		t.all.release()
		own.release()
	}, nil
}
