package consensus

import (
	"context"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// synRepeat is when Linux first repeats a SYN.
const synRepeat = time.Second

func TestADialTellsALostSYNFromACut(t *testing.T) {
	t.Parallel()
	for name, path := range map[string]struct {
		deafFor, roundTrip time.Duration
		reached            bool
	}{
		"one SYN is lost":     {deafFor: 100 * time.Millisecond, roundTrip: time.Millisecond, reached: true},
		"three SYNs are lost": {deafFor: 700 * time.Millisecond, roundTrip: time.Millisecond, reached: true},
		"the path is slow":    {roundTrip: 900 * time.Millisecond, reached: true},
		"the path is cut":     {deafFor: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				_, err := connect(t.Context(), func(ctx context.Context, _, _ string) (net.Conn, error) {
					for time.Since(began) < path.deafFor {
						if err := pause.For(ctx, synRepeat); err != nil {
							return nil, err
						}
					}
					conn, _ := net.Pipe()
					return conn, pause.For(ctx, path.roundTrip)
				}, "peer")
				if took := time.Since(began); (err == nil) != path.reached || took > connectTime {
					t.Errorf("got %v after %v, want reached to be %t within %v", err, took, path.reached, connectTime)
				}
			})
		})
	}
}

func TestARollCallEndsThoughEverySYNIsLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3).start(1, 2, 3)
	c.settle(1, 2, 3)
	caller := c.replicas[1]
	caller.transport.setMembers([]Member{{ID: 3, Addr: deafListener(t).Addr().String()}})
	if peers := caller.RollCall(t.Context()); peers[2].Reachable {
		t.Errorf("got %+v, want replica 3 not reached", peers)
	}
}

// A machine that stalls can use up a roll call's time, so it is made again. A dial that left the SYN to Linux would fail every time.
func TestARollCallOutlastsALostSYN(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3).start(1, 2, 3)
	c.settle(1, 2, 3)
	caller := c.replicas[1]
	second := caller.transport.address(2)
	for range 30 {
		lossy := deafListener(t)
		caller.transport.setMembers([]Member{{ID: 2, Addr: lossy.Addr().String()}})
		time.AfterFunc(100*time.Millisecond, func() { relayAll(lossy, second) })
		if caller.RollCall(t.Context())[1].Reachable {
			return
		}
	}
	t.Error("replica 2 was never reached")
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
