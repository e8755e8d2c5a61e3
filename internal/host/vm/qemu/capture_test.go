package qemu

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/palisade-cloud/palisade/internal/host/repository"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
)

// bareDisk is a QEMU that has a disk on an image, and runs no guest. The test writes in the guest's place.
type bareDisk struct {
	*guest
	t *testing.T
	// content is what the disk held at first: data, and then as many zeros.
	content []byte
}

// startBareDisk takes a command that QEMU is run under, if any.
func startBareDisk(t *testing.T, sizeMiB int, under ...string) *bareDisk {
	d := &bareDisk{newBareGuest(t), t, make([]byte, sizeMiB<<20)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(d.content[:len(d.content)/2])
	must(t, os.WriteFile(d.path("base"), d.content[:len(d.content)/2], 0o600))
	must(t, createLayer(t.Context(), d.path("layer"), int64(len(d.content))))
	startBareQEMU(t, d.guest, under,
		"-blockdev", "node-name=disk,driver=qcow2,discard=unmap,file.driver=file,file.filename=layer,backing.driver=file,backing.filename=base",
		"-device", "virtio-blk-pci,id=device,drive=disk")
	return d
}

func newBareGuest(t *testing.T) *guest {
	diskfiletest.Needs(t)
	g := (&Driver{cfg: Config{Log: slog.Default()}, run: runFolder(t.TempDir())}).guestIn(t.TempDir(), 1)
	return g
}

func startBareQEMU(t *testing.T, g *guest, under []string, args ...string) (pid int) {
	line := slices.Concat(under, []string{emulator, "-S", "-nodefaults", "-display", "none", "-qmp", "unix:" + monitorFile + ",server=on,wait=off"}, args)
	qemu := exec.Command(line[0], line[1:]...)
	qemu.Dir = g.dir
	output, err := os.Create(g.path(errorsFile))
	must(t, err)
	qemu.Stdout, qemu.Stderr = output, output
	must(t, qemu.Start())
	t.Cleanup(func() { _, _, _ = qemu.Process.Kill(), qemu.Wait(), output.Close() })
	eventually(t, func() (bool, any) {
		_, err := g.monitor(t.Context(), patience, "query-status")
		return err == nil, err
	})
	return qemu.Process.Pid
}

// io runs a command of qemu-io through the guest's device.
func (d *bareDisk) io(format string, args ...any) {
	d.t.Helper()
	line := object{"command-line": fmt.Sprintf(`qemu-io -d device/virtio-backend "`+format+`"`, args...)}
	var said string
	must(d.t, d.execute(d.t.Context(), patience, "human-monitor-command", line, &said))
	if output, _ := os.ReadFile(d.path(errorsFile)); said != "" || strings.Contains(string(output), "failed") {
		d.t.Fatalf("%v: %s%s", line, said, output)
	}
}

func TestAnInstantStandsWhateverTheGuestWritesOrDiscards(t *testing.T) {
	d, random := startBareDisk(t, 160), rand.New(rand.NewPCG(1, 1))
	var held instant
	must(t, d.hold(t.Context(), &held, int64(len(d.content)), 1<<40))
	defer held.close()
	for at := 0; at < len(d.content); at += 1 << 20 {
		anywhere := func(unit int) int { return random.IntN((len(d.content)-4<<20)/unit) * unit }
		d.io("write -q -P 7 %d %d", anywhere(512), 512<<random.IntN(10))
		if at%(8<<20) == 0 {
			d.io("discard -q %d 3M", anywhere(1<<20))
			d.io("discard -q %d 2M", at)
			d.io("write -q -z -u %d 2M", at)
		}
		read := make([]byte, 1<<20)
		filled, err := held.ReadData(read, int64(at))
		if err != nil || !bytes.Equal(read, d.content[at:][:1<<20]) {
			t.Fatalf("MiB %d is not as it was (it was read: %v): %v", at>>20, filled, err)
		}
	}
	must(t, d.converse(t.Context(), patience, (*qmp).releaseInstant))
	d.io("write -q 0 1M")
}

func TestAGuestsTrimTakesNoRoomInTheScratchFile(t *testing.T) {
	d := startBareDisk(t, 16)
	var held instant
	must(t, d.hold(t.Context(), &held, int64(len(d.content)), 1<<40))
	defer held.close()
	d.io("discard -q 8M 8M")
	if room := roomOf(held.scratch.stat()); room > 1<<20 {
		t.Errorf("it takes %d bytes", room)
	}
}

func TestAScratchFileThatCannotBeWrittenCostsTheInstantAndNoWrite(t *testing.T) {
	// QEMU may write only the first 8 MiB of a file. The layer is smaller, and the scratch file is as long as the disk.
	d := startBareDisk(t, 64, "prlimit", fmt.Sprint("--fsize=", 8<<20), "stdbuf", "-o0")
	var held instant
	must(t, d.hold(t.Context(), &held, int64(len(d.content)), 1<<40))
	defer held.close()
	d.io("write -q -P 7 20M 64k")
	d.io("read -q -P 7 20M 64k")
	if _, err := held.ReadData(make([]byte, 1<<20), 0); err == nil {
		t.Error("the instant can still be read")
	}
	must(t, d.converse(t.Context(), patience, (*qmp).releaseInstant))
}

func TestAScratchFileThatHasRoomIsEmptiedOnlyOnceItsAgentHasEnded(t *testing.T) {
	d := startBareDisk(t, 16)
	var held instant
	must(t, d.hold(t.Context(), &held, int64(len(d.content)), 1<<40))
	defer held.close()
	d.io("write -q -P 7 0 4M")
	trimScratch(d.path(scratchFile))
	read := make([]byte, 1<<20)
	if _, err := held.ReadData(read, 0); err != nil || !bytes.Equal(read, d.content[:len(read)]) {
		t.Fatalf("the instant is not as it was: %v", err)
	}

	folder, err := openFolder(d.dir)
	must(t, err)
	defer folder.Close()
	log, err := os.Create(d.path(consoleFile))
	must(t, err)
	defer log.Close()
	watched, living, err := os.Pipe() // Like a pidfd, it becomes readable at the end.
	must(t, err)
	defer watched.Close()
	defer living.Close()
	must(t, startTrimmer(watched, log, log, folder))
	held.close()
	d.io("write -q -P 7 4M 4M")
	eventually(t, func() (bool, any) {
		var st syscall.Stat_t
		must(t, syscall.Stat(d.path(scratchFile), &st))
		return st.Size == 0, st
	})
	d.io("read -q -P 7 0 8M")
	d.mayHoldInstant = true
	eventually(t, func() (bool, any) {
		d.dropInstant(t.Context())
		return missing(d.path(scratchFile)), "the next agent leaves the file"
	})
}

func TestAFrozenAgentsScratchFileIsKeptOutOfPromisedRoom(t *testing.T) {
	d := startBareDisk(t, 32)
	var held instant
	must(t, d.hold(t.Context(), &held, int64(len(d.content)), 1<<40))
	defer held.close()
	must(t, held.scratch.allow(8<<20)) // This is the agent's last look at the store.
	for _, step := range []struct {
		write string
		kept  bool
	}{{"0 2M", true}, {"2M 4M", false}, {"6M 1M", false}} {
		d.io("write -q -P 7 %s", step.write)
		trimScratch(d.path(scratchFile))
		if st := held.scratch.stat(); st.Size > 0 != step.kept {
			t.Fatalf("after the write %q, the file takes %d bytes", step.write, roomOf(st))
		}
	}
	if _, err := held.ReadData(make([]byte, 1<<20), 0); !errors.Is(err, errNoScratch) {
		t.Errorf("the agent goes on, and its read of the emptied instant gives %v", err)
	}
	d.io("read -q -P 7 0 7M")
}

// QEMU closes a descriptor that it has been told to drop only while its guest runs, and the guest runs only once there is room.
func TestAGuestThatAScratchFileHasPausedGoesOnOnceItsSnapshotFails(t *testing.T) {
	image, h := needGuest(t), hostIn(t, smallVolume(t))
	spec := specOf(0x6a, image, `yes | head -c 1048576 >/data
		put() { dd if=/data of=/dev/vda bs=$1 seek=$2 count=1 oflag=direct conv=fsync 2>/dev/null; }
		for n in $(seq 1000); do
			for mib in $(seq 50 65); do put 1M $mib; done
			put 64k $((1600 + n)); echo "round $n is written"
		done`)
	spec.DiskMiB = 200
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "round 1 is written")
	g, rounds := h.find(spec.ID), func() int { return strings.Count(h.awaitConsole(spec.ID, "round"), "is written") }
	awaitRounds := func(more int) { h.awaitConsole(spec.ID, fmt.Sprintf("round %d is written", rounds()+more)) }
	err := g.readInstant(t.Context(), h.disk(spec), func(context.Context, repository.Instant) error {
		awaitRounds(2)
		if os.WriteFile(filepath.Join(h.store.Dir(), "filler"), make([]byte, 128<<20), 0o600) == nil {
			t.Fatal("the store is not full")
		}
		eventually(t, func() (bool, any) { return g.paused.Load(), "a guest that runs" })
		return errNoScratch
	})
	if !errors.Is(err, errNoScratch) {
		t.Errorf("the snapshot gave %v", err)
	}
	awaitRounds(2)
}

// A paused QEMU keeps its descriptor of the file, as the instant does here.
func TestAScratchFileThatIsStillOpenGivesItsRoomBack(t *testing.T) {
	d := startBareDisk(t, 16)
	var held instant
	must(t, d.hold(t.Context(), &held, int64(len(d.content)), 1<<40))
	defer held.close()
	d.io("write -q -P 7 0 4M")
	d.mayHoldInstant = true
	eventually(t, func() (bool, any) {
		d.dropInstant(t.Context())
		return !d.mayHoldInstant, "the instant is still held"
	})
	if room := roomOf(held.scratch.stat()); room != 0 || !missing(d.path(scratchFile)) {
		t.Errorf("the file still takes %d bytes", room)
	}
}
