package daemon

import "testing"

func TestTheHeapGoalIsSteadyBetweenItsBounds(t *testing.T) {
	for liveMB, wantMB := range map[uint64]uint64{0: 0, 20: 120, 150: 700, 200: 700, 1500: 4500} {
		if got := liveMB * uint64(100+gogcFor(liveMB*1e6)) / 100; got > wantMB || got < wantMB*99/100 {
			t.Errorf("with %d MB live the goal is %d MB, want %d", liveMB, got, wantMB)
		}
	}
}

func TestTheMemoryLimitAlwaysLeavesRoomForGarbage(t *testing.T) {
	for liveMB, wantMB := range map[uint64]int64{20: 750, 500: 750, 570: 875, 700: 1281, 1500: 3781} {
		if got := memoryLimitFor(liveMB*1e6, liveMB*1e6) / 1e6; got != wantMB {
			t.Errorf("with %d MB live the limit is %d MB, want %d", liveMB, got, wantMB)
		}
	}
}

func TestABurstGetsLittleRoomForGarbage(t *testing.T) {
	if got := memoryLimitFor(300e6, 700e6) / 1e6; got != 1050 {
		t.Errorf("with 700 MB live for a moment the limit is %d MB", got)
	}
}
