package qemu

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// olderRelease stands in for QEMU. While it has the file `older`, it starts that as 0.3.1 did: with no edition, no pause on a failed
// write, the host's cache, and suspend. `plainer` takes a feature from that CPU, and with `broken` it starts none.
// With `direct` it opens every layer with O_DIRECT, as 0.6.0 did, and with `lockless` QEMU takes no locks, as if it could not open /dev/null.
// packaging/test/upgrade.sh renews the real releases' guests.
type olderRelease struct {
	t   *testing.T
	dir string
}

func newOlderRelease(t *testing.T) olderRelease {
	installed, err := exec.LookPath(emulator)
	must(t, err)
	dir, err := os.MkdirTemp("/var/tmp", "older-release") // Guests' own users must be able to run it.
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	wrapper := fmt.Sprintf(`#!/bin/bash
[ ! -e %[1]s/broken ] || { echo broken on purpose >&2; exit 1; }
layers() { /usr/bin/perl -MFcntl -e 'for (@ARGV[1, 2]) { open(F, "+<&", $_) and fcntl(F, F_SETFL, $ARGV[0] + 0) }' "$1" %[3]d %[4]d; }
[ ! -e %[1]s/direct ] || { layers %[5]d; set -- "${@/\"direct\":false/\"direct\":true}"; }
[ ! -e %[1]s/lockless ] || set -- "${@/\"driver\":\"file\"/\"driver\":\"file\",\"locking\":\"off\"}"
if [ -e %[1]s/older ]; then
	layers 0
	unset PALISADE_EDITION
	set -- "${@/werror=stop,/}"; set -- "${@/\"direct\":true/\"direct\":false}"; set -- "${@/disable_s3=1/disable_s3=0}"
	[ ! -e %[1]s/plainer ] || set -- "$@" -cpu max,avx2=off
fi
exec %[2]s "$@"`, dir, installed, diskFD, rescueFD, unix.O_DIRECT)
	must(t, errors.Join(os.Chmod(dir, 0o755), os.WriteFile(filepath.Join(dir, emulator), []byte(wrapper), 0o755)))
	o := olderRelease{t, dir}
	o.set("older", true)
	return o
}

func (o olderRelease) set(file string, on bool) {
	if path := filepath.Join(o.dir, file); on {
		must(o.t, os.WriteFile(path, nil, 0o644))
	} else {
		must(o.t, os.Remove(path))
	}
}

func startOlderGuest(t *testing.T, image vm.Image, dir, script string) (*host, vm.Spec, olderRelease) {
	h, spec, older := hostIn(t, dir), specOf(0x600, image, script), newOlderRelease(t)
	h.restartAround(func() { h.cfg.emulator = filepath.Join(older.dir, emulator) })
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "is up")
	older.set("older", false)
	return h, spec, older
}

// awaitRenewed takes the reconciler's part.
func (h *host) awaitRenewed(spec vm.Spec) {
	h.t.Helper()
	eventually(h.t, func() (bool, any) {
		left := h.followRenewals([]vm.Spec{spec}, true)
		return left == "" && !h.renewing.Load(), left
	})
	if qemus := h.find(spec.ID).awaitOneQEMU(h.t); qemus.edition() != edition {
		h.t.Fatalf("its QEMU is of the edition %q", qemus.edition())
	}
}

func (g *guest) awaitOneQEMU(t *testing.T) *holder {
	t.Helper()
	var pids []int
	eventually(t, func() (bool, any) {
		pids = nil
		findHolder(aliveFD, func(h *holder) bool {
			if g.holdsLock(h) {
				pids = append(pids, h.pid)
			}
			return false
		})
		return len(pids) == 1, pids
	})
	return &holder{pid: pids[0]}
}

// numberer numbers synced writes, checks them against its disk, and asks its host for its address after each.
const numberer = `n=0; while echo $((n += 1)) >>/disk/log; do
	echo 3 >/proc/sys/vm/drop_caches; seq $n | cmp -s - /disk/log || echo damage
	udhcpc -fnq -t 20 -T 1 -s /bin/true >/dev/null 2>&1 && echo "record $n."
done; echo damage`

// countsOn fails if the guest has lost its disk, its network or its memory, or has run twice.
func (h *host) countsOn(spec vm.Spec) {
	h.t.Helper()
	console := h.awaitConsole(spec.ID, "record 1.")
	console = h.awaitConsole(spec.ID, fmt.Sprintf("record %d.", strings.Count(console, "record ")+2))
	for i, after := range strings.Split(console, "record ")[1:] {
		if number, _, whole := strings.Cut(after, "."); whole && number != strconv.Itoa(i+1) {
			h.t.Fatalf("record %d has the number %s", i+1, number)
		}
	}
	if strings.Contains(console, "damage") || strings.Count(console, "is up") != 1 {
		h.t.Fatal(console)
	}
}

// abandonRenewal takes the first steps of a renewal, and then does only what the kernel does for an agent that is killed.
func (h *host) abandonRenewal(spec vm.Spec, steps int, then func(*renewal)) (more bool) {
	r := &renewal{guest: h.find(spec.ID), spec: spec}
	must(h.t, r.turn.Acquire(h.t.Context(), 1))
	defer r.turn.Release(1)
	defer h.Close() // so that none of its checks settles the renewal
	for _, step := range r.steps()[:steps] {
		must(h.t, step(h.t.Context()))
	}
	then(r)
	r.letGo()
	return steps < len(r.steps())
}

func TestARenewalLosesNothingWhoeverEndsAtAnyStep(t *testing.T) {
	h, spec, older := startOlderGuest(t, needGuest(t), t.TempDir(), numberer)
	for _, successorEnds := range []bool{true, false} {
		for steps, more := 1, true; more; steps++ {
			old := h.find(spec.ID).awaitOneQEMU(t).pid
			more = h.abandonRenewal(spec, steps, func(r *renewal) {
				if successorEnds && r.successor != nil && steps < len(r.steps()) {
					r.successor.signal(unix.SIGKILL)
				}
			})
			h.open(h.cfg)
			h.countsOn(spec)
			if now := h.find(spec.ID).awaitOneQEMU(t).pid; (now == old) != more || h.pid(spec.ID) != now {
				t.Fatalf("after %d steps the guest has gone from process %d to %d, and its record names %d", steps, old, now, h.pid(spec.ID))
			}
		}
	}

	t.Log("a page that QEMU has not sent is mended")
	r := &renewal{guest: h.find(spec.ID), spec: spec}
	must(t, r.step(t.Context(), func() error {
		defer r.letGo()
		steps := r.steps()
		for _, step := range steps[:len(steps)-2] {
			must(t, step(t.Context()))
		}
		var memory guestMemory
		must(t, r.askSuccessor(t.Context(), func(q *qmp) (err error) { memory, err = memoryOf(q, r.successor.pid); return err }))
		for chunk := range memory.chunks() {
			must(t, memory.access(unix.ProcessVMWritev, chunk, new([chunkBytes]byte)))
		}
		return errors.Join(r.mendMemory(t.Context()), r.commit(t.Context()))
	}))
	h.countsOn(spec)

	t.Log("a successor that does not start costs nothing, and is named")
	older.set("broken", true)
	h.find(spec.ID).outdated.Store(true)
	eventually(t, func() (bool, any) {
		left := h.followRenewals([]vm.Spec{spec}, true)
		return strings.Contains(left, spec.ID.String()+" could not be renewed") && strings.Contains(left, "broken on purpose"), left
	})
	h.countsOn(spec)
}

func TestAHostsShutdownEndsAGuestThatARenewalHasLeftStandingStill(t *testing.T) {
	for _, steps := range []int{4, 9, 11} {
		t.Run(fmt.Sprint(steps, " steps"), func(t *testing.T) {
			h, spec, _ := startOlderGuest(t, needGuest(t), t.TempDir(), "")
			h.abandonRenewal(spec, steps, func(*renewal) {})
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			err := ShutDown(ctx, h.cfg.Dir, h.cfg.Log)
			h.open(h.cfg)
			must(t, err)
			h.awaitConsole(spec.ID, "guest: shutting down")
			h.awaitStatus(vm.Status{ID: spec.ID, Boot: 1, Phase: vm.Stopped})
		})
	}
}

func TestAHostThatLacksTheMemoryRenewsByWayOfItsStore(t *testing.T) {
	h, spec, _ := startOlderGuest(t, needGuest(t), t.TempDir(), numberer)
	var seen []string
	h.availableMemory = func() (uint64, error) { return 0, nil }
	g := h.find(spec.ID)
	if err := g.step(t.Context(), func() error { return g.renew(t.Context(), spec) }); err == nil || !strings.Contains(err.Error(), "MiB of free memory") {
		t.Fatalf("with no memory at all, the renewal gave %v", err)
	}
	h.availableMemory = func() (uint64, error) { return uint64(vm.OverheadMiB(1, int(spec.MemoryMB))) << 20, nil }
	for range 2 {
		g.tryRenewal(spec)
		seen = append(seen, g.awaitOneQEMU(t).edition())
		h.countsOn(spec)
	}
	if !slices.Equal(seen, []string{interimEdition, edition}) {
		t.Errorf("it went through the editions %q", seen)
	}
}

func TestARescueSystemIsRenewedWithBothItsDisks(t *testing.T) {
	h, spec, older := startOlderGuest(t, needGuest(t), t.TempDir(), "")
	must(t, h.CutPower(t.Context(), spec.ID))
	spec.Boot, spec.Rescue = 2, &vm.Rescue{ID: 1, Image: *spec.Image, UserData: "until [ -e /dev/vdc ]; do sleep 0.1; done\n" +
		`n=0; while dd if=/dev/vdc of=/disk/copy count=1 iflag=direct 2>/dev/null; do echo "read $((n += 1))."; sleep 0.1; done`}
	must(t, h.MakeRescue(t.Context(), spec))
	older.set("older", true)
	older.set("plainer", true) // so that the first successor offers too much
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "read 1.")
	older.set("older", false)
	h.awaitRenewed(spec)
	h.awaitConsole(spec.ID, fmt.Sprintf("read %d.", strings.Count(h.awaitConsole(spec.ID, ""), "read ")+3))
}

func TestFailedRenewalsRestLongerAndBusyGuestsDoNot(t *testing.T) {
	now, failure := time.Unix(1e9, 0), errors.New("no room")
	var tries renewalTries
	for range 20 {
		tries = tries.after(failure, now)
	}
	if busy := tries.after(errGuestBusy, now); tries.next.Sub(now) != longestRenewalRest || busy.next.Sub(now) != renewalRest || !errors.Is(busy.failure, failure) {
		t.Errorf("after many failures it is %+v, and once the guest has been busy %+v", tries, busy)
	}
}
