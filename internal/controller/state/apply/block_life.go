package apply

import (
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A command is dated when the leader appends it, and may then wait long for a quorum. So a block's ttl is owed
// until a later command, which was proposed in the knowledge of that commit, gives it a time to count from.

const (
	// mostGrace is how far a block may outlast the end that it shows. A later commit moves that end.
	mostGrace = time.Second
	// livesAtOnce bounds what one command begins.
	livesAtOnce = 2000
)

// beginLives counts the lives that were asked for up to a version from the time of a command that was proposed after its commit.
// It comes last in that command.
func (w *write) beginLives(committed id.Version) {
	if !w.OwesLives() || w.Settings().Clock.Stopped != 0 {
		return
	}
	moved := map[id.Tenant][]model.BlockChange{}
	for range livesAtOnce {
		first := w.FirstOwingBlock()
		if first == nil || first.Owed.Asked > committed {
			break
		}
		b, end := *first, w.at.Add(first.Owed.Life)
		b.Owed, b.Grace = model.OwedLife{}, max(b.Grace, end.Sub(b.End(w.Calendar())))
		if b.Grace > mostGrace {
			if moved[b.Tenant] == nil && slices.ContainsFunc(w.result.Records, func(r model.Record) bool { return r.Tenant == b.Tenant && r.IsEntry() }) {
				break // A trail takes one entry for each command, so this is left to the next.
			}
			b.Expires, b.Ends, b.Grace, b.TimedAt, b.Timed = 0, end, 0, w.at, w.version
			moved[b.Tenant] = append(moved[b.Tenant], model.BlockChange{Before: first, After: &b})
			if b.InPolicy() {
				w.EditTenant(b.Tenant).PolicyVersion = w.version
			}
		}
		w.StoreBlock(model.BlockChange{Before: first, After: &b})
	}
	for _, t := range slices.Sorted(maps.Keys(moved)) {
		w.follow(t)
		w.record(t, "count the ttl of blocks from their late commit").Blocks = moved[t]
	}
}
