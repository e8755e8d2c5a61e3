package history

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestAStoredHistoryTellsDamageFromATornEnd(t *testing.T) {
	live, dir := t.TempDir(), t.TempDir()
	s := open(t, live, 1<<20)
	apply(s, 0, 1500)
	must(0, s.Sync())
	must(0, os.CopyFS(dir, os.DirFS(live)))
	sealed, tail := must(filepath.Glob(dir + "/*" + filepath.Ext(sealedName)))[0], must(filepath.Glob(dir + "/*.open"))[0]
	for _, path := range []string{sealed, tail} {
		sound := must(os.ReadFile(path))
		for _, at := range []int{frameHead, len(sound) - 1} {
			flipped := slices.Clone(sound)
			flipped[at] ^= 0xff
			must(0, os.WriteFile(path, flipped, 0o600))
			if !ReadStored(dir).Damaged(1500) {
				t.Errorf("damage at byte %d of %s is not seen", at, path)
			}
		}
		must(0, os.WriteFile(path, sound, 0o600))
	}
	must(0, os.WriteFile(tail, append(must(os.ReadFile(tail)), "torn"...), 0o600))
	if ReadStored(dir).Damaged(1500) {
		t.Error("a torn end counts as damage")
	}
}
