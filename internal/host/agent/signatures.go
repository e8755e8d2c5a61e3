package agent

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

// signatureClient has the controllers sign requests to the snapshots' bucket. It has connections of its own, so that no lookup of a name waits behind it.
type signatureClient struct {
	daemon *daemon
	client *http.Client
	turns  *semaphore.Weighted
	// nth picks the replica to ask, and stays with one that answers.
	nth      atomic.Int32
	warnings rate.Sometimes
}

func (d *daemon) signFor(vms driver.Driver) {
	if disks, ok := vms.(driver.Disks); ok {
		c := &signatureClient{
			daemon: d, client: newClient(d.Config), turns: semaphore.NewWeighted(http.DefaultMaxIdleConnsPerHost), warnings: rate.Sometimes{Interval: time.Minute},
		}
		disks.SignBy(c.sign)
	}
}

func (c *signatureClient) sign(ctx context.Context, request signing.Request) (answer signing.Answer, _ error) {
	if err := c.turns.Acquire(ctx, 1); err != nil {
		return answer, err
	}
	defer c.turns.Release(1)
	attempt, cancel := context.WithTimeout(ctx, timing.Lease)
	defer cancel()
	nth := c.nth.Load()
	var replica policy.Endpoint
	c.daemon.do(func(time.Time) { replica = c.daemon.core.NthReplica(int(nth)) })
	err := c.daemon.postBy(attempt, c.client, replica, wire.SignPath, request, &answer)
	if err != nil && ctx.Err() == nil {
		c.nth.CompareAndSwap(nth, nth+1)
		c.warnings.Do(func() {
			c.daemon.Log.Warn("cannot have a request to the snapshot repository signed", "controller", replica.String(), "err", err)
		})
	}
	return answer, err
}
