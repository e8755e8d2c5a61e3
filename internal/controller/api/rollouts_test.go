package api_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// replayed shows whichever state it was last given, and counts the looks.
type replayed struct {
	api.Backend
	state atomic.Pointer[store.View]
	peeks atomic.Int32
}

func (b *replayed) Peek(f func(*store.View)) {
	b.peeks.Add(1)
	f(b.state.Load())
}

func TestOneIndexOfRolloutsServesEveryWaitThatItCovers(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	newest := func() (st *store.View) {
		c.Peek(func(s *store.View) { st = s })
		return st
	}
	type step struct {
		tenant  id.Tenant
		version id.Version
		state   *store.View
	}
	tenants := []*apitest.Tenant{c.NewTenant("a"), c.NewTenant("b")}
	for _, tenant := range tenants {
		must(tenant.CreateVM(ctx, client.VMSpec{Name: "vm"}))
	}
	c.Set(apitest.Faults{HostsSilent: true})
	var steps []step
	for _, tenant := range tenants {
		change := must(tenant.AddRule(ctx, "default", rule("ingress tcp/1 from default"), client.NoWait()))
		number, _ := id.ParseTenant(string(tenant.ID))
		steps = append(steps, step{number, id.Version(change.Version), newest()})
	}
	c.Set(apitest.Faults{})
	enforced := newest()

	synctest.Test(t, func(t *testing.T) {
		backend := &replayed{Backend: c.Backend}
		server := api.New(backend, api.Options{})
		ask := func(st *store.View, v id.Version, want ...id.Tenant) {
			if got, err := server.RollingOut(t.Context(), st, v); err != nil || !slices.Equal(got, want) {
				t.Errorf("version %d is rolling out in %v, want %v: %v", v, got, want, err)
			}
		}
		for _, s := range steps { // The second is newer than the index that the first has left.
			backend.state.Store(s.state)
			ask(s.state, s.version, s.tenant)
		}
		var all sync.WaitGroup
		for i := range 1000 {
			s := steps[i%2]
			all.Go(func() {
				ask(steps[1].state, s.version, s.tenant)
				ask(enforced, s.version) // The index still names its tenant.
			})
		}
		all.Wait()
		if n := backend.peeks.Load(); n != 2 {
			t.Errorf("%d indexes were made", n)
		}
	})
}
