package sim

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Survey sums up a range of seeds.
type Survey struct {
	Seeds, Changes, Packets, MustAllow, MustDeny int
	Simulated                                    time.Duration
	// Paths counts the seeds that took each path.
	Paths map[Path]int
	// Failed is in the order of seeds.
	Failed []Outcome
}

// Explore runs count seeds from the first, some at a time, until ctx ends.
// It calls failed, from one goroutine at a time, as soon as a seed breaks a promise.
func Explore(ctx context.Context, first, count uint64, workers int, failed func(Outcome)) Survey {
	s := Survey{Paths: map[Path]int{}}
	var (
		mu    sync.Mutex
		group errgroup.Group
	)
	group.SetLimit(workers)
	for i := uint64(0); i < count && ctx.Err() == nil; i++ {
		group.Go(func() error {
			o := Run(first+i, nil)
			mu.Lock()
			defer mu.Unlock()
			s.add(o)
			if len(o.Violations) > 0 {
				s.Failed = append(s.Failed, o)
				failed(o)
			}
			return nil
		})
	}
	_ = group.Wait() // no run returns an error
	slices.SortFunc(s.Failed, func(a, b Outcome) int { return cmp.Compare(a.Seed, b.Seed) })
	return s
}

func (s *Survey) add(o Outcome) {
	s.Seeds++
	s.Changes += o.Changes
	s.Packets += o.Check.Probes.Sent
	s.MustAllow += o.Check.Probes.MustAllow
	s.MustDeny += o.Check.Probes.MustDeny
	s.Simulated += o.Simulated
	for p := range o.Paths {
		s.Paths[p]++
	}
}
