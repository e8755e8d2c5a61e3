package clock

import (
	"bytes"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// leader has a state with one tenant, and clocks that have both run for the same time.
type leader struct {
	*state.State
	t         *testing.T
	deadlines *Deadlines
	ran       time.Duration
	stepped   time.Duration // is how far the time of day has leapt
	ahead     time.Duration // is how much of that only half of the clocks have
	operator  state.TokenID
	tenant    id.Tenant
}

const blocked policy.Addr = 192<<24 | 2<<8 | 1

func newLeader(t *testing.T) *leader {
	l := &leader{State: state.New(), t: t, deadlines: new(Deadlines)}
	l.operator = l.log(0, state.Command{Genesis: &state.Genesis{Epoch: 1, Revision: revision.Current}}).Token
	l.tenant = l.log(0, state.Command{CreateTenant: &state.CreateTenant{Name: "acme"}}).Tenant
	l.runUntil(0)
	return l
}

// log applies a command that was appended at a time, and loads the state again.
func (l *leader) log(appended time.Duration, c state.Command) state.Result {
	l.t.Helper()
	c.At, c.Actor = state.TimeOf(noon.Add(appended+l.stepped)), l.operator
	c.Steady = state.SteadyReading{Clock: 1, MS: appended.Milliseconds()}
	result := l.Apply(&c)
	var saved bytes.Buffer
	err := l.Snapshot()(&saved)
	if err == nil {
		l.State, err = state.Load(&saved)
	}
	if result.Err != nil || err != nil {
		l.t.Fatal(result.Err, err)
	}
	return result
}

func (l *leader) block(appended time.Duration, term state.Term) {
	flows := policy.Block{Direction: policy.Both, Proto: policy.AnyProto, Hi: 65535, CIDR: blocked.Network(32)}
	list := &state.BlockList{Blocks: []state.BlockSpec{{Flows: flows, Term: term}}}
	l.log(appended, state.Command{Change: &state.Change{Tenant: l.tenant, Edits: []state.Edit{{AddBlocks: list}}}})
}

// runUntil logs all that is due at a time, and reports whether the block is still there.
func (l *leader) runUntil(ran time.Duration) bool {
	l.ran = ran
	for range 3 {
		if due := l.deadlines.Due(l.State, noon.Add(ran+l.stepped), boot.Add(ran)); due != nil {
			l.log(ran, state.Command{Expire: due})
		}
		l.deadlines.HearPassed(noon.Add(ran+l.stepped-l.ahead), boot.Add(ran))
	}
	return len(l.BlocksHolding(l.tenant, blocked)) > 0
}

func (l *leader) liftsAt(end time.Duration) {
	l.t.Helper()
	if !l.runUntil(end-time.Millisecond) || l.runUntil(end) {
		l.t.Errorf("the block is not lifted at %v, but is wrong at %v", end, l.ran)
	}
}

func TestABlocksLifeCountsFromItsCommit(t *testing.T) {
	const life = 20 * time.Second
	for _, late := range []time.Duration{0, 700 * time.Millisecond, 15 * time.Second, time.Hour} {
		for _, had := range []time.Duration{0, 10 * time.Second, 25 * time.Second} {
			l := newLeader(t)
			if had != 0 {
				l.block(0, state.Term{Expires: state.DateOf(noon.Add(had))})
			}
			l.block(0, state.Term{Life: life})
			if !l.runUntil(late) {
				t.Fatalf("a block that was committed %v late is lifted at once", late)
			}
			end := max(had, late+life)
			if early := noon.Add(end).Sub(l.BlocksHolding(l.tenant, blocked)[0].Expires.Time()); early < 0 || early > time.Second {
				t.Errorf("the end that it shows is %v early", early)
			}
			l.liftsAt(end)
		}
	}
}

func TestAddingABlockAgainAfterTheClocksLeapDoesNotShortenIt(t *testing.T) {
	for _, before := range [][]time.Duration{{time.Hour}, {time.Minute, time.Hour}} {
		l := newLeader(t)
		for _, life := range before {
			l.block(0, state.Term{Life: life})
			l.runUntil(0)
		}
		l.stepped = 2 * time.Hour
		for _, at := range []time.Duration{time.Second, 2 * time.Second} {
			l.runUntil(at)
			l.block(at, state.Term{Life: 3 * time.Second})
			l.runUntil(at)
		}
		l.liftsAt(time.Second + time.Hour*101/100) // from when the leap was seen, on a clock that may be fast
	}
}

func TestALeapLongAgoLengthensNoBlockThatIsAddedAgainAndAgain(t *testing.T) {
	l := newLeader(t)
	for at := time.Duration(0); at <= 2*time.Hour; at += 30 * time.Minute {
		l.runUntil(at)
		l.block(at, state.Term{Life: time.Hour})
		l.runUntil(at)
		l.stepped = 24 * time.Hour
	}
	l.liftsAt(3 * time.Hour)
}

func TestALateCommitMovesNoEndThatWasGivenAsATime(t *testing.T) {
	l := newLeader(t)
	l.block(0, state.Term{Expires: state.DateOf(noon.Add(time.Minute))})
	l.runUntil(15 * time.Second)
	l.liftsAt(time.Minute)
}

func TestAnOutageJustAfterItsConfirmationLengthensNoBlock(t *testing.T) {
	l := newLeader(t)
	l.block(0, state.Term{Life: time.Hour})
	all := rollout.Advance{Tenant: l.tenant, Cleared: l.Ledger().Version(), Opened: l.Ledger().Version()}
	l.log(time.Second/2, state.Command{Rollout: &rollout.Command{Advances: []rollout.Advance{all}}})
	l.runUntil(30 * time.Minute)
	l.liftsAt(time.Hour + time.Second/2)
}

// If a rule's life began as a block's does, the outage would be added to it.
func TestAnOutageJustAfterItsCommitLengthensNoRule(t *testing.T) {
	l, group := newLeader(t), state.GroupRef{Name: "default"}
	without := len(l.Group(l.tenant, group).Rules)
	rule := state.RuleSpec{Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: 22, Hi: 22}, Term: state.Term{Life: time.Hour}}
	l.log(0, state.Command{Change: &state.Change{Tenant: l.tenant, Edits: []state.Edit{{AddRule: &state.AddRule{Group: group, Rule: rule}}}}})
	for _, ran := range []time.Duration{30 * time.Minute, time.Hour} {
		if l.runUntil(ran); (len(l.Group(l.tenant, group).Rules) == without) != (ran == time.Hour) {
			t.Errorf("after %v the rules are %v", ran, l.Group(l.tenant, group).Rules)
		}
	}
}
