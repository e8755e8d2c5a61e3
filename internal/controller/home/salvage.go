package home

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/replay"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/node/backup"
)

// StoredLog is that of the stopped controller.
func (c *Controller) StoredLog() replay.Log {
	return replay.Log{Replica: c.Consensus(nil), HistoryDir: c.Path(historyDir)}
}

// salvageOwn is Salvage for a log of this release.
func (c *Controller) salvageOwn(w io.Writer) (Salvaged, error) {
	r, err := c.StoredLog().UpToFault()
	if err != nil {
		return Salvaged{}, err
	}
	past := history.Salvage{Dir: c.Path(historyDir)}
	past.Loaded(r.Loaded)
	for _, step := range r.Steps {
		past.Add(step.Version, step.Records)
	}
	// Commands that were never committed say nothing of what the others had done by then.
	var at model.Time
	found := Salvaged{Committed: r.Loaded, Short: r.Short}
	for _, step := range r.Steps[:r.Committed] {
		at, found.Committed = cmp.Or(step.At, at), step.Version
	}
	if at == 0 {
		at = past.Dated()
	}
	var taken time.Time
	if at != 0 {
		taken = r.State.Calendar().Date(at).Time()
	}
	if r.Altered != nil {
		found.Doubts = append(found.Doubts, r.Altered.Error())
	}
	if r.Fault != nil {
		found.Doubts = append(found.Doubts, fmt.Sprintf("it lacks every change after version %d, which may include confirmed revocations, since %v", r.Fault.Sound, r.Fault.Why))
	}
	doubts := backup.Doubts{Altered: found.Doubts}
	if found.Committed < r.State.Ledger().Version() {
		doubts.DoubtedFrom = found.Committed + 1
	}
	return found, backup.Write(w, c.CA, taken, doubts, r.State.Snapshot(), func(w io.Writer) error { return past.Export(w, backedUpHistory) }, c.salvageUsage)
}
