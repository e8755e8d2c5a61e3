package agent

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/node/pause"
	"github.com/palisade-cloud/palisade/internal/node/reachable"
)

// watchAddresses runs beside the core, since the kernel may keep a list of addresses waiting while it makes VMs' devices.
func (d *daemon) watchAddresses() {
	if d.Addresses == nil {
		return
	}
	d.mu.Lock()
	atStart := d.core.Addresses()
	d.mu.Unlock()
	keeper := reachable.OpenOnHost(d.ReachableFile, d.Boot, d.EnrolledAt, atStart, d.Log)
	var stuck []policy.Addr
	for pause.For(d.alive.ctx, time.Second) == nil {
		addrs, err := d.Addresses()
		if err != nil {
			d.Log.Warn("cannot list the host's addresses", "err", err)
			continue
		}
		var view policy.AddressView
		var heard bool
		d.do(func(now time.Time) {
			d.core.SetAddresses(now, slices.Concat(addrs, stuck))
			view, heard = d.core.ReachableView()
		})
		if heard {
			stuck = keeper.Follow(view, addrs)
		}
	}
}
