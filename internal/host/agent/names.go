package agent

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/agent/core"
)

// NameServer answers the DNS queries of a host's VMs.
type NameServer interface {
	core.NameBook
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
	c.do(func(now time.Time) { silent = c.core.HearsNoController(now) })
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
	c.do(func(time.Time) { q, replica = c.core.Dated(q), c.core.NthReplica(n) })
	err = c.post(ctx, replica, wire.NamePath, q, &answer)
	return answer, err
}
