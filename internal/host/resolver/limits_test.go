package resolver

import (
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// loopback has the VM v of the tenant t at 127.0.t.v.
type loopback struct {
	Network
	udp   net.PacketConn
	tcp   net.Listener
	muted chan id.VM
}

func (l *loopback) ListenForQueries() (net.PacketConn, net.Listener, error) { return l.udp, l.tcp, nil }
func (l *loopback) Mute(v id.VM, _ time.Duration)                           { l.muted <- v }
func (l *loopback) Asker(a policy.Addr) (id.Tenant, id.VM) {
	return id.Tenant(a >> 8 & 0xff), id.VM(a & 0xff)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// answers reports whether a VM's query is answered, or else the VM is muted.
func (l *loopback) answers(server net.Addr, tenant, vm byte) bool {
	ip := net.IPv4(127, 0, tenant, vm)
	dialer := net.Dialer{LocalAddr: map[string]net.Addr{"udp": &net.UDPAddr{IP: ip}, "tcp": &net.TCPAddr{IP: ip}}[server.Network()]}
	conn, answered := dns.Conn{Conn: must(dialer.Dial(server.Network(), server.String()))}, make(chan bool, 1)
	defer conn.Close()
	_ = conn.WriteMsg(new(dns.Msg).SetQuestion(names.Zone, dns.TypeSOA)) // A muted VM's connection is closed.
	go func() {
		if _, err := conn.ReadMsg(); err == nil {
			answered <- true
		}
	}()
	select {
	case <-answered:
		return true
	case <-l.muted:
		return false
	}
}

func TestATenantsVMsTogetherGetHalfOfTheAgentsWork(t *testing.T) {
	l := &loopback{udp: must(net.ListenPacket("udp4", "127.0.0.1:0")), tcp: must(net.Listen("tcp4", "127.0.0.1:0")), muted: make(chan id.VM)}
	s := New(Config{Network: l, File: filepath.Join(t.TempDir(), "names"), Log: slog.New(slog.DiscardHandler)})
	s.work = &names.Ration{PerSecond: 160}
	s.work.Take(time.Now().Add(time.Hour), names.Asker{}, 0) // Its second now outlasts the test.
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { s.Serve(t.Context(), nil, nil) })
	flood := func(server net.Addr, tenant byte) (answered byte) {
		for answered < 200 && l.answers(server, tenant, answered+1) {
			answered++
		}
		return answered
	}
	// By TCP the connection counts too.
	if got := fmt.Sprint(flood(l.udp.LocalAddr(), 1), flood(l.tcp.Addr(), 2), flood(l.udp.LocalAddr(), 3)); got != "80 20 20" {
		t.Errorf("three tenants in turn get %s answers", got)
	}
}
