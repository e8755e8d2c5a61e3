package kernel

import (
	"io"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

// outOfReach has the program keep its accounts, and drop nothing.
var outOfReach = vm.Limits{Bandwidth: 1_000_000}

// Real stacks send packets of many segments, which the suite cannot.
func TestTCPIsHeldToTheBandwidth(t *testing.T) {
	const limit, size = 40, 4 << 20
	s := newSite(t)
	for _, direction := range []string{"sends", "receives"} {
		must(t, s.h1.Limit(siteVMs[0].ID, limit))
		from, to := s.connect(s.near, s.far)
		if direction == "receives" {
			from, to = to, from
		}
		began := boottime.Now()
		go func() { _, _ = from.Write(make([]byte, size)) }() // The read misses it.
		if _, err := io.CopyN(io.Discard, to, size); err != nil {
			t.Fatalf("what the VM %s: %v", direction, err)
		}
		if took, least := boottime.Now().Sub(began), size*8*time.Microsecond/limit-flow.Burst; took < least {
			t.Errorf("the VM %s %d bytes in %s, want at least %s", direction, size, took, least)
		}
	}
}
