package bench_test

import "testing"

// Each takes the whole machine for minutes.
func TestFaultsAtThePeakCostNoRefusal(t *testing.T) {
	if !*full {
		t.Skip("it needs -full")
	}
	for _, name := range []string{"slow-controllers", "restless-fleet"} {
		t.Run(name, func(t *testing.T) {
			report, _ := mustPass(t, load(t, name+".json"), options(t))
			if report.Changes.Refused > 0 || !report.Passed {
				t.Errorf("%d changes were refused; passed: %v", report.Changes.Refused, report.Passed)
			}
		})
	}
}
