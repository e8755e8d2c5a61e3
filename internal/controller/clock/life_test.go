package clock

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/known"
)

// commitLate has the leader stamp an edit, which then waits for a quorum. No host confirms it.
func (w *world) commitLate(late time.Duration, e change.Edit) {
	c := w.stamped(apply.Command{Change: &change.Change{Tenant: w.tenant, Edits: []change.Edit{e}}})
	w.now = w.now.Add(late)
	if err := w.Apply(c).Err; err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) until(d time.Duration) model.Term {
	return model.Term{Expires: model.DateOf(w.now.Add(d))}
}

func (w *world) liftsAt(n int, end time.Time) {
	w.t.Helper()
	for _, at := range []time.Time{end.Add(-time.Millisecond), end} {
		w.now = at
		if w.endWhatIsDue(); (w.block(n) == nil) != at.Equal(end) {
			w.t.Errorf("the block is not lifted at %v, but is wrong at %v", end, at)
		}
	}
}

func TestABlocksLifeCountsFromItsCommit(t *testing.T) {
	const life = 20 * time.Second
	for _, late := range []time.Duration{0, 700 * time.Millisecond, 15 * time.Second, time.Hour} {
		for _, had := range []time.Duration{0, 10 * time.Second, 25 * time.Second} {
			w := newWorld(t, 0, 1, 0)
			end := w.now.Add(max(had, late+life))
			if had != 0 {
				w.change(addBlock(1, w.until(had)))
			}
			w.commitLate(late, addBlock(1, model.Term{Life: life}))
			if w.endWhatIsDue(); w.block(1) == nil {
				t.Fatalf("a block that was committed %v late is lifted at once", late)
			}
			if early := end.Sub(w.block(1).Until(w.Calendar()).Time()); early < 0 || early > time.Second {
				t.Errorf("the end that it shows is %v early", early)
			}
			w.liftsAt(1, end)
		}
	}
}

func TestALateCommitMovesNoEndThatWasGivenAsATime(t *testing.T) {
	w := newWorld(t, 0, 1, 0)
	end := w.now.Add(time.Minute)
	w.commitLate(15*time.Second, addBlock(1, w.until(time.Minute)))
	w.endWhatIsDue()
	w.liftsAt(1, end)
}

func TestAnOutageJustAfterItsConfirmationLengthensNoBlock(t *testing.T) {
	w := newWorld(t, 0, 1, 0)
	end := w.now.Add(time.Hour)
	w.change(addBlock(1, model.Term{Life: time.Hour}))
	w.now = w.now.Add(30 * time.Minute)
	w.endWhatIsDue()
	w.liftsAt(1, end)
}

// If a rule's life began as a block's does, the outage would be added to it.
func TestAnOutageJustAfterItsCommitLengthensNoRule(t *testing.T) {
	w := newWorld(t, 0, 1, 0)
	w.commitLate(0, addRule(1, model.Term{Life: time.Hour}))
	w.now = w.now.Add(59 * time.Minute)
	w.endsAfter(time.Minute, func() bool { return w.ruleEnd(1) != 0 })
}

// The rule is to last for 20 s, and is committed 15 s after the leader has stamped it.
func TestKnownARulesLifeCountsFromBeforeItsCommit(t *testing.T) {
	w := newWorld(t, 0, 1, 0)
	w.commitLate(15*time.Second, addRule(1, model.Term{Life: 20 * time.Second}))
	w.run(10 * time.Second)
	known.Issue(t, w.ruleEnd(1) == 0)
}
