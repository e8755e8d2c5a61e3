package qemu

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/store"
)

// scribe appends numbered records to a disk that is mounted with sync, and tells its peer of each once it is written.
// It reads them all back from the disk every so often. After a boot it goes on from the last that it finds.
const scribe = `
cd /disk # so that a shutdown cannot unmount it from under the last record
n=$(tail -n 1 /disk/log 2>/dev/null)
(echo "boot ${n:-0}."; while echo $((n += 1)) >>/disk/log; do
	echo "record $n."
	[ $((n %% 25)) = 0 ] && { echo 3 >/proc/sys/vm/drop_caches; seq $n | cmp -s - /disk/log || echo "damage $n."; }
	sleep 0.02
done) | nc %s 6000
`

// traffic is a cluster with a router that learns floating addresses by BGP, and a machine on the outside.
type traffic struct {
	*cluster
	outside *namespace.Net
}

const routerConfig = `
router id 198.18.0.1;
protocol device {}
protocol kernel { learn; scan time 1; ipv4 { import all; export where source = RTS_BGP; }; }
protocol bgp { local 198.18.0.1 as 64512; neighbor range 198.18.1.0/24 as 64512; error wait time 1, 5; ipv4 { import all; export none; }; }
`

func startTraffic(t *testing.T) *traffic {
	c := &traffic{cluster: startHosts(t, 3)}
	hub, err := namespace.OwnHub()
	must(t, err)
	t.Cleanup(func() { hub.Close() })
	c.outside, err = hub.Add(namespace.MachineAddr(300))
	must(t, err)
	t.Cleanup(func() { c.outside.Close() })
	c.startBIRD(hub.Net, "router", routerConfig)
	config, err := os.ReadFile("../../../../packaging/bird.conf")
	must(t, err)
	for _, h := range c.Hosts {
		c.startBIRD(h.Net, h.Name, strings.Replace(string(config), "198.18.1.1", h.Address.String(), 1))
	}
	c.run("", "pool add 203.0.113.0/28 --floating")
	c.run("", "tenant create red")
	for _, rule := range []string{"tcp/6000 from default", "tcp/5000 from 0.0.0.0/0", "tcp/5001 from 0.0.0.0/0", "icmp from 0.0.0.0/0"} {
		c.run("", "-t red rule add default ingress "+rule)
	}
	return c
}

func (c *cluster) startBIRD(in *namespace.Net, name, config string) {
	must(c.t, os.WriteFile(filepath.Join(c.dir, name+".conf"), []byte(config), 0o600))
	bird := exec.Command("bird", "-f", "-c", name+".conf", "-s", name+".ctl")
	bird.Dir = c.dir
	must(c.t, in.Do(bird.Start))
	c.t.Cleanup(func() { _, _ = bird.Process.Kill(), bird.Wait() })
}

// A ledger is a scribe and its peer.
type ledger struct{ scribe, peer clusterGuest }

func (c *cluster) startLedger(scribeHost, peerHost string) ledger {
	peer := c.create("red", "peer", peerHost, "nc -ll -p 6000 -e sh -c 'cat >/dev/console'")
	peer.await("listening")
	l := ledger{c.create("red", "scribe", scribeHost, scribe, peer.addr), peer}
	c.t.Cleanup(func() {
		if !c.t.Failed() {
			return
		}
		for _, verb := range []string{"show", "drops", "console-log"} {
			c.t.Log(c.try("", "-t red vm "+verb+" scribe"))
		}
	})
	l.goesOn()
	return l
}

// goesOn waits for more records, and returns how often the scribe has booted. A write that was lost, or a second copy
// that ran, would repeat a number. A connection that was cut would end them.
func (l ledger) goesOn() (boots int) {
	t := l.peer.t
	t.Helper()
	records := l.peer.awaitMore(`record (\d+)\.`, 26)
	for i := 1; i < len(records); i++ {
		if records[i] <= records[i-1] {
			t.Fatalf("record %d follows record %d", records[i], records[i-1])
		}
	}
	if damage := l.peer.numbers(`damage (\d+)\.`); damage != nil {
		t.Fatalf("the scribe's disk lacked some of its first %d records", damage[0])
	}
	return len(l.peer.numbers(`boot (\d+)\.`))
}

// float gives a guest a floating address.
func (g clusterGuest) float() string {
	g.run("", fmt.Sprintf("-t %s floating take %s", g.tenant, g.name))
	return g.show().FloatingAddress
}

// A call is a connection from the outside to a guest's echo.
type call struct {
	net.Conn
	t *testing.T
}

func (c *traffic) dial(address string, wait time.Duration) (conn net.Conn, err error) {
	err = c.outside.Do(func() (err error) {
		conn, err = net.DialTimeout("tcp", address, wait)
		return err
	})
	return conn, err
}

// isCutOff checks that a call's guest answers neither that call nor a new one.
func (c *traffic) isCutOff(open call, wait time.Duration) {
	c.t.Helper()
	if open.echo(wait) == nil {
		c.t.Fatal("an open connection passes")
	}
	if conn, err := c.dial(open.RemoteAddr().String(), wait); err == nil {
		conn.Close()
		c.t.Fatal("a new connection passes")
	}
}

func (c *traffic) call(address string) (conn call) {
	conn.t = c.t
	eventually(c.t, func() (bool, any) {
		var err error
		conn.Conn, err = c.dial(address, time.Second)
		return err == nil, err
	})
	c.t.Cleanup(func() { conn.Close() })
	conn.echoes()
	return conn
}

func (c call) echo(wait time.Duration) error {
	_ = c.SetDeadline(time.Now().Add(wait))
	if _, err := io.WriteString(c, "hello\n"); err != nil {
		return err
	}
	_, err := io.ReadFull(c, make([]byte, len("hello\n")))
	return err
}

func (c call) echoes() {
	c.t.Helper()
	must(c.t, c.echo(patience))
}

// guestOn is a guest as its host's driver would find it.
func (g clusterGuest) guestOn(h *local.Host) *guest {
	vmID, _ := id.ParseVM(string(g.show().ID))
	place := filepath.Join(h.Dir, "qemu")
	run, _, err := findRunFolder(place)
	must(g.t, err)
	return newGuest(&Driver{cfg: Config{Dir: place, Log: slog.Default()}, store: store.Open(place), run: run}, vmID)
}

// watchGaps reads the hub's port to a host, and returns a function that gives the longest time since its last call for which no echo reply came from a VM.
func (c *cluster) watchGaps(at *local.Host, from string) (longest func() time.Duration) {
	port, err := net.InterfaceByName(namespace.PortOf(at.Address))
	must(c.t, err)
	const allProtocols = unix.ETH_P_ALL << 8
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	must(c.t, err)
	must(c.t, unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: allProtocols, Ifindex: port.Index}))
	tap := os.NewFile(uintptr(fd), port.Name)
	c.t.Cleanup(func() { tap.Close() })
	var gap atomic.Int64
	go func() {
		const outer = 20 + 8 + packet.TunnelLen
		for frame, last := make([]byte, 2048), time.Now(); ; {
			n, err := tap.Read(frame)
			if err != nil {
				return
			}
			if p, err := packet.Parse(frame[min(outer, n):n]); err == nil && p.Proto == packet.ICMP && p.Src.String() == from {
				gap.Store(max(gap.Load(), int64(time.Since(last))))
				last = time.Now()
			}
		}
	}()
	return func() time.Duration { return time.Duration(gap.Swap(0)) }
}

// writeUnseen changes a byte that has been sent, and that no guest uses, without QEMU's noticing.
func (c *cluster) writeUnseen(source *guest, q *qmp) {
	spin(c, func() bool {
		m, err := q.migration()
		must(c.t, err)
		return m.RAM.Transferred > 1<<20
	})
	source.loadRecord()
	memory, err := memoryOf(q, source.record.Load().PID)
	must(c.t, err)
	data := new([chunkBytes]byte)
	must(c.t, memory.access(unix.ProcessVMReadv, 0, data))
	data[0x600]++
	must(c.t, memory.access(unix.ProcessVMWritev, 0, data))
}

// compareMemory is for a source that has sent all, and has yet to give its guest up.
func (c *cluster) compareMemory(source *qmp, target *guest) {
	dir, err := os.MkdirTemp("/var/tmp", "memory") // Guests' own users write to it.
	must(c.t, errors.Join(err, os.Chmod(dir, 0o777)))
	defer os.RemoveAll(dir)
	read := func(q *qmp, name string) []byte {
		q.do("pmemsave", object{"val": 0, "size": 192 << 20, "filename": filepath.Join(dir, name)})
		memory, err := os.ReadFile(filepath.Join(dir, name))
		must(c.t, errors.Join(q.failed, err))
		return memory
	}
	var taken []byte
	spin(c, func() bool { return !missing(target.path(store.LayerFile)) })
	must(c.t, target.talk(c.t.Context(), func(q *qmp) error {
		taken = read(q, "target")
		return nil
	}))
	const page = 4096
	stale := 0
	for sent := range slices.Chunk(read(source, "source"), page) {
		if !bytes.Equal(sent, taken[:page]) {
			stale++
		}
		taken = taken[page:]
	}
	if stale > 0 {
		c.t.Errorf("%d pages of the guest's memory differ at its target", stale)
	}
}
