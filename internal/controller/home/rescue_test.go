package home

import (
	"bytes"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/importer/bridgetest"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/backup"
)

// released unpacks the folders and backups of TestReleasedFoldersAndBackupsOpenWhole.
func released(t *testing.T) string { return bridgetest.Unpack(t, "933fd0a") }

// readBackup reads a file as a restore does.
func readBackup(t *testing.T, path string) (*backup.Backup, error) {
	b, err := backup.Read(path)
	check(t, err)
	return UpgradeBackup(t.Context(), b)
}

func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	check(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		content, _ := os.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}

func salvage(t *testing.T, c *Controller) *backup.Backup {
	var file bytes.Buffer
	_, err := c.Salvage(t.Context(), &file)
	check(t, err)
	b, err := backup.Parse(file.Bytes())
	check(t, err)
	b, err = UpgradeBackup(t.Context(), b)
	check(t, err)
	return b
}

func TestSalvageChangesNothingAndDatesTheState(t *testing.T) {
	dir := filepath.Join(released(t), "logged")
	logs, _ := filepath.Glob(dir + "/data/log/*.wal")
	content, err := os.ReadFile(logs[0])
	check(t, err)
	check(t, os.WriteFile(logs[0], content[:len(bytes.TrimRight(content, "\x00"))-3], 0o600)) // a torn tail
	check(t, os.Mkdir(dir+"/usage", 0o700))
	for _, damaged := range []string{"1-2-1-1-1.sheet", ".2-3-1-1-1.sheet0"} {
		check(t, os.WriteFile(dir+"/usage/"+damaged, nil, 0o600))
	}
	c := open(t, dir)
	before, began := filesIn(t, dir), time.Now().Truncate(time.Second)
	if b := salvage(t, c); b.Taken.IsZero() || !b.Taken.Before(began) {
		t.Errorf("the state is dated %v", b.Taken)
	}
	if !maps.Equal(before, filesIn(t, dir)) {
		t.Error("the folder has changed")
	}
}

func TestAStateThatNeverBeganIsNoBackup(t *testing.T) {
	f := founder(t, "127.0.0.1")
	check(t, Found(discard, f))
	c := open(t, f.Dir)
	check(t, consensus.Seed(c.DataDir(), c.Cluster.String(), state.New().Snapshot()))
	_, err := Inspect(salvage(t, c))
	wantError(t, err, "holds no state")
}

func TestARestoreThatBrokeOffCanBeRunAgain(t *testing.T) {
	b, err := readBackup(t, filepath.Join(released(t), "logged.backup"))
	check(t, err)
	to := founder(t, "127.0.0.1")
	obstacle := filepath.Join(to.Dir, authorityKeyFile)
	check(t, os.MkdirAll(obstacle, 0o700))
	wantError(t, Restore(discard, to, b, ResumeAll), authorityKeyFile)
	check(t, os.Remove(obstacle))
	check(t, Restore(discard, to, b, ResumeAll))

	check(t, os.Remove(filepath.Join(to.Dir, controllerFile)))
	before := filesIn(t, node.DataDir(to.Dir))
	wantError(t, Restore(discard, to, b, ResumeAll), "not empty")
	if !maps.Equal(before, filesIn(t, node.DataDir(to.Dir))) {
		t.Error("the data of a restore that had finished has changed")
	}
}

func TestWhatWasPendingInABackupGetsItsTimeOfEnforcement(t *testing.T) {
	b, err := readBackup(t, filepath.Join(released(t), "logged.backup"))
	check(t, err)
	st, err := state.Load(bytes.NewReader(b.State))
	check(t, err)
	pending, dir := model.Record{Version: st.Ledger().Version(), At: 1, Tenant: 1, Waits: true}, t.TempDir()
	result := st.Apply(&apply.Command{At: 2, Restore: &apply.Restore{Epoch: 7, AtLeast: 1 << 40, Revision: revision.Current}})
	check(t, restoreHistory(dir, b, pending.Version, []model.Result{result}))
	h, err := history.Open(filepath.Join(dir, historyDir), history.Retention{}, nil)
	check(t, err)
	defer h.Close()
	h.Loaded(result.Version)
	h.Add(result.Version+1, []model.Record{{Version: result.Version + 1, At: 3, Tenant: 1, Confirms: []id.Version{pending.Version}}})
	v, err := h.View(t.Context(), result.Version+1)
	check(t, err)
	defer v.Close()
	if at, err := v.EnforcedAt(t.Context(), &pending); at != 3 || err != nil {
		t.Errorf("it was enforced at %d: %v", at, err)
	}
}

func TestARestoreTakesAFreshlyFormattedDisk(t *testing.T) {
	old, err := OpenController(filepath.Join(released(t), "logged"))
	check(t, err)
	defer old.Close()
	f := founder(t, "127.0.0.1")
	check(t, os.MkdirAll(filepath.Join(node.DataDir(f.Dir), "lost+found"), 0o700))
	check(t, Restore(discard, f, salvage(t, old), ResumeAll))
}

func TestARestoreSaysWhereItsBackupStandsOnlyIfThatIsSure(t *testing.T) {
	restore := func(b *backup.Backup) (*Controller, *model.BackupPoint) {
		f := founder(t, "127.0.0.1")
		check(t, Restore(discard, f, b, ResumeAll))
		c := open(t, f.Dir)
		contents, err := Inspect(salvage(t, c))
		check(t, err)
		h, err := c.OpenHistory(history.Retention{}, nil)
		check(t, err)
		defer h.Close()
		h.Loaded(contents.Version)
		v, err := h.View(t.Context(), contents.Version)
		check(t, err)
		defer v.Close()
		last, err := v.Last(t.Context(), history.Tenant(id.Fleet))
		check(t, err)
		return c, last.Resumes
	}
	old, err := readBackup(t, filepath.Join(released(t), "logged.backup"))
	check(t, err)
	c, got := restore(old)
	if got != nil {
		t.Errorf("a backup of release 0.3.0 stands at %v", got)
	}
	b := salvage(t, c)
	contents, err := Inspect(b)
	check(t, err)
	if _, got = restore(b); got == nil || *got != (model.BackupPoint{Version: contents.Version, Taken: model.TimeOf(b.Taken)}) {
		t.Errorf("a backup of version %d, taken at %v, stands at %v", contents.Version, b.Taken, got)
	}
	b.DoubtedFrom = contents.Version
	if _, got = restore(b); got != nil {
		t.Errorf("a doubted backup stands at %v", got)
	}
}
