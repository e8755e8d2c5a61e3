package compile

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
)

func (c *Compiler) compileRescue(r *client.RescueVM) (*change.RescueVM, error) {
	seed := &change.CreateVM{SSHKeys: r.SSHKeys, UserData: r.UserData}
	err := c.seeds.clean(seed)
	return &change.RescueVM{VM: view.VMRef(r.VM), Image: string(r.Image), SSHKeys: seed.SSHKeys, UserData: seed.UserData, AttachAtBoot: r.AttachAtBoot}, err
}
