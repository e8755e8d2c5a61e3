package disks

import (
	"flag"
	"fmt"
	"maps"
	"testing"
)

var (
	seeds  = flag.Uint64("seeds", 200, "how many seeds to run")
	traced = flag.Uint64("seed", 0, "run only this seed, and print all that happens in it")
)

func TestDisksKeepTheirPromises(t *testing.T) {
	playSeeds(t, Run, *seeds, []string{
		"set aside", "a disk is copied", "grow", "delete", "asked: reset", "asked: drain", "asked: delete a kept disk", "a VM is moved unasked",
		"a disk is given up on a dead host", "a mount is missing", "an old store shows", "an old folder is put back",
		"the log is rolled back", "a restore has left a disk missing",
		"a guest is given up", "a guest goes on at its target", "resume", "keep", "a host is declared off in a handover",
		"a guest goes on without its dead source's last writes", "a controller is salvaged in a handover",
	})
}

func TestMishapsBreakNoPromises(t *testing.T) {
	paths := []string{
		"done: move", "failed: move", "done: drain", "done: maintenance", "failed: maintenance", "done: stop", "done: start", "done: create stopped", "a wait ends with its cause",
		"stop: the button is ignored", "set aside: the button is ignored", "a guest obeys late", "asked: force a guest off", "asked: cut the power on a kept disk",
		"a crash is noticed", "a guest arrives that has panicked", "a verdict cannot be stored",
	}
	for _, task := range []string{"start", "fill", "receive", "hand over"} {
		paths = append(paths, task+": the store is full", task+": the store is read-only", task+": the host is shutting down")
	}
	for _, m := range aimedMishaps {
		for _, stage := range moveStages {
			paths = append(paths, m.name+": "+stage)
		}
	}
	playSeeds(t, RunWithMishaps, *seeds/3, paths)
}

func TestEveryDrainEnds(t *testing.T) {
	playSeeds(t, RunWithDrains, *seeds/8, []string{"asked: take a floating address", "a guest goes on at its target", "done: maintenance"})
}

func TestTTLsKeepTheirPromises(t *testing.T) {
	playSeeds(t, RunWithLives, *seeds/2, []string{"a ttl deletes its VM", "a ttl stops its VM", "an outage", "the clock stops", "asked: resume", "asked: lift"})
}

func TestRestoresKeepToTheLastSwitch(t *testing.T) {
	playSeeds(t, RunWithSwitches, *seeds, []string{
		"a restore holds a VM", "asked: accept a disk", "asked: import a later disk", "asked: delete a kept disk", "note switches: the folder is read-only",
		"a disk is given up on a dead host", "a guest is given up", "asked: reset", "a guest is shut down for a later disk",
	})
}

func TestSnapshotsKeepTheirPromises(t *testing.T) {
	playSeeds(t, RunWithSnapshots, *seeds/8, []string{
		"a snapshot shares its parent's data", "asked: delete a snapshot that is creating", "asked: delete a snapshot that is failed",
		"a disk is restored", "a disk is made of a snapshot", "a straggler goes on", "a tenant is deleted with a snapshot",
		"a backup is restored", "a disk is copied", "the repository is emptied", "a snapshot's writer is cut off",
		"a series is swept again", "a write outlasts its sweep",
	})
}

func TestSchedulesKeepTheirPromises(t *testing.T) {
	playSeeds(t, RunWithSchedules, *seeds/16, []string{"a snapshot is pruned", "a schedule is checked", "a backup is restored", "a disk is copied", "a disk is made of a snapshot"})
}

func TestSchedulesKeepTheirPromisesBesideObstacles(t *testing.T) {
	paths := []string{"a snapshot is pruned", "a disk is restored", "stop: the button is ignored"}
	for _, o := range obstacles {
		paths = append(paths, o.name)
	}
	playSeeds(t, RunWithObstacles, *seeds/4, paths)
}

func TestRecoveriesKeepTheirPromises(t *testing.T) {
	playSeeds(t, RunWithRecoveries, *seeds/8, []string{"done: recover", "done: drain from snapshots", "failed: drain from snapshots", "a host dies in a recovery", "a VM recovers by itself", "a backup is restored"})
}

func TestNoRecoveryGivesADiskUpInVain(t *testing.T) {
	playSeeds(t, RunWithHardRecoveries, *seeds/4, []string{
		"an empty host is off", "the repository is lost", "asked: rescue", "set aside: the button is ignored", "a recovery is refused", "a VM recovers by itself", "done: recover",
	})
}

// playSeeds also wants each of some paths to be taken.
func playSeeds(t *testing.T, run func(uint64, func(string)) Outcome, seeds uint64, paths []string) {
	t.Parallel()
	if *traced != 0 {
		if broken := run(*traced, func(line string) { fmt.Print(line) }).Violation; broken != "" {
			t.Fatal(broken)
		}
		return
	}
	seen := map[string]int{}
	for seed := uint64(1); seed <= seeds; seed++ {
		outcome := run(seed, nil)
		if outcome.Violation != "" {
			t.Fatalf("seed %d: %s", seed, outcome.Violation)
		}
		for path, n := range outcome.Seen {
			seen[path] += n
		}
	}
	t.Log(seen)
	for _, path := range paths {
		if seen[path] == 0 {
			t.Errorf("no seed took the path %q", path)
		}
	}
}

func TestASeedReplays(t *testing.T) {
	for _, run := range []func(uint64, func(string)) Outcome{Run, RunWithMishaps} {
		if first, second := run(1, nil), run(1, nil); !maps.Equal(first.Seen, second.Seen) {
			t.Errorf("one run saw %v, and the next %v", first.Seen, second.Seen)
		}
	}
}
