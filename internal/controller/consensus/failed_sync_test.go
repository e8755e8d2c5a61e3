package consensus

import (
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
	"github.com/palisade-cloud/palisade/internal/node/disktest"
)

func TestWhatIsLoggedAfterAFailedSyncSurvivesAReboot(t *testing.T) {
	disk := disktest.Thin(t)
	dir := filepath.Join(disk.Dir, "data")
	write := func(log *store, index uint64) error {
		entry := &pb.Entry{Term: new(uint64(1)), Index: &index, Data: []byte(strings.Repeat("x", 20_000))}
		return log.write([]core.Write{{Hard: &pb.HardState{Term: entry.Term, Commit: new(index - 1)}, Entries: []*pb.Entry{entry}}})
	}
	log, _, err := openStore(dir, "test")
	check(t, err)
	check(t, write(log, 1))
	disk.WhilePoolIsFull(func() {
		if write(log, 2) == nil {
			t.Fatal("the sync did not fail")
		}
		_ = log.close()
	})

	log, saved, err := openStore(dir, "test")
	check(t, err)
	const last = 5
	for index := len(saved.Entries) + 1; index <= last; index++ {
		check(t, write(log, uint64(index)))
	}
	check(t, log.close())
	disk.Reboot()

	log, saved, err = openStore(dir, "test")
	check(t, err)
	check(t, log.close())
	if len(saved.Entries) != last {
		t.Errorf("%d of %d entries are left", len(saved.Entries), last)
	}
}
