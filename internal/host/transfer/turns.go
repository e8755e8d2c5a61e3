package transfer

import (
	"context"
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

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
