package repository

import (
	"context"
	"errors"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/disktest/drive"
)

// Whatever a folder's drive does, what was confirmed stays true: a snapshot reads as its disk did, the mark is there, and a deleted snapshot is gone.
func TestAFolderConfirmsOnlyWhatItsDeviceHas(t *testing.T) {
	small := func(at int) memory { return make(memory, 2*mib).with(100, 3000).with(at, 3000) }
	first, second, third := small(mib), small(mib+8000), small(mib+16000)
	for _, name := range []string{"mark", "take", "sweep"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := drive.New(t)
			at := vm.Location{Address: d.Dir}
			var older, newer vm.Object
			prepare := func() {
				r := open(t, at)
				older, _ = take(t, r, 1, vm.Object{}, first)
				newer, _ = take(t, r, 2, older, second)
			}
			d.AtEachWrite(prepare, func(what string) drive.Trial {
				r := open(t, at)
				taken, err := vm.Object{Writer: 3}, errors.New("it has not been tried")
				try := func() {
					switch ctx := context.Background(); {
					case err == nil:
					case name == "mark":
						err = r.Mark(ctx, 5)
					case name == "sweep":
						err = sweep(t, r, older, newer)
					default:
						stored, takeErr := r.Take(ctx, vm.SnapshotOrder{SnapshotJob: vm.SnapshotJob{ID: 3}, Series: series, Writer: 3, Parent: newer}, third)
						taken.Sum, err = stored.Sum, takeErr
					}
				}
				return drive.Trial{Do: try, Meanwhile: func() {}, Then: func() { try(); r.Close() }, Check: func() {
					defer func() {
						if t.Failed() {
							t.Fatal(what)
						}
					}()
					r := open(t, at)
					defer r.Close()
					holds(t, r, newer, second)
					switch {
					case err != nil:
					case name == "mark":
						must(t, r.Check(t.Context(), 5))
					case name == "take":
						holds(t, r, taken, third)
					default:
						if _, err := restore(t, r, older); err == nil {
							t.Error("a deleted snapshot is back")
						}
					}
				}}
			})
		})
	}
}
