package bench

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// flooding has phases of 11 s, and floods in the third.
func flooding(of workload.Flooded) *workload.Spec {
	p := workload.Phase{Seconds: 11, VMChurnPerMin: 60 * 100, VMBatch: 1}
	return &workload.Spec{Phases: []workload.Phase{p, p, p, p}, Flood: &workload.Flood{Of: of, GaugePhase: 1, InFlight: 20, Phase: 2, Times: 4}}
}

func TestAFloodIsAMultipleOfWhatTheGaugeFoundServed(t *testing.T) {
	v := valve{spec: flooding(workload.Creates), start: fleet.Now().Add(-14 * time.Second)}
	offer := func(of workload.Flooded, phase int) (passed int) {
		for range 100 {
			if v.passes(of, phase) {
				passed++
			}
		}
		return passed
	}
	for range 5 {
		if creates, deletes := offer(workload.Creates, 1), offer(workload.Deletes, 1); creates != 20 || deletes != 20 {
			t.Fatalf("the gauge passed %d creates and %d deletes", creates, deletes)
		}
		for range 20 {
			v.answered(workload.Creates, 1, true)
		}
	}
	if flood, calm, others := offer(workload.Creates, 2), offer(workload.Creates, 3), offer(workload.Changes, 2); flood != 45 || calm != 100 || others != 100 {
		t.Errorf("after 100 were served in 8.8 s, %d of a second's creates passed in the flood, %d after it, and %d changes", flood, calm, others)
	}
}

func TestAFloodsReport(t *testing.T) {
	var all []request
	for due := record.Time(0); due < 44*second; due += 10 * ms {
		q := request{due, due + 10*ms, true, false}
		if 22*second <= due && due < 33*second && due%(20*ms) == 0 {
			q = request{due, due + 70*ms, false, true}
		} else if 33*second <= due && due < 35*second {
			q.answered += 3 * ms
		}
		all = append(all, q)
	}
	f := floodOf(flooding(workload.Changes), 0, all)
	if f.OfferedPerS != 100 || f.ServedPerS != 50 || f.RefusedMs.P99 != 70 || f.BeforeMs.P99 != 10 || f.AfterMs.P99 != 10 || f.RecoveredS != 2 {
		t.Errorf("%+v", f)
	}
}
