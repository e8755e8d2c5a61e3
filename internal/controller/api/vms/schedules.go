package vms

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// ScheduleProblems names the first few VMs whose scheduled snapshots fail for a cause that is the operator's: a host, or the repository.
func ScheduleProblems(st *store.View, now model.Time) []string {
	return nameSchedules(st, inTrouble(st, now, true), "VMs whose scheduled snapshots are failing: ")
}

// ScheduleWarnings names the others that are in trouble or paused. A tenant can bring that about or prolong it by itself, so it must not make the cluster unhealthy.
func ScheduleWarnings(st *store.View, now model.Time) []string {
	return slices.Concat(
		nameSchedules(st, inTrouble(st, now, false), "VMs whose scheduled snapshots are late, or fail by their tenants' own doing: "),
		nameSchedules(st, st.PausedSchedules(), "VMs whose pruning or automatic recovery is paused since the restore, until their tenants set --keep and --recover again: "))
}

func inTrouble(st *store.View, now model.Time, ofOperator bool) iter.Seq[*model.Schedule] {
	return func(yield func(*model.Schedule) bool) {
		for s := range st.TroubledSchedules(now) {
			if ofOperator == (s.IsFailing() && !s.ByTenant) && !yield(s) {
				return
			}
		}
	}
}

func nameSchedules(st *store.View, all iter.Seq[*model.Schedule], opening string) []string {
	var named []string
	count := 0
	for s := range all {
		if count++; count <= view.NamedInProblem {
			t := st.TenantEntry(s.Tenant)
			named = append(named, strings.TrimSuffix(fmt.Sprintf("%s/%s (%s)", t.Name, t.PackedVM(s.VM).Name(), s.Problem), " ()"))
		}
	}
	if count == 0 {
		return nil
	}
	return []string{opening + model.ListNames(named, count)}
}

// ScheduleGauges counts a schedule that is both failing and late as failing.
func ScheduleGauges(st *store.View, now model.Time, gauge view.GaugeFunc) {
	troubled, failing := 0, 0
	for s := range st.TroubledSchedules(now) {
		troubled, failing = troubled+1, failing+model.CountTrue(s.IsFailing())
	}
	for state, n := range map[string]int{"on_time": st.ScheduleCount() - troubled, "late": troubled - failing, "failing": failing} {
		gauge("snapshot_schedules", "VMs that have a schedule of snapshots, by its state.", float64(n), prometheus.Labels{"state": state})
	}
}
