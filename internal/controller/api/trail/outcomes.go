package trail

import (
	"context"
	"slices"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// addOutcomes says when each entry took hold: once hosts enforced it, and its VMs had done as it asked.
// The state has the operations that are open, and the history the ends of the others.
func (s routes) addOutcomes(ctx context.Context, records []*model.Record, entries []client.AuditEntry) error {
	rolledOut, err := EnforcedAt(ctx, s.Server, records)
	if err != nil {
		return err
	}
	completed := slices.Clone(rolledOut)
	var newest id.Version
	s.Backend.Peek(func(st *store.View) {
		newest = st.Ledger().Version()
		for i, r := range records {
			if r.WaitsForVMs && st.AwaitsVMs(r.Tenant, r.Version) {
				op := st.Operation(r.Tenant, r.Version)
				entries[i].Pending, entries[i].Failure, completed[i] = true, op.Problem(), StillPending
			}
		}
	})
	v, err := s.Opts.History.View(ctx, newest)
	if err != nil {
		return err
	}
	defer v.Close()
	for i, r := range records {
		e := &entries[i]
		if r.WaitsForVMs && !e.Pending {
			var failure *model.Failure
			if completed[i], failure, err = v.CompletedAt(ctx, r); err != nil {
				return err
			}
			if failure != nil {
				e.Failure = failure.Why
			}
		}
		setTimes(s.Calendar(), e, rolledOut[i], completed[i])
	}
	return nil
}

// setTimes takes times that are StillPending, or zero if the history lacks them.
func setTimes(cal model.Calendar, e *client.AuditEntry, rolledOut, completed model.Time) {
	end := max(rolledOut, completed)
	e.Pending = end == StillPending
	if !e.Pending && e.Failure == "" && min(rolledOut, completed) != 0 {
		e.EnforcedAt = timeOrNil(cal.Date(end))
	}
	if rolledOut != StillPending && (e.EnforcedAt == nil || rolledOut < end) {
		e.RolledOutAt = timeOrNil(cal.Date(rolledOut))
	}
}
