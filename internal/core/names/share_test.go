package names

import (
	"testing"
	"time"
)

func TestWorkThatTurnsOutLargeCostsOnlyItsAsker(t *testing.T) {
	r, greedy, neighbour := Ration{PerSecond: 5000, Assured: 20}, Asker{1, 1}, Asker{2, 2}
	now := time.Unix(1, 0)
	r.Take(now, greedy, 1)
	r.Charge(now, greedy, 7500)
	for second := range 5 {
		if muted := r.Take(now, greedy, 1) > 0; muted != (second < 4) {
			t.Errorf("after %d s, the VM that had over four shares is muted: %v", second, muted)
		}
		for n := range 1000 {
			if r.Take(now, neighbour, 1) > 0 {
				t.Fatalf("after %d s, its neighbour gets %d queries", second, n)
			}
		}
		now = now.Add(time.Second)
	}
}
