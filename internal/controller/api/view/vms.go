// Package view converts between the state's records and the API's forms, where several groups of routes need that.
package view

import (
	"slices"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// InVM is the input of the routes about one VM.
type InVM struct {
	VM client.VMID `path:"vm" doc:"An id or a name."`
}

type VMRead struct {
	frame.InTenant
	InVM
}

func FindVM(c *frame.Caller, st *store.View, ref client.VMID) (*model.VM, error) {
	if v := st.VM(c.Tenant, VMRef(ref)); v != nil {
		return v, nil
	}
	return nil, frame.Missing("VM", string(ref))
}

// VMPage returns what is valid until the caller's answer is written.
func VMPage(c *frame.Caller, st *store.View, p model.Page[*model.VM]) client.Page[client.VM] {
	return pageOfVMs(c, st, p, func(v *model.VM) *model.VM { return v })
}

// PackedVMPage is VMPage for VMs that are still packed. It unpacks each into the same memory.
func PackedVMPage(c *frame.Caller, st *store.View, p model.Page[model.PackedVM]) client.Page[client.VM] {
	v := new(model.VM)
	return pageOfVMs(c, st, p, func(packed model.PackedVM) *model.VM { return store.UnpackVM(packed, v) })
}

func pageOfVMs[S any](c *frame.Caller, st *store.View, p model.Page[S], open func(S) *model.VM) client.Page[client.VM] {
	groups := NewNames(st.GroupName)
	return frame.PageIn(c, st, c.LendVMs(len(p.Items)), p, func(item S) client.VM { return describeVM(c, st, open(item), groups.Of) })
}

func VM(c *frame.Caller, st *store.View, v *model.VM) client.VM {
	return describeVM(c, st, v, st.GroupName)
}

func describeVM(c *frame.Caller, st *store.View, v *model.VM, groupName func(id.Tenant, id.Group) string) client.VM {
	seen := c.See(st, v)
	out := client.VM{
		ID: client.VMID(v.ID.String()), Tenant: client.TenantID(v.Tenant.String()), Name: v.Name,
		State: client.VMState(seen.Status), Stopped: v.Stopped, Reason: seen.Reason, LastReport: client.VMState(seen.Logged), AtFlowLimit: seen.Signs.Has(vm.AtFlowLimit), Address: v.Addr.String(), Groups: make([]client.GroupID, len(v.Groups)),
		CPUs: v.Size.CPUs, MemoryMiB: v.Size.MemoryMiB, DiskMiB: v.DiskMiB, Image: client.ImageID(v.Image), Labels: v.Labels,
		Zone: st.ZoneOf(v), ZoneRequired: v.Zone != "", SpreadGroup: v.Spread.Group, SpreadOver: client.SpreadOver(v.Spread.Over()),
		Created: st.Calendar().Date(v.Created).Time(), ETag: vmETag(v.Version), Quarantines: PresentQuarantines(st, v.Tenant, v), Suspended: v.Suspended, Rescue: presentRescue(v.Rescue),
		Limits: PresentLimits(st.LimitsOf(v)), LimitsMark: v.LimitsMark, NotYetRun: !v.HasRun, DiskLost: v.DiskLost, ResizePending: v.Held != model.Size{} && v.Held != v.Size,
	}
	if seen.Sighting.Ago > 0 {
		out.HeardAgoMS = new(seen.Sighting.Ago.Milliseconds())
	}
	if v.Snapshot != 0 {
		out.FromSnapshot = client.SnapshotID(v.Snapshot.String())
	}
	if v.Floating != 0 {
		out.FloatingAddress, out.FloatingPending = v.Floating.String(), st.Moving(st.FindFloating(v.Floating))
	}
	out.GroupNames = slices.Grow(out.GroupNames, len(v.Groups))
	for i, g := range v.Groups {
		out.Groups[i] = client.GroupID(g.String())
		out.GroupNames = append(out.GroupNames, groupName(v.Tenant, g))
	}
	addSafeguards(&out, c, st, v)
	if c.IsOperator() {
		out.Host, out.HostName = client.HostID(v.Host.String()), frame.HostName(st, v.Host)
	}
	return out
}
