package home

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"

	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state"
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

// Backup writes an archive of a snapshot and the newest history.
func (c *Controller) Backup(ctx context.Context, w io.Writer, snapshot func(io.Writer) error, h *history.Store) error {
	return backup.Write(w, c.CA, snapshot, func(w io.Writer) error { return h.Export(ctx, w, 0, id.Forever, 0, backedUpHistory) })
}

// restoreHistory starts a folder's history with a backup's, up to the version of its state, and goes on with the restore itself.
func restoreHistory(dir string, b *backup.Backup, version id.Version, oldTrail []state.Record, restore *state.Result) error {
	h, err := history.Open(filepath.Join(dir, historyDir), history.Retention{}, nil)
	if err != nil {
		return err
	}
	defer h.Close()
	h.Loaded(version, oldTrail)
	if _, err := h.Import(bytes.NewReader(b.History), history.Gap{Through: version}); err != nil {
		return fmt.Errorf("reading the backup's history: %w", err)
	}
	h.Loaded(restore.Version-1, nil)
	h.Add(restore.Version, restore.Records)
	return nil
}
