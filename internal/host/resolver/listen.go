package resolver

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A VM may take so long to send a connection's first query or to read an answer, and so long between queries.
const tcpPatience, tcpIdle = 2 * time.Second, 8 * time.Second

func (s *Server) listenAndServe(ctx context.Context) error {
	udp, tcp, err := s.Network.ListenForQueries()
	if err != nil {
		return err
	}
	servers, ctx := errgroup.WithContext(ctx)
	servers.Go(func() error { return s.serveUDP(ctx, udp) })
	servers.Go(func() error { return s.serveTCP(ctx, tcp) })
	<-ctx.Done()
	return errors.Join(udp.Close(), tcp.Close(), servers.Wait())
}

func (s *Server) askerAt(remote net.Addr) (a names.Asker) {
	a.Tenant, a.VM = s.Network.Asker(policy.AddrFrom(remote.(interface{ AddrPort() netip.AddrPort }).AddrPort().Addr()))
	return a
}

// serveUDP admits each query before it is parsed or gets a goroutine.
func (s *Server) serveUDP(ctx context.Context, udp net.PacketConn) error {
	b := make([]byte, largestDatagram)
	for {
		n, from, err := udp.ReadFrom(b)
		if err != nil {
			return err
		}
		if a := s.askerAt(from); s.admits(a, n) {
			raw := slices.Clone(b[:n])
			go func() {
				if answer := s.handle(ctx, a, policy.UDP, raw); answer != nil {
					_, _ = udp.WriteTo(answer, from) // The VM asks again.
				}
			}()
		}
	}
}

// serveTCP closes the connections of a VM that has its share.
func (s *Server) serveTCP(ctx context.Context, tcp net.Listener) error {
	for {
		conn, err := tcp.Accept()
		if err != nil {
			return err
		}
		a := s.askerAt(conn.RemoteAddr())
		if !s.admits(a, 0) || !s.conns.Take(a) {
			conn.Close()
			continue
		}
		go func() {
			defer conn.Close()
			defer s.conns.Give(a)
			s.serveConn(ctx, dns.Conn{Conn: conn})
		}()
	}
}

func (s *Server) serveConn(ctx context.Context, conn dns.Conn) {
	for patience := tcpPatience; ctx.Err() == nil; patience = tcpIdle {
		_ = conn.SetReadDeadline(time.Now().Add(patience)) // If that fails, so does the read.
		raw, err := conn.ReadMsgHeader(nil)
		a := s.askerAt(conn.RemoteAddr())
		if err != nil || !s.admits(a, len(raw)) {
			return
		}
		if answer := s.handle(ctx, a, policy.TCP, raw); answer != nil {
			_ = conn.SetWriteDeadline(time.Now().Add(tcpPatience)) // Likewise.
			if _, err := conn.Write(answer); err != nil {
				return
			}
		}
	}
}
