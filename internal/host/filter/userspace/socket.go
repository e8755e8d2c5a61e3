package userspace

import (
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

// Conn is the part of *net.UDPConn that carries the tunnel. Its datagrams must
// leave from the address that other hosts know as this host's tunnel.
type Conn interface {
	ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error)
	SetReadBuffer(bytes int) error
	Close() error
}

// receiveBuffer holds about 10,000 small packets while the filter is kept from its core. The kernel's default holds 256.
const receiveBuffer = 4 << 20

// Filter is a Core on a socket. Idle, it costs one parked goroutine.
type Filter struct {
	*Core
	conn Conn
	done chan struct{}
}

// Serve starts a filter that owns conn. It sets cfg.Send, and gives a zero
// cfg.Token and cfg.Now their real values.
func Serve(conn Conn, cfg Config) *Filter {
	for cfg.Token == 0 {
		cfg.Token = id.Token(rand.Uint64())
	}
	if cfg.Now == nil {
		cfg.Now = boottime.Now
	}
	cfg.Send = func(to netip.AddrPort, datagram []byte) {
		_, _ = conn.WriteToUDPAddrPort(datagram, to) // a failed send is a packet lost on the way
	}
	_ = conn.SetReadBuffer(receiveBuffer) // net.core.rmem_max may allow less
	f := &Filter{Core: NewCore(cfg), conn: conn, done: make(chan struct{})}
	go f.read()
	return f
}

func (f *Filter) read() {
	defer close(f.done)
	var buf datagramBuffer
	for {
		n, from, err := f.conn.ReadFromUDPAddrPort(buf[:])
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			f.Receive(from, buf[:n])
		}
	}
}

// Close closes the socket and waits for the last datagram read from it.
func (f *Filter) Close() error {
	err := f.conn.Close()
	<-f.done
	return err
}
