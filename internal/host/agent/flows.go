package agent

import (
	"context"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// FlowServer answers the calls that are about a host's flows, and not for a VM's driver.
type FlowServer interface {
	Call(context.Context, vm.Call) (vm.Answer, error)
	// Serve returns when its context ends. agreed says how far the controllers' time of day is ahead of the filter's clock.
	Serve(ctx context.Context, agreed func() (ahead time.Duration, known bool))
}

func (d *daemon) serveFlows() {
	if d.Flows != nil {
		d.transfers.Go(func() { d.Flows.Serve(d.transfers.ctx, d.agreedTime) })
	}
}

func (d *daemon) agreedTime() (ahead time.Duration, known bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.core.AgreedTime()
}

func (d *daemon) answerCall(ctx context.Context, vms driver.Driver, call vm.Call) (vm.Answer, error) {
	switch {
	case call.Collect != nil:
		return d.collect(*call.Collect)
	case call.Flows == nil && call.Port == nil:
		return vms.Call(ctx, call)
	case d.Flows == nil:
		return vm.Answer{}, vm.ErrUnsupported
	}
	return d.Flows.Call(ctx, call)
}
