package filtertest

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

// trickle is a bandwidth that any machine can exceed, and byteTime is what a byte takes of it.
const (
	trickle  flow.Bandwidth = 1
	byteTime                = 8 * time.Microsecond
)

// flood sends four bursts' worth of datagrams of one length, with any pieces last first. It returns how many it sent, and how many ends arrived.
func (w *world) flood(h *half, length int) (sent, arrived int) {
	const pieceLen = 1200
	w.taken()
	for ; time.Duration(sent*max(length, flow.LeastCharge))*byteTime < 4*flow.Burst; sent++ {
		h.header.IPID++
		whole, err := packet.Parse(h.next(make([]byte, length-28)))
		w.must(err)
		pieces := [][]byte{whole.Bytes}
		if length > pieceLen {
			pieces = whole.Split(pieceLen)
		}
		for _, piece := range slices.Backward(pieces) {
			h.from.port.Send(piece)
		}
	}
	for _, a := range w.taken() {
		const morePieces = 0x20
		if a.packet[6]&morePieces == 0 {
			arrived++
		}
	}
	return sent, arrived
}

// isHeld requires that a flood gets a burst through, and no more than the time allows. It returns how many datagrams were lost.
func (w *world) isHeld(h *half, length int) uint64 {
	w.t.Helper()
	w.net.Sleep(time.Second)
	began, price := w.net.Now(), time.Duration(max(length, flow.LeastCharge))*byteTime
	sent, arrived := w.flood(h, length)
	least, most := int(flow.Burst/price), int((flow.Burst+w.net.Now().Sub(began))/price)+1
	if arrived < least || arrived > most {
		w.t.Errorf("%s: %d of %d datagrams of %d bytes arrive, want %d to %d", h, arrived, sent, length, least, most)
	}
	return uint64(sent - arrived)
}

func (w *world) isFree(h *half) {
	w.t.Helper()
	if sent, arrived := w.flood(h, 1200); arrived != sent {
		w.t.Errorf("%s: %d of %d datagrams arrive", h, arrived, sent)
	}
}

func eachDirectionIsHeldToItsBandwidth(w *world) {
	w.allowEverything()
	for _, peer := range []*guest{w.boot(red, w.h1, spare), w.boot(red, w.h2, spare), outsider(w.h1, stranger)} {
		limited, neighbour := w.boot(red, w.h1, spare), w.boot(red, w.h1, spare)
		f, others := w.open(peer, limited, dns), w.open(peer, neighbour, dns)
		w.must(w.h1.Limit(limited.ID, trickle))
		var want packet.Drops
		for _, length := range []int{64, 1200, 3400} {
			want.To[packet.BandwidthLimit] += w.isHeld(f.out, length)
			want.From[packet.BandwidthLimit] += w.isHeld(f.back, length)
		}
		f.out.passes()
		w.isFree(others.back)
		if got := w.drops(limited); got != want {
			w.t.Errorf("%s: the drops are %v, want %v", f.out, got, want)
		}
	}
}

func deniedPacketsSpendNoAllowance(w *world) {
	w.pairs(func(a, b *guest) {
		w.allowServices()
		for _, h := range w.hosts() {
			w.must(h.Limit(b.ID, trickle))
		}
		for _, caller := range []*guest{a, outsider(w.h1, stranger), outsider(w.h2, stranger)} {
			w.flood(w.flow(caller, b, service{policy.UDP, 54}).out, 1200)
			if lost := w.drops(b).To[packet.BandwidthLimit]; lost != 0 {
				w.t.Fatalf("%d packets were over the limit", lost)
			}
			w.open(a, b, dns)
		}
	})
}

func aNewBandwidthHoldsAtOnce(w *world) {
	a, b := w.pair(w.h2)
	w.allowServices()
	f := w.open(a, b, dns)
	w.must(w.h1.Limit(a.ID, trickle))
	w.reset(w.h1)
	w.isHeld(f.out, 1200)
	w.must(w.h1.Limit(a.ID, 1000))
	w.isFree(f.out)
}

func (w *world) reading(h *host, g *guest) (found filter.Reading) {
	readings, err := h.Readings()
	w.must(err)
	for _, r := range readings {
		if r.VM == g.ID {
			found = r
		}
	}
	return found
}

func (w *world) portsHaveChanged(h *host) {
	select {
	case <-h.PortsChanged():
	default:
		w.t.Errorf("the filter does not tell of a port that has begun or ended")
	}
}

func onlyBytesThatPassAreCounted(w *world) {
	w.allowEverything()
	g := w.boot(red, w.h1, spare)
	var want vm.Traffic
	for i, peer := range []*guest{w.boot(red, w.h1, spare), w.boot(red, w.h2, spare), outsider(w.h1, stranger)} {
		f, outside := w.flow(peer, g, dns), i/2
		for _, length := range []int{100, 3400} {
			received, _ := w.flood(f.out, length)
			sent, _ := w.flood(f.back, length+8)
			want[vm.ReceivedInside+outside] += uint64(received * length)
			want[vm.SentInside+outside] += uint64(sent * (length + 8))
		}
	}
	w.refused(w.boot(red, w.h2), g, dns)
	w.refused(g, outsider(w.h1, controller), dns)
	w.net.Settle()
	before := w.reading(w.h1, g)
	w.portsHaveChanged(w.h1)
	g.port.Close()
	w.portsHaveChanged(w.h1)
	last, again := w.reading(w.h1, g), w.reading(w.h1, g)
	w.h1.Saved(last.Port)
	after := w.reading(w.h1, g)
	for deadline := time.Now().Add(time.Minute); after == last && time.Now().Before(deadline); after = w.reading(w.h1, g) {
		time.Sleep(time.Millisecond) // The kernel frees the port's memory in the background.
	}
	if before.Traffic != want || before.Last || last != (filter.Reading{Port: before.Port, Tenant: red, VM: g.ID, Traffic: want, Last: true}) || again != last || after.VM != 0 {
		w.t.Errorf("the readings are %+v, %+v, %+v and %+v; want %v until it is saved, and then none", before, last, again, after, want)
	}
}
