package vms

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
)

func (s routes) rescueRoutes() {
	const rescue = frame.TenantPath + "/vms/{vm}/rescue"
	frame.Route(s.Server, frame.Op("rescue-vm", "POST "+rescue, frame.Members, "Restart a VM from another image, with its own disk attached"),
		func(ctx context.Context, in *struct {
			edits.Editing
			view.InVM
			Forcing
			Body client.RescueSpec
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{RescueVM: &client.RescueVM{VM: in.VM, RescueSpec: in.Body}, Force: in.Force})
		})
}
