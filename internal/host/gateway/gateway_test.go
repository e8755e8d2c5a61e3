package gateway

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// host has one VM for each tenant, whose id is the end of its alias. Its controller counts the bytes of each.
type host struct {
	net.Listener
	calls    chan net.Conn
	ctx      context.Context
	received [3]atomic.Int64
}

type call struct {
	net.Conn
	vm byte
}

func (c call) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(32, 0, 0, c.vm)} }

func (h *host) ListenForCalls() (net.Listener, error) { return h, nil }
func (*host) Asker(a policy.Addr) (id.Tenant, id.VM)  { return id.Tenant(byte(a)), id.VM(byte(a)) }
func (*host) Close() error                            { return nil }

func (h *host) Accept() (net.Conn, error) {
	select {
	case conn := <-h.calls:
		return conn, nil
	case <-h.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (h *host) open(_ context.Context, v id.VM) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		for {
			n, err := io.CopyN(io.Discard, far, 1<<10)
			if h.received[v].Add(n); err != nil {
				return
			}
		}
	}()
	return near, nil
}

func (h *host) dial(vm byte) net.Conn {
	near, far := net.Pipe()
	h.calls <- call{far, vm}
	return near
}

func TestAGreedyVMGetsOnlyItsShareOfTheAgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &host{calls: make(chan net.Conn), ctx: t.Context()}
		go New(h, slog.New(slog.DiscardHandler)).Serve(t.Context(), h.open)
		var refused atomic.Int64
		for range mostConns {
			conn := h.dial(1)
			go func() {
				for buffer := make([]byte, readSize); ; {
					if _, err := conn.Write(buffer); err != nil {
						refused.Add(1)
						return
					}
				}
			}()
		}
		const seconds = 10
		time.Sleep(seconds * time.Second)
		if _, err := h.dial(0).Write([]byte{1}); err == nil {
			t.Error("a VM that has gone is served")
		}
		asked := time.Now()
		if _, err := h.dial(2).Write(make([]byte, 1<<20)); err != nil || time.Since(asked) > 0 {
			t.Errorf("a neighbour has waited %v: %v", time.Since(asked), err)
		}
		if sent := h.received[1].Load(); refused.Load() < mostConns/2 || sent == 0 || sent > (seconds+1)*workRate*readSize/2 {
			t.Errorf("the greedy VM has sent %d bytes, and was refused %d connections", sent, refused.Load())
		}
	})
}
