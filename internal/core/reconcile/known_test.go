package reconcile

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Force is a part of a VM's spec, and the host has none for this guest.
func TestKnownNothingEndsADeafGuestOnAKeptDiskWhoseVMIsElsewhere(t *testing.T) {
	k := &tracked{scene: newScene(), t: t}
	k.after(0, "set aside 7!", unwanted, state(vm.DiskKept))
	k.end(&Failure{Phase: vm.Ignored})
	step := k.Next(k.now.Add(24*time.Hour), &k.want, k.seen)
	known.Issue(t, describe(step.Begin, Report{}) != "cut power 7!")
}
