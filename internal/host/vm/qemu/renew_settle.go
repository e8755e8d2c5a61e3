package qemu

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// A guest is the QEMU that answers at its monitorFile, and no other is ever told to run. One rename gives that name to the successor.
// Nothing of a renewal is in the store or is synced, since the host's power takes both QEMUs along.
const (
	// renewalFile holds the renewalIntent, from before the guest is first stopped until it goes on in one QEMU alone.
	renewalFile = "renewal.json"
	// successorFile is the successor's monitor. It is there before the renewalFile, and only the rename takes it away sooner.
	successorFile = "successor.sock"
)

// renewalIntent is all that it takes to settle a renewal.
type renewalIntent struct {
	// Old and Successor name the two QEMUs by their monitors' sockets, which is possible before a process exists.
	Old       string `json:"old"`
	Successor string `json:"successor,omitempty"`
	// TapHeader is the length that the old QEMU expects, for as long as a successor that starts may change that.
	TapHeader int `json:"tap_header,omitempty"`
}

func (g *guest) isRenewing() bool { return !missing(g.runPath(renewalFile)) }

func (g *guest) noteRenewal(intent renewalIntent) error {
	data, err := json.Marshal(intent)
	if err != nil {
		return err
	}
	return renameio.WriteFile(g.runPath(renewalFile), data, 0o600, renameio.WithTempDir(g.runDir))
}

// lockRenewals keeps the agent and a host's shutdown from settling each other's work. It fails with errGuestBusy if the other has the lock.
func (g *guest) lockRenewals() (*os.File, error) {
	if err := os.MkdirAll(g.runDir, 0o700); err != nil {
		return nil, err
	}
	return lockFile(g.runDir, 0, errGuestBusy)
}

// awaitNoRenewal is for a host's shutdown, to which a living agent's renewal yields. No other begins after it.
func (g *guest) awaitNoRenewal(ctx context.Context) error {
	for {
		lock, err := g.lockRenewals()
		if err == nil {
			unlock(lock)
			err = g.settleRenewal(ctx)
		}
		if !errors.Is(err, errGuestBusy) {
			return err
		}
		if err := pause.For(ctx, lookEvery); err != nil {
			return err
		}
	}
}

// settleRenewal follows a renewal that has ended at any step, in this program or another. It ends the QEMU that is not the guest's,
// and lets the guest go on. It touches no store, and may be cut short and repeated.
func (g *guest) settleRenewal(ctx context.Context) error {
	if !g.isRenewing() {
		return nil
	}
	lock, err := g.lockRenewals()
	if err != nil {
		return err
	}
	defer unlock(lock)
	var intent renewalIntent
	data, err := os.ReadFile(g.runPath(renewalFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := errors.Join(err, json.Unmarshal(data, &intent)); err != nil {
		return err
	}
	if missing(g.runPath(successorFile)) {
		g.endOld(intent)
	} else if err := g.takeBack(ctx, intent); err != nil {
		return err
	}
	// A QEMU that does not answer now is left to the agent's checks.
	g.unsettled = g.converse(ctx, monitorTimeout, func(q *qmp) error {
		q.callOffMigration(ctx)
		q.follow(chooseCourse(g.readState(q), placeHere, true))
		return nil
	}) != nil
	if err := os.Remove(g.runPath(renewalFile)); err != nil {
		return err
	}
	return os.RemoveAll(g.runPath(successorFile))
}

// endOld need not wait for the process, which has written out and unlocked its disks, and may take seconds to give its memory back.
func (g *guest) endOld(intent renewalIntent) {
	if old := findMonitor(intent.Old); old != nil {
		old.signal(unix.SIGKILL)
		old.close()
	}
	if successor := findMonitor(intent.Successor); successor != nil {
		driver.Unshield(successor.pid)
		g.note(func(r *record) { r.PID = successor.pid })
		successor.close()
	}
}

// takeBack leaves the old QEMU as the only one, with its tap as it expects that.
func (g *guest) takeBack(ctx context.Context, intent renewalIntent) error {
	if err := g.endSuccessor(ctx, intent); err != nil || intent.TapHeader == 0 {
		return err
	}
	if old := findMonitor(intent.Old); old != nil {
		_ = old.setTapHeader(intent.TapHeader) // It fails only if the process or its tap is gone, which the next check finds.
		old.close()
	}
	intent.TapHeader = 0 // Once the guest runs, it may choose another.
	return g.noteRenewal(intent)
}

// endSuccessor returns once nothing has the successor's socket, not even a child that has yet to become a QEMU.
func (g *guest) endSuccessor(ctx context.Context, intent renewalIntent) error {
	for start := time.Now(); time.Since(start) < killTimeout; {
		conn, err := dial(g.runPath(successorFile))
		if errors.Is(err, syscall.ECONNREFUSED) {
			return nil
		} else if err == nil {
			conn.Close()
		}
		if successor := findMonitor(intent.Successor); successor != nil {
			successor.signal(unix.SIGKILL)
			successor.close()
		}
		if err := pause.For(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	return errors.New("the new QEMU does not end")
}
