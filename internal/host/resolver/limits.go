package resolver

import (
	"cmp"
	"errors"
	"net"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/miekg/dns"
	"golang.org/x/sync/semaphore"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
)

// The filter limits each VM's packets. These limits are on what all VMs together can cost the agent, which must keep its lease.
const (
	// mostWaits is how many queries may wait for a controller or a resolver, and mostConns how many TCP connections may be open.
	mostWaits, mostConns = 512, 128
	// workRate is a third of a core, in small queries a second. A tenant always gets assuredWork.
	workRate, assuredWork = 5000, 20
	// So many bytes of a query, or records of an answer, count as one more query. So does a connection.
	bytesPerWork, recordsPerWork = 256, 32
	// writePatience is how long a VM may take to read an answer.
	writePatience = 2 * time.Second
)

type limits struct {
	waits, conns *names.Places
	work         *names.Ration
	// turns let each tenant put one question to the controllers at a time. So it heeds a pause at once, and no other queues behind its flood.
	turns *lru.Cache[id.Tenant, *semaphore.Weighted]
}

func newLimits() limits {
	turns, _ := lru.New[id.Tenant, *semaphore.Weighted](1 << 12) // It fails only for a size below 1.
	return limits{names.NewPlaces(mostWaits), names.NewPlaces(mostConns), &names.Ration{PerSecond: workRate, Assured: assuredWork}, turns}
}

func (l *limits) turnOf(t id.Tenant) *semaphore.Weighted {
	fresh := semaphore.NewWeighted(1)
	known, _, _ := l.turns.PeekOrAdd(t, fresh)
	return cmp.Or(known, fresh)
}

// admits charges a VM for so many bytes. Once it has had its share, the filter drops its queries,
// since even to read them would cost the agent, and fill the socket that all VMs use.
func (s *Server) admits(a names.Asker, bytes int) bool {
	if a.VM == 0 {
		return false
	}
	wait := s.work.Take(time.Now(), a, 1+bytes/bytesPerWork)
	if wait > 0 {
		s.Network.Mute(a.VM, wait)
	}
	return wait == 0
}

// rationedReader admits each query before it is parsed or gets a goroutine.
type rationedReader struct {
	dns.Reader
	server *Server
}

var errOverShare = errors.New("the VM has had its share of the resolver")

func (r rationedReader) ReadTCP(conn net.Conn, timeout time.Duration) ([]byte, error) {
	b, err := r.Reader.ReadTCP(conn, timeout)
	if err == nil && !r.server.admits(r.server.askerAt(conn.RemoteAddr()), len(b)) {
		return nil, errOverShare
	}
	return b, err
}

func (r rationedReader) ReadUDP(conn *net.UDPConn, timeout time.Duration) ([]byte, *dns.SessionUDP, error) {
	for {
		b, from, err := r.Reader.ReadUDP(conn, timeout)
		if err != nil || r.server.admits(r.server.askerAt(from.RemoteAddr()), len(b)) {
			return b, from, err
		}
	}
}

// sharedListener closes the connections of a VM that has its share.
type sharedListener struct {
	net.Listener
	server *Server
}

func (l sharedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if a := l.server.askerAt(conn.RemoteAddr()); l.server.admits(a, 0) && l.server.conns.Take(a) {
			return &sharedConn{conn, sync.OnceFunc(func() { l.server.conns.Give(a) })}, nil
		}
		conn.Close()
	}
}

type sharedConn struct {
	net.Conn
	leave func()
}

func (c *sharedConn) Write(b []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(writePatience)) // If that fails, so does the write.
	n, err := c.Conn.Write(b)
	if err != nil {
		c.Close()
	}
	return n, err
}

func (c *sharedConn) Close() error {
	c.leave()
	return c.Conn.Close()
}
