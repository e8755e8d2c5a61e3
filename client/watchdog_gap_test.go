package client

import (
	"testing"
	"time"
)

func TestTheWatchdogOfALongAnswerNeverSpins(t *testing.T) {
	c, err := New(Config{Endpoints: []string{"127.0.0.1:1"}})
	if err != nil {
		t.Fatal(err)
	}
	w := c.watch(c.endpoints[0], time.Hour, false, func() {})
	defer w.stop()
	for wakes := range 100 {
		w.wake()
		w.mu.Lock()
		gap := w.gap
		w.mu.Unlock()
		if gap < suspectAfter {
			t.Fatalf("after %d wakes it sleeps for %v", wakes, gap)
		}
	}
}
