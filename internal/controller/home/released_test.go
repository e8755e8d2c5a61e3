package home

import (
	"archive/zip"
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/backup"
)

// The archive holds what commit 933fd0a wrote, with throw-away keys: "logged" is a controller's folder after a run
// of the bench, and has only a log. "restored" was restored from it and then changed, so it has a snapshot too.
// Beside each is that release's backup of it.
func TestReleasedFoldersAndBackupsOpenWhole(t *testing.T) {
	archive, err := zip.OpenReader("testdata/933fd0a.zip")
	check(t, err)
	defer archive.Close()
	dir := t.TempDir()
	check(t, os.CopyFS(dir, archive))
	for name, tenants := range map[string]int{"logged": 28, "restored": 29} {
		t.Run(name, func(t *testing.T) {
			var salvaged bytes.Buffer
			check(t, open(t, filepath.Join(dir, name)).Salvage(&salvaged))
			path := filepath.Join(dir, name+".salvaged")
			check(t, os.WriteFile(path, salvaged.Bytes(), 0o600))
			got, want := stateIn(t, path), stateIn(t, filepath.Join(dir, name+".backup"))
			if !bytes.Equal(encoded(t, got), encoded(t, want)) {
				t.Error("the folder gives another state than it gave the release that wrote it")
			}
			if c := got.Counts(); c.Tenants != tenants || c.VMs != 360 || c.Hosts != 12 || len(got.Audit(id.Fleet, 0, 1000)) < c.Tenants+c.Hosts {
				t.Errorf("the state holds %+v, or lacks part of the operators' trail", c)
			}
			b, err := backup.Read(filepath.Join(dir, name+".backup"))
			check(t, err)
			check(t, Restore(discard, founder(t, "127.0.0.1"), b))
		})
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func stateIn(t *testing.T, backupFile string) *state.State {
	b, err := backup.Read(backupFile)
	check(t, err)
	s, err := state.Load(bytes.NewReader(b.State))
	check(t, err)
	return s
}

func encoded(t *testing.T, s *state.State) []byte {
	var b bytes.Buffer
	check(t, s.Snapshot()(&b))
	return b.Bytes()
}
