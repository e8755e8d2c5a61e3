package rollout

import (
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Sightings holds what each host's newest request said of its lease. It is the evidence for calling a host leased or a VM running,
// and nothing that safety rests on reads it. One goroutine at a time calls Hear, and any may call Of without a lock.
type Sightings struct {
	newest sync.Map // from id.Host to sighting
}

type sighting struct {
	wire.LeaseWord
	came time.Time
}

// Sighting is what is known of a session. The zero value says that it has never been heard.
type Sighting struct {
	// Lease is zero unless the host has said it within the last lease.
	Lease wire.LeaseState
	Ago   time.Duration
}

// Lit reports whether there is fresh evidence that the host passes traffic.
func (s Sighting) Lit() bool { return s.Lease == wire.LeaseRunning }

// Hear ignores a word that is no newer than the last, since it may be a copy. changed says that it alters the session's Sighting.Lease.
func (s *Sightings) Hear(now time.Time, host id.Host, w wire.LeaseWord) (newer, changed bool) {
	last := s.last(host)
	if w.Session == 0 || w.Session < last.Session || w.Session == last.Session && w.At <= last.At {
		return false, false
	}
	s.newest.Store(host, sighting{w, now})
	return true, w.Session != last.Session || w.State != last.State || now.Sub(last.came) > timing.Lease
}

// Word returns the host's newest.
func (s *Sightings) Word(host id.Host) wire.LeaseWord { return s.last(host).LeaseWord }

// Of returns what is known of a session now.
func (s *Sightings) Of(now time.Time, session SessionRef) Sighting {
	last := s.last(session.Host)
	if last.Session == 0 || last.Session != session.Session {
		return Sighting{}
	}
	seen := Sighting{Ago: max(now.Sub(last.came), time.Nanosecond)}
	if seen.Ago <= timing.Lease {
		seen.Lease = last.State
	}
	return seen
}

func (s *Sightings) last(host id.Host) sighting {
	found, _ := s.newest.Load(host)
	last, _ := found.(sighting)
	return last
}
