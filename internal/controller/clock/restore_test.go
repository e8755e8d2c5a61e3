package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// backedUp has three voters, and a rule, a block and a token of each number. Those of an odd number end before the restore, and the others an hour after it.
func backedUp(t *testing.T, hosts int) *world {
	w := newWorld(t, 0, 3, hosts)
	for i, m := range w.voters {
		at := fmt.Sprintf("198.18.1.%d:7443", i+1)
		w.must(apply.Command{PutController: &model.Controller{Node: m.name.Controller, Name: fmt.Sprint("ctl-", i), APIAddr: at, HostsAddr: at, PeerAddr: at}})
	}
	early, late := 23*time.Hour, 25*time.Hour
	for i, term := range []model.Term{{Life: early}, {Life: late}, w.until(early), w.until(late)} {
		w.change(addRule(i+1, term), addBlock(i+1, term))
		w.addToken(i+1, []time.Duration{early, late}[i%2])
	}
	w.run(time.Second)
	w.now = w.now.Add(day)
	return w
}

// restore leaves the first voter's machine as the only controller. No host is heard until joinHosts.
func (w *world) restore() {
	w.voters, w.leader.name.Controller = w.voters[:1], 9
	w.leader.restart()
	for _, h := range w.hosts {
		h.down = true
	}
	restore := &apply.Command{At: w.leader.present().Time, Steady: model.SteadyReading{Clock: model.Offline}, Restore: &apply.Restore{Epoch: 2}}
	if err := w.Apply(restore).Err; err != nil {
		w.t.Fatal(err)
	}
	w.reload()
	w.each = func() {
		now := w.leader.present()
		for _, n := range []int{1, 3} {
			if w.works(n) || !now.Guessed && w.ruleEnd(n) > now.Time {
				w.t.Fatalf("the token or the rule %d works again", n)
			}
			if w.block(n+1) == nil || w.ruleEnd(n+1) == 0 || w.TokenWithHash(secret(n+1)) == nil {
				w.t.Fatalf("the block, the rule or the token %d has ended early", n+1)
			}
		}
	}
}

// expectTime checks that the clock is stopped, or else that it and the date are right.
func (w *world) expectTime(when string, known bool) {
	w.t.Helper()
	w.run(5 * time.Second)
	now := w.leader.present()
	if now.Guessed == known || known && (now.Date().Time().Sub(w.now).Abs() > time.Second || w.block(1) != nil || w.block(3) != nil || !w.works(2)) {
		w.t.Fatalf("%s it is %v, and the leader has %+v", when, w.now, now)
	}
}

func TestNoOneClockEndsOrRevivesAnythingAfterARestore(t *testing.T) {
	for _, off := range []time.Duration{0, 2 * time.Hour, -2 * time.Hour, 3650 * day, -3650 * day} {
		for _, hosts := range []int{0, 1, 2, 5} {
			for kind := range 4 {
				sameBoot, hostsRanOn := kind&1 != 0, kind&2 != 0
				t.Run(fmt.Sprintf("off by %v, %d hosts, same boot %v, hosts ran on %v", off, hosts, sameBoot, hostsRanOn), func(t *testing.T) {
					w := backedUp(t, hosts)
					for _, m := range w.machines() {
						if m == w.leader && !sameBoot || m != w.leader && !hostsRanOn {
							m.reboot()
						}
					}
					setClocks(off, w.leader)
					w.restore()
					known := sameBoot && off == 0
					w.expectTime("during the review", known)

					w.joinHosts()
					known = known || hosts > 1 || hosts == 1 && (off == 0 || sameBoot || hostsRanOn)
					w.expectTime("after the review", known)
					if !known {
						w.must(apply.Command{StartClock: model.DateOf(w.now)})
						w.expectTime("on the operator's word", true)
					}

					setClocks(0, w.leader)
					w.run(time.Second)
					setClocks(time.Minute, w.leader)
					if w.run(time.Second); w.Calendar().Offset() != time.Minute {
						t.Error("the date does not follow a lone voter whose clock has once agreed with it")
					}
				})
			}
		}
	}
}

// A virtual machine that was paused, or put back, keeps the name of its boot.
func TestOneWrongSteadyClockDecidesNoRestore(t *testing.T) {
	for _, wrong := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
		for _, ofHost := range []bool{true, false} {
			w := backedUp(t, 1)
			survivor, other := w.leader, w.hosts[0]
			if ofHost {
				survivor, other = other, survivor
			}
			other.reboot()
			survivor.booted = survivor.booted.Add(wrong)
			w.restore()
			w.joinHosts()
			w.expectTime("after the review", false)
		}
	}
}

// The date was set after the backup.
func TestWitnessesLetARestoredVoterSetTheDate(t *testing.T) {
	w := backedUp(t, 3)
	setClocks(time.Minute, w.machines()...)
	w.restore()
	if w.run(5 * time.Second); w.leader.present().Guessed || w.Calendar().Offset() != 0 {
		t.Fatalf("the leader has %+v", w.leader.present())
	}
	w.joinHosts()
	if w.run(time.Second); w.Calendar().Offset() != time.Minute {
		t.Errorf("the date has moved by %v", w.Calendar().Offset())
	}
}
