package repository

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// The server takes nothing until the host has given the write up, as when the network between them is down.
func TestAWriteThatIsGivenUpDoesNotArriveLater(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { giveUp() }})
	smallWindow := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { must(t, syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1)) })
	}}
	listener, err := smallWindow.Listen(t.Context(), "tcp4", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	backend, err := openBucket(vm.Location{Address: "http://" + listener.Addr().String() + "/snapshots", Region: "here", AccessKey: "access", SecretKey: "secret"}, nil)
	must(t, err)
	transport, closed := backend.(*bucket).transport, make(chan struct{})
	dial := transport.DialContext
	transport.WriteBufferSize = 1 // The kernel then has all of a request that counts as written.
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		return watchedConn{conn, sync.OnceFunc(func() { close(closed) })}, err
	}

	const size = 8 << 10
	if err := backend.Put(ctx, "object", make([]byte, size)); !errors.Is(err, context.Canceled) {
		t.Fatalf("the write ends with %v", err)
	}
	<-closed
	conn, err := listener.Accept()
	must(t, err)
	defer conn.Close()
	if arrived, _ := io.Copy(io.Discard, conn); arrived >= size {
		t.Errorf("the server gets all %d bytes of the request", arrived)
	}
}

type watchedConn struct {
	net.Conn
	afterClose func()
}

func (c watchedConn) Close() error {
	defer c.afterClose()
	return c.Conn.Close()
}

// Nothing is dialled: each request ends at a sender that only notes where it was to go.
func TestAmazonIsCalledByTheNameThatWasGiven(t *testing.T) {
	for _, server := range []string{"s3.eu-west-1.amazonaws.com", "s3.dualstack.eu-west-1.amazonaws.com", "s3-fips.us-east-2.amazonaws.com", "s3.cn-north-1.amazonaws.com.cn"} {
		backend, err := openBucket(vm.Location{Address: "https://" + server + "/snapshots", AccessKey: "access", SecretKey: "secret"}, nil)
		must(t, err)
		var called hostsCalled
		backend.(*bucket).sender = &called
		if err := backend.Put(t.Context(), "object", nil); err == nil || !slices.Equal(called, []string{"snapshots." + server}) {
			t.Errorf("for %s it called %v: %v", server, called, err)
		}
	}
}

type hostsCalled []string

func (h *hostsCalled) RoundTrip(r *http.Request) (*http.Response, error) {
	*h = append(*h, r.URL.Host)
	return nil, errors.ErrUnsupported
}
