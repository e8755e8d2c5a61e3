package vms

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Forcing is the input of the routes that shut a guest down.
type Forcing struct {
	Force bool `query:"force" doc:"Cut the power without asking the guest, which loses what it has not yet written."`
}

func (s routes) vmRoutes() {
	const vms, one = frame.TenantPath + "/vms", frame.TenantPath + "/vms/{vm}"
	frame.Route(s.Server, frame.Op("list-vms", "GET "+vms, frame.Members, "List VMs"), s.listVMs)
	frame.Route(s.Server, frame.Op("list-failed-vms", "GET /v1/failed-vms", frame.Operators, "List the crashed and the failed VMs of all tenants"), s.listFailedVMs)
	frame.Route(s.Server, frame.Op("get-vm", "GET "+one, frame.Members, "Read a VM"), s.getVM)
	frame.Route(s.Server, frame.Op("get-console-log", "GET "+one+"/console-log", frame.Members, "Read the end of a VM's console output"), s.consoleLog)
	frame.Route(s.Server, frame.Op("create-vm", "POST "+vms, frame.Members, "Create a VM, and wait until it runs"),
		func(ctx context.Context, in *struct {
			edits.Editing
			Body client.VMSpec
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{CreateVM: &in.Body})
		})
	frame.Route(s.Server, frame.Op("update-vm", "PATCH "+one, frame.Members, "Change a VM's name, labels, groups or size"),
		func(ctx context.Context, in *struct {
			edits.Editing
			view.InVM
			Body client.VMPatch
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{UpdateVM: &client.UpdateVM{VM: in.VM, VMPatch: in.Body}})
		})
	action := func(name, pattern, summary string, edit func(client.VMID) client.Edit) {
		frame.Route(s.Server, frame.Op(name, pattern, frame.Members, summary), func(ctx context.Context, in *struct {
			edits.Editing
			view.InVM
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", edit(in.VM))
		})
	}
	action("start-vm", "POST "+one+"/start", "Start a VM", func(v client.VMID) client.Edit { return client.Edit{StartVM: v} })
	power := func(name, pattern, summary string, edit func(client.VMID) client.Edit) {
		frame.Route(s.Server, frame.Op(name, pattern, frame.Members, summary), func(ctx context.Context, in *struct {
			edits.Editing
			view.InVM
			Forcing
		}) (*frame.Reply[client.Change], error) {
			e := edit(in.VM)
			e.Force = in.Force
			return edits.One(ctx, s.Server, &in.Editing, "", e)
		})
	}
	power("stop-vm", "POST "+one+"/stop", "Stop a VM, keeping its address and disk", func(v client.VMID) client.Edit { return client.Edit{StopVM: v} })
	power("reboot-vm", "POST "+one+"/reboot", "Reboot a VM", func(v client.VMID) client.Edit { return client.Edit{RebootVM: v} })
	power("unrescue-vm", "POST "+one+"/unrescue", "End a VM's rescue", func(v client.VMID) client.Edit { return client.Edit{UnrescueVM: v} })
	action("delete-vm", "DELETE "+one, "Delete a VM", func(v client.VMID) client.Edit { return client.Edit{DeleteVM: v} })
}

func (s routes) listVMs(ctx context.Context, in *struct {
	frame.InTenant
	frame.Paged
	frame.Ordered
	Labels      []string `query:"label,explode" doc:"Only VMs with this label: key, or key=value, in any letter case. Repeat it, or put commas between them, to ask for up to 32."`
	State       string   `query:"state" enum:"starting,running,paused,moving,stopping,stopped,failed,crashed,unreachable,unknown"`
	Zone        string   `query:"zone" maxLength:"100"`
	SpreadGroup string   `query:"spread_group" maxLength:"100"`
}) (*frame.Reply[client.Page[client.VM]], error) {
	labels, err := parseLabelFilter(in.Labels)
	if err != nil {
		return nil, err
	}
	zone, spreadGroup := fold.Text(in.Zone), fold.Text(in.SpreadGroup)
	return frame.ShowVMs(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.VM], error) {
		if all := len(labels) == 0 && in.State == "" && zone == "" && spreadGroup == ""; all && in.Order == "" {
			return view.PackedVMPage(c, st, st.PackedVMs(c.Tenant, in.Last, in.Limit)), c.Continues(st, &in.Paged)
		} else if all {
			return view.VMPage(c, st, st.Natural().VMs(c.Tenant, in.Last, in.Limit, nil)), c.Continues(st, &in.Paged)
		}
		keep := func(v *model.VM) bool {
			if !labels.keeps(v) || zone != "" && zone != st.ZoneOf(v) || spreadGroup != "" && spreadGroup != v.Spread.Group {
				return false
			}
			if in.State == "" {
				return true
			}
			return string(c.See(st, v).Status) == in.State
		}
		if in.Order != "" {
			return view.VMPage(c, st, st.Natural().VMs(c.Tenant, in.Last, in.Limit, keep)), nil
		}
		// The filter looks at one full page of VMs at most, however few match, so a request costs the same in any tenant.
		scanned := st.VMs(c.Tenant, in.Last, client.MaxPage, nil)
		found := model.Page[*model.VM]{Next: scanned.Next}
		for i, v := range scanned.Items {
			if len(found.Items) == in.Limit {
				found.Next = st.VMs(c.Tenant, in.Last, i, nil).Next
				break
			}
			if keep(v) {
				found.Items = append(found.Items, v)
			}
		}
		return view.VMPage(c, st, found), c.Continues(st, &in.Paged)
	})
}

func (s routes) listFailedVMs(ctx context.Context, in *frame.OrderedList) (*frame.Reply[client.Page[client.FailedVM]], error) {
	return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.FailedVM], error) {
		return frame.Page(c, st, in.Lists(st).FailedVMs(in.Last, in.Limit), func(v *model.VM) client.FailedVM {
			t, _ := st.Tenant(v.Tenant)
			return client.FailedVM{VM: view.VM(c, st, v), TenantName: t.Name}
		}), nil
	})
}

func (s routes) getVM(ctx context.Context, in *view.VMRead) (*view.Tagged[client.VM], error) {
	out, err := frame.ShowVMs(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.VM, error) {
		v, err := view.FindVM(c, st, in.VM)
		if err != nil {
			return client.VM{}, err
		}
		return view.VM(c, st, v), nil
	})
	return &view.Tagged[client.VM]{ETag: out.Body.ETag, Body: out.Body}, err
}

func (s routes) consoleLog(ctx context.Context, in *view.VMRead) (*frame.Reply[client.ConsoleLog], error) {
	found, err := frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (*model.VM, error) { return view.FindVM(c, st, in.VM) })
	if err != nil {
		return nil, err
	}
	answer, err := s.CallHost(ctx, found.Body, vm.Call{Console: true})
	return &frame.Reply[client.ConsoleLog]{Body: client.ConsoleLog{Text: string(answer.Console)}}, err
}
