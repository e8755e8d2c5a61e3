package daemon

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/access"
	"github.com/palisade-cloud/palisade/internal/node/backup"
)

// survivor makes a stopped controller with a snapshot and a log of so many commands, and a backup beside it.
func survivor(t *testing.T, snapshot, committed, uncommitted, backedUp int) (dir, path string) {
	t.Helper()
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	dir, path = t.TempDir(), filepath.Join(t.TempDir(), "palisade.backup")
	at, _ := node.ParseAddresses("127.0.0.1")
	err := home.Found(func(access.Access) error { return nil }, home.Founder{Dir: dir, ControllerSpec: home.ControllerSpec{Name: "ctl", Voter: true, Listen: at, Advertise: at}})
	c, unopened := home.OpenController(dir)
	check(err, unopened)
	after := func(commands int) func(io.Writer) error {
		s := state.New()
		for range commands {
			s.Apply(c.Genesis())
		}
		return s.Snapshot()
	}
	var good bytes.Buffer
	check(backup.Write(&good, c.CA, time.Now(), backup.Doubts{}, after(backedUp), func(io.Writer) error { return nil }, func(io.Writer) error { return nil }), os.WriteFile(path, good.Bytes(), 0o600),
		consensus.Seed(c.DataDir(), c.Cluster.String(), after(snapshot)))

	first := uint64(1) // the seed's index and term
	data, unencoded := cbor.Marshal(map[int][][]byte{1: {c.Genesis().Encode()}})
	log, err := wal.Open(zap.NewNop(), filepath.Join(c.DataDir(), "log"), &walpb.Snapshot{Index: &first, Term: &first})
	check(err, unencoded)
	var entries []*pb.Entry
	for i := range uint64(committed + uncommitted) {
		entries = append(entries, &pb.Entry{Index: new(first + 1 + i), Term: &first, Data: data})
	}
	_, _, _, err = log.ReadAll()
	check(err, log.Save(&pb.HardState{Term: &first, Commit: new(first + uint64(committed))}, entries), log.Close(), c.Close())
	return dir, path
}

// salvage returns what the command printed, and whether the file is as it was.
func salvage(dir, path string, flags ...string) (said string, kept bool, _ error) {
	before, _ := os.ReadFile(path)
	var out strings.Builder
	cmd := salvageCommand()
	cmd.SetArgs(append(flags, "--dir", dir, path))
	cmd.SetOut(&out)
	cmd.SilenceErrors, cmd.SilenceUsage = true, true
	err := cmd.Execute()
	after, _ := os.ReadFile(path)
	return out.String(), bytes.Equal(before, after), err
}

func TestSalvageKeepsABetterBackup(t *testing.T) {
	for _, c := range []struct {
		snapshot, committed, uncommitted, backedUp int
		want                                       string
	}{
		{0, 0, 0, 2, "holds no state"},
		{1, 0, 0, 2, "holds version 2"},
		{1, 1, 5, 3, "holds version 3"}, // a deposed leader
	} {
		_, kept, err := salvage(survivor(t, c.snapshot, c.committed, c.uncommitted, c.backedUp))
		if err == nil || !strings.Contains(err.Error(), c.want) || !kept {
			t.Errorf("got %v, want an error with %q and the file as it was", err, c.want)
		}
	}
}

func TestSalvageGoesByTheCommittedVersion(t *testing.T) {
	dir, path := survivor(t, 1, 2, 5, 2)
	for _, replaces := range []string{"an older backup", "its own file"} {
		if said, _, err := salvage(dir, path); err != nil || !strings.Contains(said, "with version 3 ") || !strings.Contains(said, "up to 8,") {
			t.Errorf("over %s it said %q: %v", replaces, said, err)
		}
	}
}

func TestARestoreVouchesForNoVersionThatMayHaveBeenOverruled(t *testing.T) {
	for _, uncommitted := range []int{0, 5} {
		dir, path := survivor(t, 1, 2, uncommitted, 2)
		_, _, unsalvaged := salvage(dir, path)
		b, unread := backup.Read(path)
		if err := errors.Join(unsalvaged, unread); err != nil {
			t.Fatal(err)
		}
		at, _ := node.ParseAddresses("127.0.0.1")
		to := home.Founder{Dir: t.TempDir(), ControllerSpec: home.ControllerSpec{Name: "new", Voter: true, Listen: at, Advertise: at}}
		unrestored := home.Restore(func(access.Access) error { return nil }, to, b, home.SuspendAll)
		_, _, unsalvaged = salvage(to.Dir, path) // to read the new state
		b, unread = backup.Read(path)
		if err := errors.Join(unrestored, unsalvaged, unread); err != nil {
			t.Fatal(err)
		}
		st, err := state.Load(bytes.NewReader(b.State))
		if err != nil {
			t.Fatal(err)
		}
		if l := st.Ledger(); l.Undone(3) || !l.Undone(4) || !l.Undone(8) {
			t.Errorf("with %d uncommitted after version 3, undone are 3: %v, 4: %v, 8: %v", uncommitted, l.Undone(3), l.Undone(4), l.Undone(8))
		}
	}
}
