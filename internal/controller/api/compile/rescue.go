package compile

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

func (c *Compiler) compileRescue(r *client.RescueVM) (*state.RescueVM, error) {
	seed := &state.CreateVM{SSHKeys: r.SSHKeys, UserData: r.UserData}
	err := c.seeds.clean(seed)
	return &state.RescueVM{VM: view.VMRef(r.VM), Image: string(r.Image), SSHKeys: seed.SSHKeys, UserData: seed.UserData, AttachAtBoot: r.AttachAtBoot}, err
}
