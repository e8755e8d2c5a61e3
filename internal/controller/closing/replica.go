package closing

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/replay"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	lookEvery   = 50 * time.Millisecond
	reportEvery = 3 * time.Second
)

// replica is a running one whose machine only watches for the log's end.
type replica struct {
	*consensus.Node
	ended atomic.Bool
}

func (r *replica) Apply(commands [][]byte) {
	if slices.ContainsFunc(commands, func(c []byte) bool { return string(c) == replay.End }) {
		r.ended.Store(true)
	}
}

// Restore need not look, since no snapshot is taken after the end.
func (*replica) Restore(io.Reader) error { return nil }

func (*replica) Snapshot() func(io.Writer) error {
	return func(io.Writer) error { return errors.New("a replica that is closing has no state to save") }
}

// runUntil runs the replica until it is done, or has met a controller of the next release.
func (cl *closer) runUntil(ctx context.Context, done func(*replica) bool) (err error) {
	peers, err := new(net.ListenConfig).Listen(ctx, "tcp", cl.folder.Listen.Peers)
	if err != nil {
		return err
	}
	r, cfg := new(replica), cl.folder.Consensus(peers)
	cfg.Machine, cfg.OnMessage, cfg.Closing, cfg.Log = r, cl.poll.hear, cl.poll.meetSuccessor, cl.log
	cfg.Returned = nil // The settings are the next release's to write.
	if r.Node, err = consensus.Open(cfg); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.Close()) }()
	for reported := time.Now(); ; {
		if err := r.Err(); err != nil {
			return err
		}
		if _, met := cl.poll.successor(); met || done(r) {
			return nil
		}
		if time.Since(reported) > reportEvery {
			cl.report(ctx, r)
			reported = time.Now()
		}
		if err := pause.For(ctx, lookEvery); err != nil {
			return err
		}
	}
}

// hasEnded asks for the end, unless that has come.
func (*closer) hasEnded(r *replica) bool {
	ended := r.ended.Load()
	if !ended {
		_ = r.Propose([]byte(replay.End)) // It is proposed again.
	}
	return ended
}

// report says whom the upgrade waits for. Its roll call also finds a successor that would not call this controller.
func (cl *closer) report(ctx context.Context, r *replica) {
	ctx, cancel := context.WithTimeout(ctx, consensus.LagAllowed)
	defer cancel()
	members := r.Status().Membership
	for _, p := range r.RollCall(ctx) {
		m, _ := members.Find(p.ID)
		log := cl.log.With("voter", home.FormatID(m.ID), "address", m.Addr)
		_, met := cl.poll.successor()
		switch own, theirs := cl.poll.own(), cl.poll.wordOf(m.ID); {
		case !m.Voter || met:
		case !p.Reachable:
			log.Warn("the upgrade waits for a voter that is down, still runs the earlier release, or is replaying its log")
		case own.isDigest() && theirs.isDigest() && own != theirs:
			log.Error(`the upgrade waits, since a voter has come to another state than this controller; follow "The controllers differ" in upgrade.md`,
				"its_digest", theirs, "own_digest", own)
		}
	}
}
