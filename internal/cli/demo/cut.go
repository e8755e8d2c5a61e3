package demo

import (
	"context"
	"net/netip"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"github.com/palisade-cloud/palisade/internal/host/agent"
)

// CutFlag is the agent's hidden flag that gives it a Cuttable socket. Without root, nothing else can cut a process off.
const CutFlag = "cuttable"

const cutSignal, healSignal = syscall.SIGUSR1, syscall.SIGUSR2

type cuttable struct {
	agent.Socket
	cut atomic.Bool
}

// Cuttable returns a socket that loses every datagram, both ways, from one signal until another.
func Cuttable(s agent.Socket) agent.Socket {
	c, signals := &cuttable{Socket: s}, make(chan os.Signal, 2)
	signal.Notify(signals, cutSignal, healSignal)
	go func() {
		for s := range signals {
			c.cut.Store(s == cutSignal)
		}
	}()
	return c
}

func (c *cuttable) Send(to netip.AddrPort, datagram []byte) {
	if !c.cut.Load() {
		c.Socket.Send(to, datagram)
	}
}

func (c *cuttable) Serve(ctx context.Context, handle func(netip.AddrPort, []byte)) {
	c.Socket.Serve(ctx, func(from netip.AddrPort, datagram []byte) {
		if !c.cut.Load() {
			handle(from, datagram)
		}
	})
}
