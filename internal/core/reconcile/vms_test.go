package reconcile

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestADiskGrowsUnderAGuestThatIgnoresItsButton(t *testing.T) {
	k := &tracked{scene: newScene(), t: t}
	k.after(0, "stop 7!", reboot)
	k.end(&Failure{Phase: vm.Ignored})
	k.after(0, "grow 7! ignored", func(s *scene) { s.want.Specs[0].DiskMiB++ })
}

func TestAnEarlierGuestThatIgnoresItsButtonIsNamedAndYieldsToForce(t *testing.T) {
	k := &tracked{scene: newScene(), t: t}
	k.after(0, "set aside 7!", successor, state(vm.DiskKept))
	k.end(&Failure{Phase: vm.Ignored})
	k.after(0, "failed")
	k.after(0, "ignored", stop)
	k.after(0, "cut power 7!", force)
	k.end(nil)
	k.after(0, "set aside 7!", off)
}

func TestAMoveFailsEarlyIfAnEarlierGuestHasItsPlace(t *testing.T) {
	k := &tracked{scene: newScene(), t: t}
	k.want.Disks = append(k.want.Disks, vm.DiskSpec{ID: 9, Tenant: 1, VM: 1, State: vm.DiskStaged, Source: &vm.Source{Disk: 11}})
	k.seen.Store.Folders = append(k.seen.Store.Folders, vm.Folder{Disk: 9, Tenant: 1, VM: 1, Blank: true, Prepared: true})
	k.after(0, "set aside 7!", unwanted, state(vm.DiskKept))
	staged := func() int { return slices.IndexFunc(k.step.Disks, func(s vm.DiskStatus) bool { return s.ID == 9 }) }
	if staged() >= 0 {
		t.Errorf("the target says that it is prepared: %+v", k.step.Disks)
	}
	k.end(&Failure{Phase: vm.Ignored})
	k.after(0, "")
	if i := staged(); i < 0 || !strings.Contains(k.step.Disks[i].Reason, "an earlier guest") {
		t.Errorf("the target says %+v", k.step.Disks)
	}
}

func TestADeafGuestOnAKeptDiskYieldsToThatDisksForce(t *testing.T) {
	k := &tracked{scene: newScene(), t: t}
	k.after(0, "set aside 7!", unwanted, state(vm.DiskKept))
	k.end(&Failure{Phase: vm.Ignored})
	k.after(24*time.Hour, "")
	k.after(0, "cut power 7!", func(s *scene) { s.want.Disks[0].Force = true })
	k.end(nil)
	k.after(0, "set aside 7!", off)
}

func TestAGuestOfAnUnknownBootIsOnlyStoppedIfItsVMIs(t *testing.T) {
	k := &tracked{scene: newScene(), t: t}
	k.after(0, "", force, func(s *scene) { s.seen.VMs[0].Boot, s.seen.VMs[0].Signs = 0, vm.BootUnknown })
	k.after(0, "cut power 7!", stop, force)
}

func TestAVMFailsIfAnEarlierDiskCannotLeaveItsPlace(t *testing.T) {
	for action, earlier := range map[string]vm.DiskState{"set aside 7!": vm.DiskKept, "destroy 7!": vm.DiskDeleting} {
		k := &tracked{scene: newScene(), t: t}
		k.after(0, action, successor, state(earlier))
		k.end(&Failure{Phase: vm.Failed, Reason: "read-only file system"})
		k.after(0, "failed")
		k.after(0, "", stop)
		k.after(0, "failed", off)
	}
}
