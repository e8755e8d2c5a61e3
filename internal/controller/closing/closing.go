// Package closing ends this release's log together with the other voters, and hands its last state to the next release.
//
// The bridge of release 0.6 is built with a copy of this package, so it uses only what that release had: see bridge/README.md.
package closing

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/replay"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// A replica goes through three steps.
//
//  1. It runs with a machine that applies nothing, until replay.End is committed. So no command can stop it, and all logs end alike.
//  2. It stops, replays its log, and writes the last state to the handover. If that fails the log's checks, it abstains.
//  3. It runs again, and tells the others the handover's digest. It is done when every voter that does not abstain has told it the same.
//
// It then leaves for the next release, so one that is slower may never hear enough, or reach the log's end. That one is done when it
// meets a controller which has imported. It keeps its handover only if that has the imported digest.

// Close returns once the controller may import the handover in its data folder or, if it leaves none, may start with an empty log.
// It may be killed at any point, and run again.
func Close(ctx context.Context, c *home.Controller, log *slog.Logger) error {
	if err := c.Upgrade(ctx, log); err != nil { // The upgrade to this release may have been cut short.
		return err
	}
	cl := &closer{folder: c, log: log, path: filepath.Join(c.DataDir(), handover.SnapshotName(c.LogFormat)), poll: newPoll(c.ID)}
	for cl.poll.own() == "" {
		if err := cl.runUntil(ctx, cl.hasEnded); err != nil {
			return err
		}
		if imported, met := cl.poll.successor(); met {
			return cl.keepOnly(imported)
		}
		if err := cl.handOver(); err != nil {
			return err
		}
	}
	if err := cl.runUntil(ctx, cl.poll.announce); err != nil {
		return err
	}
	agreed, met := cl.poll.successor()
	if !met {
		if cl.abstention != nil {
			return fmt.Errorf(`no voter can replay its log: %w; follow "No voter can replay its log" in upgrade.md`, cl.abstention)
		}
		agreed = cl.poll.own()
	}
	return cl.keepOnly(agreed)
}

type closer struct {
	folder *home.Controller
	log    *slog.Logger
	path   string // of the handover
	poll   *poll
	// abstention, unless nil, is why this replica has no state to hand over.
	abstention error
}

// handOver does nothing if the log's end was committed by the others, and had yet to reach this disk.
func (cl *closer) handOver() error {
	r, refused, err := cl.folder.StoredLog().Whole()
	if err != nil {
		return err
	}
	for _, fault := range refused {
		cl.log.Warn("a command that stopped the earlier release counts as refused", "why", fault.Why)
	}
	if cl.abstention = r.Altered; r.Fault != nil {
		cl.abstention = cmp.Or(r.Altered, r.Fault.Why)
	}
	switch {
	case cl.abstention != nil:
		cl.log.Warn("this controller cannot replay its log, and leaves it to the other voters", "why", cl.abstention)
		cl.poll.say(abstains)
		return nil //nolint:nilerr // Close reports it, unless another voter makes up for it.
	case !r.Ended:
		return nil
	}
	var file bytes.Buffer
	if err := errors.Join(cl.keepHistory(r), r.State.Snapshot()(&file)); err != nil {
		return err
	}
	if err := settings.WriteFile(cl.path, file.Bytes()); err != nil {
		return err
	}
	cl.poll.say(digestOf(file.Bytes()))
	return nil
}

func (cl *closer) keepHistory(r *replay.Result) error {
	h, err := cl.folder.OpenHistory(history.Retention{}, cl.log) // Nothing prunes it here.
	if err != nil {
		return err
	}
	h.Loaded(r.Loaded)
	for _, step := range r.Steps {
		h.Add(step.Version, step.Records)
	}
	return h.Close()
}

// keepOnly deletes a handover, be it of an earlier run, unless it has a digest.
func (cl *closer) keepOnly(digest word) error {
	file, err := os.ReadFile(cl.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || digestOf(file) == digest {
		return err
	}
	return errors.Join(os.Remove(cl.path), fsync.Dir(cl.folder.DataDir()))
}

func digestOf(file []byte) word { return word(handover.DigestOfSnapshot(file).String()) }
