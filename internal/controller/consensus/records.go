package consensus

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// checkRecords fails for damage that the library would not find, and returns where the last segment's readable records end.
func checkRecords(dir string) (last string, end int64, err error) {
	names, err := fileutil.ReadDir(dir, fileutil.WithExt(".wal"))
	if err != nil {
		return "", 0, err
	}
	for i, name := range names {
		last = filepath.Join(dir, name)
		if end, err = checkSegment(last); err == nil && i < len(names)-1 {
			err = checkWhole(last, end)
		}
		if err != nil {
			return "", 0, err
		}
	}
	return last, end, checkTail(last, end)
}

// checkWhole fails if a finished segment has anything past its readable records. It was synced before the next one
// began, so that is no torn tail, though the library takes it for one when it only reads.
func checkWhole(path string, end int64) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if len(bytes.TrimLeft(content[end:], "\x00")) > 0 {
		return fmt.Errorf("%s is unreadable at byte %d, and is not the last segment", filepath.Base(path), end)
	}
	return nil
}

// checkSegment reads a segment as far as it can. A record's checksum leaves out its type and the count of its padding,
// so its content must vouch for the first, and its end, a multiple of 8, for the second.
func checkSegment(path string) (end int64, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	decoder := wal.NewDecoder(fileutil.NewFileReader(file))
	for record := new(walpb.Record); decoder.Decode(record) == nil; end = decoder.LastOffset() {
		if record.GetType() == wal.CrcType {
			decoder.UpdateCRC(record.GetCrc())
		}
		if decoder.LastOffset()%8 != 0 {
			return 0, fmt.Errorf("the record at byte %d of %s has the wrong padding", end, filepath.Base(path))
		}
		if !fitsType(record) {
			return 0, fmt.Errorf("the record at byte %d of %s is not of its type", end, filepath.Base(path))
		}
	}
	return end, nil
}

func fitsType(record *walpb.Record) bool {
	is := func(m proto.Message) bool {
		return len(record.GetData()) > 0 && proto.Unmarshal(record.GetData(), m) == nil && len(m.ProtoReflect().GetUnknown()) == 0
	}
	switch record.GetType() {
	case wal.EntryType: // a state reads as an entry whose type is its term, and that has no data
		e := new(pb.Entry)
		return is(e) && e.GetIndex() > 0 && (e.GetType() == pb.EntryNormal || len(e.GetData()) > 0)
	case wal.StateType: // an empty entry reads as a state with no term
		hard := new(pb.HardState)
		return is(hard) && hard.GetTerm() > 0
	case wal.SnapshotType:
		return is(new(walpb.Snapshot))
	case wal.CrcType:
		return len(record.GetData()) == 0
	}
	return record.GetType() == wal.MetadataType // which the library compares with the label
}
