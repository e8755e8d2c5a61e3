package home

import (
	"bytes"
	"context"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/importer"
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/save"
	"github.com/palisade-cloud/palisade/internal/node/backup"
)

// UpgradeBackup returns a backup as Inspect and Restore need it. One of an earlier release crosses the bridge, and keeps its version, date and doubts.
func UpgradeBackup(ctx context.Context, b *backup.Backup) (*backup.Backup, error) {
	if !save.IsOlder(b.State) {
		return b, nil
	}
	handed, err := askBridge[handover.Backup](ctx, bridgeOf05, handover.Backup{State: b.State, History: b.History, Altered: b.Altered}, "backup")
	if err != nil {
		return nil, fmt.Errorf("reading the backup's state: %w", err)
	}
	imported, _, err := importer.Read(bytes.NewReader(handed.State))
	if err != nil {
		return nil, err
	}
	var saved bytes.Buffer
	err = imported.Snapshot()(&saved)
	upgraded := *b
	upgraded.State, upgraded.History, upgraded.Altered, upgraded.Unvouched = saved.Bytes(), handed.History, handed.Altered, handed.Unvouched
	return &upgraded, err
}

// DoubtsAbout says in what a backup's state may not be the one that clients were told of.
func DoubtsAbout(b *backup.Backup) ([]string, error) {
	if len(b.Altered) > 0 { // Its salvage or the bridge has made the same check.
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
	return doubts, nil
}
