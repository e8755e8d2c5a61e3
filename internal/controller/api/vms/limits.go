package vms

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/compile"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

func (s routes) limitRoutes() {
	frame.Route(s.Server, frame.Op("limit-vm", "PATCH "+frame.TenantPath+"/vms/{vm}/limits", frame.Operators, "Change a VM's limits of bandwidth and disk, with no restart"),
		func(ctx context.Context, in *struct {
			edits.Editing
			view.InVM
			Body client.LimitsPatch
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{LimitVM: &client.LimitVM{VM: in.VM, LimitsPatch: in.Body}})
		})
	frame.Route(s.Server, frame.Op("get-default-limits", "GET /v1/default-limits", frame.Operators, "Read the limits of VMs that have none of their own"),
		func(ctx context.Context, _ *struct{}) (*frame.Reply[client.Limits], error) {
			return frame.Show(ctx, s.Server, func(st *store.View, _ *frame.Caller) (client.Limits, error) {
				return view.PresentLimits(st.DefaultLimits()), nil
			})
		})
	frame.Route(s.Server, frame.Op("set-default-limits", "PATCH /v1/default-limits", frame.Operators, "Change those limits, also for the VMs that run"), s.setDefaultLimits)
}

func (s routes) setDefaultLimits(ctx context.Context, in *struct {
	frame.Keyed
	Body client.LimitsPatch
}) (*frame.Reply[client.Limits], error) {
	if _, err := s.Submit(ctx, &apply.Command{DefaultLimits: new(compile.Limits(in.Body))}); err != nil {
		return nil, err
	}
	out := new(frame.Reply[client.Limits])
	s.Backend.Peek(func(st *store.View) { out.Body = view.PresentLimits(st.DefaultLimits()) })
	return out, nil
}
