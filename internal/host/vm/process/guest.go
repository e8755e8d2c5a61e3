package process

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"os"
	"os/signal"
	"syscall"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/responder"
)

// The descriptors that a VM's process inherits.
const (
	linkFD    = 3 // one IPv4 packet a message
	controlFD = 4 // net/rpc, served by the VM
)

// Main is the whole life of a VM's process. It returns when its driver closes
// the link or ends, however it ends.
func Main() error {
	// Ctrl-C reaches the whole process group, and it is the agent that stops VMs.
	signal.Ignore(syscall.SIGINT)
	link, linkErr := connFrom(linkFD)
	control, controlErr := connFrom(controlFD)
	if err := errors.Join(linkErr, controlErr); err != nil {
		return fmt.Errorf("only an agent can start a VM's process: %w", err)
	}
	g := &Guest{link: link, ended: make(chan error, 2)}
	server := rpc.NewServer()
	if err := server.Register(g); err != nil {
		return err
	}
	go func() {
		server.ServeConn(control)
		g.ended <- nil
	}()
	return <-g.ended
}

// connFrom takes over a socket's descriptor.
func connFrom(fd uintptr) (net.Conn, error) {
	f := os.NewFile(fd, "")
	defer f.Close()
	return net.FileConn(f)
}

// Guest is the VM's side of the control connection. It is exported for net/rpc.
type Guest struct {
	link      net.Conn
	responder *responder.Responder
	ended     chan error
}

// Boot is the first call, and made once.
func (g *Guest) Boot(addr policy.Addr, _ *struct{}) error {
	g.responder = responder.New(addr, func(b []byte) {
		_, _ = g.link.Write(b) // the reader notices a closed link
	})
	fmt.Printf("simulated VM up at %s, process %d\n", addr, os.Getpid())
	go func() { g.ended <- readPackets(g.link, g.responder.Receive) }()
	return nil
}

// Call serves a probe or a trace.
func (g *Guest) Call(call vm.Call, answer *vm.Answer) (err error) {
	*answer, err = g.responder.Call(context.Background(), call)
	if p := call.Probe; p != nil && err == nil {
		fmt.Printf("probe to %s, protocol %d port %d: %d sent, %d answered\n", p.To, p.Proto, p.Port, answer.Sent, answer.Answered)
	}
	return err
}

// readPackets returns nil when the other end closes.
func readPackets(link net.Conn, handle func([]byte)) error {
	buf := make([]byte, packet.MaxMTU)
	for {
		n, err := link.Read(buf)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		handle(buf[:n])
	}
}
