package api

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// InVM is the input of the routes about one VM.
type InVM struct {
	VM client.VMID `path:"vm" doc:"An id or a name."`
}

// Forcing is the input of the routes that shut a guest down.
type Forcing struct {
	Force bool `query:"force" doc:"Cut the power without asking the guest, which loses what it has not yet written."`
}

type vmRead struct {
	InTenant
	InVM
}

func (s *Server) vmRoutes() {
	const vms, one = tenantPath + "/vms", tenantPath + "/vms/{vm}"
	route(s, op("list-vms", "GET "+vms, members, "List VMs"), s.listVMs)
	route(s, op("list-failed-vms", "GET /v1/failed-vms", operators, "List the crashed and the failed VMs of all tenants"), s.listFailedVMs)
	route(s, op("get-vm", "GET "+one, members, "Read a VM"), s.getVM)
	route(s, op("get-console-log", "GET "+one+"/console-log", members, "Read the end of a VM's console output"), s.consoleLog)
	route(s, op("get-drops", "GET "+one+"/drops", members, "Count a running VM's dropped packets, by reason"), s.drops)
	route(s, op("get-flows", "GET "+one+"/flows", members, "List a running VM's connections, with their rules, and its recent refusals"), s.flows)
	route(s, op("create-vm", "POST "+vms, members, "Create a VM, and wait until it runs"),
		func(ctx context.Context, in *struct {
			Editing
			Body client.VMSpec
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{CreateVM: &in.Body})
		})
	route(s, op("update-vm", "PATCH "+one, members, "Change a VM's name, labels, groups or size"),
		func(ctx context.Context, in *struct {
			Editing
			InVM
			Body client.VMPatch
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{UpdateVM: &client.UpdateVM{VM: in.VM, VMPatch: in.Body}})
		})
	action := func(name, pattern, summary string, edit func(client.VMID) client.Edit) {
		route(s, op(name, pattern, members, summary), func(ctx context.Context, in *struct {
			Editing
			InVM
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", edit(in.VM))
		})
	}
	action("start-vm", "POST "+one+"/start", "Start a VM", func(v client.VMID) client.Edit { return client.Edit{StartVM: v} })
	power := func(name, pattern, summary string, edit func(client.VMID) client.Edit) {
		route(s, op(name, pattern, members, summary), func(ctx context.Context, in *struct {
			Editing
			InVM
			Forcing
		}) (*reply[client.Change], error) {
			e := edit(in.VM)
			e.Force = in.Force
			return s.editOne(ctx, &in.Editing, "", e)
		})
	}
	power("stop-vm", "POST "+one+"/stop", "Stop a VM, keeping its address and disk", func(v client.VMID) client.Edit { return client.Edit{StopVM: v} })
	power("reboot-vm", "POST "+one+"/reboot", "Reboot a VM", func(v client.VMID) client.Edit { return client.Edit{RebootVM: v} })
	power("unrescue-vm", "POST "+one+"/unrescue", "End a VM's rescue", func(v client.VMID) client.Edit { return client.Edit{UnrescueVM: v} })
	action("delete-vm", "DELETE "+one, "Delete a VM", func(v client.VMID) client.Edit { return client.Edit{DeleteVM: v} })
}

func (s *Server) listVMs(ctx context.Context, in *struct {
	InTenant
	Paged
	Ordered
	Labels      []string `query:"label,explode" doc:"Only VMs with this label: key, or key=value, in any letter case. Repeat it, or put commas between them, to ask for up to 32."`
	State       string   `query:"state" enum:"starting,running,paused,moving,stopping,stopped,failed,crashed,unreachable,unknown"`
	Zone        string   `query:"zone" maxLength:"100"`
	SpreadGroup string   `query:"spread_group" maxLength:"100"`
}) (*reply[client.Page[client.VM]], error) {
	labels, err := parseLabelFilter(in.Labels)
	if err != nil {
		return nil, err
	}
	zone, spreadGroup := fold.Text(in.Zone), fold.Text(in.SpreadGroup)
	return viewVMs(ctx, s, func(st *state.State, c *caller) (client.Page[client.VM], error) {
		if len(labels) == 0 && in.State == "" && zone == "" && spreadGroup == "" {
			return c.vmPage(st, in.lists(st).VMs(c.tenant, in.last, in.Limit, nil)), c.continues(st, &in.Paged)
		}
		keep := func(v *state.VM) bool {
			if !labels.keeps(v) || zone != "" && zone != st.ZoneOf(v) || spreadGroup != "" && spreadGroup != v.Spread.Group {
				return false
			}
			if in.State == "" {
				return true
			}
			return string(c.see(st, v).Status) == in.State
		}
		if in.Order != "" {
			return c.vmPage(st, st.Natural().VMs(c.tenant, in.last, in.Limit, keep)), nil
		}
		// The filter looks at one full page of VMs at most, however few match, so a request costs the same in any tenant.
		scanned := st.VMs(c.tenant, in.last, client.MaxPage, nil)
		found := state.Page[*state.VM]{Next: scanned.Next}
		for i, v := range scanned.Items {
			if len(found.Items) == in.Limit {
				found.Next = st.VMs(c.tenant, in.last, i, nil).Next
				break
			}
			if keep(v) {
				found.Items = append(found.Items, v)
			}
		}
		return c.vmPage(st, found), c.continues(st, &in.Paged)
	})
}

func (s *Server) listFailedVMs(ctx context.Context, in *orderedList) (*reply[client.Page[client.FailedVM]], error) {
	return view(ctx, s, func(st *state.State, c *caller) (client.Page[client.FailedVM], error) {
		return page(c, st, in.lists(st).FailedVMs(in.last, in.Limit), func(v *state.VM) client.FailedVM {
			t, _ := st.Tenant(v.Tenant)
			return client.FailedVM{VM: c.describeVM(st, v), TenantName: t.Name}
		}), nil
	})
}

func (c *caller) findVM(st *state.State, ref client.VMID) (*state.VM, error) {
	if v := st.VM(c.tenant, vmRef(ref)); v != nil {
		return v, nil
	}
	return nil, missing("VM", string(ref))
}

func (s *Server) getVM(ctx context.Context, in *vmRead) (*tagged[client.VM], error) {
	out, err := viewVMs(ctx, s, func(st *state.State, c *caller) (client.VM, error) {
		v, err := c.findVM(st, in.VM)
		if err != nil {
			return client.VM{}, err
		}
		return c.describeVM(st, v), nil
	})
	return &tagged[client.VM]{ETag: out.Body.ETag, Body: out.Body}, err
}

func (s *Server) consoleLog(ctx context.Context, in *vmRead) (*reply[client.ConsoleLog], error) {
	found, err := view(ctx, s, func(st *state.State, c *caller) (*state.VM, error) { return c.findVM(st, in.VM) })
	if err != nil {
		return nil, err
	}
	answer, err := s.callHost(ctx, found.Body, vm.Call{Console: true})
	return &reply[client.ConsoleLog]{Body: client.ConsoleLog{Text: string(answer.Console)}}, err
}

func (c *caller) vmPage(st *state.State, p state.Page[*state.VM]) client.Page[client.VM] {
	return page(c, st, p, func(v *state.VM) client.VM { return c.describeVM(st, v) })
}

func (c *caller) describeVM(st *state.State, v *state.VM) client.VM {
	seen := c.see(st, v)
	out := client.VM{
		ID: client.VMID(v.ID.String()), Tenant: client.TenantID(v.Tenant.String()), Name: v.Name,
		State: client.VMState(seen.Status), Stopped: v.Stopped, Reason: seen.Reason, LastReport: client.VMState(seen.Logged), AtFlowLimit: seen.Signs.Has(vm.AtFlowLimit), Address: v.Addr.String(), Groups: make([]client.GroupID, len(v.Groups)),
		CPUs: v.Size.CPUs, MemoryMiB: v.Size.MemoryMiB, DiskMiB: v.DiskMiB, Image: client.ImageID(v.Image), Labels: v.Labels,
		Zone: st.ZoneOf(v), ZoneRequired: v.Zone != "", SpreadGroup: v.Spread.Group, SpreadOver: client.SpreadOver(v.Spread.Over()),
		Created: st.Calendar().Date(v.Created).Time(), ETag: vmETag(v.Version), Quarantines: presentQuarantines(st, v.Tenant, v), Suspended: v.Suspended, Rescue: presentRescue(v.Rescue),
		Limits: presentLimits(st.LimitsOf(v)), LimitsMark: v.LimitsMark, NotYetRun: !v.HasRun, DiskLost: v.DiskLost, ResizePending: v.Held != state.Size{} && v.Held != v.Size,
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
	for i, g := range v.Groups {
		out.Groups[i] = client.GroupID(g.String())
		out.GroupNames = append(out.GroupNames, st.Group(v.Tenant, state.GroupRef{ID: g}).Name)
	}
	if c.isOperator() {
		out.Host, out.HostName = client.HostID(v.Host.String()), hostName(st, v.Host)
	}
	return out
}
