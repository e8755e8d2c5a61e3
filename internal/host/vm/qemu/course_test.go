package qemu

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestTheCourseInEveryRunState(t *testing.T) {
	here := map[runState]course{ // QEMU's whole RunState, with room in the store
		"debug": leaveAlone, "inmigrate": leaveAlone, "internal-error": endGuest, "io-error": letGoOn,
		"paused": letGoOn, "postmigrate": letGoOn, "prelaunch": letGoOn, "finish-migrate": leaveAlone,
		"restore-vm": leaveAlone, "running": leaveAlone, "save-vm": leaveAlone, "shutdown": endGuest,
		"suspended": wakeUp, "watchdog": leaveAlone, "guest-panicked": endGuest, "colo": leaveAlone, "": leaveAlone,
	}
	for state, atHome := range here {
		for _, full := range []bool{false, true} {
			want := map[place]course{placeHere: atHome, placeArriving: leaveAlone, placeUndecided: leaveAlone, placeLeft: endGuest}
			if atHome == endGuest {
				want[placeUndecided] = endGuest
			}
			if full && state == "io-error" {
				want[placeHere] = leaveAlone
			}
			for where, course := range want {
				if got := chooseCourse(state, where, full); got != course {
					t.Errorf("%q in place %d, with a full store %v: course %d, want %d", state, where, full, got, course)
				}
			}
		}
	}
}

// awaitState is for a test that has the guest's turn, so that the driver does not look meanwhile.
func (g *guest) awaitState(t *testing.T, want ...runState) {
	t.Helper()
	eventually(t, func() (bool, any) {
		state, _ := g.monitor(t.Context(), patience, "query-status")
		return slices.Contains(want, state), state
	})
}

func TestAGuestThatArrivesPausedForRoomWaitsForItsHandover(t *testing.T) {
	image, dir := needGuest(t), smallVolume(t)
	h, spec := hostIn(t, dir), specOf(0xa1, image, "head -c 3000000 /dev/urandom >/disk/data; sync; echo all is written")
	must(t, h.Start(t.Context(), spec))
	g, filler := h.find(spec.ID), filepath.Join(h.store.Dir(), "filler")
	must(t, g.step(t.Context(), func() error {
		_ = os.WriteFile(filler, make([]byte, 128<<20), 0o600)
		g.awaitState(t, stateIOError)
		must(t, os.Remove(filler))
		g.note(func(r *record) { r.Arriving = true })
		must(t, g.check(t.Context()))
		state, err := g.monitor(t.Context(), patience, "query-status")
		if state != stateIOError {
			t.Errorf("before its handover the guest is %s", state)
		}
		return err
	}))
	must(t, h.Resume(t.Context(), spec.ID))
	if status := g.status(); status.Signs != 0 {
		t.Errorf("its new host has room, and says that %s", status.Signs)
	}
	h.awaitConsole(spec.ID, "all is written")
}

func TestAGuestThatPanicsInAMoveHasCrashed(t *testing.T) {
	panicked := func(t *testing.T, then func(*guest)) *host {
		image, h := needGuest(t), newHost(t)
		must(t, h.Start(t.Context(), specOf(0xa2, image, "echo c >/proc/sysrq-trigger")))
		g := h.find(0xa2)
		must(t, g.step(t.Context(), func() error {
			g.awaitState(t, statePanicked)
			then(g)
			return nil
		}))
		return h
	}
	crashed := vm.Status{ID: 0xa2, Boot: 1, Phase: vm.Crashed, Reason: endings[statePanicked]}
	t.Run("at its target", func(t *testing.T) {
		h := panicked(t, func(g *guest) {
			g.note(func(r *record) { r.Arriving = true })
			must(t, g.check(t.Context()))
			if !g.alive() {
				t.Error("it is ended before its handover, so its source would let it go on")
			}
		})
		must(t, h.Resume(t.Context(), crashed.ID))
		h.awaitStatus(crashed)
	})
	t.Run("at its source", func(t *testing.T) {
		panicked(t, func(g *guest) {
			sink, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
			must(t, err)
			must(t, g.converse(t.Context(), patience, func(q *qmp) error {
				g.readState(q)
				q.give("memory", sink)
				q.do("migrate", object{"uri": "fd:memory"})
				return nil
			}))
			g.awaitState(t, statePostmigrate)
			g.unsettled = true
		}).awaitStatus(crashed)
	})
}
