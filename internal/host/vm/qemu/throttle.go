package qemu

import (
	"context"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// The throttle is on the guest's devices, and not among the disk's nodes. So it stays when a snapshot gives a device another node,
// slows neither a snapshot nor a move, and can be given to a QEMU that an earlier release started.

// throttleGroup has all of a guest's disks share one limit.
const throttleGroup = "guest"

// followLimits leaves each guest's limits for its next check.
func (d *Driver) followLimits(specs []vm.Spec) {
	for i := range specs {
		if g := d.find(specs[i].ID); g != nil {
			g.setLimits(specs[i].Limits)
		}
	}
}

// setLimits replaces the pointer only if they have changed.
func (g *guest) setLimits(limits vm.Limits) {
	if was := g.limits.Load(); was == nil || *was != limits {
		g.limits.Store(&limits)
	}
}

// keepThrottled tells QEMU of limits that it does not have yet.
func (g *guest) keepThrottled(ctx context.Context) {
	if want := g.limits.Load(); want == nil || *want == g.throttledTo {
		return
	}
	if err := g.converse(ctx, monitorTimeout, g.throttle); err != nil && ctx.Err() == nil {
		g.log.Error("cannot limit a guest's disk", "err", err)
	}
}

// throttle gives all of the guest's devices its limits, if this agent has been told them.
func (g *guest) throttle(q *qmp) error {
	want := g.limits.Load()
	if want == nil {
		return nil
	}
	for _, device := range q.blockDevices() {
		q.do("block_set_io_throttle", object{
			"id": device.Path, "group": throttleGroup,
			"iops": want.DiskIOPS, "iops_rd": 0, "iops_wr": 0,
			"bps": uint64(want.DiskMiB) << 20, "bps_rd": 0, "bps_wr": 0,
		})
	}
	if q.failed == nil {
		g.throttledTo = *want
	}
	return q.failed
}

type blockDevice struct {
	Path     string `json:"qdev"`
	Status   string `json:"io-status"`
	Inserted node
}

func (q *qmp) blockDevices() (devices []blockDevice) {
	q.failed = q.run("query-block", object{}, &devices)
	return devices
}
