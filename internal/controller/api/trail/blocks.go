package trail

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func (all *details) block(cal model.Calendar, c model.BlockChange) {
	action, verb, b := "update_block", "update", c.After
	if c.Before == nil {
		action, verb = "add_block", "add"
	} else if c.After == nil {
		action, verb, b = "remove_block", "lift", c.Before
	}
	about := client.AuditDetail{Block: new(view.Block(cal, b))}
	all.add(about, action, "%s %s", verb, view.BlockText(*about.Block))
	if c.Before != nil && c.After != nil && c.Before.Until(cal) != c.After.Until(cal) {
		all.with(expiryValue(c.Before.Until(cal), c.After.Until(cal)))
	}
}
