package importer

import (
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/state/save"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// makers takes a token's parent for its maker, unless 0.5.0 may have put another in the maker's place.
// It did so for the children that a revocation kept, which leaves a retired secret, and for independent tokens, which leaves no trace.
var makers = conversion{
	convert: func(old *handover.State, to *save.Records) error {
		for i, t := range old.Tokens {
			if !t.Independent && len(old.Retired[t.Tenant])+len(old.Retired[handover.TenantID(id.Fleet)]) == 0 {
				to.Tokens[i].Maker = to.Tokens[i].Parent
			}
		}
		return nil
	},
}
