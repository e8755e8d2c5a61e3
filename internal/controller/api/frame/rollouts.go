package frame

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// rollouts finds the tenants of a version, which the state knows only tenant by tenant. When a zone is written off, tens of
// thousands of waits ask at once. A version never gains a tenant, so one index serves every wait for a version that it covers.
type rollouts struct {
	newest  atomic.Pointer[rolloutIndex]
	indexes share.Batch[*rolloutIndex]
}

type rolloutIndex struct {
	upTo    id.Version
	tenants map[id.Version][]id.Tenant
}

func (r *rollouts) start(peek func(func(*store.View))) {
	r.newest.Store(new(rolloutIndex))
	r.indexes.Rest, r.indexes.MaxGap = 9, timing.Retry
	r.indexes.Work = func() *rolloutIndex {
		index := &rolloutIndex{tenants: map[id.Version][]id.Tenant{}}
		peek(func(st *store.View) {
			index.upTo = st.Ledger().Version()
			for v, t := range st.Unconfirmed() {
				index.tenants[v] = append(index.tenants[v], t)
			}
		})
		r.newest.Store(index)
		return index
	}
}

// RollingOut lists the tenants in which a version is not yet enforced, in a state that has been read.
func (s *Server) RollingOut(ctx context.Context, st *store.View, v id.Version) (_ []id.Tenant, err error) {
	index := s.rollouts.newest.Load()
	// What came before a restore is in force again with it.
	restored := max(v, st.Ledger().RestoredAt())
	if index.upTo < restored {
		if index, err = s.rollouts.indexes.Join().Wait(ctx); err != nil {
			return nil, NoQuorum()
		}
	}
	tenants := slices.Concat(index.tenants[v], index.tenants[restored])
	slices.Sort(tenants)
	return slices.DeleteFunc(slices.Compact(tenants), func(t id.Tenant) bool { return st.Enforced(t, v) }), nil
}
