package agent

import (
	"context"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Tally keeps the bytes that the host's VMs have passed, until the controllers have booked them.
type Tally interface {
	Collect(vm.Collect) (vm.Batch, error)
	// Keep returns when its context ends.
	Keep(context.Context)
}

func (d *daemon) keepTally() {
	if d.Tally != nil {
		d.transfers.Go(func() { d.Tally.Keep(d.transfers.ctx) })
	}
}

func (d *daemon) collect(c vm.Collect) (answer vm.Answer, err error) {
	if d.Tally != nil {
		answer.Batch, err = d.Tally.Collect(c)
	}
	return answer, err
}
