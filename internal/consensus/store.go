package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/palisade-cloud/palisade/internal/consensus/core"
)

const storeFormat = 1

// store is the durable log: one key for each entry after the snapshot, and one for the head. It is read only
// when it is opened.
type store struct {
	db   *pebble.DB
	head head
}

// head is rewritten by every write, and says which entries count.
type head struct {
	Format   int           `cbor:"1,keyasint"`
	Cluster  string        `cbor:"2,keyasint"`
	Term     uint64        `cbor:"3,keyasint"`
	Vote     uint64        `cbor:"4,keyasint"`
	Commit   uint64        `cbor:"5,keyasint"`
	Snapshot core.Position `cbor:"6,keyasint"`
	Last     uint64        `cbor:"7,keyasint"`
}

var headKey = []byte("head")

func entryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'e'}, index) }

// openStore calls failed, from any goroutine, if the store cannot do its background work.
func openStore(dataDir, cluster string, failed func(error)) (*store, core.Saved, error) {
	dir := filepath.Join(dataDir, "log")
	db, err := pebble.Open(dir, &pebble.Options{
		FormatMajorVersion: pebble.FormatWALSyncChunks, // tells a torn tail from damage further in
		MemTableSize:       16 << 20,
		Logger:             storeLogger{},
		EventListener:      &pebble.EventListener{BackgroundError: failed},
	})
	switch {
	case errors.Is(err, syscall.EAGAIN):
		return nil, core.Saved{}, fmt.Errorf("%s is in use by another process", dataDir)
	case pebble.IsCorruptionError(err):
		return nil, core.Saved{}, corrupt(dir, err)
	case err != nil:
		return nil, core.Saved{}, fmt.Errorf("cannot open %s: %w", dir, err)
	}
	s := &store{db: db, head: head{Format: storeFormat, Cluster: cluster}}
	saved, err := s.load()
	switch {
	case s.head.Format != storeFormat:
		err = fmt.Errorf("%s has format %d, and this program reads format %d", dir, s.head.Format, storeFormat)
	case err != nil:
		err = corrupt(dir, err)
	case s.head.Cluster != cluster:
		err = fmt.Errorf("%s belongs to cluster %q, not %q", dataDir, s.head.Cluster, cluster)
	}
	if err != nil {
		return nil, saved, errors.Join(err, s.close())
	}
	return s, saved, nil
}

func (s *store) load() (core.Saved, error) {
	h := &s.head
	if err := s.get(headKey, func(b []byte) error { return cbor.Unmarshal(b, h) }); err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return core.Saved{}, err
	}
	saved := core.Saved{Hard: &pb.HardState{Term: new(h.Term), Vote: new(h.Vote), Commit: new(h.Commit)}, Snapshot: h.Snapshot}
	for index := h.Snapshot.Index + 1; index <= h.Last; index++ {
		entry := new(pb.Entry)
		if err := s.get(entryKey(index), func(b []byte) error { return proto.Unmarshal(b, entry) }); err != nil {
			return saved, fmt.Errorf("entry %d: %w", index, err)
		}
		saved.Entries = append(saved.Entries, entry)
	}
	return saved, nil
}

func (s *store) get(key []byte, decode func([]byte) error) error {
	value, release, err := s.db.Get(key)
	if err != nil {
		return err
	}
	return errors.Join(decode(value), release.Close())
}

// write makes the writes durable, with one sync.
func (s *store) write(writes []core.Write) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	batch, h := s.db.NewBatch(), &s.head
	for _, w := range writes {
		h.Term, h.Vote, h.Commit = w.Hard.GetTerm(), w.Hard.GetVote(), w.Hard.GetCommit()
		if w.Snapshot.Index > 0 {
			h.Snapshot = w.Snapshot
			err = errors.Join(err, batch.DeleteRange(entryKey(0), entryKey(w.Snapshot.Index+1), nil))
		}
		if w.Replace {
			h.Last = w.Snapshot.Index
		}
		for _, entry := range w.Entries {
			h.Last = entry.GetIndex()
			value, bad := proto.Marshal(entry)
			err = errors.Join(err, bad, batch.Set(entryKey(h.Last), value, nil))
		}
	}
	value, bad := cbor.Marshal(h)
	if err = errors.Join(err, bad, batch.Set(headKey, value, nil)); err != nil {
		return err
	}
	return errors.Join(batch.Commit(pebble.Sync), batch.Close())
}

func (s *store) close() error { return s.db.Close() }

// storeLogger turns a failed sync, which by default ends the process, into a panic that write reports.
type storeLogger struct{}

func (storeLogger) Infof(string, ...any)  {}
func (storeLogger) Errorf(string, ...any) {}
func (storeLogger) Fatalf(format string, args ...any) {
	panic(fmt.Sprintf(format, args...))
}
