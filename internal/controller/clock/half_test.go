package clock

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

var defaultGroup = state.GroupRef{Name: "default"}

func (l *leader) addRule(port uint16, life time.Duration) {
	rule := state.RuleSpec{Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: port, Hi: port}, Term: state.Term{Life: life}}
	l.log(l.ran, state.Command{Change: &state.Change{Tenant: l.tenant, Edits: []state.Edit{{AddRule: &state.AddRule{Group: defaultGroup, Rule: rule}}}}})
	l.runUntil(l.ran)
}

func (l *leader) opensAt(ran time.Duration, port uint16) bool {
	l.runUntil(ran)
	return slices.ContainsFunc(l.Group(l.tenant, defaultGroup).Rules, func(r policy.Rule) bool { return r.Lo == port })
}

// halfLeapt has a rule of an hour for port 22. A second later, half of the clocks leap by a day.
func halfLeapt(t *testing.T) *leader {
	l := newLeader(t)
	l.addRule(22, time.Hour)
	l.stepped, l.ahead = day, day
	l.runUntil(time.Second)
	return l
}

func TestARuleKeepsItsLifeWhenHalfOfTheClocksLeap(t *testing.T) {
	for _, restart := range []bool{false, true} {
		l := halfLeapt(t)
		if restart {
			l.deadlines = Resume(l.deadlines.Save(), false, boot.Add(2*time.Minute))
		}
		if !l.opensAt(time.Hour-time.Millisecond, 22) || l.opensAt(time.Hour, 22) {
			t.Errorf("restart %v: the rule is wrong at %v", restart, l.ran)
		}
	}
}

func TestNoRuleIsSparedThatMayHaveEnded(t *testing.T) {
	for name, then := range map[string]func(*leader){
		"it was dated after the leap":  func(l *leader) { l.addRule(22, time.Second) },
		"the others leap too":          func(l *leader) { l.ahead = 0 },
		"the others leap past its end": func(l *leader) { l.ahead = time.Hour },
		"the machine was off":          func(l *leader) { l.deadlines = Resume(l.deadlines.Save(), true, boot.Add(2*time.Minute)) },
	} {
		l := halfLeapt(t)
		if then(l); l.opensAt(2*time.Minute, 22) {
			t.Errorf("the rule stays though %s", name)
		}
	}
}

func TestHostsEndRulesByTheLaterOfTwoVoters(t *testing.T) {
	var voter, other Agreed
	voter.Keep([]uint64{1, 2})
	other.Keep([]uint64{1, 2})
	voter.Hear(2, noon, boot)
	other.Hear(1, noon.Add(-day), boot)
	other.Hear(2, noon, boot)
	byVoter, _ := voter.ForHosts(noon.Add(-day), boot, true)
	byOther, _ := other.ForHosts(noon.Add(-day), boot, false)
	if !byVoter.Equal(noon) || !byOther.Equal(noon) {
		t.Errorf("a voter says %v, and a controller with no vote %v", byVoter, byOther)
	}
}

func TestARuleIsSparedThoughAnotherEndsOrIsAdded(t *testing.T) {
	l := newLeader(t)
	l.addRule(22, time.Hour)
	l.addRule(23, time.Minute)
	l.stepped, l.ahead = day, day
	if !l.opensAt(time.Minute-time.Millisecond, 23) || l.opensAt(time.Minute, 23) {
		t.Errorf("the short rule is wrong at %v", l.ran)
	}
	l.addRule(80, 0)
	if !l.opensAt(time.Hour-time.Millisecond, 22) || l.opensAt(time.Hour, 22) {
		t.Errorf("the long rule is wrong at %v", l.ran)
	}
}

func TestKnownOneFastClockOfTwoEndsTheRulesOfAGroupThatGetsATimedOne(t *testing.T) {
	l := halfLeapt(t)
	l.addRule(80, time.Hour)
	known.Issue(t, !l.opensAt(2*time.Minute, 22))
}

func TestKnownARuleThatOneFastClockOfTwoDatedOutlivesItsTerm(t *testing.T) {
	l := halfLeapt(t)
	l.addRule(80, 15*time.Second)
	l.stepped, l.ahead = 0, 0
	l.runUntil(2 * time.Second)
	known.Issue(t, l.opensAt(time.Hour, 80))
}

// Of four voters, the first has gone down, and only one of the two non-voters has heard it.
func TestKnownHostsGetTwoTimesIfTwoClocksOfFourAreFast(t *testing.T) {
	timeFrom := func(heard ...time.Duration) time.Time {
		var a Agreed
		a.Keep([]uint64{1, 2, 3, 4})
		for i, ahead := range heard {
			a.Hear(uint64(4-i), noon.Add(ahead), boot)
		}
		given, _ := a.ForHosts(noon, boot, false)
		return given
	}
	known.Issue(t, !timeFrom(day, day, 0).Equal(timeFrom(day, day, 0, 0)))
}
