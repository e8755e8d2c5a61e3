package tally

import (
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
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
		want := []vm.Run{{VM: 2, Size: vm.Size{CPUs: 1}, From: 1000, To: 1003}, {VM: 2, From: 1003, To: 1004}, {VM: 2, Size: vm.Size{CPUs: 4}, From: 1060, To: 1062}}
		if err != nil || !slices.Equal(got.Runs, want) {
			t.Errorf("the runs are %+v, %v; want %+v", got.Runs, err, want)
		}
	})
}
