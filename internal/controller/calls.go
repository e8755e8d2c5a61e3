package controller

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// callLife is how long a replica keeps the way back for a call's answer.
const callLife = time.Minute

// callsPerHost bounds what an agent that is not reading costs.
const callsPerHost = 64

// calls carries API clients' requests to hosts. Every replica is offered
// each call, and one that has the host's connection passes it on.
type calls struct {
	waiting sync.Map // wire.Nonce to chan *wire.Answer, on the replica that the client asked
	carried sync.Map // carriedCall to consensus.NodeID, on the replica that serves the host
}

type relayedCall struct {
	Host id.Host   `cbor:"1,keyasint"`
	Call wire.Call `cbor:"2,keyasint"`
}

// carriedCall includes the connection, so that only the host that was asked can answer.
type carriedCall struct {
	conn  *hostConn
	nonce wire.Nonce
}

// CallHost has a host's driver do a call. It waits until ctx ends if no replica can reach the host.
func (c *controller) CallHost(ctx context.Context, host id.Host, call vm.Call) (vm.Answer, error) {
	m := &relayedCall{host, wire.Call{Nonce: wire.Nonce(rand.Uint64() | 1), Call: call}}
	answered := make(chan *wire.Answer, 1)
	c.calls.waiting.Store(m.Call.Nonce, answered)
	defer c.calls.waiting.Delete(m.Call.Nonce)
	c.carry(c.Node.ID, m)
	c.broadcast(encodeMessage(callMessage, m))
	select {
	case a := <-answered:
		return a.Answer, driverError(a.Error)
	case <-ctx.Done():
		return vm.Answer{}, ctx.Err()
	}
}

func driverError(text string) error {
	for _, known := range []error{vm.ErrNotRunning, vm.ErrUnsupported} {
		if text == known.Error() {
			return known
		}
	}
	if text == "" {
		return nil
	}
	return errors.New(text)
}

func (c *controller) carry(origin consensus.NodeID, m *relayedCall) {
	conn := c.hosts.newest(m.Host)
	if conn == nil || conn.calls.Load() >= callsPerHost {
		return
	}
	conn.calls.Add(1)
	key := carriedCall{conn, m.Call.Nonce}
	c.calls.carried.Store(key, origin)
	time.AfterFunc(callLife, func() { c.calls.forget(key) })
	_ = conn.Send(&wire.Down{Call: &m.Call}) // its pump notices a broken connection
}

func (c *controller) answered(conn *hostConn, a *wire.Answer) {
	if origin, ok := c.calls.forget(carriedCall{conn, a.Nonce}); ok {
		c.log.Send(origin, encodeMessage(answerMessage, a))
	}
}

func (c *calls) forget(key carriedCall) (origin consensus.NodeID, ok bool) {
	value, _ := c.carried.LoadAndDelete(key)
	if origin, ok = value.(consensus.NodeID); ok {
		key.conn.calls.Add(-1)
	}
	return origin, ok
}

func (c *calls) answer(a *wire.Answer) {
	answered, _ := c.waiting.LoadAndDelete(a.Nonce)
	if answered, ok := answered.(chan *wire.Answer); ok {
		answered <- a
	}
}
