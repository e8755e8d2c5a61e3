package demo

import (
	"context"
	"net/netip"
	"os"

	"github.com/palisade-cloud/palisade/internal/host/agent"
)

// CutFlag is the agent's hidden flag that gives it a Cuttable socket. Without root, nothing else can cut a process off.
const CutFlag = "cuttable"

// CutFile, in a host's folder, is looked for at each datagram, so a cut is in force as soon as it is made. A signal might be handled too late.
const CutFile = "cut"

type cuttable struct {
	agent.Socket
	file string
}

// Cuttable returns a socket that loses every datagram, both ways, while the file exists.
func Cuttable(s agent.Socket, file string) agent.Socket { return cuttable{s, file} }

func (c cuttable) connected() bool {
	_, err := os.Stat(c.file)
	return err != nil
}

func (c cuttable) Send(to netip.AddrPort, datagram []byte) {
	if c.connected() {
		c.Socket.Send(to, datagram)
	}
}

func (c cuttable) Serve(ctx context.Context, handle func(netip.AddrPort, []byte)) {
	c.Socket.Serve(ctx, func(from netip.AddrPort, datagram []byte) {
		if c.connected() {
			handle(from, datagram)
		}
	})
}
