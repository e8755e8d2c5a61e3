package replica

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// scene is what one lane meets. It is played on a virtual clock, so its figures do not depend on the machine.
type scene struct {
	racks int // of 40 hosts
	// The racks share so many processors, on which each update takes inHost. It takes inLane before it leaves.
	processors     int
	inHost, inLane time.Duration
	// A datagram takes crossing, and about jitter more. The last rack's take three times as long.
	crossing, jitter time.Duration
	loss             float64
	// These are barriers a second: of all hosts, and of a few.
	wide, narrow float64
}

var scenes = map[string]scene{
	"idle":   {racks: 16, processors: 16, inHost: 5 * time.Microsecond, inLane: 4 * time.Microsecond, crossing: 200 * time.Microsecond, wide: 20, narrow: 50},
	"packed": {racks: 16, processors: 3, inHost: 40 * time.Microsecond, inLane: 4 * time.Microsecond, crossing: 100 * time.Microsecond, jitter: 200 * time.Microsecond, wide: 120, narrow: 400},
	"region": {racks: 20, processors: 10, inHost: 100 * time.Microsecond, inLane: 6 * time.Microsecond, crossing: 2 * time.Millisecond, jitter: time.Millisecond, wide: 600, narrow: 2000},
	"lossy":  {racks: 16, processors: 16, inHost: 5 * time.Microsecond, inLane: 4 * time.Microsecond, crossing: time.Millisecond, loss: 0.01, wide: 120, narrow: 400},
	"slow":   {racks: 16, processors: 3, inHost: 200 * time.Microsecond, inLane: 4 * time.Microsecond, crossing: 100 * time.Microsecond, wide: 120, narrow: 400},
}

// waits is the outcome of a scene. The times are sorted, and run from a barrier to its last acknowledgement.
type waits struct {
	wide, narrow       []time.Duration
	updates, datagrams int
}

func percentile(sorted []time.Duration, p int) time.Duration { return sorted[(len(sorted)-1)*p/100] }

type answerDue struct {
	at       time.Time
	datagram []byte
}

type answersDue []answerDue

func (a answersDue) Len() int           { return len(a) }
func (a answersDue) Less(i, j int) bool { return a[i].at.Before(a[j].at) }
func (a answersDue) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *answersDue) Push(x any)        { *a = append(*a, x.(answerDue)) }
func (a *answersDue) Pop() (last any) {
	last, *a = (*a)[len(*a)-1], (*a)[:len(*a)-1]
	return last
}

// stage plays a scene.
type stage struct {
	scene
	*sole
	waits
	random  *rand.Rand
	freeAt  []time.Time // by processor
	answers answersDue
	open    []openBarrier
}

type openBarrier struct {
	barrier
	version id.Version
	at      time.Time
}

const sceneTick = 100 * time.Microsecond

func (c scene) play(t testing.TB, length time.Duration) waits {
	s := &stage{scene: c, sole: rackedIn(t, Config{}, c.racks, 40), random: rand.New(rand.NewPCG(1, 1)), freeAt: make([]time.Time, c.processors)}
	l, out := s.lanes[0], new(Outbox)
	for l.Turn(s.now, out) == 0 { // the first requests are answered
	}
	var busyUntil, turnAt time.Time
	for end := s.now.Add(length); s.now.Before(end); s.now = s.now.Add(sceneTick) {
		woken := s.raiseBarriers()
		for len(s.answers) > 0 && !s.answers[0].at.After(s.now) {
			s.Receive(Datagram{Data: heap.Pop(&s.answers).(answerDue).datagram})
			woken = true
		}
		if woken {
			turnAt = s.now
		}
		if s.now.Before(busyUntil) || s.now.Before(turnAt) {
			continue
		}
		again := l.Turn(s.now, out)
		if turnAt = s.now.Add(again); again < 0 {
			turnAt = end
		}
		busyUntil = s.now.Add(time.Duration(len(out.parcels)) * c.inLane)
		s.deliver(busyUntil, out)
		s.passBarriers()
	}
	slices.Sort(s.waits.wide)
	slices.Sort(s.waits.narrow)
	return s.waits
}

func (s *stage) raiseBarriers() (raised bool) {
	all := s.state.Ledger().Members(id.Fleet)
	raise := func(b barrier) {
		v := s.apply(&apply.Command{Rollout: new(rollout.Command)}).Version
		s.lanes[0].follow(s.now)
		s.lanes[0].rounds.await(&b, v)
		s.open, raised = append(s.open, openBarrier{b, v, s.now}), true
	}
	if s.random.Float64() < s.scene.wide*sceneTick.Seconds() {
		raise(barrier{hosts: all, whole: true, tenant: id.Fleet})
	}
	if s.random.Float64() < s.scene.narrow*sceneTick.Seconds() {
		hosts := make([]int32, int(math.Pow(16, s.random.Float64())))
		for i := range hosts {
			hosts[i] = all[s.random.IntN(len(all))]
		}
		raise(barrier{hosts: hosts})
	}
	return raised
}

func (s *stage) passBarriers() {
	links := s.lanes[0].rounds.links
	s.open = slices.DeleteFunc(s.open, func(b openBarrier) bool {
		if slices.ContainsFunc(b.hosts, func(slot int32) bool { return links[slot].head < b.version }) {
			return false
		}
		if b.whole {
			s.waits.wide = append(s.waits.wide, s.now.Sub(b.at))
		} else {
			s.waits.narrow = append(s.waits.narrow, s.now.Sub(b.at))
		}
		return true
	})
}

// deliver has each datagram of an outbox answered.
func (s *stage) deliver(at time.Time, out *Outbox) {
	next := 0
	direct := func(end int) {
		for ; next < end; next++ {
			s.answer(at, out.parcels[next:next+1], false)
		}
	}
	for _, b := range out.bundles {
		direct(b.first)
		s.answer(at, out.parcels[b.first:b.end], true)
		next = b.end
	}
	direct(len(out.parcels))
}

func (s *stage) answer(at time.Time, parcels []parcel, relayed bool) {
	s.updates, s.datagrams = s.updates+len(parcels), s.datagrams+1
	if s.random.Float64() < s.loss {
		return
	}
	first := int(parcels[0].to.addr.Addr - 11<<24)
	cross := func() time.Duration {
		d := s.crossing + time.Duration(s.random.ExpFloat64()*float64(s.jitter))
		if first/40 == s.racks-1 {
			d *= 3
		}
		return d
	}
	free := &s.freeAt[first/40%s.processors]
	if at = at.Add(cross()); free.Before(at) {
		*free = at
	}
	*free = free.Add(time.Duration(len(parcels)) * s.inHost)
	datagram := wire.BeginGathered(nil, s.up[first])
	for _, p := range parcels {
		ack := p.to.channel.Seal(nil, &wire.Ack{Token: 77, Head: p.To, Stamp: p.Stamp, Leased: true})
		if datagram = wire.AppendGathered(datagram, ack); !relayed {
			datagram = ack
		}
	}
	heap.Push(&s.answers, answerDue{free.Add(cross()), datagram})
}

// BenchmarkWaits reports how long barriers wait for a lane, and what it sends for that.
func BenchmarkWaits(b *testing.B) {
	const seconds = 10
	for name, c := range scenes {
		b.Run(name, func(b *testing.B) {
			var w waits
			for b.Loop() {
				w = c.play(b, seconds*time.Second)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(percentile(w.wide, 50).Seconds()*1000, "wide-p50-ms")
			b.ReportMetric(percentile(w.wide, 99).Seconds()*1000, "wide-p99-ms")
			b.ReportMetric(percentile(w.narrow, 50).Seconds()*1000, "narrow-p50-ms")
			b.ReportMetric(percentile(w.narrow, 99).Seconds()*1000, "narrow-p99-ms")
			b.ReportMetric(float64(w.updates)/seconds, "updates/s")
			b.ReportMetric(float64(w.datagrams)/seconds, "datagrams/s")
		})
	}
}
