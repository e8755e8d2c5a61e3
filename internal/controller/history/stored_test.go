package history

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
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
			if !ReadStored(dir, state.New().Ledger()).Damaged(1500) {
				t.Errorf("damage at byte %d of %s is not seen", at, path)
			}
		}
		must(0, os.WriteFile(path, sound, 0o600))
	}
	must(0, os.WriteFile(tail, append(must(os.ReadFile(tail)), "torn"...), 0o600))
	if ReadStored(dir, state.New().Ledger()).Damaged(1500) {
		t.Error("a torn end counts as damage")
	}
}

func TestAStoredHistoryGoesOnAcrossARestoreButNotAcrossALoss(t *testing.T) {
	st := state.New()
	st.Apply(&state.Command{Genesis: &state.Genesis{Epoch: 1, OperatorToken: [32]byte{1}, Revision: revision.Release040}})
	for st.Ledger().Version() < 10 {
		st.Apply(new(state.Command))
	}
	restored := st.Apply(&state.Command{Restore: &state.Restore{Epoch: 2, AtLeast: 1000, Revision: revision.Release040}}).Version
	for kept, want := range map[id.Version]id.Version{10: 0, 9: restored - 1} {
		dir := t.TempDir()
		s := open(t, dir, 1<<20)
		apply(s, 0, kept)
		s.Loaded(restored-1, nil)
		apply(s, restored-1, restored+5)
		must(0, s.Sync())
		if after, _ := ReadStored(dir, st.Ledger()).Covers(); after != want {
			t.Errorf("with %d of the backup's 10 versions, it begins after %d", kept, after)
		}
	}
}
