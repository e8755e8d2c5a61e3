package agent

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// NameBook is the part of a names.Book that follows the filter.
type NameBook interface {
	Resume(names.Position, names.Serial)
	Follow(u *policy.Update, has func(id.Tenant) bool, apply func(names.Serial) error) error
}

func (c *Core) resumeNames() {
	if c.Names != nil {
		c.Names.Resume(names.Position{Epoch: c.epoch, Head: c.head, Behind: c.storedBehind}, c.memo.Names)
	}
}

// applyWithNames gives an update to the filter and to the book of names, as one step.
func (c *Core) applyWithNames(p *policy.Update) error {
	if c.Names == nil {
		return c.Filter.Apply(p)
	}
	hasTenant := func(t id.Tenant) bool { return has(c.held, t) || c.findLoading(t) != nil }
	return c.Names.Follow(p, hasTenant, func(serial names.Serial) error {
		if m := c.memo; m.Names != serial {
			m.Names = serial
			if err := c.remember(m); err != nil {
				return err
			}
		}
		return c.Filter.Apply(p)
	})
}

// NameServer answers the DNS queries of a host's VMs.
type NameServer interface {
	NameBook
	// Serve returns when its context ends. ask fills in the question's epoch and head.
	// silent reports whether the host already knows that no controller answers.
	Serve(ctx context.Context, ask func(context.Context, names.Question) (names.Answer, error), silent func() bool)
}

func (d *daemon) serveNames() {
	if d.Names == nil {
		return
	}
	client := nameClient{d, semaphore.NewWeighted(nameConns)}
	d.transfers.Go(func() { d.Names.Serve(d.transfers.ctx, client.ask, client.silent) })
}

// nameConns is how many questions are put at once. It is as many connections as the HTTP client keeps, so a burst costs the controllers no more handshakes than that.
const nameConns = http.DefaultMaxIdleConnsPerHost

type nameClient struct {
	*daemon
	turns *semaphore.Weighted
}

func (c nameClient) silent() (silent bool) {
	c.do(func(now time.Time) { silent = c.core.hearsNoController(now) })
	return silent
}

// ask tries the replica that serves the host, and then one other, within the time that a guest's resolver waits.
func (c nameClient) ask(ctx context.Context, q names.Question) (names.Answer, error) {
	answer, err := c.askNth(ctx, 0, q)
	if err != nil {
		return c.askNth(ctx, 1, q)
	}
	return answer, nil
}

func (c nameClient) askNth(ctx context.Context, n int, q names.Question) (answer names.Answer, err error) {
	const patience = 1500 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := c.turns.Acquire(ctx, 1); err != nil {
		return answer, err
	}
	defer c.turns.Release(1)
	var replica policy.Endpoint
	c.do(func(time.Time) { q.Epoch, q.Head, replica = c.core.epoch, c.core.head, c.core.nthReplica(n) })
	err = c.post(ctx, replica, wire.NamePath, q, &answer)
	return answer, err
}
