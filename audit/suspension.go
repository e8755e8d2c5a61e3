package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// suspend gives a tenant a VM on each of its hosts, and then suspends and resumes it until load ends.
// A suspension stops the VMs, so each is entered anew once it runs again.
func (a *audit) suspend(ctx, load context.Context, t *tenant, rng *rand.Rand) {
	asOperator := func(edit client.Edit) *change { return a.write(ctx, t, []client.Edit{edit}, func(*change) {}) }
	var guests []guest
	for i, host := range t.hosts {
		spec := &client.VMSpec{Name: fmt.Sprintf("vm%d-%d", t.index, i), Host: client.HostID(host.name), Groups: firstGroups(rng)}
		guests = append(guests, guest{Tenant: t.index, VM: spec.Name, Host: host.name, Address: asOperator(client.Edit{CreateVM: spec}).address(0)})
	}
	for load.Err() == nil {
		stay, leave := context.WithCancel(ctx)
		var inside sync.WaitGroup
		for i, g := range guests {
			inside.Go(func() {
				if a.awaitState(stay, a.operator.Tenant(t.id), g.VM, client.VMRunning) {
					a.inhabit(stay, t.name, &vm{host: t.hosts[i]}, g, nil)
				}
			})
		}
		suspended := sleep(load, long/2+time.Duration(rng.Int64N(int64(long))))
		if suspended {
			asOperator(client.Edit{SuspendTenant: &client.SuspendTenant{Reason: "unpaid"}})
			sleep(load, time.Duration(rng.Int64N(int64(long/2))))
		}
		leave()
		inside.Wait()
		if suspended {
			asOperator(client.Edit{ResumeTenant: true})
		}
	}
}

// awaitState reports whether a VM reached a state before ctx ended.
func (a *audit) awaitState(ctx context.Context, api *client.TenantClient, name string, state client.VMState) bool {
	for sleep(ctx, slack) {
		if got, err := api.VM(ctx, client.VMID(name)); err == nil && got.State == state {
			return true
		}
	}
	return false
}

// tryRunning checks that every VM runs in the end, whatever stopped it or its host.
func (a *audit) tryRunning(ctx context.Context) error {
	for _, t := range a.tenants {
		vms, err := client.All(a.operator.Tenant(t.id).VMs(ctx, client.VMFilter{}))
		if err != nil {
			return err
		}
		for _, vm := range vms {
			a.answer(recovers, "the last state of "+vm.Name, string(client.VMRunning), string(vm.State))
		}
	}
	return nil
}
