package controller

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/node/pause"
	"github.com/palisade-cloud/palisade/internal/node/reachable"
)

const (
	membershipRetry   = 100 * time.Millisecond
	membershipTimeout = 10 * time.Second
	addressesEvery    = time.Second
	pruneEvery        = 2 * time.Second
)

// takeSeat makes the cluster's view of this controller match its folder: its addresses, which hosts
// learn, and its vote. A joiner asks for its own vote, so none is ever given to a machine that is not running.
func (c *controller) takeSeat(ctx context.Context, record model.Controller) {
	for wait := membershipRetry; ; wait = min(2*wait, membershipTimeout) {
		err := c.trySeat(ctx, record)
		if err == nil || ctx.Err() != nil {
			return
		}
		c.Log.Warn("cannot take this controller's place in the cluster yet", "err", err)
		if pause.For(ctx, wait) != nil {
			return
		}
	}
}

func (c *controller) trySeat(ctx context.Context, record model.Controller) error {
	if err := c.log.Read(ctx); err != nil {
		return err
	}
	c.contact.replayed(c.Now())
	if err := c.Await(ctx, id.Fleet, func(s *store.View) bool { return s.Ledger().Epoch() != 0 }); err != nil {
		return err
	}
	brief, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	if err := c.log.AddMember(brief, consensus.Member{ID: c.Node.ID, Addr: record.PeerAddr, Voter: c.Node.Voter}); err != nil {
		return err
	}
	record.Bound = new(policy.OwnAddresses).Update(c.Now(), slices.Concat(record.Bound, c.recordedAddresses(c.replica.State())))
	// The record comes last. Until it replaces the one that enrolment made, the join shows as unfinished.
	return c.putRecord(ctx, record)
}

// followAddresses has the hosts bar each address that the machine gains, if the controller listens on all.
func (c *controller) followAddresses(ctx context.Context, keeper *reachable.Keeper) {
	var own policy.OwnAddresses
	own.Update(c.Now(), c.recordedAddresses(c.replica.State()))
	var stuck []policy.Addr
	for pause.For(ctx, addressesEvery) == nil {
		now, err := c.Record()
		if err == nil {
			present := now.Bound
			now.Bound = own.Update(c.Now(), slices.Concat(present, stuck))
			if keeper != nil {
				st := c.replica.State()
				stuck = keeper.Follow(policy.AddressView{Recorded: c.recordedAddresses(st), At: st.Ledger().Version(), Enforced: st.EnforcedUpTo(id.Fleet), Own: now.Bound}, present)
			}
			err = c.putRecord(ctx, now)
		}
		if err != nil && ctx.Err() == nil {
			c.Log.Warn("cannot record this machine's addresses, which no VM may reach", "err", err)
		}
	}
}

// openReachable returns nil for a controller that listens at a single address. It reports no other, and so must shut none.
func (c *controller) openReachable(own []policy.Addr) *reachable.Keeper {
	path := c.Node.Path(reachable.File)
	if c.Node.Listen.IsWildcard() {
		return reachable.Open(path, own, c.Log)
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Log.Error("cannot remove the list of reachable addresses, so this machine's new ones stay shut", "err", err)
	}
	return nil
}

// recordedAddresses are this controller's further ones, as the cluster knows them. One that it lost while it was down lingers like any other.
func (c *controller) recordedAddresses(s *store.View) []policy.Addr {
	for _, record := range s.Controllers() {
		if record.Node == uint64(c.Node.ID) {
			return record.Bound
		}
	}
	return nil
}

func (c *controller) putRecord(ctx context.Context, record model.Controller) error {
	var recorded bool
	c.Peek(func(s *store.View) {
		recorded = slices.ContainsFunc(s.Controllers(), record.Equal)
	})
	if recorded {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	result, err := c.Submit(ctx, &apply.Command{PutController: &record})
	if err == nil && result.Err != nil {
		return result.Err
	}
	return err
}

// pruneLoop has the leader forget the records of removed members, such as one declared gone, so that
// hosts stop trying its address and its name is free again.
func (c *controller) pruneLoop(ctx context.Context) {
	for pause.For(ctx, pruneEvery) == nil {
		status := c.log.Status()
		if status.Leader != c.Node.ID {
			continue
		}
		var records []*model.Controller
		c.Peek(func(s *store.View) { records = s.Controllers() })
		for _, r := range records {
			if slices.Contains(status.Removed, consensus.NodeID(r.Node)) {
				_, _ = c.Submit(ctx, &apply.Command{RemoveController: &apply.RemoveController{Node: r.Node}}) // else next time
			}
		}
	}
}
