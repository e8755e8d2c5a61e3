package consensus

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// Each replica drops what comes with an ordinary TTL, as its shield does to a far caller after a boot.
func TestReplicasMeetThroughTheirShields(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for _, r := range c.replicas {
		raw := ok(r.port.Listener.(*net.TCPListener).SyscallConn())(t)
		check(t, raw.Control(func(fd uintptr) { check(t, unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MINTTL, 200)) }))
	}
	c.start(1, 2, 3)
	c.write(c.settle(1, 2, 3), 1)
	c.verify(1, 2, 3)
}
