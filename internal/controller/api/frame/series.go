package frame

import (
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// seriesSeconds is how much of the past a series keeps.
const seriesSeconds = 600

// series keeps exact quantiles of each recent second. Only the open second holds its samples.
type series struct {
	began time.Time

	mu      sync.Mutex
	second  time.Time
	samples []time.Duration
	closed  []client.LatencyPoint
}

func (s *series) add(now time.Time, sample time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.roll(now)
	s.samples = append(s.samples, sample)
}

func (s *series) Latency(now time.Time) client.Latency {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.roll(now)
	covered := min(now.Sub(s.began), seriesSeconds*time.Second)
	return client.Latency{Since: now.Add(-covered).UTC(), Points: append([]client.LatencyPoint{}, s.closed...)}
}

func (s *series) roll(now time.Time) {
	second := now.Truncate(time.Second)
	if !second.After(s.second) {
		return
	}
	if n := len(s.samples); n > 0 {
		slices.Sort(s.samples)
		percentile := func(p int) float64 { return s.samples[(n*p+99)/100-1].Seconds() * 1000 }
		s.closed = append(s.closed, client.LatencyPoint{At: s.second.UTC(), Count: n, P50MS: percentile(50), P99MS: percentile(99), MaxMS: percentile(100)})
	}
	for len(s.closed) > 0 && second.Sub(s.closed[0].At) > seriesSeconds*time.Second {
		s.closed = s.closed[1:]
	}
	s.second, s.samples = second, s.samples[:0]
}
