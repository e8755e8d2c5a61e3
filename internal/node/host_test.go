package node

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestADeadConnectionEndsAndASlowOneDoesNot(t *testing.T) {
	for name, test := range map[string]struct {
		request []byte
		dead    bool
		want    error
	}{
		"dead under a request": {[]byte("pull"), true, syscall.ETIMEDOUT},
		"dead while it waits":  {nil, true, syscall.ETIMEDOUT},
		"slow":                 {nil, false, io.EOF},
	} {
		t.Run(name, func(t *testing.T) {
			if test.dead && os.Geteuid() != 0 {
				t.Skip("only root may filter a TCP socket")
			}
			t.Parallel()
			ok := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			ok(err)
			defer listener.Close()
			conn, err := new(Host).Dial(t.Context(), listener.Addr().String())
			ok(err)
			defer conn.Close()
			server, err := listener.Accept()
			ok(err)
			defer server.Close()
			if test.dead {
				raw, err := server.(*net.TCPConn).SyscallConn()
				ok(err)
				dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
				ok(raw.Control(func(fd uintptr) {
					ok(unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
				}))
			} else {
				time.AfterFunc(timing.Lease, func() { server.Close() })
			}
			ok(conn.SetDeadline(time.Now().Add(timing.MassFence)))
			_, err = conn.Write(test.request)
			ok(err)
			if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, test.want) {
				t.Errorf("it ends with %v, want %v", err, test.want)
			}
		})
	}
}
