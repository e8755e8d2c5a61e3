package api_test

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func TestARestingAddressNamesTheVMThatGetsItBack(t *testing.T) {
	const address = "203.0.113.7"
	ctx := t.Context()
	c, acme := withVM(t)
	must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: address + "/32", Floating: true}))
	must(acme.TakeAddress(ctx, client.FloatingSpec{VM: "a"}))
	holder := must(acme.VM(ctx, "a")).ID
	c.Restore()
	join := &rollout.Join{Token: 1, Lease: time.Second}
	c.Peek(func(st *store.View) {
		key, _ := id.ParseVM(string(holder))
		join.Host = st.FindVM(key).Host
		join.After = st.Ledger().Host(join.Host).Latest
	})
	must(c.Submit(ctx, &apply.Command{Suspend: &apply.Suspend{Spared: model.HashToken(c.Access.Token)}}))
	must(c.Submit(ctx, &apply.Command{Resume: &apply.Resume{Hosts: []id.Host{join.Host}}}))
	must(c.Submit(ctx, &apply.Command{Rollout: &rollout.Command{Join: join}}))
	if got := must(c.Operator.Tenant("acme").FloatingAddress(ctx, address)); got.VM != "" || got.ReturnsTo != holder {
		t.Errorf("the address is %+v, and should return to %s", got, holder)
	}
}
