package importer

import (
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/save"
)

// clusterClock starts the clock at the last date of the old log, with no offset, so every stored time stays what it was.
// It has no mark, and so goes on once most voters agree on the date. Old ends count as given by date, which is how they behaved.
var clusterClock = conversion{
	replaces: []string{"Network.Counted", "Token.Made", "Token.SessionsMade", "Block.Extends", "Group.Dated"},
	convert: func(old *handover.State, to *save.Records) error {
		last := model.Time(old.Network.Counted.At)
		to.Clock = model.Clock{Reached: last, Calendar: model.Calendar{{From: max(last, 1), AfterGap: true}}}
		return nil
	},
}
