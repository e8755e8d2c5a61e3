package home

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
	"github.com/palisade-cloud/palisade/internal/node/pause"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// The leader ends the log with one command, so each replica hands over the same state, whatever its own log's tail was.
// A replica writes its handover, and only then tells the others its digest. It is done when it has heard that digest from
// every voter. It then leaves for the next release, so one that is slower may never hear enough, or reach the log's end.
// That one is done when it meets a controller which has imported. It keeps its handover only if that has the imported digest.

const (
	closeEvery  = 100 * time.Millisecond
	reportEvery = 3 * time.Second
)

// OpenOld reads the folder of a controller whose own process holds it.
func OpenOld(dir, dataDir string) (*Controller, error) {
	c := &Controller{Folder: node.Held(dir), dataDir: dataDir}
	if err := settings.Read(c.Path(controllerFile), node.Format, &c.controllerSettings); err != nil {
		return nil, err
	}
	return c, c.loadCredentials()
}

// DataDir is the folder of the old log.
func (c *Controller) DataDir() string { return cmp.Or(c.dataDir, c.Folder.DataDir()) }

// CloseLog returns once the controller may import the handover in its data folder or, if it leaves none, may start with an empty log.
// It may be killed at any point, and run again.
func (c *Controller) CloseLog(ctx context.Context, log *slog.Logger) error {
	if err := c.Migrate(); err != nil {
		return err
	}
	store, err := c.OpenHistory(history.Retention{}, log) // Nothing prunes it here.
	if err != nil {
		return err
	}
	defer store.Close()
	peers, err := new(net.ListenConfig).Listen(ctx, "tcp", c.Listen.Peers)
	if err != nil {
		return err
	}
	cl := &closer{Controller: c, digests: map[consensus.NodeID]string{}}
	cl.machine = &closingMachine{history: store, handOver: cl.handOver, state: state.New(), own: map[id.Version]uint64{}}
	cfg := c.Consensus(peers)
	cfg.Machine, cfg.Checker, cfg.OnMessage, cfg.OnSuccessor, cfg.Log = cl.machine, cl.machine, cl.hear, cl.meetSuccessor, log
	cfg.Returned = nil // The settings are the next release's to write.
	if cl.node, err = consensus.Open(cfg); err != nil {
		return err
	}
	agreed, err := cl.agree(ctx, log)
	if err := errors.Join(err, cl.node.Close()); err != nil {
		return err
	}
	return cl.keepOnly(agreed)
}

type closer struct {
	*Controller
	node    *consensus.Node
	machine *closingMachine

	mu      sync.Mutex
	digests map[consensus.NodeID]string
	// imported is nil until a controller of the next release is met. It is empty if that did not import a handover of its own.
	imported *string
}

func (cl *closer) path() string { return filepath.Join(cl.DataDir(), handover.FileName) }

func (cl *closer) handOver(s *state.State) error {
	file, err := handoverOf(s)
	if err != nil {
		return err
	}
	if err := settings.WriteFile(cl.path(), file); err != nil {
		return err
	}
	digest, err := handover.ReadDigest(bytes.NewReader(file))
	if err == nil {
		cl.hear(cl.ID, []byte(digest.String()))
	}
	return err
}

func handoverOf(s *state.State) ([]byte, error) {
	records, err := s.HandOver()
	if err != nil {
		return nil, err
	}
	var file bytes.Buffer
	err = handover.Write(&file, records)
	return file.Bytes(), err
}

func (cl *closer) hear(from consensus.NodeID, digest []byte) {
	cl.mu.Lock()
	defer cl.mu.Unlock()
	cl.digests[from] = string(digest)
}

func (cl *closer) meetSuccessor(imported string) {
	cl.mu.Lock()
	defer cl.mu.Unlock()
	if cl.imported == nil || imported != "" {
		cl.imported = &imported
	}
}

// agree returns the digest of what the cluster goes on from, or an empty one if that is not known here.
func (cl *closer) agree(ctx context.Context, log *slog.Logger) (string, error) {
	go cl.propose(ctx)
	for reported := time.Now(); ; {
		if err := cmp.Or(cl.node.Err(), cl.machine.err()); err != nil {
			return "", err
		}
		if err := cl.node.Halted(); err != nil {
			return "", fmt.Errorf(`%w; follow "The controllers differ" in upgrade.md`, err)
		}
		members := cl.node.Status().Members
		agreed, done := cl.announce(members)
		if done {
			return agreed, nil
		}
		if time.Since(reported) > reportEvery {
			cl.report(ctx, log, members)
			reported = time.Now()
		}
		if err := pause.For(ctx, closeEvery); err != nil {
			return "", err
		}
	}
}

// propose has a leader end the log. It first applies all that is committed, which tells it the last maintenances.
func (cl *closer) propose(ctx context.Context) {
	for cl.node.Err() == nil && pause.For(ctx, closeEvery) == nil {
		if _, err := cl.node.LeaderRead(ctx); err != nil {
			continue
		}
		if command := cl.machine.closing(state.TimeOf(time.Now()), cl.Recalled); command != nil {
			_ = cl.node.ProposeAsLeader(command) // It is proposed again.
		}
	}
}

func (cl *closer) announce(members []consensus.Member) (agreed string, done bool) {
	cl.mu.Lock()
	defer cl.mu.Unlock()
	if cl.imported != nil {
		return *cl.imported, true
	}
	own := cl.digests[cl.ID]
	done = own != ""
	for _, m := range members {
		if own != "" && m.ID != cl.ID {
			cl.node.Send(m.ID, []byte(own))
		}
		done = done && (!m.Voter || cl.digests[m.ID] == own)
	}
	return own, done
}

// report says whom the upgrade waits for. Its roll call also finds a successor that would not call this controller.
func (cl *closer) report(ctx context.Context, log *slog.Logger, members []consensus.Member) {
	ctx, cancel := context.WithTimeout(ctx, consensus.LagAllowed)
	defer cancel()
	reachable := map[consensus.NodeID]bool{}
	for _, p := range cl.node.RollCall(ctx) {
		reachable[p.ID] = p.Reachable
	}
	cl.mu.Lock()
	defer cl.mu.Unlock()
	for _, m := range members {
		log := log.With("voter", FormatID(m.ID), "address", m.Addr)
		switch own, theirs := cl.digests[cl.ID], cl.digests[m.ID]; {
		case !m.Voter || cl.imported != nil:
		case !reachable[m.ID]:
			log.Warn("the upgrade waits for a voter that is down, or still runs the earlier release")
		case own != "" && theirs != "" && own != theirs:
			log.Error(`the upgrade waits, since a voter has come to another state than this controller; follow "The controllers differ" in upgrade.md`,
				"its_digest", theirs, "own_digest", own)
		}
	}
}

// keepOnly deletes a handover, be it of an earlier run, unless it has a digest.
func (cl *closer) keepOnly(digest string) error {
	file, err := os.Open(cl.path())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	if found, err := handover.ReadDigest(file); err == nil && found.String() == digest {
		return nil
	}
	return errors.Join(os.Remove(cl.path()), fsync.Dir(cl.DataDir()))
}
