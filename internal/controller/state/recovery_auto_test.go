package state

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// autoFixture has five hosts, and db recovers by itself after ten minutes.
func autoFixture(t *testing.T) *fixture {
	f := snapshotFixture(t)
	for range 3 {
		f.addGuestHost(1000)
	}
	f.change(safeguard("db", change.SafeguardsPatch{SnapshotEvery: new(86400), RecoverAfter: new(600)}))
	f.save("db")
	return f
}

// recoversAfter runs the leader's loop for up to an hour, and returns the whole minutes until db has left its first host, or -1.
func (f *fixture) recoversAfter() int {
	began := f.now
	for f.Live = reload(f.t, f.Live); f.schedule("db").Turn.Sub(began) < time.Hour; {
		f.serve(f.schedule("db").Turn.Sub(f.now))
		if f.must(apply.Command{RunSchedules: &apply.RunSchedules{}}); f.vm("db").Host != f.hostIDs[0] {
			return int((f.now.Sub(began) + time.Second) / time.Minute)
		}
	}
	f.serve(began.Add(time.Hour).Sub(f.now))
	return -1
}

func TestAVMRecoversByItselfOnceItsHostHasBeenLostForItsWait(t *testing.T) {
	f := autoFixture(t)
	old := f.disk("db")
	f.lose(f.hostIDs[0])
	f.now = f.now.Add(9 * time.Minute)
	f.join(f.hostIDs[0])
	equal(t, "with its host back in time", f.recoversAfter(), -1)
	f.lose(f.hostIDs[0])
	equal(t, "after another loss", f.recoversAfter(), 10)
	equal(t, "its disks", fmt.Sprint(f.madeOf("db") != "", f.disk("db").Unnoted, f.stateOf(old)), fmt.Sprint(true, true, vm.DiskKept))
}

func TestManyLostHostsStopRecoveriesAndTheWaitThenBeginsAgain(t *testing.T) {
	f := autoFixture(t)
	for range 2 { // Most hosts stay up, so enough could note a switch.
		f.addGuestHost(1000)
	}
	for _, h := range f.hostIDs[:3] {
		f.lose(h)
	}
	equal(t, "with three lost", f.recoversAfter(), -1)
	equal(t, "it says why", strings.Contains(f.schedule("db").Problem, "over 5% of the hosts"), true)
	f.join(f.hostIDs[2])
	equal(t, "with two lost", f.recoversAfter(), 10)
}

func TestThreeLostHostsOfSixtyStopNoRecovery(t *testing.T) {
	f := autoFixture(t)
	for range 55 {
		f.addGuestHost(1000)
	}
	for _, h := range f.hostIDs[:3] {
		f.lose(h)
	}
	equal(t, "the wait", f.recoversAfter(), 10)
}

func TestNoVMRecoversByItselfInDoubt(t *testing.T) {
	for why, before := range map[string]func(*fixture){
		"it is stopped":     func(f *fixture) { f.change(change.Edit{StopVM: &model.VMRef{Name: "db"}}) },
		"no sound snapshot": func(f *fixture) { f.must(f.deletion(f.saved("db")[0])) },
		"no other host can take it": func(f *fixture) {
			for _, h := range f.hostIDs[1:] {
				f.must(apply.Command{CordonHost: &apply.CordonHost{Host: h, Cordoned: true}})
			}
		},
		"a restore or an upgrade": func(f *fixture) {
			f.must(apply.Command{Restore: &apply.Restore{Epoch: 2 * f.Ledger().Epoch(), Revision: revision.Current}})
			for _, h := range f.hostIDs[1:] {
				f.join(h)
			}
		},
	} {
		f := autoFixture(t)
		before(f)
		if f.HostEntry(f.hostIDs[0]).Live {
			f.lose(f.hostIDs[0])
		}
		equal(t, why, fmt.Sprint(f.recoversAfter(), strings.Contains(f.schedule("db").Problem, why)), "-1 true")
	}
}

func TestOnlyAVMWithAScheduleRecoversByItself(t *testing.T) {
	f := autoFixture(t)
	f.refused(f.edits(safeguard("db", change.SafeguardsPatch{SnapshotEvery: new(0)})), model.CodeInvalid, "needs a schedule")
	f.refused(f.edits(safeguard("db", change.SafeguardsPatch{RecoverAfter: new(1)})), model.CodeInvalid, "from a minute")
	f.lose(f.hostIDs[0])
	f.change(safeguard("db", change.SafeguardsPatch{RecoverAfter: new(0)}))
	equal(t, "once that is off", f.recoversAfter(), -1)
}

func TestARecoveryFromABackupWaitsUntilItIsAskedForAgain(t *testing.T) {
	f := autoFixture(t)
	f.restoreAndSettle()
	f.change(safeguard("db", change.SafeguardsPatch{Keep: new(3)}))
	f.lose(f.hostIDs[0])
	equal(t, "the wait of a VM whose recovery may have been turned off", f.recoversAfter(), -1)
	equal(t, "it says why", strings.Contains(f.schedule("db").Problem, "set --recover again"), true)
	f.change(safeguard("db", change.SafeguardsPatch{RecoverAfter: new(600)}))
	equal(t, "once it is asked for again", f.recoversAfter(), 0)
}

// recoversAfter leaves gaps of 4 s in the log, so the other tests show that no number of failovers holds a recovery up.
func TestNoVMRecoversUntilHostsHaveHadTimeToRejoinAfterAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{6 * time.Second, time.Hour} {
		f := autoFixture(t)
		f.lose(f.hostIDs[0])
		f.serve(10*time.Minute - 5*time.Second)
		f.now = f.now.Add(outage)
		equal(t, "the turns that are due", len(f.SchedulesToRun(f.now, 9)), 1)
		ended := f.now
		f.recoversAfter()
		equal(t, "the wait after the outage", f.now.Sub(ended).Round(time.Second), 30*time.Second)
	}
}
