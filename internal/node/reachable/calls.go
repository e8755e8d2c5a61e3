package reachable

import (
	"errors"
	"math"
	"syscall"

	"golang.org/x/sys/unix"
)

// FromAfar is the Control of a socket that calls the cluster's machines. It sends with the highest TTL, which passes their shields from any distance.
// A shield waits for the cluster's word, so it must not keep the cluster from forming.
func FromAfar(_, _ string, raw syscall.RawConn) error {
	var refused error
	err := raw.Control(func(fd uintptr) { refused = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_TTL, math.MaxUint8) })
	return errors.Join(err, refused)
}
