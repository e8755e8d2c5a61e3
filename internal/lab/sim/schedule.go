package sim

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// schedule is true time, and the only source of chance.
type schedule struct {
	now    record.Time
	rng    *rand.Rand
	events events
	issued uint64
	halted bool
}

type event struct {
	at  record.Time
	seq uint64 // events at one instant run in the order in which they were made
	run func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].seq < e[j].seq
}

// Push and Pop only resize, so that no event is boxed.
func (e *events) Push(any) {}
func (e *events) Pop() any {
	*e = (*e)[:len(*e)-1]
	return nil
}

func (s *schedule) after(d time.Duration, run func()) {
	s.issued++
	s.events = append(s.events, event{s.now.Add(max(d, 0)), s.issued, run})
	heap.Push(&s.events, nil)
}

// every runs a task again and again, for as long as it returns true.
func (s *schedule) every(gap func() time.Duration, task func() bool) {
	var run func()
	run = func() {
		if task() {
			s.after(gap(), run)
		}
	}
	s.after(gap(), run)
}

// pass lets time go by. An event may call it, to be frozen in mid-call while the rest of the world goes on.
func (s *schedule) pass(d time.Duration) {
	end := s.now.Add(d)
	for !s.halted && len(s.events) > 0 && s.events[0].at <= end {
		next := s.events[0]
		heap.Pop(&s.events)
		s.now = max(s.now, next.at)
		next.run()
	}
	s.now = max(s.now, end)
}

func (s *schedule) chance(p float64) bool { return s.rng.Float64() < p }

func (s *schedule) between(low, high time.Duration) time.Duration {
	return low + time.Duration(s.rng.Int64N(int64(high-low)+1))
}

// spread draws evenly over orders of magnitude, since races hide at every scale.
func (s *schedule) spread(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), s.rng.Float64()))
}

func (s *schedule) fork() *rand.Rand { return rand.New(rand.NewPCG(s.rng.Uint64(), s.rng.Uint64())) }

func pick[T any](s *schedule, from ...T) T { return from[s.rng.IntN(len(from))] }

// some returns n of the items, in random order.
func some[T any](s *schedule, n int, from []T) []T {
	chosen := make([]T, 0, n)
	for _, i := range s.rng.Perm(len(from))[:min(n, len(from))] {
		chosen = append(chosen, from[i])
	}
	return chosen
}

// node is a machine's clock, its place in the network, and the one process on it.
type node struct {
	*schedule
	name  string
	index int

	reading time.Time // of the clock, at since
	since   record.Time
	rate    float64

	// life changes when the process ends, and cancels all that it had planned.
	life    int
	pauses  int
	backlog []func()
	// lag is added to every message to or from the machine, and scramble at most.
	lag, scramble time.Duration
	// muted counts the faults that stop its control messages, and lossy those that lose a third of them.
	muted, lossy int
	// byteTime, unless zero, is how long its link takes over each byte of a datagram for it. The link is busy until linkFreeAt.
	byteTime   time.Duration
	linkFreeAt record.Time
	// losesDatagram, unless nil, picks datagrams for it to lose.
	losesDatagram func([]byte) bool
	// noFragments stops the datagrams for it that need more than a packet.
	noFragments bool
	// noStreams leaves its connections open, and loses their answers.
	noStreams bool
	// refusesStreams fails its connections at once.
	refusesStreams bool
}

func (n *node) clock() time.Time {
	return n.reading.Add(time.Duration(float64(n.now-n.since) * n.rate))
}

func (n *node) setRate(rate float64) { n.reading, n.since, n.rate = n.clock(), n.now, rate }

// until is the true time that it takes the clock to reach a reading.
func (n *node) until(reading time.Time) time.Duration {
	return time.Duration(float64(max(0, reading.Sub(n.clock())))/n.rate) + time.Microsecond
}

// do runs a task in the process now, or when it wakes.
func (n *node) do(task func()) {
	if n.pauses > 0 || len(n.backlog) > 0 {
		n.backlog = append(n.backlog, task)
		return
	}
	task()
}

// later runs a task in the process, unless that has ended by then.
func (n *node) later(d time.Duration, task func()) {
	life := n.life
	n.after(d, func() {
		if n.life == life {
			n.do(task)
		}
	})
}

func (n *node) endProcess() { n.life, n.backlog = n.life+1, nil }

func (n *node) pause() (wake func()) {
	n.pauses++
	return func() {
		n.pauses--
		n.after(0, func() {
			for n.pauses == 0 && len(n.backlog) > 0 {
				task := n.backlog[0]
				n.backlog = n.backlog[1:]
				task()
			}
		})
	}
}

// stutter pauses the process again and again, with moments between, for a time.
func (n *node) stutter(d, each time.Duration) {
	each = min(each, d)
	wake, awake := n.pause(), n.spread(100*time.Microsecond, 25*time.Millisecond)
	n.after(each, wake)
	if left := d - each - awake; left > 0 {
		n.after(each+awake, func() { n.stutter(left, each) })
	}
}
