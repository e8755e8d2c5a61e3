package frame

import (
	"fmt"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// planningPanics are the changes that this controller has refused for a bug of its own, since it started.
type planningPanics struct {
	mu    sync.Mutex
	count int
	last  id.Version
}

func (p *planningPanics) read() (count int, last id.Version) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.count, p.last
}

func (p *planningPanics) metric() prometheus.Collector {
	return prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "palisade_planning_panics_total", Help: "Changes that this controller refused because a bug of its own ended their planning.",
	}, func() float64 {
		count, _ := p.read()
		return float64(count)
	})
}

// NotePanic logs and counts a result that has a Panic.
func (s *Server) NotePanic(r *model.Result) {
	s.Opts.Log.Error("refused a change whose planning panicked; please report this bug", "version", r.Version, "trace", r.Panic)
	p := &s.Metrics.panics
	p.mu.Lock()
	defer p.mu.Unlock()
	p.count, p.last = p.count+1, r.Version
}

// PanicWarnings has a status's line on those. It is no problem of the cluster's, which has lost nothing.
func (s *Server) PanicWarnings() []string {
	count, last := s.Metrics.panics.read()
	if count == 0 {
		return nil
	}
	return []string{fmt.Sprintf("a bug has made this controller refuse %d changes since it started, the last at version %d: please report the trace that is in its log", count, last)}
}
