package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// lender is a host with the pulls that it has made, on which the keys of its loans depend.
type lender struct {
	*host
	pulls []wire.PullID
}

func (w *world) watchLender(h *host) *lender {
	l, channel := &lender{host: h}, w.channel(h)
	h.tap = func(b []byte) {
		var q wire.PullRequest
		body, ok := channel.Open(slices.Clone(b))
		if ok && wire.KindOf(b) == wire.KindPull && wire.Unmarshal(body, &q) == nil && q.Lends {
			l.pulls = append(l.pulls, q.ID)
		}
	}
	return l
}

// returnAfterOne has a rack that holds a large tenant lose power. One host returns, and meets a fault, and then the others return.
// They must be leased in time, whatever that one does. It returns how many snapshots' worth the replicas sent them.
func (w *world) returnAfterOne(fault func(lender *lender, others []*host)) (snapshots float64) {
	const groups, size = 60, 60 * 3200
	w.addGroups(w.tenants[0], groups)
	hosts := slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return w.truth.Ledger().Panel().Has(h.id) })
	for i, vm := range w.vmsOf(w.tenants[0].id) {
		var d draft
		d.moveVM(vm.ID, hosts[i%len(hosts)].id)
		w.send(w.tenants[0], d)
	}
	w.pass(time.Second)
	end := w.begin("reboot", true, hosts...)
	var boots []func()
	for _, h := range hosts {
		boots = append(boots, h.powerOff())
	}
	lender, others := w.watchLender(hosts[0]), hosts[1:]
	boots[0]()
	w.await(recovery, "the first host's lease", lender.leased)
	for _, boot := range boots[1:] {
		boot()
	}
	asked := false
	for _, h := range others {
		h.tap = func(b []byte) {
			asked = asked || wire.KindOf(b) == wire.KindBorrow
			if allParts(b) {
				snapshots += float64(len(b)) / size
			}
		}
	}
	fault(lender, others)
	w.await(recovery, "a request to the lender", func() bool { return asked })
	w.await(timing.Late, "the others' leases", func() bool { return !slices.ContainsFunc(others, func(h *host) bool { return !h.leased() }) })
	for _, h := range hosts {
		h.tap, h.losesDatagram = nil, nil
	}
	w.pass(timing.Late)
	end()
	return snapshots
}

func oneRackOneReplica(w *world) {
	ideal(w)
	w.voters, w.nonVoters, w.racks, w.zones, w.tenantCount, w.pool.Bits = 1, 0, 1, 0, 1, 28
}

// alterLoans has a lender change what it sends, as a host that is broken or taken over could.
func (w *world) alterLoans(lender *lender, alter func(*wire.Parts)) {
	lender.tap = func(b []byte) {
		for _, sum := range w.snapshots {
			var lent wire.Lent
			channel := new(wire.Sender).CopyChannel(wire.Copy{Sum: sum, Pull: lender.pulls[0]})
			body, ok := channel.Open(slices.Clone(b))
			if ok && wire.KindOf(b) == wire.KindLent && lent.Parse(body) == nil && lent.State == wire.Sending {
				alter(&lent.Parts)
				channel.Seal(b[:0], &lent)
			}
		}
	}
}

func TestARackIsSentALargeSnapshotOnce(t *testing.T) {
	for name, loss := range map[string]float64{"sound": 0, "lossy": 0.03} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, oneRackOneReplica, func(w *world) {
				sent := w.returnAfterOne(func(_ *lender, others []*host) {
					for _, h := range others {
						h.losesDatagram = func(b []byte) bool { return wire.KindOf(b) == wire.KindLent && w.rng.Float64() < loss }
					}
				})
				if sent > 0.5 {
					w.fail(Progress, "the replica sent it %.1f times more", sent)
				}
			})
		})
	}
}

func TestALenderCanNeitherForgeNorStallALoad(t *testing.T) {
	for name, fault := range map[string]func(*world, *lender){
		"it is paused":    func(w *world, h *lender) { w.after(timing.Off, h.pause()) },
		"it forges":       func(w *world, h *lender) { w.alterLoans(h, func(p *wire.Parts) { p.Bytes[0]++ }) },
		"it says to wait": func(w *world, h *lender) { w.alterLoans(h, func(p *wire.Parts) { p.State = wire.Queued }) },
		"its link is slow": func(w *world, h *lender) {
			h.lag = timing.Retry
			w.after(timing.Off, func() { h.lag = 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, oneRackOneReplica, func(w *world) {
				w.returnAfterOne(func(lender *lender, _ []*host) { fault(w, lender) })
			})
		})
	}
}

func TestARackThatWasCutOffIsSentWhatItMissedOnce(t *testing.T) {
	scriptOn(t, largeRack, cutRackOff)
}

func largeRack(w *world) { oneRackOneReplica(w); w.voters, w.fleet = 3, 15 }

func cutRackOff(w *world) {
	const groups, size = 40, 40 * 3200
	tenant, sent := w.fillRack(), 0
	hosts := slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return w.truth.Ledger().Panel().Has(h.id) })
	for _, h := range hosts {
		w.cutFor(4*timing.Lease, h)
		h.tap = func(b []byte) {
			if allParts(b) {
				sent += len(b)
			}
		}
	}
	w.pass(2 * timing.Lease)
	w.addGroups(tenant, groups)
	w.toggle(timing.Off)
	w.await(recovery, "their leases", func() bool { return !slices.ContainsFunc(hosts, func(h *host) bool { return !h.leased() }) })
	for _, g := range w.truth.GroupIDs(tenant.id, "", 2*groups).Items {
		for _, h := range hosts {
			for _, r := range w.truth.Group(tenant.id, model.GroupRef{ID: g}).Rules {
				if r.Lo == 2000 && !slices.Contains(h.tables[tenant.id].NewestRules(g), r) {
					w.fail(StaleLease, "%s lacks a rule of group %d", h.name, g)
				}
			}
		}
	}
	// Each host's first turn brings 16 parts, and the segment's end may move once while they return.
	if copies := float64(sent-len(hosts)*16*wire.PartSize) / size; copies < 0.5 || copies > 2.5 {
		w.fail(Progress, "the replicas sent it the changes %.1f times", copies)
	}
}
