package compile

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// compileTarget gives nil for the whole tenant, which an empty name must never mean.
func compileTarget(t client.QuarantineTarget) (*model.VMRef, error) {
	switch {
	case t.WholeTenant == (t.VM != ""):
		return nil, frame.Fail(client.CodeInvalid, "vm", "name a VM or set whole_tenant, and not both")
	case t.WholeTenant:
		return nil, nil
	}
	return new(view.VMRef(t.VM)), nil
}
