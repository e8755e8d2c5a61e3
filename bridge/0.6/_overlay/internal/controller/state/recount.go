package state

import "github.com/palisade-cloud/palisade/internal/controller/state/model"

// Recount sets each host's Used to what a load would find, plus a drift by the host's name.
func (l *Live) Recount(drifts map[string]model.Size) { l.txn.Recount(drifts) }
