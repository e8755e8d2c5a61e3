package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// heavy is a tenant with many groups of 200 rules, on a host that another tenant shares, and that reaches only witnesses.
type heavy struct {
	*world
	host           *host
	tenant         *tenant
	groups, rounds int
}

func twoTenants(w *world) { ideal(w); w.tenantCount, w.pool.Bits = 2, 28 }

func (w *world) newHeavy(groups int, lag time.Duration) *heavy {
	l := &heavy{world: w, host: w.ordinary(), tenant: w.tenants[1], groups: groups}
	w.bring(l.tenant, l.host)
	var d draft
	for g := range groups {
		d.edits = append(d.edits, state.Edit{CreateGroup: &state.CreateGroup{Name: fmt.Sprint("large-", g)}})
	}
	w.send(l.tenant, d)
	w.pass(timing.Renew)
	l.replaceRules()
	w.pass(timing.Late)
	w.cutOff(record.Partition, 25*time.Second, w.controllerNodes(nil), l.host)
	l.host.lag = lag
	w.pass(timing.Lease)
	return l
}

// replaceRules gives each group 200 others, in one change.
func (l *heavy) replaceRules() {
	var d draft
	l.rounds++
	own := 3000 + uint16(l.rounds)
	d.addRule(l.tenant.groups[0], policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: own, Hi: own}) // which concerns the host
	for g := range l.groups {
		set := &state.SetRules{Group: state.GroupRef{Name: fmt.Sprint("large-", g)}}
		for i := range 200 {
			port, block := uint16(1000+i+l.rounds%2*200), policy.Prefix{Addr: 11 << 24, Bits: 8}
			set.Rules = append(set.Rules, state.RuleSpec{Rule: policy.Rule{Direction: policy.Egress, Proto: policy.TCP, Lo: port, Hi: port, CIDR: block}})
		}
		d.edits = append(d.edits, state.Edit{SetRules: set})
	}
	l.send(l.tenant, d)
}

// The host keeps its lease while it fetches, but holds a barrier. Only a fence frees that.
func TestKnownOneChangeThatTakesAHostFourSecondsCostsItsLease(t *testing.T) {
	t.Parallel()
	darkens := func(groups int) bool {
		return inAnySeed(t, twoTenants, func(w *world) (dark bool) {
			l := w.newHeavy(groups, 150*time.Millisecond)
			l.replaceRules()
			for range 2 * timing.Lease / timing.Beat {
				w.pass(timing.Beat)
				dark = dark || !l.host.leased()
			}
			return dark
		})
	}
	if darkens(5) {
		t.Fatal("a small change does too")
	}
	known.Issue(t, darkens(80))
}

// darkAfterAPause is for how long the host then has no lease. While it is silent, and has no session, nothing holds a flood back.
func (l *heavy) darkAfterAPause(floods bool) (dark time.Duration) {
	l.every(func() time.Duration { return timing.Share }, func() bool {
		if leader := l.leader(); floods && leader.replica.Admits(leader.clock(), l.tenant.id, 400*l.groups) {
			l.replaceRules()
		}
		return floods
	})
	const pause = 6 * time.Second
	l.lasting(pause, l.begin("pause", true, l.host), l.host.pause())
	if l.pass(pause); l.host.leased() {
		l.fail(Progress, "its lease outlasted the pause")
	}
	for ; !l.host.leased() && dark <= rejoining; dark += timing.Beat {
		l.pass(timing.Beat)
	}
	floods, l.host.lag = false, 0
	return dark
}

// rejoining is a second for a fetch that the replica has forgotten, and several round trips.
const rejoining = 3 * timing.Renew

func TestARelayedHostThatIsFencedUnderAFloodSoonComesBack(t *testing.T) {
	scriptOn(t, twoTenants, func(w *world) {
		if w.newHeavy(20, 30*time.Millisecond).darkAfterAPause(true) > rejoining {
			w.fail(Progress, "it is still dark")
		}
	})
}

// It needs a reset to join, and another for what has come meanwhile.
func TestKnownAFloodKeepsAFencedHostThatIsFarAwayDarkForSeconds(t *testing.T) {
	t.Parallel()
	staysDark := func(floods bool) bool {
		return inAnySeed(t, twoTenants, func(w *world) bool { return w.newHeavy(20, 150*time.Millisecond).darkAfterAPause(floods) > rejoining })
	}
	if staysDark(false) {
		t.Fatal("it does with no flood too")
	}
	known.Issue(t, staysDark(true))
}
