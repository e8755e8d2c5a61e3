package store

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/disktest"
)

// machine is a host with mounts of its own, its agent's store, and the log's word on that. VM n has the disk n.
type machine struct {
	*Store
	t    *testing.T
	home string
	want *vm.Assignment
	// guests have their layers open and locked, as a QEMU has.
	guests map[id.VM]*os.File
	// last is what each VM's guest last wrote.
	last map[id.VM]string
}

// newMachine runs a script in the host's folder before the store is made. That folder's name has a space, which the table of mounts escapes.
func newMachine(t *testing.T, prepare string, vms ...id.VM) *machine {
	volume := disktest.Mount(t, "mount -t tmpfs tmpfs $1 && mount -t tmpfs tmpfs /run")
	_, volume, _ = strings.Cut(volume, "/root")
	m := &machine{t: t, home: filepath.Join(volume, "a host"), want: new(vm.Assignment), guests: map[id.VM]*os.File{}, last: map[id.VM]string{}}
	must(t, os.Mkdir(m.home, 0o700))
	m.shell(prepare)
	var err error
	m.want.Store.ID, err = Create(filepath.Join(m.home, "qemu"))
	must(t, err)
	m.startAgent()
	for _, v := range vms {
		spec := vm.DiskSpec{ID: id.Disk(v), Tenant: 1, VM: v, State: vm.DiskReady}
		attachNew(t, m.Store, spec)
		m.want.Disks = append(m.want.Disks, spec)
	}
	m.settle()
	return m
}

func (m *machine) shell(script string) { m.t.Helper(); shell(m.t, m.home, script) }

func (m *machine) startAgent() {
	m.t.Helper()
	var err error
	m.Store, err = OpenSealed(filepath.Join(m.home, "qemu"))
	must(m.t, err)
	for v := range m.guests {
		must(m.t, m.JoinRun(v))
	}
}

// settle has the real reconciler and a log that hears everything go on until nothing is left to do. It returns the host's last word.
func (m *machine) settle() (said reconcile.Report) {
	m.t.Helper()
	for range 4 {
		plan := reconcile.Decide(m.want, reconcile.Seen{Store: m.Survey(m.want)}, "")
		if said = plan.Report; said.Store.ID != 0 {
			m.want.Store = vm.StoreSpec{ID: said.Store.ID, Generation: said.Store.Generation}
		}
		for _, status := range said.Disks {
			if spec := m.want.Disk(status.ID); spec != nil && status.Condition == vm.DiskPresent {
				spec.Generation, spec.Accepted = max(spec.Generation, status.Generation), false
			}
		}
		for _, a := range plan.Actions {
			switch a.Task {
			case reconcile.Adopt:
				must(m.t, m.Adopt(m.want))
			case reconcile.Raise:
				must(m.t, m.Raise(m.t.Context()))
			case reconcile.Accept:
				must(m.t, m.Accept(*m.want.Disk(a.Disk)))
			default:
			}
		}
	}
	return said
}

func (m *machine) acceptStore() { m.want.Store.Adopt = vm.AdoptAnything; m.settle() }

// tryBoot boots a guest if the reconciler would, and has it write. It returns what the guest found at the end of its disk.
func (m *machine) tryBoot(v id.VM) (found string, boots bool) {
	m.t.Helper()
	for _, status := range m.settle().Disks {
		boots = boots || status.ID == id.Disk(v) && status.Condition == vm.DiskPresent
	}
	d, err := m.Boot(id.Disk(v))
	if (err == nil) != boots {
		m.t.Fatalf("that the reconciler would boot %s is %v, and the store says %v", v, boots, err)
	} else if !boots {
		return "", false
	}
	layer, err := os.OpenFile(d.Path(LayerFile), os.O_RDWR, 0)
	must(m.t, err)
	must(m.t, unix.FcntlFlock(layer.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: 100, Len: 1}))
	content, err := os.ReadFile(d.Path(LayerFile))
	must(m.t, err)
	m.guests[v] = layer
	m.write(v)
	m.settle()
	return string(content[headerScanned:]), true
}

func (m *machine) write(v id.VM) {
	m.last[v] = fmt.Sprintf("%016x", rand.Uint64())
	_, err := m.guests[v].WriteAt([]byte(m.last[v]), headerScanned)
	must(m.t, err)
}

func (m *machine) bootsNewest(v id.VM) {
	m.t.Helper()
	want := m.last[v]
	if found, boots := m.tryBoot(v); !boots || found != want {
		m.t.Fatalf("that %s boots is %v, and it finds %q in place of %q: %+v", v, boots, found, want, m.settle())
	}
}

func (m *machine) staysOff(v id.VM) {
	m.t.Helper()
	if _, boots := m.tryBoot(v); boots {
		m.t.Fatalf("an old copy of the disk of %s boots", v)
	}
}

func (m *machine) stop(v id.VM) {
	m.endQEMU(v)
	must(m.t, m.EndRun(v))
}

// endQEMU unlocks by itself, since a child that another test is forking shares the lock.
func (m *machine) endQEMU(v id.VM) {
	must(m.t, unix.FcntlFlock(m.guests[v].Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}))
	must(m.t, m.guests[v].Close())
	delete(m.guests, v)
}

// cutPower runs a script as another operating system would, and then boots the host as far as its seal.
func (m *machine) cutPower(meanwhile string) {
	m.t.Helper()
	for v := range m.guests {
		m.endQEMU(v)
	}
	must(m.t, Unseal(m.place))
	m.shell(meanwhile)
	must(m.t, Seal(m.place))
}

// writers each try to change the disk in the folder $D of the store $S.
var writers = []string{
	"cp old $S/$D/disk.qcow2", "cp --remove-destination old $S/$D/disk.qcow2", "cp -aT copy $S", "dd if=old of=$S/$D/disk.qcow2 conv=notrunc",
	"cp old new; mv new $S/$D/disk.qcow2", "mv $S/$D/disk.qcow2 taken", "mv $S/$D $S/aside", `mv "$(realpath $S)" aside`, "tar -C $S -xf copy.tar",
	"rm $S/$D/disk.qcow2", "rm -r $S/$D", "rm -r $S/", "truncate -s 0 $S/$D/disk.qcow2", "fallocate -p -l 4096 $S/$D/disk.qcow2", "echo >>$S/$D/disk.qcow2",
	"ln $S/$D/disk.qcow2 link", "ln -f old $S/$D/disk.qcow2", "ln -sf /old $S/$D/disk.qcow2", "chmod 0 $S/$D/disk.qcow2",
	"rsync -aI --delete copy/ $S/", "rsync -aI --inplace copy/ $S/", "qemu-img create -f qcow2 $S/$D/disk.qcow2 1M", "qemu-img convert -f raw old $S/$D/disk.qcow2",
}

func TestNoCommandChangesARunningStoppedOrPowerCutDisk(t *testing.T) {
	for _, tool := range []string{"rsync", "qemu-img"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip(err)
		}
	}
	for layout, c := range map[string]struct{ prepare, ways string }{
		"a plain folder":         {"true", "qemu"},
		"a link":                 {"mkdir volume; ln -s volume qemu", "qemu volume"},
		"a second mount":         {"mkdir -p qemu volume; mount -t tmpfs tmpfs volume; mkdir volume/store; mount --bind volume/store qemu", "qemu volume/store"},
		"mounts that are shared": {"mkdir -p qemu volume; mount -t tmpfs tmpfs volume; mount --make-shared volume; mkdir volume/store; mount --bind volume/store qemu", "qemu volume/store"},
	} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t, c.prepare, 1, 3)
			m.bootsNewest(1)
			m.bootsNewest(3)
			m.shell("cp -aT qemu/ copy; tar -C qemu -cf copy.tar .; cp qemu/guests/vm-0000000001/disk.qcow2 old")
			m.write(1)
			m.write(3)
			m.stop(3)
			attack := func(state string, v id.VM) {
				for way := range strings.FieldsSeq(c.ways) {
					for _, writer := range writers {
						script := fmt.Sprintf("S=%s D=guests/%s; %s", way, v, writer)
						m.shell("rm -rf before; cp -aT qemu/ before; if (" + script + ") 2>/dev/null; then echo it changed a " + state + " disk; exit 1; fi; diff -r --no-dereference before qemu/")
					}
				}
			}
			attack("running", 1)
			attack("stopped", 3)
			if err := Unseal(m.place); err == nil || !strings.Contains(err.Error(), "vm-0000000001") {
				t.Fatalf("under a guest, unsealing gave %v", err)
			}
			m.cutPower("for way in " + c.ways + "; do touch $way/file; rm $way/file; done")
			attack("power-cut", 1)
			m.startAgent()
			m.bootsNewest(1)
			m.bootsNewest(3)
		})
	}
}

func TestAGuestsOpenFileIsNamedFromTheRootOfItsFileSystem(t *testing.T) {
	m := newMachine(t, "true", 1)
	m.startAgent()
	m.bootsNewest(1)
	if name, err := os.Readlink(descriptorPath(int(m.guests[1].Fd()))); name != "/a host/qemu/guests/vm-0000000001/disk.qcow2" {
		t.Errorf("its name is %q (%v)", name, err)
	}
}

func TestAnAgentMendsItsSeal(t *testing.T) {
	for _, script := range []string{
		"umount qemu", "mount -o remount,bind,rw qemu", "umount /run/palisade/*/store qemu",
		"mkdir ../again; mount --bind . ../again", "umount qemu; mkdir part; mount --bind qemu/guests part",
	} {
		t.Run(script, func(t *testing.T) {
			m := newMachine(t, "true", 1)
			m.bootsNewest(1)
			m.shell(script)
			if problem := m.settle().Store.Problem; problem != "" {
				t.Error(problem)
			}
			m.shell("for f in qemu/guests/* ../again/qemu/guests/* part/*; do if touch $f/disk.qcow2 2>/dev/null; then exit 1; fi; done")
		})
	}
}

func TestAnAgentStaysWithItsStoreWhileAGuestRunsThere(t *testing.T) {
	for _, hide := range []string{"mount --bind copy qemu", "mount -t tmpfs tmpfs qemu", "umount qemu; mv qemu aside; mv copy qemu"} {
		t.Run(hide, func(t *testing.T) {
			m := newMachine(t, "mount --make-shared ..", 1, 3)
			m.bootsNewest(1)
			m.shell("cp -a qemu copy; cp -a qemu untouched; " + hide)
			m.write(1)
			m.acceptStore()
			m.startAgent()
			m.acceptStore()
			if problem := m.settle().Store.Problem; !strings.Contains(problem, "another folder") {
				t.Errorf("its problem is %q", problem)
			}
			m.bootsNewest(3)
			m.stop(1)
			m.bootsNewest(1)
			m.shell("test ! -e qemu/store.json || diff -r --no-dereference qemu untouched; test ! -e aside || ! touch aside/file")
		})
	}
}

func TestAnAgentTurnsToTheStoreThatIsMountedLate(t *testing.T) {
	for _, beneath := range []string{"rm -r qemu", "rm -r qemu; mkdir qemu", "true"} {
		t.Run(beneath, func(t *testing.T) {
			m := newMachine(t, "true", 1)
			m.cutPower("cp -a qemu volume; mount --bind volume qemu")
			m.startAgent()
			m.bootsNewest(1)
			m.cutPower("umount qemu; " + beneath)
			m.startAgent()
			m.staysOff(1)
			m.shell("mkdir -p qemu; touch qemu/file; mount --bind volume qemu")
			m.bootsNewest(1)
			m.shell("! touch qemu/file; ! touch volume/file")
		})
	}
}

// rollBackInPlace stands in for a snapshot of the device, which keeps the files' inodes.
const rollBackInPlace = `cd copy; for f in store.json beat guests/*/disk.qcow2; do cat $f >../qemu/$f; done`

func TestACopyFromBeforeAPowerCutBootsOnlyIfItsDiskIsAccepted(t *testing.T) {
	for name, script := range map[string]string{
		"the store": "rm -r qemu; mv copy qemu", "the folder": "rm -r qemu/$D; mv copy/$D qemu/$D", "the file": "mv copy/$D/disk.qcow2 qemu/$D",
		"the host's whole folder": "rm -r qemu*; mv copy qemu", "the device": rollBackInPlace,
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, "true", 1, 3)
			m.bootsNewest(3)
			m.stop(3)
			m.bootsNewest(1)
			m.TryWriting(t.Context())
			m.shell("cp -a qemu copy")
			if m.write(1); script == rollBackInPlace {
				m.TryWriting(t.Context())
			}
			m.cutPower("D=guests/vm-0000000001; " + script)
			for range 2 {
				m.startAgent()
				m.staysOff(1)
				m.acceptStore()
				m.staysOff(1)
				m.bootsNewest(3)
				m.TryWriting(t.Context())
				m.cutPower("true")
			}
			m.startAgent()
			logged := m.want.Disk(1).Generation
			m.want.Disk(1).Accepted = true
			if _, boots := m.tryBoot(1); !boots || m.want.Disk(1).Generation <= logged {
				t.Errorf("that the accepted disk boots is %v, and generation %d became %d", boots, logged, m.want.Disk(1).Generation)
			}
		})
	}
}

func TestAStoreCanBeMovedOnceAnAgentHasSeenItAfterAPowerCut(t *testing.T) {
	m := newMachine(t, "true", 1)
	m.bootsNewest(1)
	m.cutPower("true")
	m.startAgent()
	m.settle()
	m.cutPower("cp -a qemu moved; rm -r qemu; mv moved qemu")
	m.startAgent()
	m.bootsNewest(1)
}

func TestAGenerationThatTheLogNeverHeardOutlastsAnAcceptance(t *testing.T) {
	m := newMachine(t, "true", 1)
	m.shell("cp -a qemu copy")
	heard := m.want.Disks[0]
	m.bootsNewest(1)
	m.stop(1)
	m.settle()
	m.want.Disks[0] = heard
	for _, swap := range []string{"mv qemu first; mkdir qemu", "rm -r qemu; mv copy qemu"} {
		m.cutPower(swap)
		m.startAgent()
		m.acceptStore()
		m.staysOff(1)
	}
}

func TestAnAcceptedStoreGetsAheadOnceItTakesWrites(t *testing.T) {
	m := newMachine(t, "true", 1)
	m.shell("mkdir volume; mount -t tmpfs tmpfs volume; cp -aT qemu volume")
	for range 5 {
		must(t, m.Raise(t.Context()))
	}
	m.cutPower("mount -o remount,ro volume; mount --bind volume qemu")
	m.startAgent()
	m.want.Store.Adopt = vm.AdoptAnything
	found := m.Survey(m.want)
	m.want.Store = vm.StoreSpec{ID: found.ID, Generation: found.Generation}
	if found = m.Survey(m.want); !m.want.Store.Admits(found) {
		t.Fatalf("its VMs cannot leave the store %+v", found)
	}
	m.cutPower("mount -o remount,rw volume")
	m.startAgent()
	m.settle()
	m.cutPower("umount qemu")
	m.startAgent()
	m.staysOff(1)
}

// The operator copies the store at any moment, and after any power cut puts any copy or former store in its place, and accepts that.
func TestNoHistoryOfStoresBootsAnOldDiskUnasked(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			rng, vms, aside := rand.New(rand.NewPCG(seed, 0)), []id.VM{1, 3, 5}, 0
			m := newMachine(t, "true", vms...)
			for range 80 {
				switch v, n := vms[rng.IntN(len(vms))], rng.IntN(10); {
				case n < 1:
					m.shell(fmt.Sprint("cp -a qemu aside", aside))
					aside++
				case n < 2 && aside > 0:
					m.cutPower(fmt.Sprintf("mv qemu swapped; mv aside%d qemu; mv swapped aside%[1]d", rng.IntN(aside)))
					m.startAgent()
					m.acceptStore()
				case n < 3:
					m.cutPower("true")
					m.startAgent()
					m.settle()
				case m.guests[v] != nil && n < 7:
					m.write(v)
				case m.guests[v] != nil:
					m.stop(v)
				default:
					last := m.last[v]
					if found, boots := m.tryBoot(v); boots && found != last {
						t.Fatalf("%s boots on an old copy", v)
					} else if !boots && rng.IntN(2) == 0 {
						m.want.Disk(id.Disk(v)).Accepted = true
						if _, boots := m.tryBoot(v); !boots {
							t.Fatalf("the accepted disk of %s does not boot", v)
						}
					}
				}
			}
		})
	}
}

func TestWhatRelease050LeftOfARunIsJudgedAndReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		pulse, anchor uint64
		script        string
		runs, boots   bool
	}{
		"its guest runs on":           {pulse: 7, anchor: 7, runs: true, boots: true},
		"a power cut ended it":        {pulse: 7, anchor: 7, boots: true},
		"it is behind its anchor":     {pulse: 6, anchor: 7},
		"it has no pulse yet":         {anchor: 7},
		"another file took its place": {pulse: 7, anchor: 7, script: "cp $D/running other; mv other $D/disk.qcow2"},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, "true", 1)
			m.bootsNewest(1)
			d := find(t, m.Store, 1)
			must(t, writeExtension(d.Path(LayerFile), 0, pulseExtension, be.AppendUint64(nil, c.pulse)))
			put(t, be.AppendUint64(be.AppendUint64(nil, uint64(d.Generation)), c.anchor), m.beside(pulsesSuffix), "anchors", d.Disk.String())
			shell(t, m.dir, "D=guests/vm-0000000001; rm $D/run; ln $D/disk.qcow2 $D/running; "+c.script)
			if c.runs {
				m.startAgent()
				m.settle()
			}
			for range 2 {
				m.cutPower("true")
				if m.startAgent(); c.boots {
					m.bootsNewest(1)
				} else {
					m.staysOff(1)
				}
			}
			if !missing(m.beside(pulsesSuffix)) || missing(filepath.Join(m.place, "guests", d.VM.String(), runningFile)) == (c.script != "") {
				t.Error("the anchors are left, or the second name is left or lost")
			}
		})
	}
}

func TestARemountLeavesAnIdleSealedStoreWritable(t *testing.T) {
	m := newMachine(t, "mkdir qemu; mount -t tmpfs tmpfs qemu", 1)
	m.shell("mount -o remount,size=3g qemu || true")
	m.bootsNewest(1)
}
