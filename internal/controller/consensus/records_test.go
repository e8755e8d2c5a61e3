package consensus

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

func TestARecordWithAnotherTypeIsNeverServed(t *testing.T) {
	t.Parallel()
	dir, at := t.TempDir(), core.Position{Index: 1, Term: 1}
	hard := func(term, vote, commit uint64) *pb.HardState {
		return &pb.HardState{Term: new(term), Vote: new(vote), Commit: new(commit)}
	}
	log, _, err := openStore(dir, "test")
	check(t, err)
	saveSnapshot(t, dir, at)
	for _, w := range []core.Write{
		{Hard: hard(1, 1, 0), Entries: entries(1, 1, 3, 1)}, {Hard: hard(1, 1, 1), Snapshot: at}, {Hard: hard(2, 2, 3)},
		{Hard: hard(2, 2, 3), Entries: []*pb.Entry{{Term: new(uint64(2)), Index: new(uint64(4))}}}, {Hard: hard(2, 2, 4), Entries: entries(2, 5, 5, 1)},
		{Hard: hard(2, 2, 5), Entries: entries(2, 6, 6, 1)},
	} {
		check(t, log.write([]core.Write{w}))
	}
	check(t, log.close())
	path, ends := recordEnds(t, dir)
	sound := ok(os.ReadFile(path))(t)[:ends[len(ends)-1]+sector]
	for i, start := range ends[:len(ends)-1] {
		const typeAt = 9 // after the frame's length and the field's tag
		for other := range byte(7) {
			if other == sound[start+typeAt] {
				continue
			}
			spoilt := []byte(string(sound))
			spoilt[start+typeAt] = other
			check(t, os.WriteFile(path, spoilt, 0o600))
			if log, _, err := openStore(dir, "test"); !errors.Is(err, errCorrupt) {
				t.Errorf("record %d, of type %d, opens as type %d: %v", i+1, sound[start+typeAt], other, err)
				if err == nil {
					check(t, log.close())
				}
			}
		}
	}
}

// It is not parallel, because the limit on file sizes holds for the whole process.
func TestAFullDiskIsNotCalledCorrupt(t *testing.T) {
	c := stoppedSingle(t, 10)
	c.damage(1, logFiles, c.written[9], func(content []byte, at int) []byte { return content[:at+3] })
	c.written = c.written[:9]
	check(t, os.Remove(c.replicas[1].cfg.AppliedFile))
	makeRoom := limitFileSizes(t, sector)
	if err := c.open(1); err == nil {
		c.crash(1)
	} else if strings.Contains(fmt.Sprint(err), "corrupt") {
		t.Error(err)
	}
	makeRoom()
	c.start(1).verify(1)
	if copies := ok(filepath.Glob(c.replicas[1].cfg.Dir + "/log/*.broken"))(t); len(copies) > 0 {
		t.Errorf("the repair needed room for %v", copies)
	}
}
