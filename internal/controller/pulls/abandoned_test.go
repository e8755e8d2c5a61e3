package pulls

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestAPullThatIsAbandonedInLineCostsNothing(t *testing.T) {
	for name, abandon := range map[string]func(*rig){
		"its host says so":      func(r *rig) { r.ask(1, false, 2) },
		"its host falls silent": func(r *rig) { r.now = r.now.Add(timing.Lease + timing.Step) },
	} {
		for _, cold := range []bool{false, true} {
			r := newRig(10)
			r.ask(1, cold, 1, fullWindow)
			r.BeginRead()(true)
			abandon(r)
			if got := r.send(timing.Renew); len(got)+r.answers+r.held+len(r.open) > 0 {
				t.Errorf("%s, cold %v: %d answers were made, %d datagrams sent, and %d pulls are open", name, cold, r.answers, len(got), len(r.open))
			}
		}
	}
}
