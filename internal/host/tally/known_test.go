package tally

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestKnownAPowerCutLosesTheBytesSinceTheLastSave(t *testing.T) {
	counter, file := &ports{{Port: 7, Tenant: 1, VM: 2, Traffic: vm.Traffic{1}}}, filepath.Join(t.TempDir(), "tally")
	open := func() *Tally { return Open(counter, file, slog.New(slog.DiscardHandler)) }
	open().readAndSave()
	(*counter)[0].Traffic[vm.SentInside] += 2
	*counter = ports{{Port: 8, Tenant: 1, VM: 2}}
	got, err := open().Collect(vm.Collect{Book: 1})
	if err != nil || len(got.Counts) != 1 || !got.Counts[0].Incomplete {
		t.Fatalf("it offers %+v, %v", got, err)
	}
	known.Issue(t, got.Counts[0].Traffic[vm.SentInside] < 3)
}
