package store

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
	"github.com/palisade-cloud/palisade/internal/node/disktest"
)

// swap puts another folder in the store's place at a power cut.
func (m *machine) swap(away, back string) {
	m.t.Helper()
	m.cutPower("mv qemu " + away + "; mkdir -p " + back + "; mv " + back + " qemu")
	m.startAgent()
}

func (m *machine) isAdmitted() bool { return m.settle().Store.ID != 0 }

func TestAStoreThatAnotherHasReplacedIsRefusedWhateverTheLogHasForgotten(t *testing.T) {
	for _, successors := range []string{"copy", "new", "new copy", "copy new", "copy twin"} {
		for log, restored := range map[string]bool{"the log goes on": false, "the log is restored": true} {
			t.Run(successors+", and "+log, func(t *testing.T) {
				m := newMachine(t, "true", 1)
				m.shell("cp -a qemu copy; cp -a qemu twin")
				backup, here := m.want.Store, "first"
				for range 5 { // The log hears of none.
					must(t, m.Raise(t.Context()))
				}
				for next := range strings.FieldsSeq(successors) {
					m.swap(here, next)
					m.acceptStore()
					here = next
				}
				for _, next := range []string{"first", here} {
					if restored {
						m.want.Store = backup
					}
					if m.swap(here, next); m.isAdmitted() {
						t.Fatalf("%s passes for the store after %s", next, here)
					}
					if m.acceptStore(); !m.isAdmitted() {
						t.Fatalf("%s is refused once it is accepted", next)
					}
					here = next
				}
			})
		}
	}
}

func TestAHostThatIsEnrolledAgainTakesItsNewStore(t *testing.T) {
	m := newMachine(t, "true")
	m.swap("first", "second")
	m.acceptStore()
	m.cutPower("rm -r qemu")
	created, err := Create(m.place)
	must(t, err)
	m.want.Store = vm.StoreSpec{ID: created}
	if m.startAgent(); !m.isAdmitted() || m.want.Store.Generation == 0 {
		t.Errorf("the host says %+v", m.settle().Store)
	}
}

// A backup from before a disk was made has no generation for it.
func TestAnOldCopyStaysOffIfOnlyItsHostKnowsBetter(t *testing.T) {
	for _, heard := range []vm.Generation{0, 1} {
		m := newMachine(t, "true", 1)
		m.shell("cp -a qemu copy")
		m.bootsNewest(1)
		m.stop(1)
		m.settle()
		m.want.Disk(1).Generation = heard
		m.swap("first", "copy")
		m.acceptStore()
		m.staysOff(1)
		m.want.Disk(1).Accepted = true
		if _, boots := m.tryBoot(1); !boots {
			t.Error("the accepted disk does not boot")
		}
	}
}

// The boot lacks the mount, and the operator accepts the bare folder before finding that out.
func TestAnotherStoresBeatCondemnsNoDisk(t *testing.T) {
	m := newMachine(t, "true", 1)
	m.bootsNewest(1)
	m.TryWriting(t.Context())
	m.swap("volume", "bare")
	m.acceptStore()
	other := vm.DiskSpec{ID: 3, Tenant: 1, VM: id.VM(3), State: vm.DiskReady}
	attachNew(t, m.Store, other)
	m.want.Disks = append(m.want.Disks, other)
	m.bootsNewest(3)
	m.TryWriting(t.Context())
	m.swap("bare", "volume")
	m.acceptStore()
	m.bootsNewest(1)
}

func TestAnAgentStaysWithAStoreInWhichAFileIsUnfinished(t *testing.T) {
	m := newMachine(t, "true", 1)
	done := m.Stay()
	m.shell("cp -a qemu copy; mount --bind copy qemu")
	if m.acceptStore(); !m.isHidden() {
		t.Fatal("the file would be finished in the copy, which has only its start")
	}
	done()
	if m.acceptStore(); m.isHidden() {
		t.Error("the copy is still not taken")
	}
}

// The image is copied while it is mounted, so the second mount must replay its journal.
func TestARunsLinkNamesItsFileAfterAPowerCutAndNoCopy(t *testing.T) {
	for _, kind := range []string{"ext4", "btrfs"} {
		t.Run(kind, func(t *testing.T) {
			dir := disktest.Mount(t, "mount -t tmpfs tmpfs $1 && cd $1 && mkdir before after && truncate -s 320M image && mkfs."+kind+" -q image && mount -o loop image before")
			_, dir, _ = strings.Cut(dir, "/root")
			shell(t, dir, "echo first >before/layer; sync -f before; echo second >>before/layer; sync before/layer; cp image cut")
			link := fileIdentity(filepath.Join(dir, "before", "layer"))
			shell(t, dir, "umount before; mount -o loop cut after")
			layer := filepath.Join(dir, "after", "layer")
			if got := fileIdentity(layer); got != link || len(link) > 59 {
				t.Errorf("%q has become %q", link, got)
			}
			shell(t, dir, "cp -a after/layer saved; rm after/layer; sync -f after; cp -a saved after/layer")
			if fileIdentity(layer) == link {
				t.Error("a copy passes for the file")
			}
		})
	}
}

// Release 0.5.0 removed the second name at a guest's end, and a second copy over the first left it there.
func TestAStoreOf050ThatWasCopiedAgainOnceItsGuestWasOffBoots(t *testing.T) {
	m := newMachine(t, "true", 1)
	m.bootsNewest(1)
	m.shell("cp qemu/guests/vm-0000000001/disk.qcow2 earlier")
	m.write(1)
	m.stop(1)
	m.cutPower("mv earlier qemu/guests/vm-0000000001/running")
	m.startAgent()
	m.bootsNewest(1)
}

func TestAHeaderOf050WithNoPulseIsACopyUnlessQEMUMayHaveWrittenIt(t *testing.T) {
	for prepare, copied := range map[string]bool{
		"true": true, "qemu-img amend -o lazy_refcounts=on $F": false, "qemu-img bitmap --add $F changes": false,
	} {
		diskfiletest.Needs(t)
		s := newStore(t)
		d := attachNew(t, s, vm.DiskSpec{ID: 7, Tenant: 1, VM: 2})
		shell(t, d.Dir, "F=disk.qcow2; qemu-img create -q -f qcow2 $F 1M; ln $F running; "+prepare)
		must(t, d.Advance())
		put(t, be.AppendUint64(be.AppendUint64(nil, uint64(d.Generation)), 7), s.beside(pulsesSuffix), "anchors", d.Disk.String())
		if got := find(t, s, 7).CopiedInRun; got != copied {
			t.Errorf("after %s, that it counts as a copy is %v", prepare, got)
		}
	}
}
