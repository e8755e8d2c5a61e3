package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// heavy is a tenant with many groups of 200 rules, on a host that another tenant shares.
type heavy struct {
	*world
	host           *host
	tenant         *tenant
	groups, rounds int
}

func twoTenants(w *world) { ideal(w); w.tenantCount, w.pool.Bits = 2, 28 }

func (w *world) newHeavy(groups int) *heavy {
	l := &heavy{world: w, host: w.ordinary(), tenant: w.tenants[1], groups: groups}
	w.bring(l.tenant, l.host)
	l.addGroups()
	return l
}

func (l *heavy) addGroups() {
	var d draft
	for g := range l.groups {
		d.edits = append(d.edits, change.Edit{CreateGroup: &change.CreateGroup{Name: fmt.Sprint("large-", g)}})
	}
	l.send(l.tenant, d)
	l.pass(timing.Renew)
	l.replaceRules()
	l.pass(timing.Late)
}

// relayed leaves the host only its witnesses, and puts it far from them.
func (l *heavy) relayed(lag time.Duration) *heavy {
	l.cutOff(record.Partition, 25*time.Second, l.controllerNodes(nil), l.host)
	l.host.lag = lag
	l.pass(timing.Lease)
	return l
}

// replaceRules gives each group 200 others, in one change.
func (l *heavy) replaceRules() {
	var d draft
	l.rounds++
	own := 3000 + uint16(l.rounds)
	d.addRule(l.tenant.groups[0], policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: own, Hi: own}) // which concerns the host
	for g := range l.groups {
		set := &change.SetRules{Group: model.GroupRef{Name: fmt.Sprint("large-", g)}}
		for i := range 200 {
			port, block := uint16(1000+i+l.rounds%2*200), policy.Prefix{Addr: 11 << 24, Bits: 8}
			set.Rules = append(set.Rules, model.RuleSpec{Rule: policy.Rule{Direction: policy.Egress, Proto: policy.TCP, Lo: port, Hi: port, CIDR: block}})
		}
		d.edits = append(d.edits, change.Edit{SetRules: set})
	}
	l.send(l.tenant, d)
}

// expectLit fails if the host loses its lease, or its session, within a time.
func (l *heavy) expectLit(d time.Duration) {
	for range d / timing.Beat {
		l.pass(timing.Beat)
		if !l.host.leased() || !l.host.holds(l.tenants[0].id) {
			l.fail(Progress, "the host is dark for the other tenant")
			return
		}
	}
	l.expectNoFence()
}

func TestAFarHostTakesALargeChangeThroughAWitnessAndDeniesNothing(t *testing.T) {
	scriptOn(t, twoTenants, func(w *world) {
		l := w.newHeavy(80).relayed(150 * time.Millisecond)
		l.replaceRules()
		l.expectLit(4 * timing.Lease)
		l.expectShed(false)
		l.host.lag = 0 // The recorded fault ends now, and the lag's round trip alone is more than a wait's slack.
	})
}

// The change is 512 KB, and the link needs 8 s for that.
func TestAChangeThatTakesAHostTooLongCostsOnlyItsTenant(t *testing.T) {
	for name, lag := range map[string]time.Duration{"direct": 0, "through witnesses": 20 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, twoTenants, func(w *world) {
				l := w.newHeavy(80)
				if lag > 0 {
					l.relayed(lag)
				}
				end := w.begin("scripted", true, l.host)
				l.host.byteTime = 8 * time.Second / 512_000
				l.replaceRules()
				l.expectLit(timing.Lease)
				l.expectShed(true)
				if floor, change := w.truth.Ledger().Floor(l.tenant.id), w.rec.Changes[len(w.rec.Changes)-1]; floor < id.Version(change.Version) {
					w.fail(Progress, "the revocation still waits for the host")
				}
				l.expectLit(3 * timing.Lease)
				if !l.host.holds(l.tenant.id) {
					w.fail(Progress, "the tenant was not loaded again")
				}
				l.host.byteTime, l.host.lag = 0, 0
				end()
			})
		})
	}
}

// Nothing holds these floods back, and the host is silent while its filter works.
func TestAFloodCostsAFarSlowerHostNoLease(t *testing.T) {
	const change, gap = 400 * 16, timing.Beat
	for _, slower := range []int{5, 8} {
		t.Run(fmt.Sprint(slower, " times"), func(t *testing.T) {
			scriptOn(t, twoTenants, func(w *world) {
				l, floods := w.newHeavy(1), true
				w.unscheduled = true
				end := w.begin("starve", true, l.host)
				l.host.applyTime = time.Duration(slower) * gap / change
				w.every(func() time.Duration { return gap }, func() bool { l.replaceRules(); return floods })
				l.expectLit(2 * timing.Lease)
				floods, l.host.applyTime = false, 0
				w.await(timing.Lease, "the tenant to be loaded again", func() bool { return l.host.holds(l.tenant.id) })
				end()
			})
		})
	}
}

// The controllers go while the host pulls, so it can never finish. Nobody is waiting for it either.
func TestNoTenantIsShedInAnOutage(t *testing.T) {
	scriptOn(t, twoTenants, func(w *world) {
		l := w.newHeavy(80)
		l.host.losesDatagram = allParts
		w.lasting(timing.Renew, w.begin("loss", false, l.host))
		l.replaceRules()
		w.pass(timing.Renew)
		w.blackout(3*timing.Lease, true)
		l.host.losesDatagram = nil
		l.expectLit(4 * timing.Lease)
		l.expectShed(false)
	})
}

// To shed would deny the tenant everywhere, and add snapshots to what the controllers cannot send.
func TestNoTenantIsShedWhileEveryHostIsSlowToGetItsChange(t *testing.T) {
	for name, slow := range map[string]func(*host){
		"to decode it":  func(h *host) { h.pullTime = 7 * time.Second },
		"to receive it": func(h *host) { h.byteTime = 8 * time.Second / 512_000 },
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, oneRack, func(w *world) {
				tenant := w.fillRack()
				l := &heavy{world: w, host: w.ordinary(), tenant: tenant, groups: 80}
				l.addGroups()
				end := w.begin("scripted", true, w.hosts...)
				for _, h := range w.hosts {
					slow(h)
				}
				l.replaceRules()
				l.expectLit(timing.Lease)
				for _, h := range w.hosts {
					h.pullTime, h.byteTime = 0, 0
				}
				l.expectLit(timing.Lease)
				l.expectShed(false)
				end()
			})
		})
	}
}

// darkAfterAPause is for how long the host then has no lease. No scheduler holds the flood back meanwhile.
func (l *heavy) darkAfterAPause() (dark time.Duration) {
	floods := true
	l.unscheduled = true
	l.every(func() time.Duration { return timing.Share }, func() bool {
		if floods {
			l.replaceRules()
		}
		return floods
	})
	const pause = 6 * time.Second
	l.lasting(pause, l.begin("pause", true, l.host), l.host.pause())
	l.pass(pause)
	if l.host.leased() {
		l.fail(Progress, "its lease outlasted the pause")
	}
	for ; !l.host.leased() && dark <= rejoining; dark += timing.Beat {
		l.pass(timing.Beat)
	}
	floods, l.host.lag = false, 0
	return dark
}

// rejoining is a second for a pull that the replica has forgotten, and several round trips.
const rejoining = 3 * timing.Renew

func TestARelayedHostThatIsFencedUnderAFloodSoonComesBack(t *testing.T) {
	for _, lag := range []time.Duration{30 * time.Millisecond, 150 * time.Millisecond} {
		t.Run(lag.String(), func(t *testing.T) {
			scriptOn(t, twoTenants, func(w *world) {
				if w.newHeavy(20).relayed(lag).darkAfterAPause() > rejoining {
					w.fail(Progress, "it is still dark")
				}
			})
		})
	}
}

// Each round trip costs this host a second, so it has time for the word that it is behind, and for two more.
func TestAHostThatIsShortOfCPUCatchesUpBeforeItMustShed(t *testing.T) {
	scriptOn(t, func(w *world) { twoTenants(w); w.maxUpdate = 2000 }, func(w *world) {
		l := w.newHeavy(6)
		other := &heavy{world: w, host: l.host, tenant: w.tenants[0], groups: l.groups}
		other.addGroups()
		l.host.starved = timing.Renew
		w.lasting(2*timing.Lease, w.begin("starve", false, l.host), func() { l.host.starved = 0 })
		w.pass(timing.Late)
		l.replaceRules()
		other.replaceRules()
		l.expectLit(2 * timing.Lease)
		l.expectShed(false)
	})
}

// The host lacks little, so only a pull that would outlast its lease is a reason to deny the tenant.
func TestATenantThatIsOnlyLateIsShedOnlyIfItsHostWouldGoDark(t *testing.T) {
	for pullTime, sheds := range map[time.Duration]bool{timing.Off: false, timing.Lease + timing.Renew: true} {
		t.Run(pullTime.String(), func(t *testing.T) {
			scriptOn(t, func(w *world) { twoTenants(w); w.maxUpdate = 200 }, func(w *world) {
				l := w.newHeavy(1)
				l.delayPulls(pullTime)
				dark := l.darkens(bound)
				if change := w.rec.Changes[len(w.rec.Changes)-1]; w.truth.Ledger().Floor(l.tenant.id) < id.Version(change.Version) {
					w.fail(Progress, "the revocation still waits for the host")
				}
				if dark || l.darkens(2*timing.Lease) || !l.host.holds(w.tenants[0].id) {
					w.fail(Progress, "the host is dark for the other tenant")
				}
				l.expectShed(sheds)
			})
		})
	}
}

// delayPulls makes a change that the host must pull, and has its pulls take a time for that long.
func (l *heavy) delayPulls(d time.Duration) {
	l.host.pullTime = d
	l.lasting(d, l.begin(slowPulls, true, l.host), func() { l.host.pullTime = 0 })
	l.replaceRules()
}

func TestAHostDoesNotShedItsOnlyTenantForBeingLate(t *testing.T) {
	scriptOn(t, func(w *world) { twoTenants(w); w.maxUpdate = 200 }, func(w *world) {
		l := w.newHeavy(1).alone()
		l.delayPulls(timing.Lease)
		w.pass(2 * timing.Lease)
		if !w.outcome.Paths[Fenced] {
			w.fail(Progress, "the host was never overdue")
		}
		l.expectShed(false)
	})
}

// The neighbour's change is too large for a partial update too, and shares the slow link.
func TestOnlyTheTenantWithTheBulkIsShed(t *testing.T) {
	scriptOn(t, twoTenants, func(w *world) {
		l := w.newHeavy(80)
		neighbour, kept := &heavy{world: w, host: l.host, tenant: w.tenants[0], groups: 1}, true
		neighbour.addGroups()
		end := w.begin("starve", true, l.host)
		w.unscheduled, l.host.byteTime, l.host.pullTime = true, 8*time.Second/512_000, 3*time.Second
		l.replaceRules()
		neighbour.replaceRules()
		for range timing.Lease / timing.Beat {
			w.pass(timing.Beat)
			kept = kept && l.host.holds(neighbour.tenant.id)
		}
		if !kept {
			w.fail(Progress, "the neighbour was shed too")
		}
		l.expectShed(true)
		l.host.byteTime, l.host.pullTime = 0, 0
		w.pass(timing.Lease)
		end()
	})
}

// The load takes over a lease, which is as long as a grant waits for a tenant that is new to a host.
func TestAGrantWaitsUntilItsShedTenantIsLoadedAgain(t *testing.T) {
	for name, restarts := range map[string]bool{"by the same agent": false, "by the next": true} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, twoTenants, func(w *world) {
				l := w.newHeavy(80)
				end := w.begin("scripted", restarts, l.host)
				w.blame("scripted", l.host, l.tenant.id)
				l.host.byteTime = 20 * time.Second / 512_000
				l.replaceRules()
				w.await(timing.Lease, "the tenant to be shed", func() bool { return !l.host.holds(l.tenant.id) })
				if restarts {
					l.host.stopAgent()()
				}
				var d draft
				d.addRule(l.tenant.groups[0], policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: 2999, Hi: 2999})
				w.send(l.tenant, d)
				l.expectLit(timing.Lease + timing.Renew)
				if l.host.holds(l.tenant.id) || w.truth.Settled(l.tenant.id) {
					w.fail(Progress, "the load has ended, or the grant has not waited for it")
				}
				w.await(timing.MassFence, "the tenant to be loaded again", func() bool { return l.host.holds(l.tenant.id) })
				w.await(timing.Renew, "the grant to be confirmed", func() bool { return w.truth.Settled(l.tenant.id) })
				l.host.byteTime = 0
				end()
			})
		})
	}
}

// No further change is bulky, but beside the snapshot each takes the link too long, so the host must shed the tenant again.
// Those changes fill under half of the link, so the load must end while they go on.
func TestAShedTenantIsLoadedWhileItsLargeChangesGoOn(t *testing.T) {
	scriptOn(t, func(w *world) { twoTenants(w); w.maxUpdate = 2000 }, func(w *world) {
		l := w.newHeavy(80)
		end := w.begin("scripted", false, l.host)
		w.blame("scripted", l.host, l.tenant.id)
		l.host.byteTime = 30 * time.Second / 512_000
		l.replaceRules()
		w.await(timing.Lease, "the tenant to be shed", func() bool { return !l.host.holds(l.tenant.id) })
		l.groups = 6
		for second := 1; second < 60 && !l.host.holds(l.tenant.id); second++ {
			if second%12 == 0 {
				l.replaceRules()
			}
			l.expectLit(time.Second)
		}
		if !l.host.holds(l.tenant.id) {
			w.fail(Progress, "the load has not ended")
		}
		l.host.byteTime = 0
		w.pass(timing.Lease)
		rules := func(table *policy.Table) []policy.Rule { return table.NewestRules(l.tenant.groups[0]) }
		if !slices.Equal(rules(l.host.tables[l.tenant.id]), rules(w.truth.Ledger().Table(l.tenant.id))) {
			w.fail(Progress, "the load has missed a change")
		}
		end()
	})
}

// A new leader fences nobody at first. The host asks only once a second, so it must be told to shed before that time is over.
func TestAHostShedsInTimeUnderANewLeader(t *testing.T) {
	scriptOn(t, twoTenants, func(w *world) {
		l := w.newHeavy(80)
		w.handOver(w.leader())
		w.pass(timing.Beat)
		end := w.begin("scripted", true, l.host)
		l.host.byteTime = 8 * time.Second / 512_000
		l.replaceRules()
		l.expectLit(timing.Lease + timing.Renew)
		l.expectShed(true)
		l.host.byteTime = 0
		w.pass(timing.Lease)
		end()
	})
}
