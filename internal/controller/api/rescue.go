package api

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

func (s *Server) rescueRoutes() {
	const rescue = tenantPath + "/vms/{vm}/rescue"
	route(s, op("rescue-vm", "POST "+rescue, members, "Restart a VM from another image, with its own disk attached"),
		func(ctx context.Context, in *struct {
			Editing
			InVM
			Forcing
			Body client.RescueSpec
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{RescueVM: &client.RescueVM{VM: in.VM, RescueSpec: in.Body}, Force: in.Force})
		})
}

func (c *compiler) compileRescue(r *client.RescueVM) (*state.RescueVM, error) {
	seed := &state.CreateVM{SSHKeys: r.SSHKeys, UserData: r.UserData}
	err := c.seeds.clean(seed)
	return &state.RescueVM{VM: vmRef(r.VM), Image: string(r.Image), SSHKeys: seed.SSHKeys, UserData: seed.UserData, AttachAtBoot: r.AttachAtBoot}, err
}

func presentRescue(r *state.Rescue) *client.Rescue {
	if r == nil {
		return nil
	}
	return &client.Rescue{Image: client.ImageID(r.Image), DiskMiB: r.SizeMiB}
}
