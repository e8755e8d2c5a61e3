package usage

import (
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAControllerThatCannotKeepUsageSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.run("db")
		w.startAll()
		troubles := func() map[string]string { return w.nodes[2].keeper.OthersTroubles(t.Context()) }
		for n, want := range []string{"has recorded no usage", "has failed to keep its copy"} {
			dir := w.nodes[n].dir
			synctest.Wait()
			must(0, os.Rename(dir, dir+".away"))
			must(0, os.WriteFile(dir, nil, 0o600))
			time.Sleep(time.Minute)
			equal(t, "the troubles after a minute", len(troubles()), 0)
			time.Sleep(time.Minute)
			got := troubles()
			if one := got[string(rune('0'+n))]; len(got) != 1 || !strings.Contains(one, want) || !strings.Contains(one, dir) {
				t.Errorf("with a file in place of folder %d, the troubles are %q", n, got)
			}
			synctest.Wait()
			must(0, os.Remove(dir))
			must(0, os.Rename(dir+".away", dir))
			time.Sleep(20 * time.Second)
			equal(t, "the troubles once it is mended", len(troubles()), 0)
		}
	})
}

func TestDamageThatNobodyReadsIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := Open(t.TempDir(), quiet)
		for i := range Second(4) {
			must(0, s.write(sheet{Period: Period{i * day, (i + 1) * day}, recorded: day}, nil, handover{}, func(func(*row)) error { return nil }))
		}
		path := s.path(tile(must(s.list()))[2])
		damaged := must(os.ReadFile(path))
		damaged[len(damaged)/2] ^= 0x10
		must(0, os.WriteFile(path, damaged, 0o600))
		go s.scrubLoop(t.Context())
		time.Sleep(4*scrubEvery + time.Second)
		equal(t, "what is to be copied again", holes(tile(must(s.list())), Period{0, 4 * day}), []Period{{2 * day, 3 * day}})
	})
}
