package usage

import (
	"archive/tar"
	"bytes"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// rot damages a node's second sheet, and returns it.
func (w *world) rot(n int) sheet {
	k := w.nodes[n].keeper
	one := tile(must(k.list()))[1]
	content := must(os.ReadFile(k.path(one)))
	content[len(content)/2] ^= 0x10
	must(0, os.WriteFile(k.path(one), content, 0o600))
	return one
}

func TestADamagedSheetOrASilentPeerCountsAsALack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.startAll()
		time.Sleep(time.Minute)
		mayGo := func() bool {
			lacks, err := w.nodes[1].keeper.Lacks(t.Context(), "0")
			return !lacks && err == nil
		}
		w.rot(1)
		equal(t, "the other may go, with damage here", mayGo(), false)
		time.Sleep(2 * pollEvery)
		equal(t, "once that is mended", mayGo(), true)
		w.locked(func() { w.nodes[0].cut = true })
		equal(t, "if it does not answer", mayGo(), false)
	})
}

func TestABackupMendsOrNamesWhatItCannotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.startAll()
		time.Sleep(time.Minute)
		k, rotten := w.nodes[1].keeper, w.rot(1)
		all := tile(must(k.list()))

		var salvaged, backup bytes.Buffer
		must(0, Salvage(k.dir, &salvaged, 1<<20))
		equal(t, "what a salvage lacks", must(LacksIn(&salvaged)), []Period{rotten.Period})
		equal(t, "the folder after it", tile(must(k.list())), all)

		must(0, os.Remove(k.path(all[3])))
		must(0, k.Export(t.Context(), &backup, 1<<20))
		equal(t, "what a backup lacks", len(must(LacksIn(bytes.NewReader(backup.Bytes())))), 0)
		restored := Open(t.TempDir(), quiet)
		must(0, restored.Import(&backup))
		equal(t, "its sheets", tile(must(restored.list())), all)
	})
}

func TestACopyThatIsUnderWayIsAProblem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.startAll()
		old := sheet{Period: Period{now() - day, now() - hour}, recorded: 1}
		k := w.nodes[1].keeper
		_ = k.copyAndTidy(t.Context(), census{others: []sheet{old}})
		equal(t, "before it has the sheet", w.nodes[2].keeper.OthersTroubles(t.Context()), map[string]string{"1": "is still copying the usage from the others"})
		must(0, w.nodes[0].keeper.write(old, nil, handover{}, func(func(*row)) error { return nil }))
		time.Sleep(2 * pollEvery)
		equal(t, "afterwards", k.Problem(), "")
	})
}

func TestADamagedSheetOfABackupCostsOnlyItself(t *testing.T) {
	from, restored := Open(t.TempDir(), quiet), Open(t.TempDir(), quiet)
	sheets := []sheet{{Period: Period{day, 2 * day}, recorded: 1}, {Period: Period{2 * day, 3 * day}, recorded: 1}}
	var backup bytes.Buffer
	archive := tar.NewWriter(&backup)
	for i, one := range sheets {
		must(0, from.write(one, nil, handover{}, func(func(*row)) error { return nil }))
		content := must(os.ReadFile(from.path(one)))
		if i == 0 {
			content[len(content)/2] ^= 0x10
		}
		must(0, archive.WriteHeader(&tar.Header{Name: one.name(), Size: int64(len(content))}))
		must(archive.Write(content))
	}
	must(0, archive.Close())
	must(0, restored.Import(&backup))
	equal(t, "its sheets", must(restored.list()), sheets[1:])
}
