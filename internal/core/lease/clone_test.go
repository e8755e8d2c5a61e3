package lease

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// cloneHost has a second machine join as a host, and the first come back.
func (w *world) cloneHost(h id.Host) {
	w.join(h, 99)
	w.join(h, id.Token(h))
}

func TestBothMachinesThatClaimAHostAreRefusedUntilItIsRevoked(t *testing.T) {
	w := newWorld(t, 12)
	w.Revise()
	w.cloneHost(12)
	for _, token := range []id.Token{12, 99, 100} {
		if w.join(12, token); w.Live(12) || !w.Host(12).Cloned {
			t.Fatalf("after token %d asked to join: %+v", token, w.Host(12))
		}
	}
	w.do(func() { w.Shut(12) })
	if w.join(12, 12); !w.Live(12) || w.Host(12).Cloned {
		t.Errorf("after the remedy: %+v", w.Host(12))
	}
}

func TestAnOldReleasesMarkRefusesOnlyMachinesThatStillCompete(t *testing.T) {
	w := newWorld(t, 12)
	w.cloneHost(12)
	w.do(func() { w.Revise(); w.ForgetClones() })
	if w.join(12, 12); !w.Live(12) || w.Host(12).Cloned {
		t.Fatalf("with the clone gone: %+v", w.Host(12))
	}
	if w.join(12, 99); w.Live(12) {
		t.Errorf("with the clone back: %+v", w.Host(12))
	}
}
