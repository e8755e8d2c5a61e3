package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// overhear collects every datagram that agents send and receive while a host is partitioned, which is some of each kind.
func (w *world) overhear() (heard [][]byte) {
	for _, h := range w.hosts {
		h.tap = func(b []byte) { heard = append(heard, slices.Clone(b)) }
	}
	w.cutOff(record.Partition, 3*time.Second, w.controllerNodes(nil), w.ordinary())
	w.barrier()
	w.pass(3 * time.Second)
	w.blackout(2*time.Second, false)
	w.pass(6 * time.Second)
	for _, h := range w.hosts {
		h.tap = nil
	}
	return heard
}

// Old datagrams come again, whole or damaged, to every host and replica. All of a run's checks apply.
func TestReplayedAndDamagedDatagramsDoNoHarm(t *testing.T) {
	scriptOn(t, roomy, func(w *world) {
		heard := w.overhear()
		w.busy(5 * time.Second)
		for range 1000 {
			b := slices.Clone(pick(w.schedule, heard...))
			if at := w.rng.IntN(len(b)); w.chance(0.3) {
				b = b[:at]
			} else if w.chance(0.5) {
				b[at] ^= 1 << w.rng.IntN(8)
			}
			from := pick(w.schedule, w.controllers...)
			from.receive(pick(w.schedule, w.machines...).endpoint(), slices.Clone(b))
			for _, m := range w.machines {
				m.receive(from.endpoint(), slices.Clone(b))
			}
			w.pass(5 * time.Millisecond)
		}
		w.expectNoFence()
	})
}

// small is one controller and one host, at rest, and the channel between them.
func small() (*world, wire.Channel) {
	w := newWorld(0, nil)
	w.voters, w.nonVoters, w.fleet = 1, 0, 1
	ideal(w)
	w.act(w.startControllers, w.found)
	return w, w.channel(w.hosts[0])
}

// Nothing crashes an agent or a replica, even if it is sealed under the right key.
func FuzzReceivers(f *testing.F) {
	w, channel := small()
	w.hosts[0].tap = func(b []byte) {
		if body, ok := channel.Open(bytes.Clone(b)); ok {
			f.Add(body)
		}
	}
	w.barrier()
	w.pass(300 * time.Millisecond)
	f.Add(wire.AppendParcel([]byte{1, 1}, policy.Endpoint{}, []byte{byte(wire.KindUpdate)}))
	sealed, _ := wire.SealShared(nil, wire.Key{}, make([]byte, 100))
	piece, _ := wire.AppendPiece(nil, sealed, 0, 40)
	f.Add(append(wire.Via{}.Append(nil, piece), byte(wire.KindUpdate)))
	f.Add([]byte{byte(wire.KindPing)})
	f.Fuzz(func(t *testing.T, b []byte) {
		w, channel := small()
		h, c, datagrams := w.hosts[0], w.controllers[0], [][]byte{b}
		for _, m := range []interface {
			wire.Body
			Parse([]byte) error
		}{new(wire.Ack), new(wire.Update), new(wire.Bundle)} {
			if len(b) <= wire.MaxUpdate && m.Parse(b) == nil {
				datagrams = append(datagrams, channel.Seal(nil, m))
			}
		}
		w.act(func() {
			for _, d := range datagrams {
				c.receive(h.endpoint(), bytes.Clone(d))
				h.receive(c.endpoint(), bytes.Clone(d))
			}
			w.pass(time.Second)
		})
		for _, v := range w.outcome.Violations {
			if v.Promise == NoCrash {
				t.Error(v)
			}
		}
	})
}
