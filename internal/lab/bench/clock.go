package bench

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// A remoteClock converts another machine's stamps to this one's clock.
type remoteClock struct {
	mu      sync.Mutex
	samples []clockSample // in order
}

// clockSample says that when the other clock showed at, this one was ahead of
// it by offset, give or take doubt. No symmetry of the network is assumed.
type clockSample struct {
	at            record.Time
	offset, doubt time.Duration
}

const (
	sampleGap = time.Second
	// maxWander is by how much, as one part in so many, the difference between two
	// clocks may stray from a straight line between samples. It is the fastest
	// that the kernel lets a time daemon slew a clock.
	maxWander = 2000
)

func followClock(ctx context.Context, part *fleet.Remote) *remoteClock {
	c := &remoteClock{}
	go func() {
		for c.sample(ctx, part) == nil && sleep(ctx, sampleGap) {
		}
	}()
	return c
}

// sample keeps the quickest of a few round trips.
func (c *remoteClock) sample(ctx context.Context, part *fleet.Remote) error {
	var tries []clockSample
	for range 8 {
		sent := fleet.Now()
		at, err := fleet.Call[record.Time](ctx, part, "Clock", fleet.None{})
		if err != nil {
			return err
		}
		half := fleet.Now().Sub(sent) / 2
		tries = append(tries, clockSample{at, sent.Add(half).Sub(at), half + 1})
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.samples = append(c.samples, slices.MinFunc(tries, func(a, b clockSample) int { return cmp.Compare(a.doubt, b.doubt) }))
	return nil
}

// conversion is a fixed set of samples.
type conversion []clockSample

// since returns the samples that bear on stamps from a time of this machine on.
func (c *remoteClock) since(t record.Time) conversion {
	c.mu.Lock()
	defer c.mu.Unlock()
	samples := slices.SortedFunc(slices.Values(c.samples), func(a, b clockSample) int { return cmp.Compare(a.at, b.at) })
	for len(samples) > 1 && samples[1].at.Add(samples[1].offset) <= t {
		samples = samples[1:]
	}
	return conversion(samples).sharpest()
}

// sharpest leaves out the samples that a busy moment made so doubtful that a longer gap tells more.
func (c conversion) sharpest() conversion {
	best := c
	for limit := c.uncertainty(); limit > 0; limit = limit * 9 / 10 {
		kept := slices.DeleteFunc(slices.Clone(c), func(s clockSample) bool { return s.doubt > limit && s != c[0] && s != c[len(c)-1] })
		if kept.uncertainty() < best.uncertainty() {
			best = kept
		}
	}
	return best
}

// local interpolates between samples. With none, the clocks are the same.
func (c conversion) local(t record.Time) record.Time {
	if len(c) == 0 || t == 0 {
		return t
	}
	i, _ := slices.BinarySearchFunc(c, t, func(s clockSample, t record.Time) int { return cmp.Compare(s.at, t) })
	if i == 0 || i == len(c) {
		return t.Add(c[max(0, i-1)].offset)
	}
	a, b := c[i-1], c[i]
	return t.Add(a.offset + time.Duration(float64(b.offset-a.offset)*float64(t-a.at)/float64(b.at-a.at)))
}

// uncertainty bounds the error of local between the first sample and the last.
func (c conversion) uncertainty() (worst time.Duration) {
	for i, s := range c {
		before := c[max(0, i-1)]
		worst = max(worst, max(s.doubt, before.doubt)+s.at.Sub(before.at)/2/maxWander)
	}
	return worst
}
