package controller

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/outlet"
)

// renewLoop takes requests for leases to the leader, and sends the grants from a socket of its own.
func (c *controller) renewLoop(ctx context.Context, conn *net.UDPConn) error {
	socket, err := outlet.Beside(conn)
	if err != nil {
		return fmt.Errorf("opening a socket to hosts: %w", err)
	}
	defer socket.Close()
	var reads sync.WaitGroup
	defer reads.Wait()
	poster, timer := c.newPoster(socket), time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-c.renewWanted:
		case <-timer.C:
		case <-ctx.Done():
			return nil
		}
		is := c.leadership.Load()
		out := c.replica.Renew(c.Now(), replica.Peer(is.leader), is.term)
		if c.replica.Diverged() != nil {
			return nil
		}
		for _, payload := range out.ToLeader {
			c.log.Send(is.leader, payload)
		}
		if read := out.Read; read != nil {
			reads.Go(func() { c.confirm(ctx, read) })
		}
		poster.post(out.Datagrams)
		if !out.Again.IsZero() {
			timer.Reset(out.Again.Sub(c.Now()))
		}
	}
}

// confirm answers the requests that this replica has noted, if it still leads.
func (c *controller) confirm(ctx context.Context, read *replica.Read) {
	if !read.Opens {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timing.Lease)
		defer cancel()
	}
	if term, err := c.log.LeaderRead(ctx, func(term uint64) { c.sendEach(c.replica.Grants(read, term)) }); err == nil {
		c.sendEach(c.replica.Confirm(read, term))
	}
}

func (c *controller) sendEach(payloads map[replica.Peer][]byte) {
	for peer, payload := range payloads {
		c.log.Send(consensus.NodeID(peer), payload)
	}
}
