package store

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/disktest"
)

// running is a store in which a guest runs. The folder "copy" beside it was taken before the guest's last write.
type running struct {
	*Store
	t      *testing.T
	run    *Run
	sentry *Sentry
	// want and logged are what the log has heard of the store and of the disk.
	want   *vm.Assignment
	logged vm.Generation
}

func newRunning(t *testing.T, copyFlags string) *running {
	r := &running{Store: newStore(t), t: t}
	d := attachNew(t, r.Store, vm.DiskSpec{ID: 7, Tenant: 1, VM: 2})
	must(t, d.Advance())
	r.Survey(assigned(r.Store))
	must(t, r.Raise(t.Context()))
	r.want, r.logged = assigned(r.Store), d.Generation
	r.hold(d.Dir)
	r.poll()
	r.shell("cp " + copyFlags + " qemu copy; echo last write >>qemu/$D/disk.qcow2")
	r.poll()
	return r
}

func (r *running) hold(dir string) {
	run, err := r.Hold(2, dir)
	must(r.t, err)
	r.run, r.sentry = run, Open(r.dir).Sentry(run.folder.path())
	r.t.Cleanup(run.Close)
}

// poll gives the sentry a turn, and then the agent.
func (r *running) poll() (intact bool) {
	r.sentry.Pulse()
	return r.run.Pulse()
}

func (r *running) shell(script string) {
	r.t.Helper()
	shell(r.t, filepath.Dir(r.dir), "D=guests/vm-0000000002; "+script)
}

// restartAgent finds the guest's folder by its descriptor, as an agent does. The sentry is a new one too.
func (r *running) restartAgent() {
	r.Store = Open(r.dir)
	r.hold(r.run.folder.path())
}

// boots says what a new agent would boot, with the log none the wiser.
func (r *running) boots() string {
	s := Open(r.dir)
	if !r.want.Store.Admits(s.Survey(r.want)) {
		return "no store"
	}
	d := find(r.t, s, 7)
	content, _ := os.ReadFile(d.Path(LayerFile))
	switch {
	case d.Damage != "" || d.Generation < r.logged:
		return "no disk"
	case strings.Contains(string(content), "last write"):
		return "the newest"
	}
	return "an old copy"
}

func (r *running) expect(when, want string) {
	r.t.Helper()
	if got := r.boots(); got != want {
		r.t.Errorf("%s, %s boots; want %s", when, got, want)
	}
}

func TestACopyInARunningGuestsPlaceNeverBoots(t *testing.T) {
	for _, c := range []struct{ part, want string }{{"", "no store"}, {"/$D", "no disk"}} {
		for name, then := range map[string]func(*running){
			"the guest ends":      func(r *running) { must(r.t, r.run.End()) },
			"the power is cut":    func(r *running) { r.Survey(r.want) },
			"a new agent sees it": func(r *running) { r.restartAgent(); r.Survey(r.want) },
		} {
			for _, flags := range []string{"-a", "-r"} {
				t.Run(name+c.part+flags, func(t *testing.T) {
					t.Parallel()
					r := newRunning(t, flags)
					r.shell("P=" + c.part + "; mv qemu$P real; mv copy$P qemu$P")
					then(r)
					r.expect("with the copy", c.want)
					r.shell("P=" + c.part + "; rm -r qemu$P; mv real qemu$P")
					r.expect("with the real one back", "the newest")
				})
			}
		}
	}
}

func TestARunningGuestsFileOutlastsItsName(t *testing.T) {
	for script, wantKept := range map[string]int{"mv copy/$D/disk.qcow2 qemu/$D": 1, "rm qemu/$D/disk.qcow2": 0} {
		for _, powerCut := range []bool{false, true} {
			r := newRunning(t, "-a")
			r.shell(script)
			if !powerCut {
				must(t, r.run.End())
			}
			r.expect("after "+script, "the newest")
			kept := r.Survey(r.want).Folders[1:]
			if len(kept) != wantKept || wantKept > 0 && (kept[0].Damage != "" || kept[0].Blank || kept[0].Attached) {
				t.Errorf("after %s, the store keeps %+v", script, kept)
			}
		}
	}
}

func TestAStoreThatIsCopiedAgainOnceItsGuestIsOffBoots(t *testing.T) {
	r := newRunning(t, "-r")
	must(t, r.run.End())
	r.shell("cp -rT qemu copy; rm -r qemu; mv copy qemu")
	r.expect("in the copy", "the newest")
}

func TestACopyThatIsWrittenOverARunningGuestsFileNeverBoots(t *testing.T) {
	for _, c := range []struct {
		script    string
		agentAway bool
	}{{"cp copy/$D/disk.qcow2 qemu/$D", false}, {"cp copy/$D/disk.qcow2 qemu/$D", true}, {"cp -rT copy qemu", true}, {"cp -aT copy qemu", true}} {
		r := newRunning(t, "-a")
		r.shell(c.script)
		if c.agentAway {
			r.restartAgent()
		}
		if r.poll() {
			t.Errorf("after %s, the file passes for intact", c.script)
		}
		must(t, r.run.End())
		r.expect("after "+c.script, "no disk")
	}
}

func TestACopyIsOldAfterAGuestsEndThatTheLogMissed(t *testing.T) {
	for script, want := range map[string]string{"rm -r qemu; mv copy qemu": "no store", "cp copy/$D/disk.qcow2 qemu/$D": "no disk"} {
		r := newRunning(t, "-a")
		must(t, r.run.End())
		must(t, r.run.RaiseStore())
		r.shell(script)
		r.expect("after "+script, want)
		r.want.Store.Adopt = vm.AdoptAnything
		r.expect("at the operator's word", "an old copy")
	}
}

func TestAStoreThatAnAcceptedCopyHasReplacedIsOld(t *testing.T) {
	for name, between := range map[string]string{"at once": "", "after a new store": "mv qemu copy; mkdir qemu"} {
		t.Run(name, func(t *testing.T) {
			r := newRunning(t, "-a")
			must(t, r.run.End())
			for range 5 { // The log hears of none.
				must(t, r.run.RaiseStore())
			}
			accept := func() {
				r.want.Store.Adopt = vm.AdoptAnything
				found := r.Survey(r.want)
				if again := r.Survey(r.want); again.Generation != found.Generation {
					t.Errorf("the generation went from %d to %d", found.Generation, again.Generation)
				}
				r.want.Store = vm.StoreSpec{ID: found.ID, Generation: found.Generation}
			}
			swap := func(away, back string, admitted bool) {
				t.Helper()
				r.shell("mv qemu " + away + "; mv " + back + " qemu")
				if got := r.want.Store.Admits(r.Survey(r.want)); got != admitted {
					t.Fatalf("that %s is admitted is %v", back, got)
				}
			}
			swap("first", "copy", false)
			if between != "" {
				r.shell(between)
				_, err := Create(r.dir)
				must(t, err)
				accept()
				swap("new", "copy", false)
			}
			accept()
			swap("accepted", "first", false)
			swap("first", "accepted", true)
			swap("accepted", "first", false)
			accept()
			swap("first", "accepted", false)
		})
	}
}

// acceptCopy has the operator accept the folder "copy", while the store lies aside as "first".
func (r *running) acceptCopy() {
	r.shell("mv qemu first; mv copy qemu")
	r.Survey(r.want)
	r.accept()
}

// accept goes on until the host has nothing left to do.
func (r *running) accept() {
	r.want.Store.Adopt = vm.AdoptAnything
	r.settle()
	r.settle()
}

// settle surveys the store, raises it if that is due, and tells the log.
func (r *running) settle() {
	if r.Survey(r.want).Fresh {
		_ = r.Raise(r.t.Context()) // It may take no writes.
	}
	found := r.Survey(r.want)
	if !r.want.Store.Admits(found) {
		r.t.Fatalf("the store is refused: %+v", found)
	}
	r.want.Store = vm.StoreSpec{ID: found.ID, Generation: found.Generation}
}

func (r *running) expectFirstRefused() {
	r.t.Helper()
	r.shell("mv qemu accepted; mv first qemu")
	r.expect("with the first store back", "no store")
}

func TestAStoreIsReplacedEvenIfAGuestStillRunsInIt(t *testing.T) {
	r := newRunning(t, "-a")
	for range 5 {
		must(t, r.run.RaiseStore())
	}
	r.acceptCopy()
	r.restartAgent()
	r.settle()
	must(t, r.run.End())
	r.settle()
	if !missing(r.replacedPath(7)) {
		t.Error("the guest's next boot would disown no copy")
	}
	r.expectFirstRefused()
}

func TestAnAcceptedStoreTellsOfAGuestThatRunsOutsideIt(t *testing.T) {
	for _, part := range []string{"", "/$D"} {
		r := newRunning(t, "-a")
		expect := func(when string, displaces vm.Generation) {
			t.Helper()
			found := r.Survey(r.want)
			if found.Folders[0].Displaces != displaces || strings.Contains(found.Problem, "vm-0000000002") != (displaces != 0) {
				t.Errorf("%s, with a copy of qemu%s, the survey finds %+v", when, part, found)
			}
		}
		expect("at first", 0)
		r.shell("P=" + part + "; mv qemu$P first; mv copy$P qemu$P")
		r.accept()
		expect("after the acceptance", r.logged)
		r.restartAgent()
		expect("under the next agent", r.logged)
		must(t, r.run.End())
		expect("after the guest's end", 0)
	}
}

func TestAStoreThatIsAcceptedTwiceStaysAheadOfARestoredLog(t *testing.T) {
	r := newRunning(t, "-a")
	must(t, r.run.End())
	must(t, r.run.RaiseStore())
	backup := r.want.Store
	r.acceptCopy()
	r.accept()
	r.want.Store = backup
	r.expectFirstRefused()
}

func TestAnAcceptedStoreGetsAheadOnceItTakesWrites(t *testing.T) {
	disktest.Mount(t, "mount -t tmpfs tmpfs $1") // This gives the test mounts of its own.
	r := newRunning(t, "-a")
	must(t, r.run.End())
	for range 5 {
		must(t, r.run.RaiseStore())
	}
	r.shell("mv qemu first; mv copy qemu; mount --bind -o ro qemu qemu")
	r.accept()
	r.shell("umount -l qemu")
	r.Store = Open(r.dir)
	r.settle()
	r.expectFirstRefused()
}

func TestARunThatOutlastsItsBootCondemnsNoLaterOne(t *testing.T) {
	r := newRunning(t, "-a")
	dir := find(t, r.Store, 7).Dir
	ofShutdown, err := Open(r.dir).Hold(2, dir)
	must(t, err)
	must(t, r.run.End())
	must(t, find(t, r.Store, 7).Advance())
	r.hold(dir)
	r.poll()
	must(t, ofShutdown.End())
	r.expect("after the second boot", "the newest")
}

func TestAHeaderWithNoPulseIsACopyUnlessQEMUMayHaveWrittenIt(t *testing.T) {
	for prepare, intact := range map[string]bool{
		"true":                                   false,
		"qemu-img amend -o lazy_refcounts=on $F": true,
		"qemu-img bitmap --add $F changes":       true,
	} {
		r := &running{Store: newStore(t), t: t}
		d := attachNew(t, r.Store, vm.DiskSpec{ID: 7, Tenant: 1, VM: 2})
		r.shell("F=qemu/$D/disk.qcow2; qemu-img create -q -f qcow2 $F 1M; " + prepare)
		must(t, d.Advance())
		r.shell("cp qemu/$D/disk.qcow2 copy")
		r.hold(d.Dir)
		if !r.poll() {
			t.Errorf("after %s, a file that never had a pulse passes for overwritten", prepare)
		}
		r.shell("cp copy qemu/$D/disk.qcow2")
		if got := r.poll(); got != intact {
			t.Errorf("after %s, the file passes for intact: %v", prepare, got)
		}
	}
}
