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
		if got := (held{now: liveMB * 1e6, lasting: liveMB * 1e6}).memoryLimit() / 1e6; got != wantMB {
			t.Errorf("with %d MB live the limit is %d MB, want %d", liveMB, got, wantMB)
		}
	}
}

func TestABurstGetsLittleRoomForGarbage(t *testing.T) {
	if got := (held{now: 700e6, lasting: 300e6}).memoryLimit() / 1e6; got != 1050 {
		t.Errorf("with 700 MB live for a moment the limit is %d MB", got)
	}
}

func TestOnlyTheStateEarnsRoomForGarbage(t *testing.T) {
	var w heapWatch
	for _, step := range []struct {
		what               string
		liveMB, cycles     uint64
		requestsMB, wantMB int
	}{
		{"a small state", 100, 1, 0, 750},
		{"a flood", 400, 2, 300, 750},
		{"a collection that began in the flood", 400, 3, 0, 750},
		{"a state that has grown", 400, 4, 0, 1500},
		{"a flood beside that", 700, 5, 300, 1500},
		{"a state that has shrunk", 150, 6, 50, 750},
	} {
		w.note(step.liveMB*1e6, step.cycles, step.requestsMB*1e6)
		if got := int(w.memoryLimit() / 1e6); got != step.wantMB {
			t.Errorf("after %s the limit is %d MB, want %d", step.what, got, step.wantMB)
		}
	}
}
