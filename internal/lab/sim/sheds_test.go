package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	agent "github.com/palisade-cloud/palisade/internal/host/agent/core"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

func TestNothingExcusesAnEarlyShed(t *testing.T) {
	for name, c := range map[string]struct {
		shed    id.Tenant
		after   time.Duration
		refused int
	}{"in time": {1, leastLag, 0}, "just before": {1, leastLag - 1, 1}, "a neighbour": {2, time.Minute, 1}} {
		w := newWorld(0, nil)
		m := &machine{node: &node{}, w: w, behindSince: map[id.Tenant]record.Time{1: w.now}}
		w.now = w.now.Add(c.after)
		if m.checkLags([]id.Tenant{c.shed}); len(w.outcome.Violations) != c.refused {
			t.Errorf("%s: got %v", name, w.outcome.Violations)
		}
	}
}

func TestALoadedTenantLagsOnlySinceItsHostWentPastIt(t *testing.T) {
	m := &machine{node: &node{}, w: newWorld(0, nil)}
	for i, head := range []id.Version{5, 9, 7, 7, 8} {
		m.w.now = record.Time(10 * (i + 1))
		m.noteHead(head)
	}
	m.w.now = 100
	for head, want := range map[id.Version]record.Time{4: 10, 5: 30, 7: 50, 8: m.w.now} {
		if got := m.passedAt(head); got != want {
			t.Errorf("at head %d it lags since %d, and not %d", head, got, want)
		}
	}
}

func TestALoadedTenantLagsOnlySinceItsOwnChangeThatIsLacking(t *testing.T) {
	m := &machine{node: &node{}, w: newWorld(0, nil), heads: []headAt{{5, 15}, {6, 20}, {8, 40}}}
	m.w.now = 100
	m.w.rec.Changes = []record.Change{{Tenant: 1, Version: 5, Answered: 10}, {Tenant: 2, Version: 6, Answered: 20}, {Tenant: 1, Version: 7, Answered: 30}, {Tenant: 1, Version: 8}}
	for head, want := range map[id.Version]record.Time{4: 15, 5: 30, 6: 40, 7: m.w.now} {
		if got := m.laggedSince(policy.Lag{Tenant: 1, Head: head}); got != want {
			t.Errorf("at head %d it lags since %d, and not %d", head, got, want)
		}
	}
}

func (w *world) expectBlamed(fault int, tenants ...record.Tenant) {
	if got := w.rec.Faults[fault].Overwhelms; !slices.Equal(got, tenants) {
		w.fail(Progress, "the fault excuses sheds of %v, and should those of %v", got, tenants)
	}
}

func TestSlowLoadsExcuseOnlyTheTenantWhoseSnapshotTheyHoldUp(t *testing.T) {
	script(t, func(w *world) {
		h, fault := w.hosts[0], len(w.rec.Faults)
		defer w.begin(slowLoads, false, h)()
		h.agent.prepareSlowly([]agent.Catchup{{Edit: policy.Edit{Tenant: 1}, Table: policy.NewTable()}, {Edit: policy.Edit{Tenant: 2}}}, time.Second)
		w.after(time.Second, func() { h.agent.blameSnapshots([]id.Tenant{1, 2, 3}) })
		w.after(time.Second+1, func() { h.agent.blameSnapshots([]id.Tenant{1}) })
		w.pass(2 * time.Second)
		w.expectBlamed(fault, 1)
	})
}

func TestSlowPullsExcuseOnlyATenantThatNeedsSeveralStrides(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h, busy := w.ordinary(), w.tenants[0]
		fault := len(w.rec.Faults)
		w.lasting(time.Second, w.begin(slowPulls, false, h), w.begin("pause", false, h), h.pause())
		for lacks, blamed := range [][]record.Tenant{nil, {record.Tenant(busy.id)}} {
			var d draft
			d.addRule(busy.groups[0], policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: 2000, Hi: uint16(2000 + lacks)})
			w.send(busy, d)
			w.pass(300 * time.Millisecond)
			h.blameBacklogs([]id.Tenant{busy.id})
			w.expectBlamed(fault, blamed...)
		}
	})
}
