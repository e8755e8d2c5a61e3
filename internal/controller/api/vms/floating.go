package vms

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

func (s routes) floatingRoutes() {
	const all, one = frame.TenantPath + "/floating-addresses", frame.TenantPath + "/floating-addresses/{address}"
	frame.Route(s.Server, frame.Op("list-floating-addresses", "GET "+all, frame.Members, "List floating addresses"),
		func(ctx context.Context, in *struct {
			frame.InTenant
			frame.Paged
		}) (*frame.Reply[client.Page[client.FloatingAddress]], error) {
			return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.FloatingAddress], error) {
				return frame.Page(c, st, st.FloatingAddrs(c.Tenant, in.Last, in.Limit), func(f *model.Floating) client.FloatingAddress { return describeFloating(st, f) }), nil
			})
		})
	frame.Route(s.Server, frame.Op("get-floating-address", "GET "+one, frame.Members, "Read a floating address"), s.getFloating)
	frame.Route(s.Server, frame.Op("take-floating-address", "POST "+all, frame.Members, "Take a floating address from a pool"),
		func(ctx context.Context, in *struct {
			edits.Editing
			Body client.FloatingSpec
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{TakeAddress: &in.Body})
		})
	frame.Route(s.Server, frame.Op("attach-floating-address", "PUT "+one+"/vm/{vm}", frame.Members, "Attach a floating address to a VM, taking it from any other"),
		func(ctx context.Context, in *struct {
			edits.Editing
			view.InAddress
			view.InVM
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{AttachAddress: &client.AttachAddress{Address: in.Address, VM: in.VM}})
		})
	action := func(name, pattern, summary string, edit func(string) client.Edit) {
		frame.Route(s.Server, frame.Op(name, pattern, frame.Members, summary), func(ctx context.Context, in *struct {
			edits.Editing
			view.InAddress
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", edit(in.Address))
		})
	}
	action("detach-floating-address", "DELETE "+one+"/vm", "Detach a floating address, and keep it", func(a string) client.Edit { return client.Edit{DetachAddress: a} })
	action("release-floating-address", "DELETE "+one, "Give a floating address back", func(a string) client.Edit { return client.Edit{ReleaseAddress: a} })
}

func (s routes) getFloating(ctx context.Context, in *struct {
	frame.InTenant
	view.InAddress
}) (*frame.Reply[client.FloatingAddress], error) {
	a, err := view.ParseAddr(in.Address)
	if err != nil {
		return nil, err
	}
	return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.FloatingAddress, error) {
		f := st.FindFloating(a)
		if f == nil || f.Tenant != c.Tenant {
			return client.FloatingAddress{}, frame.Fail(client.CodeNotFound, "address", "the tenant has no floating address %s", a)
		}
		return describeFloating(st, f), nil
	})
}

func describeFloating(st *store.View, f *model.Floating) client.FloatingAddress {
	out := client.FloatingAddress{Address: f.Addr.String(), Pool: st.PoolOf(f).String(), Taken: st.Calendar().Date(f.Taken).Time(), Mark: view.Mark(f.Taken), Pending: st.Moving(f)}
	if v := st.Holder(f.Addr); v != nil {
		out.VM, out.VMName = client.VMID(v.ID.String()), v.Name
	}
	if f.Returns != 0 {
		out.ReturnsTo = client.VMID(f.Returns.String())
	}
	return out
}
