package daemon

import "testing"

func TestTheHeapGoalIsSteadyBetweenItsBounds(t *testing.T) {
	for liveMB, wantMB := range map[uint64]uint64{0: 0, 20: 120, 150: 700, 300: 700, 1500: 3000} {
		if got := liveMB * uint64(100+gogcFor(liveMB*1e6)) / 100; got > wantMB || got < wantMB*99/100 {
			t.Errorf("with %d MB live the goal is %d MB, want %d", liveMB, got, wantMB)
		}
	}
}
