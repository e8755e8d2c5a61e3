package home

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/node/backup"
)

// DoubtsAbout says in what a backup's state is not the one that clients were told of.
func DoubtsAbout(b *backup.Backup) ([]string, error) {
	if len(b.Altered) > 0 { // Its salvage has made the same checks, on more of the history.
		return b.Altered, nil
	}
	st, err := state.Load(bytes.NewReader(b.State))
	if err != nil {
		return nil, fmt.Errorf("reading the backup's state: %w", err)
	}
	var doubts []string
	if altered := st.CheckLoaded(); altered != nil {
		doubts = append(doubts, altered.Error())
	}
	if !state.MayNeedRecall(bytes.NewReader(b.State)) {
		return doubts, nil
	}
	dir, err := os.MkdirTemp("", "palisade-history")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if err := restoreHistory(dir, b, st.Ledger().Version(), nil, nil); err != nil {
		return nil, err
	}
	trail := history.ReadStored(filepath.Join(dir, historyDir), st.Ledger())
	return append(doubts, state.NewRecall(st, func() state.Trail { return trail }).Doubts...), trail.Err()
}
