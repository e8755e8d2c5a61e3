package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

const logFiles = "log/*.wal"

// stoppedSingle returns a stopped single voter that has written n commands and taken no snapshot.
func stoppedSingle(t *testing.T, n int) *cluster {
	c := newCluster(t, 1)
	c.replicas[1].cfg.SnapshotEvery = 1 << 30
	c.padding = strings.Repeat(".", 3*sector)
	c.start(1).write(1, n)
	c.crash(1)
	return c
}

func flip(content []byte, at int) []byte {
	content[at] ^= 1
	return content
}

const sector = 512

func nextSector(at int) int { return at + sector - at%sector }

func zeroSector(content []byte, at int) []byte {
	clear(content[nextSector(at):][:sector])
	return content
}

func TestTornTailIsRepaired(t *testing.T) {
	t.Parallel()
	for name, tear := range map[string]func([]byte, int) []byte{
		"cut":    func(content []byte, at int) []byte { return content[:at+3] },
		"zeroed": func(content []byte, at int) []byte { clear(content[nextSector(at):]); return content },
		"holed":  zeroSector,
	} {
		t.Run(name, func(t *testing.T) {
			c := stoppedSingle(t, 10)
			c.damage(1, logFiles, c.written[9], tear)
			wantError(t, c.open(1), "has lost its end") // it was applied, so this is damage and no tear
			c.written = c.written[:9]                   // a write that tore was never acknowledged, or applied
			applied := ok(openApplied(c.replicas[1].cfg.AppliedFile, "test"))(t)
			before := core.Position{Index: applied.last.Index - 1, Term: applied.last.Term}
			applied.last = core.Position{}
			check(t, errors.Join(applied.reach(before), applied.Close()))
			c.start(1).verify(1)
			c.write(1, 2)
			c.crash(1)
			c.start(1).verify(1)
		})
	}
}

func TestDamageInsideTheLogStopsTheReplica(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func([]byte, int) []byte{"flipped": flip, "holed": zeroSector} {
		t.Run(name, func(t *testing.T) {
			c := stoppedSingle(t, 10)
			c.damage(1, logFiles, c.written[8], damage)
			wantError(t, c.open(1), "is corrupt")
			wantError(t, c.open(1), "move the data folder aside")
		})
	}
}

func TestDamagedSnapshotStopsTheReplica(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1).start(1)
	c.write(1, 20)
	c.await("there is a snapshot", func() bool {
		return len(ok(filepath.Glob(c.replicas[1].cfg.Dir+"/snapshots/*.snapshot"))(t)) > 0
	})
	c.write(1, 10)
	c.crash(1)
	c.damage(1, "snapshots/*.snapshot", c.written[4], flip)
	wantError(t, c.open(1), "wrong checksum")
	if held := c.replicas[1].list.all(); len(held) > 0 {
		t.Errorf("the machine was given %q", held)
	}
}

func TestUnwritableSnapshotFolderStopsTheReplica(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1).start(1)
	r := c.replicas[1]
	c.settle(1)
	check(t, os.Remove(filepath.Join(r.cfg.Dir, "snapshots")))
	c.await("it stops", func() bool { return r.Propose([]byte("x")) != nil })
	wantError(t, r.Read(c.ctx()), "cannot write to "+r.cfg.Dir)
}

func TestDataFolderHasOneOwner(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1).start(1)
	_, inUse := Salvage(c.replicas[1].cfg, &list{})
	wantError(t, inUse, "in use by another process")
}

func TestBadConfigurationIsRefused(t *testing.T) {
	t.Parallel()
	for want, spoil := range map[string]func(*Config){
		"outside the data folder": func(cfg *Config) { cfg.MembersFile = filepath.Join(cfg.Dir, "members") },
		"listed twice":            func(cfg *Config) { cfg.Members = append(cfg.Members, cfg.Members...) },
		"no voter":                func(cfg *Config) { cfg.Members = nil },
		"not a valid replica id":  func(cfg *Config) { cfg.ID = 0 },
		"copy it from another":    func(cfg *Config) { check(t, os.WriteFile(cfg.MembersFile, []byte("{"), 0o600)) },
		"has format 2":            func(cfg *Config) { check(t, os.WriteFile(cfg.MembersFile, []byte(`{"format":2}`), 0o600)) },
	} {
		t.Run(strings.ReplaceAll(want, " ", "_"), func(t *testing.T) {
			c := newCluster(t, 1)
			spoil(&c.replicas[1].cfg)
			wantError(t, c.open(1), want)
		})
	}
}

// ranApart runs a test in a process of its own, where it returns false. A limit on file sizes holds for a whole process,
// and would fail other tests, and the log that go test keeps of the files that they open.
func ranApart(t *testing.T) bool {
	const mark = "PALISADE_TEST_APART"
	if os.Getenv(mark) != "" {
		return false
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), mark+"=1")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
	return true
}

func limitFileSizes(t *testing.T, bytes uint64) (makeRoom func()) {
	var usual syscall.Rlimit
	check(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual))
	makeRoom = func() { check(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual)) }
	t.Cleanup(makeRoom)
	check(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: bytes, Max: usual.Max}))
	return makeRoom
}

func TestFullDiskStopsTheReplicaAndLosesNothing(t *testing.T) {
	if ranApart(t) {
		return
	}
	c := stoppedSingle(t, 3).start(1)
	r := c.replicas[1]
	c.settle(1)
	makeRoom := limitFileSizes(t, 1<<20)

	tooMuch := strings.Repeat("x", 2<<20)
	check(t, r.Propose([]byte(tooMuch)))
	c.await("it stops", func() bool { return r.Err() != nil })
	wantError(t, r.Err(), "cannot write to "+r.cfg.Dir)
	_ = r.Close() // fails for the same reason
	if slices.Contains(r.list.all(), tooMuch) {
		t.Error("a command that was not stored was applied")
	}
	makeRoom()
	c.start(1).verify(1)
	c.write(1, 1)
}

func TestADiskThatWasOnceFullStopsNothingLater(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s, _, err := openStore(dir, "test")
	check(t, err)
	check(t, s.close())
	obstacle := filepath.Join(dir, "log", "0.tmp") // It fails the next segment as a full disk does.
	check(t, os.Mkdir(obstacle, 0o700))
	s, _, err = openStore(dir, "test")
	check(t, err)
	time.Sleep(time.Second) // in which the library fails to allocate its next segment
	check(t, os.Remove(obstacle))
	hard := &pb.HardState{Term: new(uint64(1))}
	for index := range uint64(6) {
		check(t, s.write([]core.Write{{Hard: hard, Entries: entries(1, index+1, index+1, 4<<20)}}))
	}
	check(t, s.close())
	if saved := ok(readStore(dir, "test"))(t); len(saved.Entries) != 6 {
		t.Errorf("the log has %d entries", len(saved.Entries))
	}
}

func entries(term, first, last uint64, size int) (list []*pb.Entry) {
	for index := first; index <= last; index++ {
		list = append(list, &pb.Entry{Term: new(term), Index: new(index), Data: bytes.Repeat([]byte{1}, size)})
	}
	return list
}

func TestStoreReadsBackWhatCounts(t *testing.T) {
	t.Parallel()
	hard := func(term, commit uint64) *pb.HardState { return &pb.HardState{Term: new(term), Commit: new(commit)} }
	first := core.Write{Hard: hard(1, 1), Entries: entries(1, 1, 5, 1)}
	for name, test := range map[string]struct {
		then []core.Write
		want string
	}{
		"overruled entries": {
			[]core.Write{{Hard: hard(2, 1), Entries: entries(2, 3, 3, 1)}},
			"term 2, snapshot {0 0}, entries 1/1 2/1 3/2",
		},
		"overruled entries past a snapshot": {
			[]core.Write{{Hard: hard(2, 3), Entries: entries(2, 3, 3, 1)}, {Hard: hard(2, 3), Snapshot: core.Position{Index: 3, Term: 2}}},
			"term 2, snapshot {3 2}, entries",
		},
		"own snapshot": {
			[]core.Write{{Hard: hard(1, 4), Snapshot: core.Position{Index: 3, Term: 1}}},
			"term 1, snapshot {3 1}, entries 4/1 5/1",
		},
		"the leader's snapshot, with entries": {
			[]core.Write{{Hard: hard(3, 21), Snapshot: core.Position{Index: 20, Term: 2}, Replace: true, Entries: entries(3, 21, 21, 1)}},
			"term 3, snapshot {20 2}, entries 21/3",
		},
		"entries without their term": {
			[]core.Write{{Entries: entries(4, 2, 2, 1)}},
			"term 4, snapshot {0 0}, entries 1/1 2/4",
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			log, _, err := openStore(dir, "test")
			check(t, err)
			for _, w := range test.then {
				saveSnapshot(t, dir, w.Snapshot)
			}
			check(t, errors.Join(log.write(append([]core.Write{first}, test.then...)), log.close()))
			log, saved, err := openStore(dir, "test")
			check(t, err)
			check(t, log.close())
			got := fmt.Sprintf("term %d, snapshot %v, entries", saved.Hard.GetTerm(), saved.Snapshot)
			for _, e := range saved.Entries {
				got += fmt.Sprintf(" %d/%d", e.GetIndex(), e.GetTerm())
			}
			if got != test.want {
				t.Errorf("got %q, want %q", got, test.want)
			}
		})
	}
}

func TestSegmentsBeforeTheSnapshotAreDeleted(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	log, _, err := openStore(dir, "test")
	check(t, err)
	const last = 20 // of 1 MiB, which is into the second segment
	var hard *pb.HardState
	for index := uint64(1); index <= last; index++ {
		hard = &pb.HardState{Term: new(uint64(1)), Commit: new(index)}
		check(t, log.write([]core.Write{{Hard: hard, Entries: entries(1, index, index, 1<<20)}}))
	}
	saveSnapshot(t, dir, core.Position{Index: last - 1, Term: 1})
	check(t, log.write([]core.Write{{Hard: hard, Snapshot: core.Position{Index: last - 1, Term: 1}}}))
	check(t, log.close())
	for range 2 { // A start leaves the log as readable as it found it.
		log, saved, err := openStore(dir, "test")
		check(t, err)
		check(t, log.close())
		if len(saved.Entries) != 1 || saved.Entries[0].GetIndex() != last {
			t.Fatalf("%d entries follow snapshot %v", len(saved.Entries), saved.Snapshot)
		}
	}
	if segments := ok(filepath.Glob(filepath.Join(dir, logFiles)))(t); len(segments) != 1 {
		t.Errorf("segments left: %v", segments)
	}
}
