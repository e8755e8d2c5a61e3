package filtertest

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A filter may keep records in buckets, and so be short of room anywhere between half and twice its nominal size.
const (
	surelyFits  = flow.MinRoom / 2
	surelyFills = flow.MinRoom * 2
)

// inBulk takes n flows through each step in turn, a batch at a time so that no socket's buffer overflows.
// The flows go to ports from 1024 on.
func (w *world) inBulk(a, b *guest, proto policy.Proto, n int, steps ...func(conversation)) []conversation {
	const batch = 128
	flows := make([]conversation, n)
	for i := range flows {
		flows[i] = w.flow(a, b, service{proto, uint16(1024 + i)})
	}
	for start := 0; start < n; start += batch {
		for _, step := range steps {
			for _, f := range flows[start:min(start+batch, n)] {
				step(f)
			}
			w.net.Settle()
		}
	}
	return flows
}

func call(f conversation)   { f.out.from.port.Send(f.out.next(nil)) }
func answer(f conversation) { f.back.from.port.Send(f.back.next(nil)) }

func (w *world) drops(g *guest) packet.Drops {
	w.t.Helper()
	w.net.Settle()
	d, err := w.host(g).Drops(g.ID)
	w.must(err)
	return d
}

func (w *world) openPair() (client, server *guest) {
	w.t.Helper()
	client, server = w.pair(w.h2)
	w.enforce(red, add(servers, allIngress))
	return client, server
}

func nothingIsEvictedWhileThereIsRoom(w *world) {
	a, b := w.openPair()
	first := w.open(a, b, dns)
	w.inBulk(a, b, policy.UDP, surelyFits-1, call, answer)
	first.back.passes()
	if d := [2]packet.Drops{w.drops(a), w.drops(b)}; d != [2]packet.Drops{} {
		w.t.Errorf("drops: %v", d)
	}
}

// Each flood is of flows that never became connections, or are done.
func floodsEvictNoConnectionAndRefuseNoFlow(w *world) {
	a, b := w.openPair()
	idle := w.open(a, b, https)
	wrongACK := func(f conversation) { f.back.header.Seq += 1000; call(f) }
	hangUp := func(f conversation) { f.out.header.Flags |= packet.FIN; call(f) }
	w.inBulk(a, b, policy.UDP, surelyFills, call, answer)
	w.inBulk(a, b, policy.TCP, surelyFills, call, answer, wrongACK)
	w.inBulk(a, b, policy.TCP, surelyFills, call, answer, call, hangUp)
	if d := [2]packet.Drops{w.drops(a), w.drops(b)}; d != [2]packet.Drops{} {
		w.t.Errorf("drops: %v", d)
	}
	idle.back.passes()
	w.openAll(a, b)
}

func aFullVMRefusesAndSparesItsNeighbours(w *world) {
	a, b := w.openPair()
	other, sibling := w.boot(red, w.h1, clients), w.boot(red, w.h2, servers)
	w.enforce(blue, add(spare, allEgress), add(spare, allIngress))
	x, y := w.boot(blue, w.h1, spare), w.boot(blue, w.h2, spare)
	kept := append(w.openAll(x, y), w.open(other, b, https))

	flows := w.inBulk(a, b, policy.TCP, surelyFills, call, answer, call)
	refusals := w.drops(b).To[packet.FlowLimit]
	if refusals == 0 || refusals > surelyFills-surelyFits {
		w.t.Errorf("%d of %d connections were refused for want of room", refusals, surelyFills)
	}
	for _, f := range append(kept, flows[0], flows[surelyFits-2]) {
		f.back.passes()
	}
	w.openAll(x, y)
	w.openAll(a, sibling)

	// The connections of a VM that is gone give way.
	w.enforce(red, a.deleted())
	w.net.Sleep(2 * time.Second)
	w.inBulk(other, b, policy.TCP, surelyFits/2, call, answer, call)
	if more := w.drops(b).To[packet.FlowLimit] - refusals; more > 0 {
		w.t.Errorf("%d connections were refused after the VM that filled the room had gone", more)
	}
}

func dropsAreCountedByReason(w *world) {
	w.pairs(func(a, b *guest) {
		w.allowServices()
		forger, mute := *a, w.boot(red, w.h1)
		forger.Addr++
		w.refused(&forger, b, dns)
		w.refused(a, outsider(w.h1, controller), dns)
		w.refused(a, outsider(w.h1, Pool.Addr+9), dns)
		a.port.Send(ipv6ToLinkLocal(a.ID, b.ID, nil))
		w.refused(a, b, ssh)
		w.refused(a, b, ssh)
		w.refused(mute, b, https)
		w.flow(a, b, https).out.with(packet.ACK).isReset()
		w.openAll(a, b)

		var sender, receiver packet.Drops
		sender.From[packet.Spoofed], sender.From[packet.Reserved], sender.From[packet.Unbound], sender.From[packet.NotIPv4] = 1, 1, 1, 1
		receiver.To[packet.NoIngressRule], receiver.To[packet.NoEgressRule], receiver.To[packet.NoFlow] = 2, 1, 1
		if got, want := [2]packet.Drops{w.drops(a), w.drops(b)}, [2]packet.Drops{sender, receiver}; got != want {
			w.t.Errorf("the drops are %v, want %v", got, want)
		}
	})
}
