package workload

import (
	"iter"
	"math/rand/v2"
	"time"
)

// Arrival is the moment at which a request is due.
type Arrival struct {
	Due   time.Duration // since the start of the first phase
	Phase int
	kind  Kind // VMCreate, VMDelete or policyChange
	job   bool
}

// Arrivals yields the Poisson arrivals of all phases, in order. They depend on
// the seed alone, never on how the cluster answers.
func (s *Spec) Arrivals() iter.Seq[Arrival] {
	return func(yield func(Arrival) bool) {
		rng := s.Rand(arrivalStream)
		var start time.Duration
		for i, p := range s.Phases {
			churn := 2 * p.VMChurnPerMin / 60 / float64(p.VMBatch)
			rate := p.ChangesPerS + churn
			// A job's creates are evenly spaced, so that it has exactly its size.
			made := 0
			jobUpTo := func(at float64) bool {
				for ; made < p.jobRequests(); made++ {
					due := p.Seconds * float64(made) / float64(p.jobRequests())
					if due > at {
						break
					}
					if !yield(Arrival{Due: start + Seconds(due), Phase: i, kind: VMCreate, job: true}) {
						return false
					}
				}
				return true
			}
			var owed churnDeck
			for at := rng.ExpFloat64() / rate; at < p.Seconds; at += rng.ExpFloat64() / rate {
				a := Arrival{Due: start + Seconds(at), Phase: i, kind: policyChange}
				if rng.Float64()*rate < churn {
					a.kind = owed.draw(rng)
				}
				if !jobUpTo(at) || !yield(a) {
					return
				}
			}
			if !jobUpTo(p.Seconds) || owed.next != 0 && !yield(Arrival{Due: start + Seconds(p.Seconds) - 1, Phase: i, kind: owed.next}) {
				return
			}
			start += Seconds(p.Seconds)
		}
	}
}

// churnDeck deals creates and deletes in shuffled pairs. Drawn apart, the
// creates would wander ahead by more than the spare addresses, and some would
// wait for an address that no delete ever frees.
type churnDeck struct{ next Kind }

func (d *churnDeck) draw(rng *rand.Rand) Kind {
	if kind := d.next; kind != 0 {
		d.next = 0
		return kind
	}
	if rng.IntN(2) == 0 {
		d.next = VMDelete
		return VMCreate
	}
	d.next = VMCreate
	return VMDelete
}
