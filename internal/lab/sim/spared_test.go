package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// sparing makes one fence as much to an update as a zone's are at full size.
func sparing(w *world) {
	ideal(w)
	w.maxUpdate, w.fleet = 200, 9
}

// spareAFence has a host written off, and returns it and the hosts that were not told. They have gone on to later versions.
func (w *world) spareAFence() (lost *host, spared []*host) {
	lost, ledger := w.ordinary(), w.truth.Ledger()
	w.lasting(6*timing.Lease, w.begin("pause", true, lost), lost.pause())
	w.expectLost(lost, bound)
	w.pass(timing.Late)
	for _, h := range w.hosts {
		if h == lost || ledger.Seated(h.id) {
			continue
		}
		spared = append(spared, h)
	}
	return lost, spared
}

// checkVouch judges each vouch that these requests earn.
func TestAHostThatWasSparedAFenceDoesNotAcknowledgeIt(t *testing.T) {
	scriptOn(t, sparing, func(w *world) {
		lost, spared := w.spareAFence()
		ledger, h, vouched := w.truth.Ledger(), spared[0], false
		h.tap = func(b []byte) { vouched = vouched || wire.KindOf(b) == wire.KindVouch }
		channel := new(wire.Sender).Channel(lost.id, wire.EpochKey(ledger.Secret(), ledger.Epoch()).ForWitness(h.id).ForAsker(lost.id))
		for range timing.Renew / timing.Retry {
			ask := &wire.Ask{Vouch: wire.Vouch{Session: ledger.Host(lost.id).Latest}}
			w.sendDatagram(lost.node, lost.endpoint(), h.endpoint(), channel.Seal(nil, ask))
			w.pass(timing.Retry)
		}
		if !vouched {
			w.fail(Progress, "%s was told of the fence", h.name)
		}
	})
}

// The second loss needs the word of both witnesses that the first brought in.
func TestHostsThatWereSparedFencesAcknowledgeThemOnceSeated(t *testing.T) {
	scriptOn(t, sparing, func(w *world) {
		w.spareAFence()
		for dead := range slices.Chunk(w.witnesses()[:4], 2) {
			for _, h := range dead {
				w.lasting(5*timing.Lease, w.begin("reboot", true, h), h.powerOff())
			}
			w.expectLost(dead[0], bound)
			w.await(timing.Lease, "a new panel", func() bool {
				return !slices.ContainsFunc(dead, func(h *host) bool { return w.truth.Ledger().Seated(h.id) })
			})
		}
	})
}

// The host holds no barrier, but lacks an edit that fits no update. Unlike a fence, that is never spared it.
func TestNoWitnessVouchesForADeafHostThatLacksAnEdit(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.maxUpdate = 1 }, func(w *world) {
		h := w.ordinary()
		w.deafenFor(10*time.Second, h)
		rules := []model.RuleSpec{{Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: 9, Hi: 9}}}
		w.send(w.tenants[0], draft{edits: []change.Edit{
			{CreateGroup: &change.CreateGroup{Name: "empty"}},
			{SetRules: &change.SetRules{Group: model.GroupRef{Name: "empty"}, Rules: rules}},
		}})
		w.expectNoVouchFor(h, timing.Fence)
	})
}

// A new witness, which still vouches for the fenced, counts towards no loss until it has fetched the fences.
func TestANewWitnessThatLacksFencesCountsTowardsNoLoss(t *testing.T) {
	scriptOn(t, sparing, func(w *world) {
		lost, spared := w.spareAFence()
		ledger, old := w.truth.Ledger(), w.witnesses()
		for _, h := range append(spared, lost) {
			h.pullTime = 3 * timing.Lease
			w.lasting(8*timing.Lease, w.begin("slow-pulls", true, h), func() { h.pullTime = 0 })
		}
		kill := func(hosts []*host) {
			for _, h := range hosts {
				w.lasting(8*timing.Lease, w.begin("reboot", true, h), h.powerOff())
			}
		}
		kill(old[:2])
		w.await(bound+timing.Lease, "a new panel", func() bool { return !ledger.Seated(old[0].id) && !ledger.Seated(old[1].id) })
		kill(old[2:4])
		w.pass(2 * timing.Lease)
		switch dead := ledger.Host(old[2].id); {
		case dead.Live() != nil || !slices.ContainsFunc(spared, w.seatedWithoutFences):
			w.fail(Progress, "no witness lacks a fence of %s", old[2].name)
		case len(dead.Sessions) == 0:
			w.fail(TrueDirectory, "%s was written off", old[2].name)
		}
	})
}
