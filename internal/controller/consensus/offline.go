package consensus

import (
	"errors"
	"fmt"
	"io"
	"os"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

// Seed fills an empty data folder so that a new cluster starts from a snapshot of a machine. Seed one founder:
// it wins the first election, and the other members start empty and fetch the snapshot from it.
func Seed(dir, cluster string, snapshot func(io.Writer) error) (err error) {
	if files, _ := os.ReadDir(dir); len(files) > 0 {
		return fmt.Errorf("%s is not empty", dir)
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

// Salvage loads all that a stopped replica holds into a fresh machine, to make a backup when most voters are
// lost. The result may lack acknowledged commands, and may hold some that were never committed.
func Salvage(dir, cluster string, machine Machine) (err error) {
	if files, _ := os.ReadDir(dir); len(files) == 0 {
		return fmt.Errorf("%s holds no data", dir)
	}
	log, saved, err := openStore(dir, cluster)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.close()) }()
	if saved.Snapshot.Index > 0 {
		if err := snapshotsOf(dir).restore(saved.Snapshot, machine); err != nil {
			return err
		}
	}
	for _, entry := range saved.Entries {
		commands, err := core.Commands(entry)
		if err != nil {
			return err
		}
		if len(commands) > 0 {
			machine.Apply(commands)
		}
	}
	return nil
}
