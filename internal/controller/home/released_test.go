package home

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// The archive holds what commit 933fd0a wrote, with throw-away keys: "logged" is a controller's folder after a run
// of the bench, and has only a log. "restored" was restored from it and then changed, so it has a snapshot too.
// Beside each is that release's backup of it.
func TestReleasedFoldersAndBackupsOpenWhole(t *testing.T) {
	dir := released(t)
	for name, tenants := range map[string]int{"logged": 28, "restored": 29} {
		t.Run(name, func(t *testing.T) {
			var salvaged bytes.Buffer
			_, err := open(t, filepath.Join(dir, name)).Salvage(t.Context(), &salvaged)
			check(t, err)
			path := filepath.Join(dir, name+".salvaged")
			check(t, os.WriteFile(path, salvaged.Bytes(), 0o600))
			got, want := stateIn(t, path), stateIn(t, filepath.Join(dir, name+".backup"))
			if !bytes.Equal(encoded(t, got), encoded(t, want)) {
				t.Error("the folder gives another state than it gave the release that wrote it")
			}
			if c := got.Counts(); c.Tenants != tenants || c.VMs != 360 || c.Hosts != 12 {
				t.Errorf("the state holds %+v", c)
			}
			for _, file := range []string{path, filepath.Join(dir, name+".backup")} {
				b, err := readBackup(t, file)
				check(t, err)
				to := founder(t, "127.0.0.1")
				check(t, Restore(discard, to, b, ResumeAll))
				if trail := operatorsTrail(t, open(t, to.Dir)); len(trail) < tenants+12 || !strings.HasPrefix(trail[len(trail)-1], "restore") {
					t.Errorf("%s restores the operators' trail as %q", file, trail)
				}
			}
		})
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func stateIn(t *testing.T, backupFile string) *state.Live {
	b, err := readBackup(t, backupFile)
	check(t, err)
	s, err := state.Load(bytes.NewReader(b.State))
	check(t, err)
	return s
}

func encoded(t *testing.T, s *state.Live) []byte {
	var b bytes.Buffer
	check(t, s.Snapshot()(&b))
	return b.Bytes()
}

func operatorsTrail(t *testing.T, c *Controller) (trail []string) {
	h, err := c.OpenHistory(history.Retention{}, nil)
	check(t, err)
	defer h.Close()
	v, err := h.View(t.Context(), 0)
	check(t, err)
	defer v.Close()
	check(t, v.Scan(t.Context(), history.Query{Keys: []history.Key{history.Tenant(id.Fleet)}, Through: id.Forever}, func(r *model.Record) bool {
		trail = append(trail, r.What)
		return true
	}))
	return trail
}
