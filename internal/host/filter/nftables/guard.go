package nftables

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mdlayher/socket"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// sweepEvery bounds the time until src_valid_mark is set again, of which the kernel gives no news. Without it packets are dropped.
const sweepEvery = 2 * time.Minute

// A guard isolates a device again when another program undoes that: udev applies the patterns of sysctl.d to every new device.
// It waits for the kernel's news, since reading a setting slows with the namespaces on the machine: see BenchmarkReadSetting.
type guard struct {
	log    *slog.Logger
	every  time.Duration
	home   *namespace.Net
	news   *socket.Conn
	closed atomic.Bool
	done   sync.WaitGroup
}

// startGuard guards the devices of the calling thread's network namespace, and sweeps them all at least every so often.
func startGuard(log *slog.Logger, every time.Duration) (_ *guard, err error) {
	g := &guard{log: log, every: every}
	if g.home, err = namespace.Current(); err != nil {
		return nil, err
	}
	if g.news, err = socket.Socket(unix.AF_NETLINK, unix.SOCK_RAW, unix.NETLINK_ROUTE, "netlink", nil); err != nil {
		return nil, errors.Join(err, g.home.Close())
	}
	const groups = 1<<(unix.RTNLGRP_IPV4_NETCONF-1) | 1<<(unix.RTNLGRP_IPV6_IFINFO-1)
	if err := g.news.Bind(&unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: groups}); err != nil {
		return nil, errors.Join(err, g.Close())
	}
	g.done.Go(g.run)
	return g, nil
}

func (g *guard) Close() error {
	g.closed.Store(true)
	err := g.news.Close()
	g.done.Wait()
	return errors.Join(err, g.home.Close())
}

func (g *guard) run() {
	buf := make([]byte, 16<<10)
	for !g.closed.Load() {
		next := g.every/2 + rand.N(g.every/2)
		if !g.repair(netlink.LinkList) {
			next = min(next, time.Second)
		}
		if err := g.follow(buf, time.Now().Add(next)); !errors.Is(err, os.ErrDeadlineExceeded) {
			g.discardNews()
		}
	}
}

// follow repairs the devices that the news names, until some of it is lost or the deadline passes, however much is waiting.
func (g *guard) follow(buf []byte, deadline time.Time) error {
	if err := g.news.SetReadDeadline(deadline); err != nil {
		return err
	}
	for {
		n, err := g.news.Read(buf)
		if err != nil {
			return err
		}
		messages, err := syscall.ParseNetlinkMessage(buf[:n])
		if err != nil {
			return err
		}
		for _, m := range messages {
			if index := changedDevice(m); index > 0 {
				g.repair(func() ([]netlink.Link, error) { return linkAt(index) })
			}
		}
	}
}

// discardNews reads the socket dry. After an overflow the kernel drops news, unannounced, until
// that is done, so only a sweep that starts afterwards misses nothing.
func (g *guard) discardNews() {
	raw, err := g.news.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) { // fails only once the socket is closed
		for err == nil || errors.Is(err, unix.ENOBUFS) {
			_, _, err = unix.Recvfrom(int(fd), nil, unix.MSG_DONTWAIT)
		}
	})
}

// repair isolates those listed devices that need it. It reports whether the list was whole.
func (g *guard) repair(list func() ([]netlink.Link, error)) (whole bool) {
	err := g.home.Do(func() error {
		links, err := list()
		if whole = err == nil; errors.Is(err, netlink.ErrDumpInterrupted) {
			err = nil
		}
		for _, link := range links {
			device := link.Attrs()
			if g.closed.Load() || !isOurs(device.Name) || isIsolated(device.Name) {
				continue
			}
			if device.Flags&net.FlagUp != 0 { // One that is down has yet to be attached.
				g.log.Warn("another program has changed a setting that keeps VMs in; setting it again", "device", device.Name)
			}
			if failed := isolate(device.Name); !errors.Is(failed, unix.ENOENT) { // A port may just have gone.
				err = errors.Join(err, failed)
			}
		}
		return err
	})
	if err != nil {
		g.log.Warn("cannot isolate a device again", "err", err)
	}
	return whole
}

// linkAt lists the device with an index, if it is still there.
func linkAt(index int) ([]netlink.Link, error) {
	link, err := netlink.LinkByIndex(index)
	if _, gone := errors.AsType[netlink.LinkNotFoundError](err); gone {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return []netlink.Link{link}, nil
}

// changedDevice is the index of the device whose settings a message tells of. It is not positive for all devices, or none.
func changedDevice(m syscall.NetlinkMessage) int {
	const netconfHeader, netconfIndex = 4, 1 // struct netconfmsg, NETCONFA_IFINDEX
	switch m.Header.Type {
	case unix.RTM_NEWLINK:
		return int(nl.DeserializeIfInfomsg(m.Data).Index)
	case unix.RTM_NEWNETCONF:
		if attrs, err := nl.ParseRouteAttrAsMap(m.Data[netconfHeader:]); err == nil {
			return int(int32(nl.NativeEndian().Uint32(attrs[netconfIndex].Value)))
		}
	}
	return 0
}
