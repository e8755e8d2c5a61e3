package home

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/save"
	"github.com/palisade-cloud/palisade/internal/controller/usage"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/backup"
)

// historyDir is beside the data folder, so that it outlasts that being moved aside.
const historyDir = "history"

// backedUpHistory is about how many bytes of the newest history a backup holds.
const backedUpHistory = 64 << 20

// OpenHistory opens the folder's history.
func (c *Controller) OpenHistory(keep history.Retention, log *slog.Logger) (*history.Store, error) {
	return history.Open(c.Path(historyDir), keep, log)
}

// HistorySecret is what the cluster's controllers show each other to copy history.
func (c *Controller) HistorySecret() string {
	mac := hmac.New(sha256.New, c.CA.KeyPEM())
	mac.Write([]byte("history of " + c.Cluster.String()))
	return hex.EncodeToString(mac.Sum(nil))
}

// Backup writes an archive of a snapshot, which has all that was done by a time, and of the newest history that can be read.
func (c *Controller) Backup(ctx context.Context, w io.Writer, taken time.Time, snapshot func(io.Writer) error, h *history.Store, exportUsage UsageExport) error {
	return backup.Write(w, c.CA, taken, backup.Doubts{}, snapshot, func(w io.Writer) error {
		if err := h.Export(ctx, w, 0, id.Forever, 0, backedUpHistory); !errors.Is(err, history.ErrIncomplete) {
			return err
		}
		return nil // Inspect names the gap
	}, func(w io.Writer) error { return exportUsage(ctx, w, backedUpUsage) })
}

// Contents is what a backup would restore.
type Contents struct {
	Version id.Version
	// Gaps are the versions that its history lacks, but for those that are past its size or were undone by a restore.
	Gaps []history.Gap
	// UsageGaps are the times whose usage could not be read.
	UsageGaps []usage.Period
	Calendar  model.Calendar
}

// Inspect fails for a backup that cannot be restored.
func Inspect(b *backup.Backup) (Contents, error) {
	ledger, calendar, err := save.CheckSnapshot(bytes.NewReader(b.State))
	if err != nil {
		return Contents{}, fmt.Errorf("reading the backup's state: %w", err)
	}
	if ledger.Epoch() == 0 {
		return Contents{}, errors.New("the controller holds no state, since it had yet to catch up: use another controller, or an earlier backup")
	}
	gaps, err := history.GapsIn(b.History, ledger.Version())
	gaps = slices.DeleteFunc(gaps, func(g history.Gap) bool {
		return g.After == 0 && !g.Thinned() && len(b.History) >= backedUpHistory || g.Undone(ledger)
	})
	usageGaps, usageErr := usage.LacksIn(bytes.NewReader(b.Usage))
	return Contents{ledger.Version(), gaps, usageGaps, calendar}, errors.Join(err, usageErr)
}

// restoreHistory starts a folder's history with a backup's, up to the version of its state, and goes on with the restore itself.
func restoreHistory(dir string, b *backup.Backup, version id.Version, restore []model.Result) (err error) {
	h, err := history.Open(filepath.Join(dir, historyDir), history.Retention{}, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.Close()) }()
	h.Loaded(version)
	if _, err := h.Import(bytes.NewReader(b.History), history.Gap{Through: version}); err != nil {
		return fmt.Errorf("copying the backup's history: %w", err)
	}
	h.Loaded(restore[0].Version - 1)
	for _, step := range restore {
		h.Add(step.Version, step.Records)
	}
	return nil
}
