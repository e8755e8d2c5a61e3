package api_test

import (
	"context"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state"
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

// crowded is a cluster that commits nothing, and whose applier is always busy.
type crowded struct{ slowViews }

func (crowded) Submit(ctx context.Context, _ *state.Command) (state.Result, error) {
	<-ctx.Done()
	return state.Result{}, ctx.Err()
}

func (crowded) YieldToApplier() { time.Sleep(100 * time.Millisecond) }

func TestAConnectionIsReadBeforeMostOfAnotherClientsMany(t *testing.T) {
	t.Parallel()
	c := apitest.Start(t)
	loud := c.NewTenant("loud")
	synctest.Test(t, func(t *testing.T) {
		server := api.New(crowded{slowViews{c.Backend}}, api.Options{})
		var all sync.WaitGroup
		defer all.Wait()
		for range 100 {
			all.Go(func() { statusOf(t.Context(), server, loud.Token.Secret, "DELETE /v1/tenants/self/vms/none") })
		}
		time.Sleep(500 * time.Millisecond) // writes now wait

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
