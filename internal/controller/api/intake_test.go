package api_test

import (
	"net"
	"net/netip"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// talkers accepts connections that always have more to read, from the address that it last was given.
type talkers struct {
	net.Listener
	from string
}

func (l *talkers) Accept() (net.Conn, error) {
	conn, _ := net.Pipe()
	return talker{conn, net.TCPAddrFromAddrPort(netip.MustParseAddrPort(l.from))}, nil
}

type talker struct {
	net.Conn
	from net.Addr
}

func (c talker) RemoteAddr() net.Addr     { return c.from }
func (talker) Read(p []byte) (int, error) { return len(p), nil }

func TestAConnectionIsReadBeforeMostOfAnotherClientsMany(t *testing.T) {
	t.Parallel()
	c := apitest.Start(t)
	synctest.Test(t, func(t *testing.T) {
		server := api.New(c.Backend, api.Options{})
		server.Yield = func() { time.Sleep(100 * time.Millisecond) }
		var all sync.WaitGroup
		defer all.Wait()
		clients := &talkers{from: "192.0.2.1:1"}
		l := server.Listen(clients)
		for range min(20*runtime.GOMAXPROCS(0), 2000) {
			conn := must(l.Accept())
			defer conn.Close()
			all.Go(func() { _, _ = conn.Read(make([]byte, 1)) })
		}
		synctest.Wait()
		clients.from = "192.0.2.2:1"
		began := time.Now()
		must(must(l.Accept()).Read(make([]byte, 1)))
		if took := time.Since(began); took == 0 || took > 200*time.Millisecond {
			t.Errorf("the read took %v, where one turn takes 100 ms", took)
		}
	})
}
