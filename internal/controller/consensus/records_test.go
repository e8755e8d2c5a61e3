package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"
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

// checkRefused fails unless both a salvage and a start call the spoilt segment corrupt, and leave it as it is.
func checkRefused(t *testing.T, dir, path string, spoilt []byte, damage string) {
	t.Helper()
	check(t, os.WriteFile(path, spoilt, 0o600))
	if _, err := readStore(dir, "test"); !errors.Is(err, errCorrupt) {
		t.Errorf("%s: a salvage gives %v", damage, err)
	}
	log, _, err := openStore(dir, "test")
	if !errors.Is(err, errCorrupt) {
		t.Errorf("%s: a start gives %v", damage, err)
	}
	if err == nil {
		check(t, log.close())
	}
	if !bytes.Equal(ok(os.ReadFile(path))(t), spoilt) {
		t.Errorf("%s: the segment was changed", damage)
	}
}

// logOf writes a log with one committed entry of each size.
func logOf(t *testing.T, sizes ...int) (dir string) {
	t.Helper()
	dir = t.TempDir()
	log, _, err := openStore(dir, "test")
	check(t, err)
	for i, size := range sizes {
		term, index := new(uint64(1)), new(uint64(i+1))
		entry := &pb.Entry{Term: term, Index: index, Data: bytes.Repeat([]byte{'x'}, size)}
		check(t, log.write([]core.Write{{Hard: &pb.HardState{Term: term, Commit: index}, Entries: []*pb.Entry{entry}}}))
	}
	check(t, log.close())
	return dir
}

func TestABadPaddingCountIsNotATornTail(t *testing.T) {
	t.Parallel()
	dir := logOf(t, 1, 2, 3, 4, 5, 6, 7, 8)
	path, ends := recordEnds(t, dir)
	sound := ok(os.ReadFile(path))(t)[:ends[len(ends)-1]+sector]
	for i, start := range ends[:len(ends)-1] {
		const paddingAt = 7
		if sound[start+paddingAt] == 0 { // without its top bit, the count is not read
			continue
		}
		for _, bit := range []byte{1, 2, 4, 0x80} {
			spoilt := bytes.Clone(sound)
			spoilt[start+paddingAt] ^= bit
			checkRefused(t, dir, path, spoilt, fmt.Sprintf("record %d, bit %#x", i+1, bit))
		}
	}
}

func TestDamageInAnEarlierSegmentIsNotATornTail(t *testing.T) {
	t.Parallel()
	dir := logOf(t, 1, int(wal.SegmentSizeBytes), 1, 1, 1)
	paths := ok(filepath.Glob(dir + "/log/*.wal"))(t)
	if saved := ok(readStore(dir, "test"))(t); len(paths) != 2 || len(saved.Entries) != 5 {
		t.Fatalf("the sound log has %d segments and %d entries", len(paths), len(saved.Entries))
	}
	spoilt := ok(os.ReadFile(paths[0]))(t)
	frame := 0
	for range 5 { // the checksum, the label, the start, an entry and a state
		frame += 8 + int(spoilt[frame]) + int(spoilt[frame+7]&7)
	}
	spoilt[frame+4] ^= 1
	checkRefused(t, dir, paths[0], spoilt, "a length past the segment's end")
}

func TestAFullDiskIsNotCalledCorrupt(t *testing.T) {
	if ranApart(t) {
		return
	}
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

func TestSalvageNoticesThatTheLastSegmentIsGone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1).start(1)
	c.write(1, 1)
	for i := range 4 { // each only once, or a slow run would fill more segments
		large, r := fmt.Sprint(i, strings.Repeat(".", int(wal.SegmentSizeBytes)/4)), c.replicas[1]
		check(t, r.Propose([]byte(large)))
		c.await("a large command is applied", func() bool { return slices.Contains(r.list.all(), large) })
	}
	c.write(1, 2)
	c.crash(1)
	cfg := c.replicas[1].cfg
	paths := ok(filepath.Glob(cfg.Dir + "/log/*.wal"))(t)
	if ok(Salvage(cfg, &list{}))(t).Short || len(paths) != 2 {
		t.Fatalf("the sound log seems short, or is not of two segments: %q", paths)
	}
	check(t, os.Remove(paths[1]))
	if !ok(Salvage(cfg, &list{}))(t).Short {
		t.Error("it passes for whole")
	}
}

func TestSalvageCountsTheLastWriteAsCommitted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1).start(1)
	for i := range 3 { // each only once, or a slow run would commit copies too
		command, r := fmt.Sprint("command ", i), c.replicas[1]
		var err error
		c.await("a leader", func() bool {
			err = r.Propose([]byte(command))
			return !errors.Is(err, ErrNoLeader)
		})
		check(t, err)
		c.await(command+" is applied", func() bool { return slices.Contains(r.list.all(), command) })
	}
	c.crash(1)
	if got := ok(Salvage(c.replicas[1].cfg, &list{}))(t).Committed; got != 3 {
		t.Errorf("%d of 3 acknowledged commands count as committed", got)
	}
}
