package kernel

import (
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/known"
)

// keepToOneCPU puts the calling goroutine on the test's first CPU. Its thread ends with it.
func keepToOneCPU() error {
	runtime.LockOSThread()
	var allowed, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	cpu := 0
	for !allowed.IsSet(cpu) {
		cpu++
	}
	one.Set(cpu)
	return unix.SchedSetaffinity(0, &one)
}

// Linux 6.1 leaves a CPU's queue of packets to ksoftirqd once that thread is awake, so a sender can outrun it.
func TestKnownAFloodCostsANeighbourOnItsCPUPacketsOnLinux61(t *testing.T) {
	const calls = 100 // The server's socket has room for them all.
	s := newFloatingSite(t)
	flooder, sink, caller, server := s.udp(s.neighbour), s.udp(s.world), s.udp(s.near), s.udp(s.world)
	s.exchange(flooder, sink)
	s.exchange(caller, server)
	// Root in a VM can lift the limit on what its socket has in flight.
	raw, err := flooder.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) { must(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 1<<26)) }))
	var senders sync.WaitGroup
	called := make(chan struct{})
	onOneCPU := func(send func()) {
		senders.Go(func() {
			if err := keepToOneCPU(); err != nil {
				t.Error(err)
			}
			send()
		})
	}
	send := func(from, to *net.UDPConn, text []byte) { _, _ = from.WriteTo(text, to.LocalAddr()) } // A send that fails is a drop.
	onOneCPU(func() {
		large := make([]byte, 60_000)
		for {
			select {
			case <-called:
				return
			default:
				send(flooder, sink, large)
			}
		}
	})
	onOneCPU(func() {
		defer close(called)
		for range calls {
			send(caller, server, []byte("call"))
			time.Sleep(5 * time.Millisecond)
		}
	})
	senders.Wait()
	// A marker follows the calls through that CPU's queue, and is sent until the queue has room for it.
	counted, arrived := make(chan struct{}), 0
	onOneCPU(func() {
		for {
			select {
			case <-counted:
				return
			case <-time.After(10 * time.Millisecond):
				send(caller, server, []byte("marker"))
			}
		}
	})
	for {
		if _, text := hears(server, "", patience); string(text) != "call" {
			break
		}
		arrived++
	}
	close(counted)
	senders.Wait()
	t.Logf("%d of %d calls arrived", arrived, calls)
	known.Race(t, arrived < calls)
}
