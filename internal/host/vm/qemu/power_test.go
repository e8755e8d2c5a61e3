package qemu

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/host/vm/serial"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

func TestWhenTheButtonIsPressed(t *testing.T) {
	for name, c := range map[string]struct {
		age, enabledAfter time.Duration
		want              []int
	}{
		"a guest that is up":            {time.Hour, 0, []int{0}},
		"one that may still be booting": {time.Minute, -time.Minute, []int{0, 20}},
		"one that has just enabled it":  {time.Minute, -time.Second, []int{2, 22}},
		"one that has rebooted itself":  {time.Hour, 5 * time.Second, []int{6, 26}},
		"one with no system":            {time.Hour, time.Hour, nil},
	} {
		start := time.Unix(1e9, 0)
		b := newPowerButton(start, start.Add(-c.age), start.Add(c.enabledAfter), shutdownGrace)
		var got []int
		for second := range 600 {
			since := time.Duration(second) * time.Second
			if b.press(start.Add(since), func() bool { return since >= c.enabledAfter }) {
				got = append(got, second)
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s is pressed at %v s, want %v", name, got, c.want)
		}
	}
}

const deaf = "rm /etc/acpi/PWRF/*; echo deaf"

func TestAGuestThatIgnoresTheButtonRunsOnUntilItsPowerIsCut(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x31, image, deaf)
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "deaf")
	h.grace = 2 * time.Second
	for range 2 { // each stop gets the whole grace
		began := time.Now()
		if err := h.Stop(t.Context(), spec.ID); !errors.Is(err, driver.ErrIgnored) || time.Since(began) < h.grace {
			t.Fatalf("after %v the stop gave %v", time.Since(began), err)
		}
	}
	if err := h.SetAside(t.Context(), spec.ID, spec.Disk); !errors.Is(err, driver.ErrIgnored) || !h.find(spec.ID).alive() {
		t.Fatalf("setting it aside gave %v, and left %+v", err, h.List())
	}
	must(t, h.CutPower(t.Context(), spec.ID))
	if h.find(spec.ID).alive() || h.List()[0].Phase != vm.Stopped {
		t.Errorf("the guest is %+v", h.List())
	}
}

func TestAStopThatIsCalledOffLeavesNoTrace(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x32, image, deaf)
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "deaf")
	h.grace = 2 * time.Second
	g := h.find(spec.ID)
	must(t, g.step(t.Context(), func() error { return g.askToStop(t.Context()) }))
	eventually(t, func() (bool, any) { return !g.record.Load().Stopping, g.record.Load() })
	must(t, syscall.Kill(h.pid(spec.ID), syscall.SIGKILL))
	h.awaitStatus(vm.Status{ID: spec.ID, Boot: 1, Phase: vm.Crashed, Reason: reasonDied})
}

func TestAGuestThatObeysLateHasNotCrashed(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x37, image, `printf '#!/bin/sh\nsleep 7; poweroff -f\n' >/etc/acpi/PWRF/00000080; echo slow`)
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "slow")
	h.grace = handlerDelay + 2*time.Second
	if err := h.Stop(t.Context(), spec.ID); !errors.Is(err, driver.ErrIgnored) {
		t.Fatalf("the stop gave %v", err)
	}
	eventually(t, func() (bool, any) { return h.List()[0].Phase != vm.Running, h.List() })
	if got := h.List()[0]; got.Phase != vm.Stopped {
		t.Errorf("it is %+v", got)
	}
}

func TestAGuestThatShutsDownIsLeftInPeace(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x33, image, `killall acpid; presses() { awk '{ print $1 }' /sys/firmware/acpi/interrupts/ff_pwr_btn; }
echo ready; while [ $(presses) = 0 ]; do usleep 20000; done; echo pressed; sleep 4; echo "presses: $(presses) in all"; poweroff -f`)
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "ready")
	g := h.find(spec.ID)
	must(t, g.step(t.Context(), func() error {
		g.note(func(r *record) { r.Started = time.Time{} }) // it has long been up
		return g.askToStop(t.Context())
	}))
	h.awaitConsole(spec.ID, "pressed")
	h.restartAround(nil)
	must(t, h.Stop(t.Context(), spec.ID))
	if text := h.awaitConsole(spec.ID, "in all"); !strings.Contains(text, "presses: 1 in all") {
		t.Error(text)
	}
}

func TestAGuestIsNotOfferedSuspend(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x34, image, `echo "offered: $(cat /sys/power/mem_sleep) only"`)
	must(t, h.Start(t.Context(), spec))
	if text := h.awaitConsole(spec.ID, " only"); !strings.Contains(text, "offered: [s2idle] only") {
		t.Error(text)
	}
}

// An earlier release started QEMU with suspend on, and such a guest outlives the upgrade and its renewal.
func TestAGuestThatSuspendsItselfIsWokenAndKeepsItsPower(t *testing.T) {
	h, spec, _ := startOlderGuest(t, needGuest(t), t.TempDir(), "read -r _ </dev/console; echo mem >/sys/power/state; echo awake")
	h.awaitRenewed(spec)
	g, pid := h.find(spec.ID), h.pid(spec.ID)
	port, err := serial.Open(g.dir, 0)
	must(t, err)
	defer port.Close()
	h.restartAround(func() {
		must(t, port.Type(t.Context(), []byte("\n")))
		eventually(t, func() (bool, any) {
			status, _ := g.monitor(t.Context(), patience, "query-status")
			return status == "suspended", status
		})
	})
	h.awaitConsole(spec.ID, "awake")
	if h.pid(spec.ID) != pid || h.List()[0].Phase != vm.Running {
		t.Errorf("the guest is %+v", h.List())
	}
}

func TestAHostsShutdownStopsItsGuestsFirst(t *testing.T) {
	for name, withAgent := range map[string]bool{"with an agent": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			image, h := needGuest(t), newHost(t)
			spec := specOf(0x35, image, "")
			must(t, h.Start(t.Context(), spec))
			h.awaitConsole(spec.ID, "boot 1 is up")
			shutDown := func() { must(t, ShutDown(t.Context(), h.cfg.Dir, h.cfg.Log)) }
			if withAgent {
				shutDown()
			} else {
				h.restartAround(shutDown)
			}
			if folder := h.Survey(new(vm.Assignment)).Folders[0]; folder.InRun {
				t.Errorf("the very next survey finds %+v", folder)
			}
			h.awaitConsole(spec.ID, "guest: shutting down")
			h.awaitStatus(vm.Status{ID: spec.ID, Boot: 1, Phase: vm.Stopped})
			if err := h.Start(t.Context(), spec); !errors.Is(err, driver.ErrHostShutdown) {
				t.Fatalf("during the shutdown a start gave %v", err)
			}

			must(t, Resume(h.cfg.Dir))
			spec.UserData = "poweroff -f"
			must(t, h.Start(t.Context(), spec))
			h.awaitStatus(vm.Status{ID: spec.ID, Boot: 1, Phase: vm.Crashed, Reason: endings["shutdown"], Signs: vm.PoweredOff})
		})
	}
}

func TestAHostsShutdownNamesAGuestThatIgnoresIt(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x36, image, deaf)
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "deaf")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := ShutDown(ctx, h.cfg.Dir, h.cfg.Log); err == nil || !strings.Contains(err.Error(), spec.ID.String()) || !h.find(spec.ID).alive() {
		t.Errorf("it gave %v, and left %+v", err, h.List())
	}
}

// The mount that hides the store is of a FUSE server that never answers, so whatever touches the store hangs.
func TestAHostsShutdownTouchesNoStore(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	startOlderGuest(t, image, t.TempDir(), "") // It is another host's, on the same machine.
	spec := specOf(0x6f2, image, "")
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "boot 1 is up")
	h.restartAround(func() {
		server, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
		must(t, err)
		must(t, syscall.Mount("silent", h.cfg.Dir, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", server.Fd())))
		giveUp := time.AfterFunc(patience, func() { server.Close() })
		must(t, ShutDown(t.Context(), h.cfg.Dir, h.cfg.Log))
		if !giveUp.Stop() || !HostStops(h.cfg.Dir) {
			t.Error("the shutdown has waited for the store, or has left no mark")
		}
		must(t, errors.Join(server.Close(), syscall.Unmount(h.cfg.Dir, syscall.MNT_DETACH)))
	})
	h.awaitConsole(spec.ID, "guest: shutting down")
	h.awaitStatus(vm.Status{ID: spec.ID, Boot: 1, Phase: vm.Stopped})
}

func TestAHostsShutdownThatIsCalledOffLeavesOnlyAnIgnoredPress(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x39, image, deaf)
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "deaf")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	g := h.find(spec.ID)
	if err := ShutDown(ctx, h.cfg.Dir, h.cfg.Log); err == nil || !g.halted() {
		t.Fatalf("the shutdown gave %v, and left %+v", err, h.List())
	}
	must(t, Resume(h.cfg.Dir))
	must(t, g.step(t.Context(), func() error { return g.check(t.Context()) }))
	if g.halted() || !g.obeyedLate(stateShutdown) {
		t.Errorf("it is marked as halted: %v; its record is %+v", g.halted(), g.record.Load())
	}
}

func TestAHostsShutdownEndsOnceItIsCalledOff(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x6d, image, deaf)
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "deaf")
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	ended := make(chan error, 1)
	go func() { ended <- ShutDown(ctx, h.cfg.Dir, h.cfg.Log) }()
	for !h.find(spec.ID).halted() {
		must(t, pause.For(ctx, 10*time.Millisecond))
	}
	must(t, Resume(h.cfg.Dir))
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "called off") {
		t.Errorf("the shutdown gave %v", err)
	}
}

func TestATargetLearnsOfAPressThatItsGuestMayYetObey(t *testing.T) {
	var atTarget guest
	atTarget.record.Store(&record{IgnoredAt: (&record{Stopping: true, Pressed: true}).outline(time.Now()).IgnoredAt})
	if !atTarget.obeyedLate(stateShutdown) {
		t.Error("the target would take the shutdown for a crash")
	}
	if about := new(record).outline(time.Now()); !about.IgnoredAt.IsZero() {
		t.Errorf("a guest whose button was never pressed is outlined as %+v", about)
	}
}
