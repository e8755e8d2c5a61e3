package home

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/importer"
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// A folder of a release before 0.6 is upgraded in these steps. Each can be repeated, so a crash costs only time.
//
//  1. The bridge ends the old log together with the other voters. It leaves a handover in the data folder, unless
//     the others have gone on without this controller. That one starts with no log, as if it had lost its disk.
//  2. The handover is imported in memory, and then the settings say that the folder has crossed. Only they can tell,
//     since the data folder may be lost or rolled back. No earlier release opens them from then on.
//  3. The old log is set aside, and the new one is seeded with the imported state. The handover is deleted last.
//  4. The old log is deleted once every voter has the new one.

const (
	// logFormat is in the settings of each folder that this release has made or upgraded.
	logFormat = 3
	// olderData is within the data folder, which may be a disk of its own.
	olderData = "before-0.7"
)

func (c *Controller) handoverFile() string { return filepath.Join(c.DataDir(), handover.FileName) }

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
	if _, err := askBridge[any](ctx, nil, "close", c.Path(""), c.DataDir()); err != nil {
		return err
	}
	imported, digest, err := c.importHandover()
	if err != nil {
		return errors.Join(err, os.Remove(c.handoverFile())) // The bridge makes another from the old log.
	}
	if err := os.Remove(c.Path(appliedFile)); err != nil && !errors.Is(err, fs.ErrNotExist) { // It names an entry of the old log.
		return err
	}
	c.LogFormat, c.Imported = logFormat, digest
	if err := settings.Write(c.Path(controllerFile), c.controllerSettings); err != nil {
		return err
	}
	if imported == nil {
		log.Info("the other controllers have finished the upgrade, so this one fetches the state from them")
	} else {
		log.Info("imported the state of the earlier release", "version", imported.Ledger().Version(), "digest", digest)
	}
	return c.finishUpgrade(imported)
}

// importHandover returns no state if there is no handover.
func (c *Controller) importHandover() (_ *state.Live, digest string, _ error) {
	file, err := os.Open(c.handoverFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, "", nil
	} else if err != nil {
		return nil, "", err
	}
	defer file.Close()
	s, found, err := importer.Read(bufio.NewReader(file))
	if err != nil {
		return nil, "", fmt.Errorf("%s: %w", file.Name(), err)
	}
	return s, found.String(), nil
}

// finishUpgrade is given the handover's state, if that has been imported already. It also meets a data folder that has been rolled back to before the upgrade.
func (c *Controller) finishUpgrade(imported *state.Live) (err error) {
	digest := c.Imported
	if imported == nil {
		if imported, digest, err = c.importHandover(); err != nil {
			return fmt.Errorf("%w; move the data folder aside and start again to fetch the state from the other controllers, or delete that file and salvage the folder if there are none", err)
		}
	}
	if consensus.HasOlderLog(c.DataDir()) {
		if members, err := consensus.StoredMembers(c.Consensus(nil)); err != nil {
			return err
		} else if imported == nil && !slices.ContainsFunc(members, func(m consensus.Member) bool { return m.Voter && m.ID != c.ID }) {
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
	if digest == c.Imported {
		if err := consensus.Unseed(c.DataDir()); err != nil {
			return err
		}
		if err := consensus.Seed(c.DataDir(), c.Cluster.String(), imported.Snapshot()); err != nil {
			return err
		}
	}
	return errors.Join(os.Remove(c.handoverFile()), fsync.Dir(c.DataDir()))
}

// KeepsOlderLog reports whether the log from before the upgrade is still there.
func (c *Controller) KeepsOlderLog() bool { return exists(c.olderDir()) }

// DeleteOlderLog is for when every voter has this release's.
func (c *Controller) DeleteOlderLog() error { return os.RemoveAll(c.olderDir()) }

// unimportedLog returns the data folder of an earlier release's log, unless a log of this release has taken over from that.
func (c *Controller) unimportedLog() (dataDir string, found bool) {
	if c.LogFormat == 0 || consensus.HasOlderLog(c.DataDir()) {
		return c.DataDir(), true
	}
	return c.olderDir(), c.KeepsOlderLog() && !consensus.HasSnapshot(c.DataDir())
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
