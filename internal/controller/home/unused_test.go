package home

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/palisade-cloud/palisade/internal/node/access"
)

func TestANewControllerAdoptsNoHistory(t *testing.T) {
	f := founder(t, "127.0.0.1")
	left := filepath.Join(f.Dir, historyDir, "0000000000000000.open")
	check(t, os.MkdirAll(filepath.Join(f.Dir, historyDir, "lost+found"), 0o700))
	check(t, os.WriteFile(left, nil, 0o600))
	wantError(t, Found(discard, f), "history is not empty")
	_, err := JoinController(t.Context(), f.Dir, access.Access{}, f.ControllerSpec)
	wantError(t, err, "history is not empty")
	check(t, os.Remove(left))
	check(t, Found(discard, f))
}

func TestARestoresMarkDoesNotOutliveTheFirstStart(t *testing.T) {
	b, err := readBackup(t, filepath.Join(released(t), "logged.backup"))
	check(t, err)
	f := founder(t, "127.0.0.1")
	check(t, Restore(discard, f, b, ResumeAll))
	check(t, beginRestore(f.Dir)) // as a kill just before its last step leaves it
	c, err := OpenController(f.Dir)
	check(t, err)
	check(t, c.Close())
	check(t, os.Remove(filepath.Join(f.Dir, controllerFile)))
	wantError(t, Found(discard, f), "not empty")
}
