package consensus

import (
	"math/rand/v2"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/server/v3/storage/wal"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

// Between the writes the log holds no lock for a minute, as when a process is paused while it reopens the log.
func TestOnlyASnapshotDeletesSegments(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
		s, _, err := openStore(dir, "test")
		check(t, err)
		var snapshot core.Position
		for last := uint64(3); last <= 18; last += 3 { // Each write fills a segment.
			hard := &pb.HardState{Term: new(uint64(1)), Commit: new(last)}
			check(t, s.write([]core.Write{{Hard: hard, Entries: entries(1, last-2, last, 6<<20)}}))
			if last > 6 {
				snapshot = core.Position{Index: snapshot.Index + 1 + random.Uint64N(last-snapshot.Index), Term: 1}
				saveSnapshot(t, dir, snapshot)
				check(t, s.write([]core.Write{{Hard: hard, Snapshot: snapshot}}))
			}
			synctest.Wait()
			check(t, s.wal.Close())
			time.Sleep(time.Minute)
			var saved core.Saved
			s.wal, _, saved, err = readLog(filepath.Join(dir, "log"), snapshotsOf(dir), wal.Open)
			if err != nil || saved.Snapshot != snapshot || len(saved.Entries) != int(last-snapshot.Index) {
				t.Fatalf("of %d entries with snapshot %v, the log has %d after %v (%v)", last, snapshot, len(saved.Entries), saved.Snapshot, err)
			}
			if segments := ok(filepath.Glob(filepath.Join(dir, logFiles)))(t); len(segments) > len(saved.Entries)/3+3 {
				t.Fatalf("%d entries keep the segments %v", len(saved.Entries), segments)
			}
		}
		check(t, s.close())
	})
}
