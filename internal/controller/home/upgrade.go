package home

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// A folder of an earlier release is upgraded in these steps. Each can be repeated, so a crash costs only time.
//
//  1. That release's bridge ends the old log together with the other voters. It leaves a handover in the data folder, unless
//     the others have gone on without this controller. That one starts with no log, as if it had lost its disk.
//  2. The handover is imported in memory, and then the settings say that the folder has crossed. Only they can tell,
//     since the data folder may be lost or rolled back.
//  3. The old log is set aside, and the new one is seeded with the imported state. The handover is deleted last.
//  4. The old log is deleted once every voter has the new one.

const (
	// logFormat is in the settings of each folder that this release has made or upgraded.
	logFormat = 3
	// olderData is within the data folder, which may be a disk of its own. An earlier upgrade may have left evenOlderData beside it.
	olderData, evenOlderData = "before-0.7", "before-0.6"
)

func (c *Controller) olderDir() string { return filepath.Join(c.DataDir(), olderData) }

// Upgrade makes the folder one of this release, unless it is. It waits for every other voter, and comes before the log or the history is opened.
func (c *Controller) Upgrade(ctx context.Context, log *slog.Logger) error {
	if c.LogFormat == logFormat {
		return c.finishUpgrade(nil)
	}
	log.Info("the folder is of an earlier release, so the bridge hands it over; every voter must be restarted for that")
	if err := c.checkCleared(ctx); err != nil {
		return err
	}
	b := bridgeFor(c.LogFormat)
	if _, err := askBridge[any](ctx, b, nil, "close", c.Path(""), c.DataDir()); err != nil {
		return err
	}
	imported, err := b.importFrom(c.DataDir())
	if err != nil {
		return errors.Join(err, os.Remove(b.handoverIn(c.DataDir()))) // The bridge makes another from the old log.
	}
	if err := os.Remove(c.Path(appliedFile)); err != nil && !errors.Is(err, fs.ErrNotExist) { // It names an entry of the old log.
		return err
	}
	c.LogFormat, c.Imported = logFormat, ""
	if imported != nil {
		c.Imported = imported.digest
	}
	if err := settings.Write(c.Path(controllerFile), c.controllerSettings); err != nil {
		return err
	}
	if imported == nil {
		log.Info("the other controllers have finished the upgrade, so this one fetches the state from them")
	} else {
		log.Info("imported the state of the earlier release", "version", imported.state.Ledger().Version(), "digest", imported.digest)
	}
	return c.finishUpgrade(imported)
}

// importedState is what a handover's file holds.
type importedState struct {
	state        *state.Live
	digest, file string
}

// bridgeWithHandover returns the one whose handover is in the data folder, if any is.
func (c *Controller) bridgeWithHandover() (bridge, bool) {
	for _, b := range []bridge{bridgeOf06, bridgeOf05} {
		if exists(b.handoverIn(c.DataDir())) {
			return b, true
		}
	}
	return bridge{}, false
}

// finishUpgrade is given the handover, if that has been imported already. It also meets a data folder that has been rolled back to before the upgrade.
func (c *Controller) finishUpgrade(imported *importedState) (err error) {
	if b, found := c.bridgeWithHandover(); found && imported == nil {
		if imported, err = b.importFrom(c.DataDir()); err != nil {
			return fmt.Errorf("%w; move the data folder aside and start again to fetch the state from the other controllers, or delete that file and salvage the folder if there are none", err)
		}
	}
	seeds := imported != nil && imported.digest == c.Imported
	if consensus.OlderFormat(c.DataDir()) != 0 {
		if members, err := consensus.StoredMembers(c.Consensus(nil)); err != nil {
			return err
		} else if !seeds && !slices.ContainsFunc(members, func(m consensus.Member) bool { return m.Voter && m.ID != c.ID }) {
			return fmt.Errorf("%s is an old copy, from before the upgrade; put the newest data folder back, "+
				"or else begin a new epoch with `palisade restore`, from a backup or from `palisade controller salvage`", c.DataDir())
		}
		if err := consensus.Move(c.DataDir(), c.olderDir()); err != nil {
			return err
		}
	}
	if imported == nil {
		return nil
	}
	if seeds {
		if err := consensus.Unseed(c.DataDir()); err != nil {
			return err
		}
		if err := consensus.Seed(c.DataDir(), c.Cluster.String(), imported.state.Snapshot()); err != nil {
			return err
		}
	}
	return errors.Join(os.Remove(imported.file), fsync.Dir(c.DataDir()))
}

// KeepsOlderLog reports whether the log from before the upgrade is still there.
func (c *Controller) KeepsOlderLog() bool { return exists(c.olderDir()) }

// DeleteOlderLog is for when every voter has this release's.
func (c *Controller) DeleteOlderLog() error {
	if err := os.RemoveAll(filepath.Join(c.DataDir(), evenOlderData)); err != nil {
		return err
	}
	return os.RemoveAll(c.olderDir())
}

// unimportedLog returns the data folder of an earlier release's log and its bridge, unless a log of this release has taken over from that.
func (c *Controller) unimportedLog() (dataDir string, _ bridge, found bool) {
	if c.LogFormat != logFormat {
		return c.DataDir(), bridgeFor(c.LogFormat), true
	}
	if format := consensus.OlderFormat(c.DataDir()); format != 0 {
		return c.DataDir(), bridgeFor(format), true
	}
	return c.olderDir(), bridgeFor(consensus.OlderFormat(c.olderDir())), c.KeepsOlderLog() && !consensus.HasSnapshot(c.DataDir())
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
