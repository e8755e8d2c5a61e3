package fleet

import "testing"

func TestAWorkerThatOutgrowsItsAllowanceKeepsRoomForGarbage(t *testing.T) {
	for live, want := range map[uint64]int{0: 400, 60: 200, 90: 100, 146: 50, 204: 50, 2000: 50} {
		if got := roomFor(live<<20, 180<<20); got != want {
			t.Errorf("with %d MB live, the room is %d%%, want %d%%", live, got, want)
		}
	}
}
