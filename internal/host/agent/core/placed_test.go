package core

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// assignee is an Env that keeps the last assignment.
type assignee struct {
	Env
	vm.Assignment
}

func (a *assignee) Assign(m *vm.Amendment)     { a.Amend(m) }
func (*assignee) Send(policy.Endpoint, []byte) {}
func (*assignee) Save(Saved)                   {}

func whole(specs ...vm.Spec) *vm.Amendment {
	return &vm.Amendment{Assignment: vm.Assignment{Specs: specs}, Whole: true}
}

// A VM was moved cold to the target of its own unconfirmed live move. That host started it while its table still
// had the live move, and so delivered its packets while the floor had the VM on another host.
func TestAVMStartsOnlyOnceItsTenantHasCaughtUpWithItsPlacement(t *testing.T) {
	const host, tenant = 1, 1
	f := &lasting{memo: wire.Marshal(memo{Epoch: 1, At: 10, Tenants: 1, Keys: wire.Keys{Link: wire.Key{1}}})}
	if err := f.set.Apply(&policy.Update{Epoch: 1, To: 10, Reset: true, Loads: []policy.Load{{Tenant: tenant, Table: policy.NewTable()}}}); err != nil {
		t.Fatal(err)
	}
	now, env := time.Unix(1e9, 0), new(assignee)
	c, err := New(now, Config{Host: host, Filter: f, Env: env, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	spec := vm.Spec{ID: 1, Tenant: tenant, Placed: 15}
	from := id.Version(10)
	for _, to := range []id.Version{spec.Placed - 1, spec.Placed} {
		u := wire.Update{
			Token: 1, From: c.head, To: 20, Omitted: true, Deferred: []id.Tenant{tenant},
			Profile: &wire.Profile{Tenants: []id.Tenant{tenant}}, VMsAt: spec.Placed,
		}
		stride := Catchup{Edit: policy.Edit{Tenant: tenant}, From: from, To: to}
		if err := c.pulled(now, new(Pull), &Pulled{Pulled: &wire.Pulled{Epoch: 1, Update: u}, Amendment: whole(spec), Catchups: []Catchup{stride}}); err != nil {
			t.Fatal(err)
		}
		if waits := env.Waits(spec); len(env.Specs) != 1 || waits != (to < spec.Placed) {
			t.Errorf("with its tenant at version %d, the VM waits: %v", to, waits)
		}
		from = to
	}
}
