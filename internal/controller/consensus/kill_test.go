package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

func saveSnapshot(t *testing.T, dir string, at core.Position, commands ...string) {
	t.Helper()
	files := snapshotsOf(dir)
	check(t, os.MkdirAll(files.dir, 0o700))
	check(t, files.save(at, (&list{commands: commands}).Snapshot()))
}

// recordEnds returns the one segment of a log, and the offset at which each of its records ends.
func recordEnds(t *testing.T, dir string) (path string, ends []int) {
	path = ok(filepath.Glob(filepath.Join(dir, logFiles)))(t)[0]
	content := ok(os.ReadFile(path))(t)
	for at := 0; binary.LittleEndian.Uint64(content[at:]) != 0; {
		head := binary.LittleEndian.Uint64(content[at:])
		at += 8 + int(head<<8>>8) + int(head>>56&7)
		ends = append(ends, at)
	}
	return path, ends
}

// A snapshot is saved, noted in the log a record at a time, and its forerunner pruned. The replica is killed after each step.
func TestAKillAtAnyWriteOfASnapshotLosesNothing(t *testing.T) {
	t.Parallel()
	hard := func(commit uint64) *pb.HardState { return &pb.HardState{Term: new(uint64(1)), Commit: new(commit)} }
	empty := func(first, last uint64) []*pb.Entry { return entries(1, first, last, 0) }
	old := core.Position{Index: 2, Term: 1}
	for name, next := range map[string]core.Write{
		"saved":     {Hard: hard(6), Snapshot: core.Position{Index: 5, Term: 1}},
		"installed": {Hard: hard(8), Snapshot: core.Position{Index: 8, Term: 1}, Replace: true, Entries: empty(9, 9)},
	} {
		for step, steps := 0, 1; step <= steps; step++ {
			t.Run(fmt.Sprint(name, " ", step), func(t *testing.T) {
				c := newCluster(t, 1)
				c.replicas[1].cfg.SnapshotEvery, c.written = 1<<30, []string{"in the snapshots"}
				dir := c.replicas[1].cfg.Dir
				log, _, err := openStore(dir, "test")
				check(t, err)
				saveSnapshot(t, dir, old, c.written...)
				check(t, log.write([]core.Write{{Hard: hard(2), Snapshot: old, Replace: true}, {Hard: hard(3), Entries: empty(3, 6)}}))
				_, before := recordEnds(t, dir)
				saveSnapshot(t, dir, next.Snapshot, c.written...)
				check(t, errors.Join(log.write([]core.Write{next}), log.close()))
				path, ends := recordEnds(t, dir)
				if ends = ends[len(before)-1:]; step < len(ends) {
					content := ok(os.ReadFile(path))(t)
					clear(content[ends[step]:])
					check(t, os.WriteFile(path, content, 0o600))
				} else {
					check(t, snapshotsOf(dir).prune(next.Snapshot))
				}
				steps = len(ends)
				for range 3 {
					c.start(1).verify(1)
					c.write(1, 3)
					c.crash(1)
				}
			})
		}
	}
}

func TestNoSnapshotIsDeletedUnlessTheCurrentOneOpens(t *testing.T) {
	t.Parallel()
	c, old, current := newCluster(t, 1), core.Position{Index: 1, Term: 1}, core.Position{Index: 2, Term: 1}
	dir := c.replicas[1].cfg.Dir
	log, _, err := openStore(dir, "test")
	check(t, err)
	saveSnapshot(t, dir, old)
	saveSnapshot(t, dir, current, "spoilt")
	check(t, errors.Join(log.write([]core.Write{{Hard: &pb.HardState{Term: new(current.Term), Commit: new(current.Index)}, Snapshot: current}}), log.close()))
	c.damage(1, "snapshots/*.snapshot", "spoilt", flip)
	wantError(t, c.open(1), "wrong checksum")
	if left := ok(filepath.Glob(dir + "/snapshots/*"))(t); !slices.Contains(left, snapshotsOf(dir).path(old)) {
		t.Errorf("only %v are left", left)
	}
}
