package controller

import (
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/status"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	// doubtMark begins a halted controller's message, which holds a replica.Divergence's version. No CBOR does.
	doubtMark  = 0xfd
	doubtEvery = 2 * time.Second
)

func (m machine) Checks() ([]consensus.Check, error) { return m.replica.Checks() }

func (m machine) Expect(at uint64) { m.replica.EndRunAt(id.Version(at)) }

// reportDivergence tells the operator and the other controllers, if this one ever halts.
func (c *controller) reportDivergence(ctx context.Context) {
	select {
	case <-c.log.Halting():
	case <-ctx.Done():
		return
	}
	d := c.replica.Diverge(errors.Unwrap(c.log.Halted()).Error())
	c.Log.Error("this controller has halted, since its state is not the cluster's; "+status.HaltRemedy, "why", d.Why)
	if d.Version != 0 {
		if err := c.Node.SaveDoubt(d.Version); err != nil {
			c.Log.Error("cannot note that hosts must load their tables again", "err", err)
		}
	}
	for err := ctx.Err(); err == nil; err = pause.For(ctx, doubtEvery) {
		c.broadcast(binary.BigEndian.AppendUint64([]byte{doubtMark}, uint64(d.Version)))
	}
}

// hearDoubt reports whether a message was a halted controller's.
func (c *controller) hearDoubt(from consensus.NodeID, payload []byte) bool {
	if len(payload) != 9 || payload[0] != doubtMark {
		return false
	}
	c.doubt(id.Version(binary.BigEndian.Uint64(payload[1:])))
	c.samples.forget(from)
	c.snapshotWanted.Store(true) // The last snapshot may lead it astray again.
	return true
}

func (c *controller) doubt(v id.Version) {
	select {
	case c.doubts <- v:
	default: // it is said again
	}
}

// reloadHosts has hosts load their tables again after a controller has halted.
func (c *controller) reloadHosts(ctx context.Context) {
	for {
		select {
		case v := <-c.doubts:
			if c.readLog(ctx) == nil && c.replica.State().Ledger().ReloadAt() < v {
				_, _ = c.Submit(ctx, &apply.Command{Rollout: &rollout.Command{Doubted: v}}) // it fails only if this controller stops or halts
			}
		case <-ctx.Done():
			return
		}
	}
}

// hearsHosts is false after an upgrade until every voter is known to have come to the same state. No release before 0.5.0 logged
// its results, so the first leader's word is no better than another's.
func (c *controller) hearsHosts() bool {
	return c.replica.Diverged() == nil && (c.unanimous.Load() || !c.replica.State().Ledger().Upgrading())
}

func (c *controller) awaitUnanimity(ctx context.Context) {
	for err := c.awaitStart(ctx); err == nil; err = pause.For(ctx, timing.Retry) {
		ledger := c.replica.State().Ledger()
		hasJoined := func(h *rollout.Host) bool { return len(h.Sessions) > 0 } // through a controller that has seen them agree
		if !ledger.Upgrading() || slices.ContainsFunc(slices.Collect(ledger.Hosts()), hasJoined) || c.votersAgree(ctx, ledger.ReloadAt()) {
			c.unanimous.Store(true)
			return
		}
	}
}

func (c *controller) votersAgree(ctx context.Context, upTo id.Version) bool {
	ctx, cancel := context.WithTimeout(ctx, consensus.LagAllowed)
	defer cancel()
	members := c.log.Status().Membership
	return !slices.ContainsFunc(c.log.RollCall(ctx), func(p consensus.Peer) bool {
		member, _ := members.Find(p.ID)
		return member.Voter && (p.Halted != "" || p.Checked < uint64(upTo))
	})
}

func (c *controller) unlessHalted(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := c.log.Halted(); err != nil {
			http.Error(w, "this controller has halted, since "+err.Error(), http.StatusServiceUnavailable)
		} else {
			next.ServeHTTP(w, r)
		}
	}
}
