package core

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// fullHost plays the replica of a host whose statuses fill many reports.
type fullHost struct {
	*Core
	assignee
	t      *testing.T
	now    time.Time
	vms    []vm.Status
	sent   []wire.Report
	logged map[id.VM]vm.Status
}

func withFullHost(t *testing.T, play func(*testing.T, *fullHost)) {
	withOneVM(t, func(t *testing.T, now time.Time, c *Core) {
		h := &fullHost{Core: c, t: t, now: now, logged: map[id.VM]vm.Status{}}
		all := whole()
		for v := range id.VM(8000) {
			h.vms = append(h.vms, vm.Status{ID: 1<<39 + v, Boot: 1, Phase: vm.Stopped, Reason: "its guest has switched itself off"})
			all.Specs = append(all.Specs, vm.Spec{ID: 1<<39 + v})
		}
		c.Env, c.served, c.leasedUntil = h, true, now.Add(time.Hour)
		if err := c.amend(2, all); err != nil {
			t.Fatal(err)
		}
		c.Report(now, reconcile.Report{VMs: h.vms})
		play(t, h)
	})
}

func (h *fullHost) Send(_ policy.Endpoint, datagram []byte) {
	var r wire.Report
	if body, ok := h.link.Open(slices.Clone(datagram)); !ok || wire.Unmarshal(body, &r) != nil || len(datagram) > 2*wire.MaxReport {
		h.t.Fatalf("it sends %d bytes that are no report, or too many", len(datagram))
	}
	h.sent = append(h.sent, r)
}

// reportsAfter returns those that leave once some time has passed.
func (h *fullHost) reportsAfter(d time.Duration) []wire.Report {
	h.now, h.sent = h.now.Add(d), nil
	h.tickReports(h.now)
	return h.sent
}

func (h *fullHost) answer(reports []wire.Report) {
	for _, r := range reports {
		for _, s := range r.VMs {
			h.logged[s.ID] = s
		}
		h.Datagram(h.now, h.replica, h.link.Seal(nil, &wire.Update{Token: 1, Shown: r.At}))
	}
}

// settle answers every report at once, and counts their statuses.
func (h *fullHost) settle() (statuses int) {
	for reports := h.reportsAfter(0); len(reports) > 0; reports = h.reportsAfter(0) {
		for _, r := range reports {
			statuses += len(r.VMs) + len(r.Disks)
		}
		h.answer(reports)
	}
	return statuses
}

func (h *fullHost) reboot(i int) {
	h.vms[i].Boot++
	h.Report(h.now, reconcile.Report{VMs: h.vms})
}

func (h *fullHost) amendOne(v id.VM) {
	if err := h.amend(h.Core.vms.at+1, &vm.Amendment{VMs: []id.VM{v}, Assignment: h.Core.vms.Only(v)}); err != nil {
		h.t.Fatal(err)
	}
}

func TestAHostReportsEachStatusOnceAndWaitsForNoTimer(t *testing.T) {
	withFullHost(t, func(t *testing.T, h *fullHost) {
		for _, step := range []struct {
			what string
			do   func()
			want int
		}{
			{"its start", func() {}, len(h.vms)},
			{"a reboot of a VM", func() { h.reboot(5000) }, 1},
			{"a pass that finds nothing new", func() { h.Report(h.now, reconcile.Report{VMs: h.vms}) }, 0},
			{"a pass over one VM", func() { h.Report(h.now, reconcile.Report{VMs: h.vms[:1], Partial: true, Of: []id.VM{h.vms[0].ID}}) }, 0},
			{"an amendment of one VM", func() { h.amendOne(h.vms[7].ID) }, 1},
			{"a new session", h.reportAll, len(h.vms)},
		} {
			step.do()
			if got := h.settle(); got != step.want || len(h.logged) != len(h.vms) || h.reports.unreported() {
				t.Errorf("after %s it reports %d statuses, want %d", step.what, got, step.want)
			}
		}
	})
}

func TestAVMThatKeepsChangingHoldsUpNoOthersReport(t *testing.T) {
	withFullHost(t, func(t *testing.T, h *fullHost) {
		for range 32 {
			h.reboot(0)
			h.answer(h.reportsAfter(0))
		}
		if len(h.logged) != len(h.vms) {
			t.Errorf("%d of %d reports arrived", len(h.logged), len(h.vms))
		}
		h.reboot(5000)
		h.reportsAfter(0) // this one is lost
		h.reboot(0)
		if h.answer(h.reportsAfter(timing.Retry)); h.logged[h.vms[5000].ID].Boot != 2 {
			t.Error("the lost news was not in the next report")
		}
	})
}

func TestReportsComeLessOftenWhileTheyGoUnanswered(t *testing.T) {
	withFullHost(t, func(t *testing.T, h *fullHost) {
		sent := 0
		for range 100 {
			sent += len(h.reportsAfter(timing.Retry))
		}
		if most := 14 * wire.MaxReports; sent > most || sent < most/2 {
			t.Errorf("it sent %d in ten seconds", sent)
		}
	})
}

func TestAReportIsNotRepeatedWhileTheLogIsAsSlowAsItWas(t *testing.T) {
	withFullHost(t, func(t *testing.T, h *fullHost) {
		const slow = 3 * timing.Retry
		h.settle()
		h.reboot(1)
		first := h.reportsAfter(0)
		h.answer(append(h.reportsAfter(slow), first...))
		h.reboot(2)
		if sent := len(h.reportsAfter(0)) + len(h.reportsAfter(slow)); sent != 1 {
			t.Errorf("it sent %d reports", sent)
		}
	})
}

func TestALateAnswerConfirmsNoReport(t *testing.T) {
	withFullHost(t, func(t *testing.T, h *fullHost) {
		h.settle()
		h.reboot(3)
		early := h.reportsAfter(0)
		h.amendOne(h.vms[3].ID)
		h.answer(early)
		if h.settle() != 1 {
			t.Error("an answer from before an amendment spares the report after it")
		}
	})
}

func TestACensusIsSentOnlyOnceItsStraysAreConfirmed(t *testing.T) {
	withFullHost(t, func(t *testing.T, h *fullHost) {
		h.Report(h.now, reconcile.Report{Store: vm.StoreStatus{ID: 1, Census: 5}, Disks: []vm.DiskStatus{{ID: 7, Stray: true}}})
		reports := h.reportsAfter(0)
		if h.reports.storeStatus().Census != 0 {
			t.Fatal("the census is sent while the state lacks a stray")
		}
		if h.answer(reports); h.reports.storeStatus().Census != 5 {
			t.Error("the census is still held back")
		}
	})
}
