package compile

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

func compileSpread(field string, s client.Spread) (model.Spread, error) {
	switch over := client.SpreadOver(fold.Text(s.Over)); {
	case over != "" && s.Group == "":
		return model.Spread{}, frame.Fail(client.CodeInvalid, field, "to spread VMs, name their spread group")
	case over == "", over == client.OverHosts, over == client.OverZones:
		return model.Spread{Group: s.Group, OverZones: over == client.OverZones}, nil
	}
	return model.Spread{}, frame.Fail(client.CodeInvalid, field, "VMs are spread over hosts or zones, not %.40q", s.Over)
}
