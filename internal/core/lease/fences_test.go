package lease

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// spared returns a witness that knows session 5 of host 1 as live at version 10, and has skipped the fences up to 20.
func spared() *Witness {
	w := NewWitness(10, start)
	w.Inform(10, entry(1, 5))
	w.Renewed(3)
	w.Skip(20)
	return w
}

func vouchesFor(w *Witness, session id.Session) bool {
	return w.Asked(start, 1, askFor(session, start, 0), true)
}

func askFor(session id.Session, at time.Time, waited time.Duration) *wire.Ask {
	return &wire.Ask{Vouch: wire.Vouch{Request: wire.RequestID{At: at.UnixNano()}, Session: session}, Waited: waited}
}

func TestAWitnessAcknowledgesNoFenceThatItHasSkipped(t *testing.T) {
	w := spared()
	w.Update(30, entry(1, 16))
	w.Inform(19, entry(1, 15))
	if _, keeps := w.Roster(); w.Head() != 10 || keeps {
		t.Errorf("with a gap after version 10 it acknowledges %d, and whether it keeps a roster is %v", w.Head(), keeps)
	}
	if !vouchesFor(w, 5) || !vouchesFor(w, 15) || vouchesFor(w, 4) {
		t.Error("meanwhile it does not vouch by what it knew")
	}
	w.Inform(20, entry(1, 15))
	if w.Head() != 30 || vouchesFor(w, 15) || len(w.Vouches(start).Recent) != 2 {
		t.Errorf("with the gap filled it acknowledges %d, and reports %+v", w.Head(), w.Vouches(start))
	}
}

func TestAWitnessWhoseSeatWasOffNeedsTheFencesUpToItsJoin(t *testing.T) {
	w := spared()
	w.Retire()
	w.Renewed(18)
	if vouchesFor(w, 5) {
		t.Error("it vouches for a session that may have been written off without it")
	}
	w.Inform(20, entry(1, 5))
	if !vouchesFor(w, 5) {
		t.Error("it does not vouch once it has them")
	}
}
