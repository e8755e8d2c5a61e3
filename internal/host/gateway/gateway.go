// Package gateway passes VMs' connections to the API on to a controller. It reads none of them: their TLS ends at the controller.
// The filter has judged each packet, so all that is left here is to share the agent's time.
package gateway

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Network is a filter that brings VMs' calls to the host.
type Network interface {
	ListenForCalls() (net.Listener, error)
	// Asker gives the VM that the listener sees at an address, or zeros.
	Asker(policy.Addr) (id.Tenant, id.VM)
}

// These limits are on what all VMs together can cost the agent, which must keep its lease.
const (
	mostConns = 512
	// Work counts in reads of up to readSize. A connection's handshake with a controller counts as connWork.
	readSize, connWork    = 16 << 10, 32
	workRate, assuredWork = 4096, 64
)

// writePatience frees the place of a VM that has gone, or has lost its rule.
const writePatience = time.Minute

// Open connects to a controller, as one VM.
type Open = func(context.Context, id.VM) (net.Conn, error)

// Server is one host's.
type Server struct {
	network Network
	log     *slog.Logger
	conns   *names.Places
	work    names.Ration
}

// New opens no socket yet.
func New(network Network, log *slog.Logger) *Server {
	return &Server{network: network, log: log, conns: names.NewPlaces(mostConns), work: names.Ration{PerSecond: workRate, Assured: assuredWork}}
}

// Serve returns once ctx has ended, and every connection with it.
func (s *Server) Serve(ctx context.Context, open Open) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		err := s.accept(ctx, &calls, open)
		if pause.For(ctx, time.Second) != nil {
			return
		}
		s.log.Error("cannot take the VMs' calls to the API; trying again", "err", err)
	}
}

// accept closes the connections of a VM that has its share.
func (s *Server) accept(ctx context.Context, calls *sync.WaitGroup, open Open) error {
	l, err := s.network.ListenForCalls()
	if err != nil {
		return err
	}
	defer l.Close()
	defer context.AfterFunc(ctx, func() { l.Close() })()
	for {
		conn, err := l.Accept()
		if err != nil {
			return err
		}
		var a names.Asker
		from, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
		if a.Tenant, a.VM = s.network.Asker(policy.AddrFrom(from.Addr())); a.VM == 0 || !s.conns.Take(a) {
			conn.Close()
			continue
		}
		calls.Go(func() {
			defer s.conns.Give(a)
			s.pass(ctx, a, conn, open)
		})
	}
}

// pass ends both ways when either ends. TLS has no use for a connection that is half closed.
func (s *Server) pass(ctx context.Context, a names.Asker, fromVM net.Conn, open Open) {
	defer fromVM.Close()
	if s.awaitShare(ctx, a, connWork) != nil {
		return
	}
	controller, err := open(ctx, a.VM)
	if err != nil {
		s.log.Debug("no controller takes a VM's call to the API", "vm", a.VM, "err", err)
		return
	}
	defer controller.Close()
	ctx, end := context.WithCancel(ctx)
	defer end()
	carry := func(to, from net.Conn) {
		defer end()
		for buffer := make([]byte, readSize); ; {
			n, err := from.Read(buffer)
			if n > 0 && s.awaitShare(ctx, a, 1) == nil {
				_ = to.SetWriteDeadline(time.Now().Add(writePatience)) // If that fails, so does the write.
				_, err = to.Write(buffer[:n])
			}
			if err != nil || ctx.Err() != nil {
				return
			}
		}
	}
	go carry(controller, fromVM)
	go carry(fromVM, controller)
	<-ctx.Done()
}

func (s *Server) awaitShare(ctx context.Context, a names.Asker, work int) error {
	for {
		wait := s.work.Take(time.Now(), a, work)
		if wait == 0 {
			return nil
		}
		if err := pause.For(ctx, wait); err != nil {
			return err
		}
	}
}
