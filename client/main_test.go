package client_test

import (
	"runtime"
	"testing"
)

// The race detector crashes if two timers of a synctest bubble fire at once, as pauses of zero can (golang/go#78156).
// It finds races as well on one processor.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	m.Run()
}
