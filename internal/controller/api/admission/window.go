package admission

import (
	"math"
	"time"
)

// Signal is what a Throttle knows of the cluster.
type Signal struct {
	// Delay is how long a commit takes, and then the typical host.
	Delay time.Duration
	// Hosts is the size of the fleet.
	Hosts int
}

// peak is a controller's third of the work a second that a fleet of this size is designed
// for: 360 edits for each host, and 2,100 changes.
func (s Signal) peak() float64 { return float64(120*s.Hosts + peakChanges*requestCost) }

// regime is what a window aims for. journal/admission.md has the reasons for the numbers.
type regime struct {
	// queue is how much of the delay may be queueing. A change meets it about ten times over.
	queue time.Duration
	// floor is how many times the peak is let through whatever the queue, while trips are under floorTrip.
	// least is the same for trips of any length.
	floor, least float64
	// requestsOnly leaves the hosts' work out of that peak.
	requestsOnly bool
}

var (
	// This floor lets a burst of four times the peak through, and the peak itself however long the trips.
	ordinary = regime{queue: 20 * time.Millisecond, floor: 4.4, least: 1.1}
	// A flood is no burst, and its refusals are work too.
	flood = regime{queue: ordinary.queue, floor: 1.5}
	// Most of the peak is hosts' work. Spent on small tenants, a flood's floor is over ten times
	// the peak's number of changes, which a controller that is swamped cannot commit.
	swamped = regime{queue: ordinary.queue, floor: flood.floor, requestsOnly: true}
	// One tenant that asks for more than all others together, and more than runawayPeaks, may not slow them.
	runaway = regime{queue: 4 * time.Millisecond, floor: flood.floor}
)

const (
	// peakChanges is a controller's third of the changes a second at the peak.
	peakChanges = 700
	// batching is how long a change may wait for a host's next update, however idle that is.
	batching = 32 * time.Millisecond
	// runawayPeaks is how many times the whole peak a tenant must ask for to be a runaway.
	runawayPeaks = 3
	floorTrip    = 4 * batching
	// headroom is how many times the recent load a window admits at once.
	headroom = 3
	// gain is the most that a window's logarithm moves in one trip.
	gain = 0.4
	// baseMemory is how long the floor must fail to bring the delay down before that counts as its base.
	baseMemory = 5 * time.Second
)

// meter is work a second, smoothed over about meterMemory.
type meter float64

const meterMemory = 250 * time.Millisecond

func (m *meter) add(work int) { *m += meter(float64(work) / meterMemory.Seconds()) }

// fading is what a meter is multiplied by when time passes.
func fading(d time.Duration) meter { return meter(math.Exp(-float64(d) / float64(meterMemory))) }

// window is how much work may be on its way to hosts. As in TCP's congestion control
// by delay, it grows while it is full and nothing queues behind it, and shrinks while something does.
//
// Controllers do not confer, and they see much the same delay. So the queue aimed for must not depend on what
// this one admits or refuses: the controller with the longest would take everything.
type window struct {
	size float64
	// trip is how long admitted work counts against the size: until the typical host has it.
	trip time.Duration
	// base is the delay of disks, distance and filters, which less work would not shorten.
	base     time.Duration
	admitted meter
}

// adjust takes note of an interval, and of the signal at its end.
func (w *window) adjust(interval time.Duration, signal Signal, aim regime, full bool) {
	w.admitted *= fading(interval)
	w.trip, w.base = min(batching+signal.Delay, standing), min(w.base, signal.Delay)
	queue := signal.Delay - w.base
	slack := float64(aim.queue-queue) / float64(max(aim.queue, queue))
	step := gain * slack * min(float64(interval)/float64(w.trip), 1)
	floor := w.floor(signal, aim)
	if slack < 0 {
		w.size *= math.Exp(step)
	} else if full {
		// Growing by a sum and shrinking by a factor makes the controllers' windows alike.
		w.size += step * (w.size/8 + floor)
	}
	// A window that goes unused says nothing of what the cluster can take.
	if rest := headroom * float64(w.admitted) * w.trip.Seconds(); !full && w.size > rest {
		w.size = rest + (w.size-rest)*float64(fading(interval))
	}
	if w.size <= floor {
		w.size = floor
		w.base += time.Duration(float64(queue) * float64(min(interval, batching)) / float64(baseMemory))
	}
}

func (w *window) floor(signal Signal, aim regime) float64 {
	if aim.requestsOnly {
		signal.Hosts = 0
	}
	return signal.peak() * max(aim.floor*min(w.trip, floorTrip).Seconds(), aim.least*w.trip.Seconds())
}

// serves is how much work the window should let through in a time.
func (w *window) serves(d time.Duration) int {
	return int(max(float64(w.admitted), w.size/w.trip.Seconds()) * d.Seconds())
}
