package controller

import (
	"context"
	"io"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// Read shows a state that holds every command committed before the call.
func (c *controller) Read(ctx context.Context, read func(*store.View)) error {
	if err := c.readLog(ctx); err != nil {
		return err
	}
	read(c.replica.State())
	return nil
}

// readLog returns once the state holds every command committed before the call, and an older release's records have been migrated.
func (c *controller) readLog(ctx context.Context) error {
	if err := c.log.Read(ctx); err != nil || !c.submissions.outdated.Load() {
		return err
	}
	return c.awaitStart(ctx)
}

// Peek shows this replica's state, however old.
func (c *controller) Peek(read func(*store.View)) { read(c.replica.State()) }

// Progress reports on one change.
func (c *controller) Progress(t id.Tenant, v id.Version) rollout.Progress {
	return c.replica.Progress(c.Now(), t, v)
}

// Fleet reports on every host. Its callers share the result, and must not change it.
func (c *controller) Fleet() rollout.Overview {
	fleet, _ := c.overviews.Join().Wait(context.Background()) // only its context ends a wait early
	return fleet
}

// newOverviews lets the callers of Fleet, however many, hold the replica's step up for a tenth of the time at most.
func (c *controller) newOverviews() *share.Batch[rollout.Overview] {
	return &share.Batch[rollout.Overview]{Work: c.overview, Rest: 9, MaxGap: 100 * time.Millisecond}
}

func (c *controller) overview() rollout.Overview {
	fleet := c.replica.Overview(c.Now())
	c.keyRequests.addTo(c.Now(), fleet.Hosts)
	if c.contact.leftToFollow(c.Now(), c.leadership.Load().term, timing.Late) > 0 || c.leftToKnow(timing.Late) > 0 {
		fleet = fleet.Doubting()
	}
	if !c.submissions.current.Load() { // what is pending in an old log may have been enforced long ago
		return fleet
	}
	return fleet.AgedAt(c.reading())
}

// Sighting is replica.Replica.Sighting.
func (c *controller) Sighting(s rollout.SessionRef) rollout.Sighting { return c.Sightings()(s) }

// Sightings is Sighting at one reading of the clock: each is a system call.
func (c *controller) Sightings() func(rollout.SessionRef) rollout.Sighting {
	now := c.Now()
	return func(s rollout.SessionRef) rollout.Sighting { return c.replica.Sighting(now, s) }
}

// Snapshot is replica.Replica.Snapshot, with the state that it captured.
func (c *controller) Snapshot() (of *store.View, write func(io.Writer) error) {
	c.replica.View(func(s *state.Live) { of, write = s.Freeze(), s.Snapshot() })
	return of, write
}

// Backup writes an archive that holds every command committed before the call.
func (c *controller) Backup(ctx context.Context, w io.Writer) error {
	taken := c.Present().Date().Time()
	if err := c.readLog(ctx); err != nil {
		return err
	}
	of, write := c.Snapshot()
	if err := c.log.AwaitLogged(ctx, uint64(of.Ledger().Version())); err != nil {
		return err
	}
	if c.replica.State().LoadedAt() != of.LoadedAt() { // A snapshot has replaced that state before its results were compared.
		return c.Backup(ctx, w)
	}
	return c.Node.Backup(ctx, w, taken, write, c.history.Store, c.usage.Export)
}
