package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// createdVM is a VM that the cluster placed. It runs elsewhere if that host
// lost its lease before starting it.
type createdVM struct {
	id           client.VMID
	addr         record.Addr
	placed, runs workload.HostIx
}

type placement struct {
	tenant workload.TenantIx
	host   workload.HostIx
	at     record.Time
}

// create makes VMs once there are addresses for them, and finds where they are.
func (r *run) create(ctx, answering context.Context, t workload.TenantIx, request []client.Edit, o *outcome) (reply *client.Change, made []createdVM, err error) {
	// Only a create that has to wait can be moved, and its first host is known only meanwhile.
	var first []createdVM
	var look *time.Timer
	looked := make(chan struct{})
	slow := client.OnProgress(func(c *client.Change) {
		if results := c.Results; look == nil {
			look = time.AfterFunc(r.beforeAnyMove(), func() {
				defer close(looked)
				first = r.locate(ctx, t, results)
			})
		}
	})
	for {
		o.asked = fleet.Now()
		reply, err = r.names.tenants[t].Change(answering, request, slow, client.NoRetryOverloaded())
		if client.CodeOf(err) != client.CodeNoAddress || !sleep(answering, 50*time.Millisecond+rand.N(100*time.Millisecond)) {
			break
		}
	}
	o.answered = fleet.Now()
	if look != nil && !look.Stop() {
		<-looked
	}
	if reply != nil {
		made = r.locate(ctx, t, reply.Results)
		for i := range first {
			made[i].placed = first[i].placed
		}
	}
	return reply, made, err
}

// beforeAnyMove is how long a new VM is taken to stay where it was placed. With no fault, its host must first lose its lease.
func (r *run) beforeAnyMove() time.Duration {
	if len(r.spec.Faults) > 0 {
		return 0
	}
	return time.Second
}

// readVM reads as the operator, and outlasts any overload.
func (r *run) readVM(ctx context.Context, t workload.TenantIx, id client.VMID) (*client.VM, error) {
	return persist(ctx, func() (*client.VM, error) { return r.names.asOperator[t].VM(ctx, id) })
}

// locate reads new VMs. If it cannot, the record would be no use, and the run ends.
func (r *run) locate(ctx context.Context, t workload.TenantIx, results []client.EditResult) []createdVM {
	made := make([]createdVM, len(results))
	err := forEach(ctx, len(made), 16, func(ctx context.Context, i int) error {
		vm, err := r.readVM(ctx, t, results[i].VM)
		if err != nil {
			return fmt.Errorf("read %s, whose creation was acknowledged: %w", results[i].VM, err)
		}
		addr, badAddr := parseAddr(results[i].Address)
		host, badHost := lookUp(r.names.hostOf, vm.Host)
		made[i] = createdVM{vm.ID, addr, host, host}
		return errors.Join(badAddr, badHost)
	})
	if err != nil {
		r.fail(err)
	}
	return made
}
