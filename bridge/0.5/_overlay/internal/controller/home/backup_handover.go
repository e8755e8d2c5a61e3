package home

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/node/backup"
)

// HandOverBackup returns those parts of a backup that only the bridge can read or judge. Its state is fit only for a restore.
func HandOverBackup(ctx context.Context, old handover.Backup) (handover.Backup, error) {
	b := &backup.Backup{State: old.State, History: old.History, Doubts: backup.Doubts{Altered: old.Altered}}
	s, err := state.Load(bytes.NewReader(b.State))
	if err != nil {
		return old, err
	}
	out := handover.Backup{History: b.History, Unvouched: !s.Ledger().Revision().Has(revision.RestoresReopen)}
	if out.Altered, err = DoubtsAbout(b); err != nil {
		return out, err
	}
	dir, err := os.MkdirTemp("", "palisade-history")
	if err != nil {
		return out, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	oldTrail := s.TakeOldTrail()
	if err := restoreHistory(dir, b, s.Ledger().Version(), oldTrail, nil); err != nil {
		return out, err
	}
	if found := unclearedIn(s, filepath.Join(dir, historyDir)); len(found.Tenants) > 0 {
		out.Altered = append(out.Altered, fmt.Sprintf("release 0.4.0 may have altered %s, and %s", found.Some(), found.Why))
	}
	if len(oldTrail) > 0 {
		if out.History, err = exportAll(ctx, filepath.Join(dir, historyDir)); err != nil {
			return out, err
		}
	}
	s.RaiseBackup(state.TimeOf(time.Now()))
	out.State, err = handoverOf(s)
	return out, err
}

func exportAll(ctx context.Context, dir string) ([]byte, error) {
	h, err := history.Open(dir, history.Retention{}, nil)
	if err != nil {
		return nil, err
	}
	defer h.Close()
	var exported bytes.Buffer
	err = h.Export(ctx, &exported, 0, id.Forever, 0, math.MaxInt64)
	return exported.Bytes(), err
}
