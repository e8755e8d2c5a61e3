package home

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"

	"github.com/palisade-cloud/palisade/internal/controller/usage"
	"github.com/palisade-cloud/palisade/internal/node/backup"
)

// usageDir is beside the data folder, as historyDir is.
const usageDir = "usage"

// backedUpUsage is the most bytes of the newest usage that a backup holds.
const backedUpUsage = 128 << 20

// OpenUsage opens the folder's record of usage.
func (c *Controller) OpenUsage(log *slog.Logger) *usage.Store {
	return usage.Open(c.Path(usageDir), log)
}

// UsageExport writes the newest usage that fits in so many bytes.
type UsageExport func(_ context.Context, _ io.Writer, room int64) error

func (c *Controller) salvageUsage(w io.Writer) error {
	return usage.Salvage(c.Path(usageDir), w, backedUpUsage)
}

func restoreUsage(dir string, b *backup.Backup) error {
	if err := usage.Open(filepath.Join(dir, usageDir), slog.Default()).Import(bytes.NewReader(b.Usage)); err != nil {
		return fmt.Errorf("copying the backup's usage: %w", err)
	}
	return nil
}
