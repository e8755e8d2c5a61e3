package api

import (
	"context"
	"net/netip"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// InAddress is the input of the routes about one address.
type InAddress struct {
	Address string `path:"address" example:"203.0.113.7"`
}

func (s *Server) floatingRoutes() {
	const all, one = tenantPath + "/floating-addresses", tenantPath + "/floating-addresses/{address}"
	route(s, op("list-floating-addresses", "GET "+all, members, "List floating addresses"),
		func(ctx context.Context, in *struct {
			InTenant
			Paged
		}) (*reply[client.Page[client.FloatingAddress]], error) {
			return view(ctx, s, func(st *state.State, c *caller) (client.Page[client.FloatingAddress], error) {
				return page(c, st, st.FloatingAddrs(c.tenant, in.last, in.Limit), func(f *state.Floating) client.FloatingAddress { return describeFloating(st, f) }), nil
			})
		})
	route(s, op("get-floating-address", "GET "+one, members, "Read a floating address"), s.getFloating)
	route(s, op("take-floating-address", "POST "+all, members, "Take a floating address from a pool"),
		func(ctx context.Context, in *struct {
			Editing
			Body client.FloatingSpec
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{TakeAddress: &in.Body})
		})
	route(s, op("attach-floating-address", "PUT "+one+"/vm/{vm}", members, "Attach a floating address to a VM, taking it from any other"),
		func(ctx context.Context, in *struct {
			Editing
			InAddress
			InVM
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{AttachAddress: &client.AttachAddress{Address: in.Address, VM: in.VM}})
		})
	action := func(name, pattern, summary string, edit func(string) client.Edit) {
		route(s, op(name, pattern, members, summary), func(ctx context.Context, in *struct {
			Editing
			InAddress
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", edit(in.Address))
		})
	}
	action("detach-floating-address", "DELETE "+one+"/vm", "Detach a floating address, and keep it", func(a string) client.Edit { return client.Edit{DetachAddress: a} })
	action("release-floating-address", "DELETE "+one, "Give a floating address back", func(a string) client.Edit { return client.Edit{ReleaseAddress: a} })
	route(s, op("get-address-owner", "GET /v1/addresses/{address}", operators, "Find who has an address, or had it"), s.addressOwner)
	route(s, op("get-port-owners", "GET /v1/addresses/{address}/ports/{port}", operators, "Find who was behind a port of a NAT address or a floating one"), s.portOwners)
}

func compileAddr(text string) (policy.Addr, error) {
	a, err := netip.ParseAddr(strings.TrimSuffix(strings.TrimSpace(text), "/32"))
	if err != nil || !a.Is4() {
		return 0, fail(client.CodeInvalid, "address", "%.40q is not an IPv4 address, such as 203.0.113.7", text)
	}
	return policy.AddrFrom(a), nil
}

func compileTake(spec *client.FloatingSpec) (*state.Take, error) {
	out := new(state.Take)
	if spec.VM != "" {
		out.VM = new(vmRef(spec.VM))
	}
	if spec.Pool != "" {
		prefix, err := ruletext.ParseCIDR(spec.Pool)
		if err != nil {
			return nil, fail(client.CodeInvalid, "pool", "%s", err.Message)
		}
		out.Pool = &prefix
	}
	return out, nil
}

func (s *Server) getFloating(ctx context.Context, in *struct {
	InTenant
	InAddress
}) (*reply[client.FloatingAddress], error) {
	a, err := compileAddr(in.Address)
	if err != nil {
		return nil, err
	}
	return view(ctx, s, func(st *state.State, c *caller) (client.FloatingAddress, error) {
		f := st.FindFloating(a)
		if f == nil || f.Tenant != c.tenant {
			return client.FloatingAddress{}, fail(client.CodeNotFound, "address", "the tenant has no floating address %s", a)
		}
		return describeFloating(st, f), nil
	})
}

func describeFloating(st *state.State, f *state.Floating) client.FloatingAddress {
	out := client.FloatingAddress{Address: f.Addr.String(), Pool: st.PoolOf(f).String(), Taken: st.Calendar().Date(f.Taken).Time(), Pending: st.Moving(f)}
	if v := st.Holder(f.Addr); v != nil {
		out.VM, out.VMName = client.VMID(v.ID.String()), v.Name
	}
	if f.Returns != 0 {
		out.ReturnsTo = client.VMID(f.Returns.String())
	}
	return out
}
