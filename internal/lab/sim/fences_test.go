package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// Seeds draw these stories once in hundreds, or never. In each, checkLease sees whether a lease outlives its wait.

func (w *world) expectLost(h *host, limit time.Duration) {
	w.await(limit, h.name+"'s lease to be lost", func() bool { return len(w.truth.Ledger().Host(h.id).Sessions) == 0 })
}

// The witnesses come back just after they have vouched, and the host does not.
func TestAVouchOutlastsItsWitnesses(t *testing.T) {
	for name, fault := range map[string]func(*world, *host){
		"restart": func(_ *world, h *host) { h.stopAgent()() },
		"reboot":  func(_ *world, h *host) { h.powerOff()() },
		"declared off": func(w *world, h *host) {
			w.lasting(15*time.Second, w.begin("declare-off", true, h), h.powerOff())
			w.submit(apply.Command{DeclareHostOff: &apply.HostCommand{Host: h.id}}, func(model.Result) {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, ideal, func(w *world) {
				h, witnesses := w.ordinary(), w.witnesses()
				end, heal := w.begin(record.Partition, true, w.hosts...), w.net.sever(w.controllerNodes(nil), w.machineNodes())
				w.cutOff(record.Partition, 15*time.Second, w.controllerNodes(nil), h)
				w.pass(3 * time.Second)
				w.await(timing.Lease, "a fresh vouch", func() bool { return h.filter.LeaseLeft() > timing.Lease*95/100 })
				w.cutFor(10*time.Second, h)
				for _, witness := range witnesses[:3] {
					fault(w, witness)
				}
				heal()
				end()
				w.expectLost(h, 2*timing.Lease)
			})
		})
	}
}

// The replica and the host reach only each other.
func TestAReplicaThatIsCutFromItsPeersGrantsNothing(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h, c := w.ordinary(), w.follower()
		others := slices.DeleteFunc(w.machineNodes(), func(n *node) bool { return n == h.node })
		w.lasting(10*time.Second, w.control("depose", c), w.net.sever([]*node{c.node}, append(w.controllerNodes(c), others...)))
		w.lasting(10*time.Second, w.begin("one-way-cut", true, h), w.net.sever([]*node{h.node}, append(w.controllerNodes(c), w.machineNodes()...)))
		w.expectLost(h, bound)
	})
}

// The host learns of its fence from the update that follows, so only the datagram shows what it was granted.
func TestAFencedSessionIsRefused(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h := w.ordinary()
		session, channel, refused := h.agent.core.Status().Session, w.channel(h), false
		end, wake := w.begin("pause", true, h), h.pause()
		h.muted++
		w.await(bound, "a fence", func() bool { return !w.truth.Ledger().Live(h.id) })
		h.tap = func(b []byte) {
			var g wire.Grant
			if body, ok := channel.Open(bytes.Clone(b)); ok && wire.KindOf(b) == wire.KindGrant && g.Parse(body) == nil {
				refused = true
				if g.Session == session {
					w.fail(LeaseOutlived, "session %d is granted after its fence", session)
				}
			}
		}
		h.muted--
		wake()
		end()
		w.await(time.Second, "an answer", func() bool { return refused })
	})
}

func (w *world) witnesses() []*host {
	return slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return !w.truth.Ledger().Panel().Has(h.id) })
}

// A deaf witness is replaced, and its panel is retired only once its lease is lost, while the other host is deaf and still heard.
func TestAPanelThatIsRetiredMeanwhileAddsToNoWait(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		h, witness, panel := w.ordinary(), w.witnesses()[0], w.truth.Ledger().Panel().ID
		for _, vm := range w.vmsOf(w.tenants[0].id) {
			var d draft
			d.moveVM(vm.ID, h.id)
			w.send(w.tenants[0], d)
		}
		w.pass(2 * time.Second)
		w.deafenFor(20*time.Second, witness)
		w.administer(apply.Command{AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: 11 << 24, Bits: 30}}})
		w.await(2*timing.Lease, "a new panel", func() bool { return w.truth.Ledger().Panel().ID != panel })
		w.await(timing.Renew, "the host to know it", func() bool { return h.agent.core.Status().Head >= w.truth.Ledger().Panel().ID })
		w.pass(timing.Retry) // its acknowledgement arrives
		if w.truth.Ledger().PreviousPanel().ID == 0 {
			w.fail(Progress, "the old panel is retired already")
		}
		w.deafenFor(12*time.Second, h)
		w.expectConfirmed(bound)
	})
}

// Their seats are off until they have joined, and no wait asks an off seat. They get as far as the pull of their keys and the roster.
func TestAWitnessThatWasDeclaredOffVouchesOnlyOnceItIsBack(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		const d = 10 * time.Second
		h, witnesses, beyond := w.ordinary(), w.witnesses()[:3], w.controllerNodes(nil)
		for _, other := range w.hosts {
			if other != h && !slices.Contains(witnesses, other) {
				beyond = append(beyond, other.node)
			}
		}
		w.cutOff("one-way-cut", d, beyond, h)
		for _, witness := range witnesses {
			boot := witness.powerOff()
			w.lasting(d, w.begin("declare-off", true, witness))
			w.administer(apply.Command{DeclareHostOff: &apply.HostCommand{Host: witness.id}})
			witness.tap = func(b []byte) {
				if wire.KindOf(b) == wire.KindRequest {
					witness.tap = nil
					w.cutOff("one-way-cut", d, beyond, witness)
				}
			}
			boot()
		}
		w.expectLost(h, bound)
	})
}

// The leader has noted none of its requests since it began to seem deaf, so that answer must be worth no lease.
func TestADeafHostThatHearsOneAnswerHasNoLeaseFromIt(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		h, all := w.ordinary(), append(w.controllerNodes(nil), w.machineNodes()...)
		w.lasting(15*time.Second, w.begin("one-way-cut", true, h))
		hear := w.net.cut(all, []*node{h.node})
		w.pass(timing.Off)
		channel := w.channel(h)
		h.tap = func(b []byte) {
			var a wire.Ack
			if body, ok := channel.Open(bytes.Clone(b)); ok && wire.KindOf(b) == wire.KindRequest && a.Parse(body) == nil && a.Request != nil {
				h.tap = nil
				hear()
				w.after(0, func() { w.lasting(10*time.Second, w.net.cut([]*node{h.node}, all)) })
			}
		}
		w.expectLost(h, bound)
	})
}
