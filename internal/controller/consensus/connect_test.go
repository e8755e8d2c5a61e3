package consensus

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"
)

// deafListener returns a listener whose queue is full, so that Linux drops each SYN until the first Accept.
func deafListener(t *testing.T) net.Listener {
	l := ok(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { _ = l.Close() })
	var err error
	check(t, ok(l.(*net.TCPListener).SyscallConn())(t).Control(func(fd uintptr) { err = syscall.Listen(int(fd), 0) }))
	check(t, err)
	check(t, ok(net.Dial("tcp", l.Addr().String()))(t).Close())
	return l
}

func relayAll(l net.Listener, to string) {
	for {
		in, err := l.Accept()
		if err != nil {
			return
		}
		out, err := net.Dial("tcp", to)
		if err != nil {
			_ = in.Close()
			continue
		}
		go func() { _, _ = io.Copy(out, in); _ = out.Close() }()
		go func() { _, _ = io.Copy(in, out); _ = in.Close() }()
	}
}

func TestARollCallTellsALostSYNFromACut(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3).start(1, 2, 3)
	c.settle(1, 2, 3)
	caller, lossy, cut := c.replicas[1], deafListener(t), deafListener(t)
	second := caller.transport.address(2)
	caller.transport.setMembers([]Member{{ID: 2, Addr: lossy.Addr().String()}, {ID: 3, Addr: cut.Addr().String()}})
	time.AfterFunc(100*time.Millisecond, func() { relayAll(lossy, second) })
	if peers := caller.RollCall(c.ctx()); !peers[1].Reachable || peers[2].Reachable {
		t.Errorf("got %+v, want replica 2 reached and 3 not", peers)
	}
}
