package agent

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestAnAnswerThatTheLeaseAwaitsIsDecodedBehindNoOther(t *testing.T) {
	for range cap(decoding) {
		decoding <- struct{}{}
		t.Cleanup(func() { <-decoding })
	}
	done := make(chan error, 1)
	go func() {
		_, err := new(daemon).decodeInTurn(new(wire.Pulled), 1<<20, true)
		done <- err
	}()
	select {
	case err := <-done:
		if err != nil {
			t.Fatal(err)
		}
	case <-time.After(time.Minute):
		t.Fatal("it waits for the others")
	}
}
