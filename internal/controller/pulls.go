package controller

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/pulls"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/outlet"
)

// puller is the server of hosts' pulls, and the signals that wake its goroutines.
type puller struct {
	*pulls.Server
	readWanted signal
	sendWanted [pulls.Classes]signal
}

func newPuller(source pulls.Source) *puller {
	p := &puller{readWanted: newSignal()}
	cfg := pulls.Config{Source: source, WantRead: p.readWanted.raise, WantSend: func(class pulls.Class) { p.sendWanted[class].raise() }}
	for class := range pulls.Classes {
		p.sendWanted[class], cfg.Salts[class] = newSignal(), rand.Uint64()
	}
	p.Server = pulls.New(cfg)
	return p
}

func (c *controller) pulled(now time.Time, from policy.Endpoint, relay id.Host, datagram []byte) bool {
	return c.puller.Receive(now, from, relay, datagram)
}

func (c *controller) servePulls(ctx context.Context, conn *net.UDPConn) {
	var senders sync.WaitGroup
	defer senders.Wait()
	for class := range pulls.Classes {
		senders.Go(func() { c.sendPulls(ctx, conn, class) })
	}
	for {
		select {
		case <-c.puller.readWanted:
		case <-ctx.Done():
			return
		}
		done := c.puller.BeginRead()
		reading, cancel := context.WithTimeout(ctx, timing.Lease)
		done(c.log.Read(reading) == nil)
		cancel()
	}
}

func (c *controller) sendPulls(ctx context.Context, conn *net.UDPConn, class pulls.Class) {
	poster := c.newPoster(outlet.New(conn))
	defer poster.outlet.Close()
	timer := time.NewTimer(0)
	defer timer.Stop()
	var due []replica.Datagram
	add := func(to policy.Endpoint, b []byte) { due = append(due, replica.Datagram{Addr: to, Data: b}) }
	for ctx.Err() == nil {
		due = due[:0]
		wait := c.puller.Send(c.Now(), class, add)
		poster.post(due)
		if wait == 0 {
			continue
		}
		timer.Reset(wait)
		select {
		case <-c.puller.sendWanted[class]:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}
