package home

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Release 0.4.0 altered its state only where a controller loaded a snapshot that had forgotten a maintenance. Comparing the state
// with the history finds most such changes, and cannot prove that there are none. So the time on 0.4.0 is cleared only by
// a history that has all of it, and shows no maintenance that a restart followed. An altered change moves ids, addresses and
// placements, so it leaves every tenant of that time uncleared.

// Uncleared says which tenants the folder's history cannot clear. Only its snapshot needs that, since a log replays exactly.
func (c *Controller) Uncleared() (found handover.Uncleared, err error) {
	err = consensus.ReadSnapshot(c.Consensus(nil), func(snapshot io.Reader) error {
		s, err := state.Load(snapshot)
		if err == nil && !s.Closed() {
			found = unclearedIn(s, c.Path(historyDir))
		}
		return err
	})
	return found, err
}

// unclearedIn takes a state that has just been loaded, and the folder of its history.
func unclearedIn(s *state.State, dir string) (found handover.Uncleared) {
	ledger := s.Ledger()
	var last id.Version
	switch {
	case ledger.Revision() == revision.Release040:
		last = ledger.Version()
	case ledger.Revision() == revision.Release050 && ledger.ReloadAt() != 0: // Every upgrade has set that, and so has a halt.
		last = ledger.ReloadAt() - 1
	default:
		return found
	}
	t := traceTimeOn040(dir, ledger, last)
	if found.Why = t.doubt(ledger.Starts()); found.Why == "" {
		return found
	}
	later := map[id.Tenant]bool{}
	for _, r := range history.Saying(dir, t.last, "create the tenant") {
		later[r.Tenant] = true
	}
	for _, tenant := range s.Tenants("", math.MaxInt32).Items {
		if !later[tenant.ID] {
			found.Tenants = append(found.Tenants, tenant.Name)
		}
	}
	return found
}

// timeOn040 is what a history says of the versions that release 0.4.0 may have applied.
type timeOn040 struct {
	last id.Version
	// lacking is the newest of those versions that the history lacks, and maintained that of the first maintenance. Either may be zero.
	lacking, maintained id.Version
}

// traceTimeOn040 goes back from a version after which release 0.4.0 is known to have applied nothing.
func traceTimeOn040(dir string, ledger *rollout.Ledger, last id.Version) timeOn040 {
	const upgrade = "finish the controllers' upgrade to release "
	t, unread := timeOn040{last: last}, last
	skipTo := func(v id.Version) {
		if v < unread && t.lacking == 0 && !ledger.UndoneAll(v+1, unread) {
			t.lacking = unread
		}
	}
	for stretch := range history.Backward(dir, last+1) {
		skipTo(stretch.Through)
		for _, r := range slices.Backward(stretch.Records) {
			switch {
			case r.Version > last+1:
			case strings.HasPrefix(r.What, upgrade+"0.5.0, and close"): // It came from a release before 0.4.0.
				return timeOn040{}
			case r.Lag != 0: // Release 0.5.0 wrote it.
				t = timeOn040{last: r.Version - 1}
			case r.Old, strings.HasPrefix(r.What, upgrade):
				return t
			case slices.ContainsFunc(r.Objects, beginsMaintenance):
				t.maintained = r.Version
			}
		}
		unread = min(stretch.After, t.last)
	}
	skipTo(0)
	return t
}

func beginsMaintenance(o state.ObjectChange) bool {
	return slices.Contains(o.Values, state.Value{Name: "maintenance", To: "yes"})
}

// doubt is empty if the time is cleared.
func (t timeOn040) doubt(starts rollout.Starts) string {
	switch {
	case t.lacking != 0:
		return fmt.Sprintf("the history lacks version %d, which release 0.4.0 may have applied", t.lacking)
	case t.maintained != 0 && starts.MayHaveOneWithin(t.maintained, t.last):
		return fmt.Sprintf("a controller of release 0.4.0 may have restarted after the maintenance of version %d", t.maintained)
	}
	return ""
}
