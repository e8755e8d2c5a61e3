package frame

import (
	"net"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/palisade-cloud/palisade/internal/controller/api/share"
)

func TestAVMsConnectionIsItsTenantsBeforeAnyToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := NewVMCalls()
		fromHost, _ := net.Pipe()
		if _, err := calls.Offer(fromHost, 7); err == nil {
			t.Error("a controller takes a call before it serves the API")
		}
		l, accepted := (&Server{Memory: NewRequestMemory()}).Listen(calls), make(chan net.Conn)
		go func() {
			conn, _ := l.Accept()
			accepted <- conn
		}()
		synctest.Wait()
		ended, err := calls.Offer(fromHost, 7)
		if err != nil {
			t.Fatal(err)
		}
		conn, tenant := (<-accepted).(*intakeConn), share.Holder{Tenant: 7}
		stranger := &Caller{intake: conn, Request: &http.Request{RemoteAddr: "192.0.2.1:1"}}
		if owner, _ := conn.shared.Owner(); owner != tenant || stranger.holder() != tenant {
			t.Errorf("the connection is charged to %v, and its request to %v", owner, stranger.holder())
		}
		conn.Close()
		<-ended
		l.Close()
		if _, err := calls.Offer(fromHost, 7); err == nil {
			t.Error("a controller takes a call after it has stopped")
		}
	})
}
