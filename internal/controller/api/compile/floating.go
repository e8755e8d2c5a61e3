package compile

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
)

func compileTake(spec *client.FloatingSpec) (*change.Take, error) {
	out := new(change.Take)
	if spec.VM != "" {
		out.VM = new(view.VMRef(spec.VM))
	}
	if spec.Pool != "" {
		prefix, err := ruletext.ParseCIDR(spec.Pool)
		if err != nil {
			return nil, frame.Fail(client.CodeInvalid, "pool", "%s", err.Message)
		}
		out.Pool = &prefix
	}
	return out, nil
}
