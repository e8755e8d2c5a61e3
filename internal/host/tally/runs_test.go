package tally

import (
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestRunsOutliveTheAgentAndLeaveOutWhatItDidNotWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := filepath.Join(t.TempDir(), "tally")
		watch := func(cpus ...uint32) *Tally {
			tally := Open(new(ports), file, slog.New(slog.DiscardHandler))
			for _, n := range cpus {
				tally.Observe([]vm.Run{{VM: 2, Size: vm.Size{CPUs: n}}})
				time.Sleep(time.Second)
			}
			tally.readAndSave()
			return tally
		}
		watch(1, 1, 1, 0, 0)
		time.Sleep(55 * time.Second)
		got, err := watch(4, 4, 4).Collect(vm.Collect{Now: 1063, RunsSince: 1000}) // The controllers' clock is years from the host's.
		want := []vm.Run{{VM: 2, Size: vm.Size{CPUs: 1}, From: 1000, To: 1003}, {VM: 2, From: 1003, To: 1004}, {VM: vm.Unlisted, From: 1004, To: 1060}, {VM: 2, Size: vm.Size{CPUs: 4}, From: 1060, To: 1062}}
		if err != nil || !slices.Equal(got.Runs, want) {
			t.Errorf("the runs are %+v, %v; want %+v", got.Runs, err, want)
		}
	})
}

func TestAnAgentWithNoAssignmentGoesOnWithTheLastOnesVMs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, size := filepath.Join(t.TempDir(), "tally"), vm.Size{CPUs: 1}
		watch := func(runs ...vm.Run) (open []vm.Run) {
			tally := Open(new(ports), file, slog.New(slog.DiscardHandler))
			tally.Observe(runs)
			tally.readAndSave()
			for _, v := range slices.Sorted(maps.Keys(tally.Runs.Open)) {
				run := tally.Runs.Open[v]
				run.From, run.To = 0, 0
				open = append(open, run)
			}
			return open
		}
		unlisted, running, stopped := vm.Run{VM: vm.Unlisted}, vm.Run{VM: 1, Size: size, Name: "on", DiskMiB: 10}, vm.Run{VM: 2, Name: "off", DiskMiB: 20}
		watch(running, stopped)
		if got := watch(vm.Run{VM: 1, Size: size}, unlisted); !slices.Equal(got, []vm.Run{running, stopped}) {
			t.Errorf("with every running VM listed, the runs are %+v", got)
		}
		for range 2 {
			if got := watch(unlisted); !slices.Equal(got, []vm.Run{unlisted, stopped}) {
				t.Errorf("without the running VM, the runs are %+v", got)
			}
		}
		for _, listed := range [][]vm.Run{{unlisted}, {unlisted, {VM: stopped.VM}}} {
			watch(stopped)
			time.Sleep(time.Minute)
			if got := watch(listed...); !slices.Equal(got, listed) {
				t.Errorf("after the host was off, the runs are %+v", got)
			}
		}
		tally := Open(new(ports), file, slog.New(slog.DiscardHandler))
		for _, runs := range [][]vm.Run{{stopped}, nil} {
			tally.Observe(runs)
			tally.readAndSave()
		}
		if got := watch(unlisted); got != nil {
			t.Errorf("after its last VM has gone, the runs are %+v", got)
		}
	})
}

func TestAStepOfTheHostsClockMisdatesNoRun(t *testing.T) {
	ran, stopped := vm.Run{VM: 2, Size: vm.Size{CPUs: 1}, From: 1000, To: 1002}, vm.Run{VM: 2, From: 1030, To: 1032}
	for name, c := range map[string]struct {
		whileRunning, betweenAgents time.Duration
		want                        []vm.Run
	}{
		"back, while an agent runs":     {whileRunning: -time.Minute, want: []vm.Run{ran, stopped}},
		"forwards, while an agent runs": {whileRunning: time.Minute, want: []vm.Run{ran, stopped}},
		"far back, between agents":      {betweenAgents: -time.Minute, want: []vm.Run{stopped}},
		"a little back, between agents": {betweenAgents: -10 * time.Second, want: []vm.Run{stopped}},
		"forwards, between agents":      {betweenAgents: time.Minute, want: []vm.Run{stopped}},
	} {
		synctest.Test(t, func(t *testing.T) {
			file := filepath.Join(t.TempDir(), "tally")
			watch := func(tally *Tally, run vm.Run) {
				for range 3 {
					tally.Observe([]vm.Run{run})
					time.Sleep(time.Second)
				}
				tally.readAndSave()
			}
			// The test's time of day cannot step, so the first agent's was wrong by as much.
			first := Open(new(ports), file, slog.New(slog.DiscardHandler))
			first.lead = -c.whileRunning - c.betweenAgents
			first.compareClock(1000)
			watch(first, ran)
			first.Clock.Lead += c.betweenAgents
			if err := os.WriteFile(file, wire.Marshal(first.saved), 0o600); err != nil {
				t.Fatal(err)
			}
			time.Sleep(27 * time.Second)
			second := Open(new(ports), file, slog.New(slog.DiscardHandler))
			watch(second, stopped)
			got, err := second.Collect(vm.Collect{Now: 1033, RunsSince: 1})
			if runs := slices.DeleteFunc(got.Runs, func(r vm.Run) bool { return r.VM == vm.Unlisted }); err != nil || !slices.Equal(runs, c.want) {
				t.Errorf("%s: the runs are %+v, %v", name, runs, err)
			}
		})
	}
}
