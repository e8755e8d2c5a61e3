package bulk

import (
	"encoding/json"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
)

func TestMain(m *testing.M) { namespacetest.Main(m) }

func run(t *testing.T, line string) []byte {
	t.Helper()
	words := strings.Fields(line)
	out, err := exec.Command(words[0], words[1:]...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", line, err, out)
	}
	return out
}

type counter struct{ atomic.Int64 }

func (c *counter) Write(p []byte) (int, error) { c.Add(int64(len(p))); return len(p), nil }

// The link carries 100 Mbit/s, and can queue two seconds of that. Plain TCP keeps much of the queue full.
func TestCopiesLeaveASlowLinksQueueShort(t *testing.T) {
	namespacetest.Needs(t, "ip", "tc")
	const copies, bytesPerSecond = 4, 100e6 / 8
	// Like Linux's default, Reno slows down only once a queue overflows. Any namespace may choose it.
	if err := os.WriteFile("/proc/sys/net/ipv4/tcp_congestion_control", []byte("reno"), 0); err != nil {
		t.Fatal(err)
	}
	run(t, "ip link set lo mtu 1500")
	// TCP keeps its own machine's queues short. This one is past the sender's device, as a switch's is.
	run(t, "ip link add switch up type ifb")
	defer run(t, "ip link delete switch")
	run(t, "tc qdisc replace dev switch root tbf rate 100mbit burst 64kb latency 2s")
	run(t, "tc qdisc add dev lo ingress")
	defer run(t, "tc qdisc delete dev lo ingress")
	run(t, "tc filter add dev lo ingress u32 match u32 0 0 action mirred egress redirect dev switch")
	l, err := Listen(t.Context(), netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	var received counter
	for range copies {
		out, errDial := dial(t.Context(), "", l.Addr().String())
		in, errAccept := l.Accept()
		if errDial != nil || errAccept != nil {
			t.Fatal(errDial, errAccept)
		}
		defer out.Close()
		defer in.Close()
		go func() { _, _ = io.Copy(&received, in) }()
		go func() {
			for record := make([]byte, 16<<10); ; {
				if _, err := out.Write(record); err != nil {
					return
				}
			}
		}()
	}
	var queued []int
	for range 20 {
		time.Sleep(100 * time.Millisecond)
		var qdiscs []struct{ Backlog int }
		if err := json.Unmarshal(run(t, "tc -j -s qdisc show dev switch"), &qdiscs); err != nil {
			t.Fatal(err)
		}
		queued = append(queued, qdiscs[0].Backlog)
	}
	if wait := time.Duration(float64(slices.Max(queued)) / bytesPerSecond * float64(time.Second)); wait > 10*maxQueue || received.Load() < bytesPerSecond/4 {
		t.Errorf("a datagram would have waited %v, while %d bytes were copied", wait, received.Load())
	}
}
