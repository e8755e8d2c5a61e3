package consensus

import (
	"io"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/wal"
)

// firstImportingProtocol is that of release 0.7. The bridge's own is below every release's, so it shares a log with none.
// A controller of 0.6 does not count: its log has yet to be handed over, and would be taken for outdated beside one that had imported this.
const firstImportingProtocol = 6

// noteSuccessor reports a replica of this cluster that has a log of a later release. Only an import, or a leader that
// follows one, gives it that. So every voter has handed over.
func (t *transport) noteSuccessor(said *hello) {
	if said.Protocol >= firstImportingProtocol && said.Cluster == t.cfg.Cluster && said.Commit > 0 && t.cfg.OnSuccessor != nil {
		t.cfg.OnSuccessor(said.Imported)
	}
}

// ReadSnapshot gives use the snapshot from which a stopped replica would start, if it has one.
func ReadSnapshot(cfg Config, use func(io.Reader) error) error {
	if !wal.Exist(filepath.Join(cfg.Dir, "log")) {
		return nil
	}
	saved, err := readStore(cfg.Dir, cfg.Cluster)
	if err != nil || saved.Snapshot.Index == 0 {
		return err
	}
	return snapshotsOf(cfg.Dir).read(saved.Snapshot, func(from *io.SectionReader) error { return use(from) })
}
