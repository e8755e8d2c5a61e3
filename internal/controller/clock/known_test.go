package clock

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// The token lives for a day. The machine was off for two, and its clock says that one hour has passed.
func TestKnownAClockThatIsSetBackInARebootRevivesAToken(t *testing.T) {
	d := new(Deadlines)
	outlived(d, 0, 0)
	d = Resume(d.Save(), true, boot.Add(time.Minute))
	known.Issue(t, !outlived(d, time.Hour, time.Minute))
}

func TestKnownABlockOutlastsItsEndIfEveryMachineRebooted(t *testing.T) {
	block := termOfBlock(&state.Block{Timed: 2, TimedAt: state.TimeOf(noon), Expires: state.TimeOf(noon.Add(day))})
	d, back := new(Deadlines), boot.Add(time.Minute)
	d.observe(2, noon, boot)
	hearHost(d, 0, 0)
	d = Resume(d.Save(), true, back)
	d.observe(2, noon.Add(2*day), back)
	known.Issue(t, d.steadyEnd(block).Sub(back) > time.Hour)
}

// The rule is to last for 20 s, and is committed 15 s after the leader has dated it.
func TestKnownARulesLifeCountsFromBeforeItsCommit(t *testing.T) {
	l, group := newLeader(t), state.GroupRef{Name: "default"}
	rule := state.RuleSpec{Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: 22, Hi: 22}, Term: state.Term{Life: 20 * time.Second}}
	l.log(0, state.Command{Change: &state.Change{Tenant: l.tenant, Edits: []state.Edit{{AddRule: &state.AddRule{Group: group, Rule: rule}}}}})
	l.runUntil(15 * time.Second)
	committed := len(l.Group(l.tenant, group).Rules)
	l.runUntil(25 * time.Second)
	known.Issue(t, len(l.Group(l.tenant, group).Rules) < committed)
}
