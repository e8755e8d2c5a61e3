package nftables

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/namespace"
)

// sweepEvery bounds the time until src_valid_mark is set again, of which the kernel gives no news. Without it packets are dropped.
const sweepEvery = 2 * time.Minute

// A guard isolates a device again when another program undoes that: udev applies the patterns of sysctl.d to every new device.
// It waits for the kernel's news, since a lookup in /proc/sys/net slows with every namespace on the machine.
type guard struct {
	log    *slog.Logger
	home   *namespace.Net
	news   *nl.NetlinkSocket
	closed atomic.Bool
	done   sync.WaitGroup
}

// startGuard guards the devices of the calling thread's network namespace.
func startGuard(log *slog.Logger) (_ *guard, err error) {
	g := &guard{log: log}
	if g.home, err = namespace.Current(); err != nil {
		return nil, err
	}
	if g.news, err = nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_IPV4_NETCONF, unix.RTNLGRP_IPV6_IFINFO); err != nil {
		return nil, errors.Join(err, g.home.Close())
	}
	g.done.Go(g.run)
	return g, nil
}

func (g *guard) run() {
	for sweepAt := time.Now(); !g.closed.Load(); {
		// Only a timeout starts a sweep. After an overflow the kernel drops news, unannounced, until all the rest has been read.
		timeout := unix.NsecToTimeval(max(time.Until(sweepAt), 10*time.Millisecond).Nanoseconds())
		_ = g.news.SetReceiveTimeout(&timeout) // only stores it
		messages, _, err := g.news.Receive()
		if errors.Is(err, unix.EAGAIN) {
			g.repair(func() error { return eachDevice(isolate) })
			sweepAt = time.Now().Add(sweepEvery/2 + rand.N(sweepEvery/2))
		} else if err != nil {
			sweepAt = time.Now()
		}
		for _, m := range messages {
			g.repair(func() error { return g.check(changedDevice(m)) })
		}
	}
}

func (g *guard) Close() error {
	g.closed.Store(true)
	g.news.Close()
	g.done.Wait()
	return g.home.Close()
}

func (g *guard) repair(f func() error) {
	if g.closed.Load() {
		return
	}
	if err := g.home.Do(f); err != nil && !errors.Is(err, unix.ENOENT) { // A port may just have gone.
		g.log.Warn("cannot isolate a device again", "err", err)
	}
}

func (g *guard) check(index int) error {
	if index <= 0 {
		return nil
	}
	link, err := netlink.LinkByIndex(index)
	if _, gone := errors.AsType[netlink.LinkNotFoundError](err); gone {
		return nil
	} else if err != nil {
		return err
	}
	device := link.Attrs()
	if !isOurs(device.Name) || isIsolated(device.Name) {
		return nil
	}
	if device.Flags&net.FlagUp != 0 { // One that is down has yet to be attached.
		g.log.Warn("another program has changed a setting that keeps VMs in; setting it again", "device", device.Name)
	}
	return isolate(device.Name)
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
