package importer

import (
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/state/save"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// renewals counts a host's guests as not renewed until it says otherwise, so that no status is healthy between its join and its first report.
// A host of a release before 0.4.0 has yet to say its kind.
var renewals = conversion{
	convert: func(_ *handover.State, to *save.Records) error {
		for i := range to.Hosts {
			if h := &to.Hosts[i]; h.Kind == vm.Guests || h.Kind == 0 {
				h.Store.Renewal = vm.Renewing
			}
		}
		return nil
	},
}
