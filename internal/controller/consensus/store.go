package consensus

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// storeFormat 1 is that of the releases before 0.6, and 2 that of 0.6. Only their bridges apply their commands.
const storeFormat = 3

// Two segments are always allocated, so the default of 64 MB would make an empty data folder 128 MB.
func init() { wal.SegmentSizeBytes = 16 << 20 }

// store is the durable log. It is read only when it is opened.
type store struct {
	lock    io.Closer
	dataDir string
	wal     *wal.WAL
	checked time.Time // by renewSpare
	// Unlinking a segment takes milliseconds, so writes go on beside it. pruneErr may be read once pruning is over.
	pruning  sync.WaitGroup
	pruneErr error
}

// label heads each of the log's segments.
type label struct {
	Format  int    `cbor:"1,keyasint"`
	Cluster string `cbor:"2,keyasint"`
}

func (l label) check(dataDir, cluster string) error {
	switch {
	case l.Format != storeFormat:
		return fmt.Errorf("%s has format %d, and this program reads format %d", dataDir, l.Format, storeFormat)
	case l.Cluster != cluster:
		return fmt.Errorf("%s belongs to cluster %q, not %q", dataDir, l.Cluster, cluster)
	}
	return nil
}

func openStore(dataDir, cluster string) (_ *store, _ core.Saved, err error) {
	// The library's own lock comes too late: it reads the log first, and a log being written looks damaged.
	lock, err := lockFolder(dataDir)
	if err != nil {
		return nil, core.Saved{}, err
	}
	defer func() {
		if err != nil {
			_ = lock.Close()
		}
	}()
	dir := filepath.Join(dataDir, "log")
	if !wal.Exist(dir) {
		if err := createLog(dir, label{storeFormat, cluster}); err != nil {
			return nil, core.Saved{}, fmt.Errorf("cannot write to %s: %w", dataDir, err)
		}
	}
	_ = os.Remove(filepath.Join(dir, "1.tmp")) // A crash may leave this spare, which no later run uses.
	if err := syncTail(dir); err != nil {
		return nil, core.Saved{}, fmt.Errorf("cannot write to %s: %w", dataDir, err)
	}
	last, end, err := checkRecords(dir)
	if err != nil {
		return nil, core.Saved{}, corrupt(dir, err)
	}
	log, found, saved, err := readLog(dir, snapshotsOf(dataDir), wal.Open)
	if errors.Is(err, io.ErrUnexpectedEOF) { // a write was cut short
		if err = cutTail(last, end); err == nil {
			log, found, saved, err = readLog(dir, snapshotsOf(dataDir), wal.Open)
		}
	}
	if err != nil {
		return nil, saved, corrupt(dir, err)
	}
	if err := found.check(dataDir, cluster); err != nil {
		return nil, saved, errors.Join(err, log.Close())
	}
	return &store{lock: lock, dataDir: dataDir, checked: time.Now(), wal: log}, saved, nil
}

func lockFolder(dir string) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := fileutil.TryLockFile(filepath.Join(dir, "lock"), os.O_WRONLY|os.O_CREATE, 0o600)
	if errors.Is(err, fileutil.ErrLocked) {
		err = fmt.Errorf("%s is in use by another process", dir)
	}
	return lock, err
}

func createLog(dir string, l label) error {
	encoded, err := cbor.Marshal(l)
	if err != nil {
		return err
	}
	log, err := wal.Create(zap.NewNop(), dir, encoded)
	if err != nil {
		return err
	}
	return errors.Join(log.Close(), fsync.Dir(filepath.Dir(filepath.Dir(dir)))) // the data folder may be new too
}

func readLog(dir string, files snapshots, open func(*zap.Logger, string, *walpb.Snapshot) (*wal.WAL, error)) (log *wal.WAL, found label, saved core.Saved, err error) {
	defer func() {
		if cause := recover(); cause != nil { // the library panics on a record that it cannot decode
			err = fmt.Errorf("%v", cause)
		}
		if err != nil && log != nil {
			_ = log.Close()
		}
	}()
	starts, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return nil, found, saved, err
	}
	start, err := newestStart(starts, files)
	if err != nil {
		return nil, found, saved, err
	}
	if log, err = open(zap.NewNop(), dir, start); err != nil {
		return nil, found, saved, err
	}
	encoded, hard, entries, err := log.ReadAll()
	if err != nil {
		return log, found, saved, err
	}
	if len(entries) > 0 && entries[0].GetTerm() < start.GetTerm() {
		entries = nil // the library keeps entries that were overruled at or before the snapshot
	}
	if n := len(entries); n > 0 && entries[n-1].GetTerm() > hard.GetTerm() { // torn between entries and term
		hard.Term, hard.Vote = entries[n-1].Term, nil
	}
	if last := start.GetIndex() + uint64(len(entries)); hard.GetCommit() > last {
		return log, found, saved, fmt.Errorf("it has committed entry %d, and neither it nor a snapshot goes past %d", hard.GetCommit(), last)
	}
	saved = core.Saved{Hard: hard, Snapshot: positionOf(start), Entries: entries}
	return log, found, saved, cbor.Unmarshal(encoded, &found)
}

// newestStart passes over a record whose snapshot is gone. A crash can leave one that no commit index covers:
// the next start deletes its file, and later commits then make it count.
func newestStart(starts []*walpb.Snapshot, files snapshots) (*walpb.Snapshot, error) {
	for _, start := range slices.Backward(starts) {
		if _, err := os.Stat(files.path(positionOf(start))); err == nil || start.GetIndex() == 0 {
			return start, nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return nil, errors.New("its first segments, or the snapshot that they follow, are missing")
}

func positionOf(start *walpb.Snapshot) core.Position {
	return core.Position{Index: start.GetIndex(), Term: start.GetTerm()}
}

// write makes the writes durable, with one sync unless there is a snapshot among them.
func (s *store) write(writes []core.Write) error {
	if err := s.renewSpare(); err != nil {
		return err
	}
	var hard *pb.HardState
	var entries []*pb.Entry
	for _, w := range writes {
		if w.Snapshot.Index > 0 {
			if err := s.save(hard, entries); err != nil {
				return err
			}
			if err := s.startAt(w.Snapshot, w.Hard); err != nil {
				return err
			}
			entries = nil
		}
		hard, entries = w.Hard, append(entries, w.Entries...)
	}
	return s.save(hard, entries)
}

// renewSpare opens the log again if it lacks its next segment, and there is now room for one. The library allocates that
// in advance and only once, so a disk that was full just then would stop the replica much later.
func (s *store) renewSpare() error {
	if time.Since(s.checked) < time.Second {
		return nil
	}
	s.checked = time.Now()
	dir := filepath.Join(s.dataDir, "log")
	isWhole := func(name string) bool {
		info, err := os.Stat(filepath.Join(dir, name))
		return err == nil && info.Size() >= wal.SegmentSizeBytes
	}
	var disk syscall.Statfs_t
	_ = syscall.Statfs(dir, &disk) // A disk that cannot say has no room.
	if isWhole("0.tmp") || isWhole("1.tmp") || int64(disk.Bavail)*disk.Bsize < wal.SegmentSizeBytes {
		return nil
	}
	if err := errors.Join(s.pruned(), s.wal.Close()); err != nil {
		return err
	}
	log, _, _, err := readLog(dir, snapshotsOf(s.dataDir), wal.Open)
	if err == nil {
		s.wal = log
	}
	return err
}

// save syncs even where the library would not, as checkTail requires.
func (s *store) save(hard *pb.HardState, entries []*pb.Entry) error {
	if err := s.wal.Save(hard, entries); err != nil || len(entries) > 0 || hard == nil {
		return err
	}
	return s.wal.Sync()
}

// startAt records a snapshot. It counts only once a commit index covers it, which must precede the entries
// that follow it.
func (s *store) startAt(at core.Position, hard *pb.HardState) error {
	if err := s.wal.SaveSnapshot(&walpb.Snapshot{Index: new(at.Index), Term: new(at.Term), ConfState: &pb.ConfState{}}); err != nil {
		return err
	}
	if err := s.save(&pb.HardState{Term: hard.Term, Vote: hard.Vote, Commit: new(at.Index)}, nil); err != nil {
		return err
	}
	if err := errors.Join(s.pruned(), s.wal.ReleaseLockTo(at.Index)); err != nil {
		return err
	}
	s.pruning.Go(func() { s.pruneErr = pruneSegments(filepath.Join(s.dataDir, "log"), at.Index) })
	return nil
}

// pruned waits until no segment is being deleted.
func (s *store) pruned() error {
	s.pruning.Wait()
	return s.pruneErr
}

func (s *store) close() error {
	return errors.Join(s.pruned(), s.wal.Close(), s.lock.Close())
}
