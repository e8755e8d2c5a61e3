package workload

import "fmt"

// Flood has the bench find the most requests of one kind that the cluster serves, and later offer a multiple of that.
// In those two phases the file's rate of that kind is only a ceiling, and the bench sends a part of the arrivals.
type Flood struct {
	// Of is the kind. As many VMs are deleted as created.
	Of Flooded `json:"of" enum:"changes,creates,reads"`
	// GaugePhase keeps InFlight requests unanswered. What is served after its first fifth counts.
	GaugePhase int `json:"gauge_phase" minimum:"1"`
	InFlight   int `json:"in_flight" minimum:"1" maximum:"1000000"`
	// Phase offers Times as many, however they are answered.
	Phase int     `json:"phase" minimum:"2"`
	Times float64 `json:"times" exclusiveMinimum:"0" maximum:"1000"`
}

// Flooded is a kind of request.
type Flooded string

// The kinds of request.
const (
	Changes Flooded = "changes"
	Creates Flooded = "creates"
	Deletes Flooded = "deletes"
	Reads   Flooded = "reads"
)

// RateOf is the phase's arrivals of a kind in a second, but for its job's.
func (p *Phase) RateOf(kind Flooded) float64 {
	switch kind {
	case Changes:
		return p.ChangesPerS
	case Reads:
		return p.ReadsPerS
	default:
		return p.VMChurnPerMin / 60 / float64(p.VMBatch)
	}
}

// Of is the arrival's kind of request.
func (a Arrival) Of() Flooded {
	switch a.kind {
	case VMCreate:
		return Creates
	case VMDelete:
		return Deletes
	default:
		return Changes
	}
}

func (f *Flood) validate(phases []Phase) error {
	switch {
	case f == nil:
	case f.GaugePhase >= f.Phase || f.Phase >= len(phases)-1:
		return fmt.Errorf("flood.phase: %d must come after gauge_phase, and before the last of the %d phases, counted from 0", f.Phase, len(phases))
	case phases[f.GaugePhase].RateOf(f.Of) == 0 || phases[f.Phase].RateOf(f.Of) == 0:
		return fmt.Errorf("flood.of: gauge_phase and phase must both have %s", f.Of)
	}
	return nil
}
