package daemon

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheUpgradeCheckNamesAStoreThatLacksDirectIO(t *testing.T) {
	sound := t.TempDir()
	if err := os.WriteFile(filepath.Join(sound, "store.json"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	// The kernel's own files refuse O_DIRECT, and need no mount.
	for place, lacks := range map[string]bool{"/proc/sys/kernel/random": true, sound: false, filepath.Join(sound, "missing"): false} {
		var f findings
		f.checkStore(place)
		if strings.Contains(strings.Join(f.problems, "\n"), "O_DIRECT") != lacks {
			t.Errorf("in %s it finds %q", place, f.problems)
		}
	}
}
