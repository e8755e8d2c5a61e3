package consensus

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/wal"
	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

// Seed fills a data folder that has no log, so that a new cluster starts from a snapshot of a machine. Seed one founder:
// it wins the first election, and the other members start empty and fetch the snapshot from it.
func Seed(dir, cluster string, snapshot func(io.Writer) error) (err error) {
	if wal.Exist(filepath.Join(dir, "log")) {
		return fmt.Errorf("%s is not empty: it has a log", dir)
	}
	log, saved, err := openStore(dir, cluster)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.close()) }()
	files := snapshotsOf(dir)
	if err := files.tidy(saved.Snapshot); err != nil {
		return err
	}
	at := core.Position{Index: 1, Term: 1}
	if err := files.save(at, snapshot); err != nil {
		return err
	}
	return log.write([]core.Write{{Hard: &pb.HardState{Term: new(at.Term), Commit: new(at.Index)}, Snapshot: at, Replace: true}})
}

// Salvaged is what is known of the commands that Salvage has applied.
type Salvaged struct {
	// Committed is how many of them are known to be committed.
	Committed int
	// Short says that the replica had applied entries that its log no longer has.
	Short bool
	// Differs, unless nil, says how the machine's results are not those that the log has confirmed. Salvage has stopped there.
	Differs error
}

// Salvage loads all that a stopped replica holds into a fresh machine. It only reads. The result may lack acknowledged commands.
// The configuration's Checker, if there is one, is told to expect the log's last check, and is released as far as the checks agree.
func Salvage(cfg Config, machine Machine) (found Salvaged, _ error) {
	saved, err := readStore(cfg.Dir, cfg.Cluster)
	if err != nil {
		return found, err
	}
	note, _ := os.ReadFile(cfg.AppliedFile) // a disk that has lost it is still worth salvaging
	applied, count := decodeApplied(note, cfg.Cluster), 0
	found.Short = !saved.Reaches(applied)
	var replay core.Replay
	var batches [][][]byte
	for _, entry := range saved.Entries {
		commands, err := replay.Read(entry)
		if err != nil {
			return found, err
		}
		if len(commands) > 0 {
			batches = append(batches, commands)
		}
		// The log's own commit index is saved only with a later entry.
		count += len(commands)
		if entry.GetIndex() <= saved.Hard.GetCommit() || applied == (core.Position{Index: entry.GetIndex(), Term: entry.GetTerm()}) {
			found.Committed = count
		}
	}
	if cfg.Checker != nil {
		cfg.Checker.Expect(replay.LastCheck())
	}
	if saved.Snapshot.Index > 0 {
		if err := snapshotsOf(cfg.Dir).restore(saved.Snapshot, machine); err != nil {
			return found, err
		}
		found.Differs = compare(&replay, cfg.Checker)
	}
	for ; len(batches) > 0 && found.Differs == nil; batches = batches[1:] {
		machine.Apply(batches[0])
		found.Differs = compare(&replay, cfg.Checker)
	}
	return found, nil
}

func compare(replay *core.Replay, checker Checker) error {
	if checker == nil {
		return nil
	}
	own, err := checker.Checks()
	if err != nil {
		return err
	}
	confirmed, differs := replay.Compare(own)
	checker.Release(confirmed)
	return differs
}

// readStore is openStore for a disk that must not change, and may be mounted so. It passes over a torn tail.
func readStore(dataDir, cluster string) (core.Saved, error) {
	dir := filepath.Join(dataDir, "log")
	if !wal.Exist(dir) {
		return core.Saved{}, fmt.Errorf("%s holds no data", dataDir)
	}
	if lock, err := os.Open(filepath.Join(dataDir, "lock")); err == nil { // a copy may lack it
		defer lock.Close()
		if err := unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}); err != nil {
			return core.Saved{}, fmt.Errorf("%s is in use by another process: %w", dataDir, err)
		}
	}
	if _, _, err := checkRecords(dir); err != nil {
		return core.Saved{}, corrupt(dir, err)
	}
	_, found, saved, err := readLog(dir, snapshotsOf(dataDir), wal.OpenForRead) // it closes once it is read
	if err != nil {
		return saved, corrupt(dir, err)
	}
	return saved, found.check(dataDir, cluster)
}
