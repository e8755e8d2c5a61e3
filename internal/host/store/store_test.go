package store

import (
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func put(t *testing.T, content []byte, path ...string) {
	t.Helper()
	must(t, os.MkdirAll(filepath.Dir(filepath.Join(path...)), 0o700))
	must(t, os.WriteFile(filepath.Join(path...), content, 0o600))
}

func shell(t *testing.T, dir, script string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "sh", "-ec", script)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, out)
	}
}

var imageSum = strings.Repeat("ab", 32)

// layerOf is the header of a disk of 40 MiB, with an extension that holds imageSum unless its type is zero.
func layerOf(extension uint32) []byte {
	const headerLength = 112
	b := make([]byte, headerLength, headerScanned)
	copy(b, qcow2Magic)
	const versionAt, headerLengthAt = 4, 100
	be.PutUint32(b[versionAt:], 3)
	be.PutUint64(b[sizeAt:], 40<<20)
	be.PutUint32(b[headerLengthAt:], headerLength)
	if extension != 0 {
		b, _ = hex.AppendDecode(be.AppendUint32(be.AppendUint32(b, extension), 32), []byte(imageSum))
	}
	return b[:headerScanned]
}

func newStore(t *testing.T) *Store {
	dir := filepath.Join(t.TempDir(), "qemu")
	_, err := Create(dir)
	must(t, err)
	return Open(dir)
}

// attachNew gives a VM a disk that stands alone.
func attachNew(t *testing.T, s *Store, spec vm.DiskSpec) *Disk {
	d, err := s.Stage(spec)
	must(t, err)
	put(t, layerOf(0), d.Path(IncomingFile))
	must(t, s.Commit(spec.ID, ""))
	must(t, s.Attach(spec))
	return find(t, s, spec.ID)
}

func find(t *testing.T, s *Store, disk id.Disk) *Disk {
	t.Helper()
	d, err := s.Find(disk)
	must(t, err)
	return d
}

func TestADisksLife(t *testing.T) {
	s, spec := newStore(t), vm.DiskSpec{ID: 7, Tenant: 1, VM: 2}
	expect := func(want ...vm.Folder) {
		t.Helper()
		if got := Open(s.dir).Survey(&vm.Assignment{}).Folders; !slices.Equal(got, want) {
			t.Fatalf("the store has %+v, want %+v", got, want)
		}
	}
	_, err := s.Stage(spec)
	must(t, err)
	expect(vm.Folder{Disk: 7, Tenant: 1, VM: 2, Blank: true})

	d := attachNew(t, s, spec)
	must(t, d.Advance())
	expect(vm.Folder{Disk: 7, Tenant: 1, VM: 2, Attached: true, Generation: 2, SizeMiB: 40})
	put(t, layerOf(0), d.Path(IncomingFile))
	if s.Commit(7, "") == nil {
		t.Error("a disk with data was given other content")
	}

	put(t, []byte("a secret"), d.Path(consoleFile))
	must(t, s.Detach(7))
	must(t, s.Attach(vm.DiskSpec{ID: 7, Tenant: 3, VM: 4}))
	expect(vm.Folder{Disk: 7, Tenant: 3, VM: 4, Attached: true, Generation: 2, SizeMiB: 40})
	if !missing(find(t, s, 7).Path(consoleFile)) {
		t.Error("another VM's console came along")
	}

	must(t, s.Delete(7))
	must(t, s.Delete(7))
	expect()
}

func TestWhatIsPutInADisksPlaceShows(t *testing.T) {
	for script, want := range map[string]string{
		"cp old.qcow2 $D/disk.qcow2":                  "generation 1",
		"rm -r $D; cp -a old $D":                      "generation 1",
		"cp foreign.qcow2 $D/disk.qcow2":              "did not make",
		"cp guests/vm-0000000003/disk.qcow2 $D":       "did not make",
		"rm $D/disk.qcow2":                            "is gone",
		"echo text >$D/disk.qcow2":                    "no qcow2 header",
		"echo { >$D/disk.json; cp old.qcow2 $D/base":  "generation 2",
		"cp -a $D detached/vm-0000000002-by-the-root": "generation 2",
	} {
		s := newStore(t)
		d := attachNew(t, s, vm.DiskSpec{ID: 7, Tenant: 1, VM: 2})
		attachNew(t, s, vm.DiskSpec{ID: 8, Tenant: 5, VM: 3})
		put(t, layerOf(0), s.dir, "foreign.qcow2")
		shell(t, s.dir, "cp -a guests/vm-0000000002 old; cp old/disk.qcow2 old.qcow2")
		must(t, d.Advance())
		shell(t, s.dir, "D=guests/vm-0000000002; "+script)
		d = find(t, s, 7)
		got := d.Damage
		if got == "" {
			got = fmt.Sprint("generation ", d.Generation)
		}
		if !strings.Contains(got, want) || d.Blank || !d.Attached {
			t.Errorf("after %q the disk is %+v, want %q", script, d.Folder, want)
		}
	}
}

func TestOnlyACommandMakesAStore(t *testing.T) {
	s := Open(filepath.Join(t.TempDir(), "qemu"))
	_, stageErr := s.Stage(vm.DiskSpec{ID: 7, VM: 2})
	if found := s.Survey(&vm.Assignment{}); found.ID != 0 || stageErr == nil || s.Raise(t.Context()) == nil || !missing(s.dir) {
		t.Fatalf("with no store, a survey found %+v and a new disk gave %v", found, stageErr)
	}
	first, err := Create(s.dir)
	must(t, err)
	if again, err := Create(s.dir); first == 0 || again != first || err != nil {
		t.Errorf("the store was %v, and is %v after a second enrolment (%v)", first, again, err)
	}
}

// assigned is the log's word that the store, as it is now, is the host's.
func assigned(s *Store) *vm.Assignment {
	found := s.Survey(&vm.Assignment{})
	return &vm.Assignment{Store: vm.StoreSpec{ID: found.ID, Generation: found.Generation}}
}

func TestAnOldCopyThatTakesTheStoresPlaceIsNotRaised(t *testing.T) {
	m := newMachine(t, "true")
	m.shell("cp -a qemu beneath")
	must(t, m.Raise(t.Context()))
	m.cutPower("mv qemu volume; mv beneath qemu")
	m.startAgent()
	for range 2 {
		if err, found := m.Raise(t.Context()), m.Survey(m.want); err == nil || m.want.Store.Admits(found) {
			t.Fatalf("the raise gave %v, and left the old copy as %+v", err, found)
		}
	}
}

func TestASurveyMixesNoTwoFolders(t *testing.T) {
	m := newMachine(t, "true", 1)
	// The pipe holds the survey between the store's id and its disks.
	shell(t, m.dir, "mv store.json id; mkfifo store.json")
	swap := exec.CommandContext(t.Context(), "sh", "-ec", "exec >qemu/store.json 3<qemu/id; mount -t tmpfs tmpfs qemu; cat <&3")
	swap.Dir = m.home
	must(t, swap.Start())
	if got := m.Survey(m.want); len(got.Folders) != 1 {
		t.Errorf("an empty folder passes for the store: %+v", got)
	}
	must(t, swap.Wait())
}

func TestAStoreIsFreshInEachNewPlaceAndAfterEachBoot(t *testing.T) {
	s := newStore(t)
	want := assigned(s)
	expect := func(fresh bool, generation vm.Generation) {
		t.Helper()
		if found := s.Survey(want); found.Fresh != fresh || found.Generation != generation {
			t.Fatalf("the store is %+v", found)
		}
	}
	expect(true, 1)
	must(t, s.Raise(t.Context()))
	expect(false, 2)
	shell(t, filepath.Dir(s.dir), "mv qemu beneath; cp -a beneath qemu")
	expect(true, 2)
	d := attachNew(t, s, vm.DiskSpec{ID: 7, Tenant: 1, VM: 2})
	must(t, s.Raise(t.Context()))
	expect(false, 3)
	must(t, d.Advance())
	expect(true, 3)
}

func TestWhatAStoreHoldsFollowsOnlyOtherProgramsFiles(t *testing.T) {
	var r room
	start := time.Now()
	for _, step := range []struct {
		what                     string
		after                    time.Duration
		freeMiB, storedMiB, want int64
	}{
		{"at first", 0, 1000, 0, 1000},
		{"an upload", time.Second, 400, 600, 1000},
		{"its blocks are being freed", 2 * time.Second, 400, 0, 1000},
		{"they are free", 3 * time.Second, 1000, 0, 1000},
		{"a small file of another's", time.Minute, 990, 0, 1000},
		{"a large one", time.Minute + time.Second, 400, 0, 400},
		{"that is gone", time.Minute + 2*time.Second, 1000, 0, 1000},
	} {
		r.follow(step.freeMiB<<20, step.storedMiB<<20, start.Add(step.after))
		if int64(r.holdsMiB) != step.want {
			t.Errorf("%s: it holds %d MiB, want %d", step.what, r.holdsMiB, step.want)
		}
	}
}

func TestPromisedRoomIsNotSpare(t *testing.T) {
	s := newStore(t)
	const vast = 1 << 30
	want := &vm.Assignment{Disks: []vm.DiskSpec{{ID: 7, State: vm.DiskReady, SizeMiB: vast}}}
	s.Survey(want)
	if s.Spare() >= 0 {
		t.Errorf("%d bytes are spare beside a disk that cannot fit", s.Spare())
	}
	want.Store.Overcommit = true
	s.Survey(want)
	if s.Spare() <= 0 {
		t.Error("nothing is spare in a store that may be overcommitted")
	}
}

func TestTheFoldersOfEarlierReleasesAreAdopted(t *testing.T) {
	s := Open(filepath.Join(t.TempDir(), "qemu"))
	put(t, []byte("image"), s.dir, imagesDir, imageSum)
	put(t, []byte("a spare that was written over"), s.dir, imagesDir, sparesDir, imageSum)
	for folder, extension := range map[string]uint32{
		"guests/vm-0000000001": 0, "guests/vm-0000000002": stampExtension, "guests/vm-0000000003": 0, "guests/vm-0000000004": 0,
		"kept/vm-0000000001-20260101T000000Z": 0, "kept/vm-0000000002-20260101T000000.000Z": stampExtension,
	} {
		put(t, layerOf(extension), s.dir, folder, LayerFile)
	}
	shell(t, s.dir, `I=`+imageSum+`; cd guests; mkdir vm-0000000005 vm-0000000006
		ln ../images/$I vm-0000000001/base; ln ../images/$I vm-0000000004/base; cp ../images/$I ../kept/vm-0000000001*/; mv ../kept/vm-0000000001*/$I $(echo ../kept/vm-0000000001*)/base
		ln ../images/spares/$I vm-0000000002/base
		for d in vm-0000000002 ../kept/vm-0000000002*; do touch $d/owner-t-000009-00000000000000b2; done
		touch vm-0000000005/owner-t-000009-00000000000000b5 vm-0000000005/unused vm-0000000006/owner-t-000009-00000000000000b6 vm-0000000006/console.log`)
	if made, err := Create(s.dir); made != 0 || err != nil {
		t.Fatalf("an enrolment made the store %v (%v) before its disks were named", made, err)
	}
	named := func(n uint64) id.Disk { return vm.InheritedDisk(id.VM(n), 0xb0+n) }
	want := &vm.Assignment{Store: vm.StoreSpec{Adopt: vm.AdoptEarlier}}
	for _, n := range []uint64{1, 2, 3, 5, 6} {
		want.Disks = append(want.Disks, vm.DiskSpec{ID: named(n), Tenant: 9, VM: id.VM(n), State: vm.DiskClaimed, Inherited: true})
	}
	must(t, s.Adopt(want))

	var got []string
	found := Open(s.dir).Survey(want)
	for _, f := range found.Folders {
		name := "stray"
		if f.Disk == named(uint64(f.VM)) {
			name = fmt.Sprintf("b%d", f.VM)
		}
		got = append(got, fmt.Sprintf("%d %s attached=%v blank=%v damaged=%v", f.VM, name, f.Attached, f.Blank, f.Damage != ""))
	}
	slices.Sort(got)
	if expected := []string{
		"1 b1 attached=true blank=false damaged=false",
		"1 stray attached=false blank=false damaged=false",
		"2 b2 attached=true blank=false damaged=false",
		"2 stray attached=false blank=false damaged=false",
		"3 b3 attached=true blank=false damaged=true", // no image is guessed for it
		"4 stray attached=true blank=false damaged=false",
		"5 b5 attached=true blank=true damaged=false",
		"6 b6 attached=true blank=false damaged=true",
	}; found.ID == 0 || !slices.Equal(got, expected) {
		t.Fatalf("the store %v has:\n%s", found.ID, strings.Join(got, "\n"))
	}
	for _, disk := range []id.Disk{named(1), named(2)} {
		d := find(t, s, disk)
		must(t, d.Advance())
		d = find(t, s, disk)
		if d.Generation != 1 || d.Image() != imageSum || !sameFile(d.Path(BaseFile), filepath.Join(s.dir, imagesDir, imageSum)) {
			t.Errorf("after its next boot, a disk is %+v", d)
		}
		put(t, layerOf(0), d.Path(LayerFile))
		if find(t, s, disk).Damage == "" {
			t.Error("a copy from before the upgrade passes for the disk")
		}
	}
}

func TestABareMountPointIsAdoptedOnlyAtTheOperatorsWord(t *testing.T) {
	for name, c := range map[string]struct {
		script string
		disks  []vm.DiskSpec
	}{
		"noted by 0.3.1": {script: "mkdir -p qemu/guests/vm-0000000001; touch qemu.mounted qemu/guests/vm-0000000001/disk.qcow2"},
		"never seen":     {script: "mkdir qemu", disks: []vm.DiskSpec{{ID: 7, VM: 1, State: vm.DiskClaimed}}},
	} {
		dir := t.TempDir()
		shell(t, dir, c.script)
		s, want := Open(filepath.Join(dir, "qemu")), &vm.Assignment{Disks: c.disks, Store: vm.StoreSpec{Adopt: vm.AdoptEarlier}}
		if err := s.Adopt(want); err == nil || s.Survey(want).ID != 0 {
			t.Errorf("%s: it was adopted", name)
		}
		want.Store.Adopt = vm.AdoptAnything
		if err := s.Adopt(want); err != nil || s.Survey(want).ID == 0 {
			t.Errorf("%s: the operator's word gave %v", name, err)
		}
	}
}

func TestASurveyNeverSeesALayerWithItsBlankFoldersManifest(t *testing.T) {
	s := newStore(t)
	d, err := s.Stage(vm.DiskSpec{ID: 7, Tenant: 1, VM: 2})
	must(t, err)
	put(t, layerOf(0), d.Path(IncomingFile))
	d, err = s.Label(7, "")
	must(t, err)
	s.syncDir = func(string) error {
		if s.mu.TryLock() {
			defer s.mu.Unlock()
			t.Error("the layer has appeared while a survey could be under way")
		}
		return nil
	}
	must(t, s.Complete(d))
}
