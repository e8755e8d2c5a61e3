package view

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

var DiskStates = map[vm.DiskState]client.DiskState{
	vm.DiskNew: client.DiskNew, vm.DiskClaimed: client.DiskNew, vm.DiskReady: client.DiskReady,
	vm.DiskStaged: client.DiskStaged, vm.DiskKept: client.DiskKept, vm.DiskDeleting: client.DiskDeleting,
}

func Disk(c *frame.Caller, st *store.View, d *model.Disk) client.Disk {
	out := client.Disk{
		ID: client.DiskID(d.ID.String()), State: DiskStates[d.State], Problem: d.Problem(), VM: client.VMID(d.VM.String()), VMName: d.VMName,
		Stray: d.Stray, Replaced: d.Replaced, KeptBecause: st.WhyKept(d), SizeMiB: d.SizeMiB, Generation: uint64(d.Generation), Created: st.Calendar().Date(d.Created).Time(),
	}
	if d.Tenant != 0 {
		out.Tenant = client.TenantID(d.Tenant.String())
	}
	// The id in a stray's folder may since have been issued to another tenant, so no name is put to it.
	if t, exists := st.Tenant(d.Tenant); exists && !d.Stray {
		out.TenantName = t.Name
	}
	if c.IsOperator() {
		out.Host, out.HostName = client.HostID(d.Host.String()), frame.HostName(st, d.Host)
	}
	return out
}

// DisksLeft are those that outlast their tenant's deletion.
func DisksLeft(ctx context.Context, s *frame.Server, of id.Tenant) (left []client.Disk) {
	s.Backend.Peek(func(st *store.View) {
		for _, d := range st.Outlasting(of) {
			left = append(left, Disk(frame.CallerOf(ctx), st, d))
		}
	})
	return left
}
