package core

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// fullHost plays the replica of a host whose reports fill many requests.
type fullHost struct {
	*Core
	now    time.Time
	vms    []vm.Status
	logged map[id.VM]vm.Status
}

func withFullHost(t *testing.T, play func(*testing.T, *fullHost)) {
	withOneVM(t, func(t *testing.T, now time.Time, c *Core) {
		h := &fullHost{Core: c, now: now, logged: map[id.VM]vm.Status{}}
		for v := range id.VM(8000) {
			h.vms = append(h.vms, vm.Status{ID: v + 1, Boot: 1, Phase: vm.Stopped})
		}
		c.served, c.leasedUntil = true, now.Add(timing.Lease)
		c.Report(now, reconcile.Report{VMs: h.vms})
		play(t, h)
	})
}

// renew makes a request and answers it. It reports whether the next is due at once.
func (h *fullHost) renew() (hurries bool) {
	h.now = h.now.Add(time.Millisecond)
	request := h.holder.Ask(h.now).ID
	sent, _, _ := h.unreported(h.now)
	a := &wire.Answer{Request: request, Granted: h.memo.Session, Reported: len(sent)}
	for _, s := range sent {
		if h.logged[s.ID] != s {
			h.logged[s.ID], a.Reported = s, 0
		}
	}
	h.answered(h.now, h.replica, &wire.Update{From: h.head, To: h.head, Answer: a})
	h.useGrants(h.now)
	return !h.holder.Due.After(h.now)
}

func (h *fullHost) reboot(i int) {
	h.vms[i].Boot++
	h.Report(h.now, reconcile.Report{VMs: h.vms})
}

func TestAVMThatKeepsChangingHoldsUpNoOthersReport(t *testing.T) {
	withFullHost(t, func(t *testing.T, h *fullHost) {
		for _, when := range []string{"at first", "after the state has forgotten them"} {
			clear(h.logged)
			for range 16 {
				h.reboot(0)
				h.renew()
			}
			if len(h.logged) != len(h.vms) {
				t.Errorf("%s, %d of %d reports arrived", when, len(h.logged), len(h.vms))
			}
		}
		h.reboot(5000)
		h.unreported(h.now) // this request is lost
		h.reboot(0)
		h.renew()
		if h.logged[h.vms[5000].ID].Boot != 2 {
			t.Error("the news was not in the next request")
		}
	})
}

func TestAFullHostsReportsDoNotWaitForRenewals(t *testing.T) {
	withFullHost(t, func(t *testing.T, h *fullHost) {
		requests := 1
		for ; h.renew() && requests < 100; requests++ {
		}
		if len(h.logged) != len(h.vms) || requests != 16 {
			t.Errorf("%d of %d reports arrived, in a run of %d requests", len(h.logged), len(h.vms), requests)
		}
		for range 16 {
			h.renew()
		}
		if left, _, _ := h.unreported(h.now); len(left) > 0 {
			t.Errorf("%d are still sent after all were confirmed", len(left))
		}
	})
}

func TestALateAnswerConfirmsNoReport(t *testing.T) {
	withFullHost(t, func(t *testing.T, h *fullHost) {
		asked := h.now.Add(time.Millisecond)
		sent, _, _ := h.unreported(asked)
		h.reportAgain(asked.Add(time.Millisecond), false)
		h.reported(asked, len(sent))
		if len(h.reports.unconfirmed) != len(h.vms) {
			t.Errorf("only %d of %d will be sent again", len(h.reports.unconfirmed), len(h.vms))
		}
	})
}

func TestACensusIsSentOnlyOnceItsStraysAreConfirmed(t *testing.T) {
	withFullHost(t, func(t *testing.T, h *fullHost) {
		h.Report(h.now, reconcile.Report{Store: vm.StoreStatus{ID: 1, Census: 5}, Disks: []vm.DiskStatus{{ID: 7, Stray: true}}})
		for confirmed := range 2 {
			if h.reports.store.Census != 0 {
				t.Fatal("the census is sent while the state lacks a stray")
			}
			h.now = h.now.Add(time.Millisecond)
			h.unreported(h.now)
			h.reported(h.now, confirmed)
		}
		if h.reports.store.Census != 5 {
			t.Error("the census is still held back")
		}
	})
}
