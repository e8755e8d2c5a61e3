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
}

// Salvage loads all that a stopped replica holds into a fresh machine, to make a backup when most voters are lost.
// It only reads. The result may lack acknowledged commands.
func Salvage(cfg Config, machine Machine) (found Salvaged, _ error) {
	saved, err := readStore(cfg.Dir, cfg.Cluster)
	if err != nil {
		return found, err
	}
	if saved.Snapshot.Index > 0 {
		if err := snapshotsOf(cfg.Dir).restore(saved.Snapshot, machine); err != nil {
			return found, err
		}
	}
	note, _ := os.ReadFile(cfg.AppliedFile) // a disk that has lost it is still worth salvaging
	applied, count := decodeApplied(note, cfg.Cluster), 0
	for _, entry := range saved.Entries {
		commands, err := core.Commands(entry)
		if err != nil {
			return found, err
		}
		if len(commands) > 0 {
			machine.Apply(commands)
		}
		// The log's own commit index is saved only with a later entry.
		count += len(commands)
		if entry.GetIndex() <= saved.Hard.GetCommit() || applied == (core.Position{Index: entry.GetIndex(), Term: entry.GetTerm()}) {
			found.Committed = count
		}
	}
	found.Short = !saved.Reaches(applied)
	return found, nil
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
