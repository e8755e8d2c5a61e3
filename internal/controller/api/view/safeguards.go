package view

import (
	"cmp"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func addSafeguards(out *client.VM, c *frame.Caller, st *store.View, v *model.VM) {
	out.Protected, out.Recovery = v.Safeguards.Protected, recoveryOf(st, v)
	if v.Expires != 0 {
		out.Expires, out.ExpiryOnlyStops = st.Calendar().Date(v.Expires).Time(), st.ExpiryOnlyStops(v)
	}
	if v.Safeguards.SnapshotEvery == 0 {
		return
	}
	out.SnapshotSchedule = &client.SnapshotSchedule{EverySeconds: int(v.Safeguards.SnapshotEvery), Keep: int(v.Safeguards.Keep), KeepsAll: v.KeepDoubted}
	out.RecoverAfterSeconds, out.RecoveryPaused = int(v.Safeguards.RecoverAfter), v.RecoveryDoubted
	s, shown := st.Schedule(v.ID), out.SnapshotSchedule
	if s == nil { // The VM is a dry run's.
		return
	}
	shown.Due, shown.Late, shown.Failing, shown.Problem = st.Calendar().Date(s.Due).Time(), s.LateAt() <= c.Server.Now(), s.IsFailing(), s.Problem
	if due := st.RecoveryDue(s); due != 0 {
		out.RecoveryDue = st.Calendar().Date(due).Time()
	}
	if s.Saved != 0 {
		shown.Saved = st.Calendar().Date(s.Saved).Time()
	}
}

func recoveryOf(st *store.View, v *model.VM) *client.Recovery {
	d, cal := st.Disk(v.Disk), st.Calendar()
	if d == nil || d.RecoveredTo == 0 {
		return nil
	}
	return &client.Recovery{Snapshot: client.SnapshotID(d.Snapshot.String()), To: cal.Date(d.RecoveredTo).Time(), Began: cal.Date(d.Created).Time(), Pending: v.Recovering != 0}
}

func fullName(st *store.View, v *model.VM) string {
	return st.TenantEntry(v.Tenant).Name + "/" + v.Name
}

// AddRecovery completes the result for a VM, if that has been recovered.
func AddRecovery(r *client.EditResult, st *store.View) {
	if v := st.FindVM(VMRef(r.VM).ID); v != nil && recoveryOf(st, v) != nil {
		r.Name, r.Recovery = fullName(st, v), recoveryOf(st, v)
	}
}

// Unrecovered has a result for each VM that a drain from snapshots has left on a host.
func Unrecovered(st *store.View, h id.Host) (left []client.EditResult) {
	if st.HostEntry(h) == nil {
		return nil
	}
	for _, v := range st.VMsOn(st.HostEntry(h)) {
		if st.TakesDiskAlong(v) {
			_, obstacle := st.RecoveryOf(v)
			left = append(left, client.EditResult{VM: client.VMID(v.ID.String()), Name: fullName(st, v), Problem: cmp.Or(obstacle, "no other host could take it then")})
		}
	}
	return left
}
