package view

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

func addSafeguards(out *client.VM, c *frame.Caller, st *store.View, v *model.VM) {
	out.Protected = v.Safeguards.Protected
	if v.Safeguards.SnapshotEvery == 0 {
		return
	}
	out.SnapshotSchedule = &client.SnapshotSchedule{EverySeconds: int(v.Safeguards.SnapshotEvery), Keep: int(v.Safeguards.Keep)}
	s, shown := st.Schedule(v.ID), out.SnapshotSchedule
	if s == nil { // The VM is a dry run's.
		return
	}
	shown.Due, shown.Late, shown.Failing, shown.Problem = st.Calendar().Date(s.Due).Time(), s.LateAt() <= c.Server.Now(), s.IsFailing(), s.Problem
	if s.Saved != 0 {
		shown.Saved = st.Calendar().Date(s.Saved).Time()
	}
}
