package rollout

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// reboot has the host join with a new filter.
func (w *watched) reboot() {
	w.live.Next()
	w.live.Apply(&Command{Join: &Join{Host: 1, Token: 2, After: w.live.Host(1).Latest, Lease: timing.Lease}})
	w.Applied(w.now, w.live.Freeze(), w.live.Events())
}

func (w *watched) hearsTally(head, joined id.Version) bool {
	var tallies Tallies
	tallies.Add(1, head, joined)
	return w.HearTally(w.now, &tallies[0], func(int32) {})
}

func TestATallyWaitsForItsJoins(t *testing.T) {
	w := newWatched()
	if w.hearsTally(9, 2) || w.Latest(0).Head != 0 {
		t.Error("the old filter is credited with the new one's head")
	}
	w.reboot()
	if !w.hearsTally(9, 2) || w.Sessions(0)[0].Head != 0 || w.Sessions(0)[1].Head != 9 {
		t.Errorf("after the join the sessions are %+v", w.Sessions(0))
	}
}

func TestAnOldTallyIsNotTheNextFilters(t *testing.T) {
	w := newWatched()
	w.reboot()
	w.hearsTally(9, 1)
	if old, next := w.Sessions(0)[0].Head, w.Sessions(0)[1].Head; old != 9 || next != 0 {
		t.Errorf("the old filter is at %d, and the new filter at %d", old, next)
	}
}

// BenchmarkHearRound is the leader's cost for each host of a round that another replica ran.
func BenchmarkHearRound(b *testing.B) {
	const hosts = 20_000
	l, now, random := NewLedger(), time.Unix(1e9, 0), rand.New(rand.NewPCG(1, 1))
	for range hosts {
		host := id.Host(random.Uint32())
		l.Next()
		l.AddHost(host, "")
		l.Apply(&Command{Join: &Join{Host: host, Token: 1, Lease: timing.Lease}})
	}
	t := NewTracker(now, l.Freeze())
	var acks []byte
	var tallies Tallies
	for h := range t.ledger.Hosts() {
		acks = wire.AppendAck(acks, h.ID, &wire.Ack{Token: 1, Head: l.Version(), Leased: true})
		tallies.Add(h.ID, l.Version(), l.Version())
	}
	measure := func(name string, bytes int, hear func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				hear()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/hosts, "ns/host")
			b.ReportMetric(float64(bytes)/hosts, "bytes/host")
		})
	}
	measure("tallied", len(wire.Marshal(tallies)), func() { t.HearTally(now, &tallies[0], func(int32) {}) })
	measure("whole", len(acks), func() {
		_ = wire.EachAck(acks, func(host id.Host, a *wire.Ack) {
			t.Sightings.Hear(now, host, a.Word)
			t.Hear(now, t.slots.Get(host), a)
		})
	})
}
