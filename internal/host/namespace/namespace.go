// Package namespace makes Linux network namespaces, and wires them together.
package namespace

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

// Net is a network namespace. It ends with its last process, handle and pin.
type Net struct{ handle netns.NsHandle }

// New makes a namespace that has only a loopback device.
func New() (*Net, error) {
	n := &Net{netns.None()}
	err := visit(func() (err error) {
		if n.handle, err = netns.New(); err != nil {
			return fmt.Errorf("making a network namespace: %w", err)
		}
		return LoopbackUp()
	})
	if err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

// Current returns the calling thread's namespace.
func Current() (*Net, error) {
	handle, err := netns.Get()
	return &Net{handle}, err
}

// Of returns a process's namespace.
func Of(pid int) (*Net, error) {
	handle, err := netns.GetFromPid(pid)
	return &Net{handle}, err
}

// Close gives up the handle.
func (n *Net) Close() error { return n.handle.Close() }

// FD names the namespace in a request to the kernel.
func (n *Net) FD() netlink.NsFd { return netlink.NsFd(n.handle) }

// Netlink opens a handle on the namespace's devices, routes and tracked flows, which any thread can use.
func (n *Net) Netlink() (*netlink.Handle, error) {
	return netlink.NewHandleAt(n.handle, unix.NETLINK_ROUTE, unix.NETLINK_NETFILTER)
}

// Do runs f in the namespace. Sockets that f opens and processes that it starts stay there; goroutines do not.
func (n *Net) Do(f func() error) error {
	return visit(func() error {
		if err := netns.Set(n.handle); err != nil {
			return fmt.Errorf("entering a network namespace: %w", err)
		}
		return f()
	})
}

// visit puts the thread back in its own namespace after f. The way back opens no file, since the process may have none to spare by then.
func visit(f func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := netns.Get()
	if err != nil {
		return err
	}
	defer home.Close()
	defer func() {
		// A process that may not enter a namespace has not left this one.
		if err := netns.Set(home); err != nil && !isCurrent(home) {
			panic(fmt.Sprint("a thread cannot return to its network namespace: ", err))
		}
	}()
	return f()
}

func isCurrent(handle netns.NsHandle) bool {
	var held, current unix.Stat_t
	return unix.Fstat(int(handle), &held) == nil && unix.Stat("/proc/thread-self/ns/net", &current) == nil && held.Dev == current.Dev && held.Ino == current.Ino
}

// LoopbackUp brings up the calling thread's loopback device.
func LoopbackUp() error {
	const index = 1
	return netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: index}})
}

// End describes one end of a veth pair.
type End struct {
	Name string
	MAC  net.HardwareAddr
}

// Link makes a veth pair between the calling thread's namespace and another. Both ends are down.
func Link(here, there End, other *Net, mtu int) error {
	veth := netlink.NewVeth(netlink.LinkAttrs{Name: here.Name, HardwareAddr: here.MAC, MTU: mtu, TxQLen: -1, NumTxQueues: 1, NumRxQueues: 1})
	veth.PeerName, veth.PeerHardwareAddr, veth.PeerNamespace = there.Name, there.MAC, other.FD()
	if err := netlink.LinkAdd(veth); err != nil {
		return fmt.Errorf("making the veth pair %s: %w", here.Name, err)
	}
	return nil
}

// Up brings up a device of the calling thread's namespace, without IPv6.
func Up(name string) (netlink.Link, error) {
	link, err := netlink.LinkByName(name)
	if err != nil {
		return nil, fmt.Errorf("finding %s: %w", name, err)
	}
	return link, errors.Join(DisableIPv6(name), netlink.LinkSetUp(link))
}

// DisableIPv6 takes the name of a device of the calling thread's namespace, or "default" for those to come.
func DisableIPv6(name string) error {
	if err := os.WriteFile("/proc/sys/net/ipv6/conf/"+name+"/disable_ipv6", []byte("1"), 0); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// DeleteDevice deletes a device of the calling thread's namespace, if it is there.
func DeleteDevice(name string) error {
	link, err := netlink.LinkByName(name)
	if err == nil {
		err = netlink.LinkDel(link)
	}
	if errors.As(err, new(netlink.LinkNotFoundError)) || errors.Is(err, unix.ENODEV) {
		return nil
	}
	return err
}

// DeleteDevices deletes the devices of the calling thread's namespace whose names match, all in one request.
// The kernel then waits for its readers once, where DeleteDevice has it wait for each device.
func DeleteDevices(match func(name string) bool) error {
	const doomed = 0x70616c69 // a device group that nobody else is likely to use
	devices, err := net.Interfaces()
	if err != nil {
		return err
	}
	for _, d := range devices {
		if !match(d.Name) {
			continue
		}
		err := netlink.LinkSetGroup(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: d.Index}}, doomed)
		if err != nil && !errors.Is(err, unix.ENODEV) {
			return fmt.Errorf("deleting %s: %w", d.Name, err)
		}
	}
	request := nl.NewNetlinkRequest(unix.RTM_DELLINK, unix.NLM_F_ACK)
	request.AddData(nl.NewIfInfomsg(unix.AF_UNSPEC))
	request.AddData(nl.NewRtAttr(unix.IFLA_GROUP, nl.Uint32Attr(doomed)))
	if _, err := request.Execute(unix.NETLINK_ROUTE, 0); err != nil && !errors.Is(err, unix.ENODEV) {
		return fmt.Errorf("deleting devices: %w", err)
	}
	return nil
}

// Identity names the calling thread's namespace, and differs from that of any other, even after a reboot.
func Identity() (string, error) {
	boot, err := boottime.Boot()
	if err != nil {
		return "", err
	}
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	defer unix.Close(fd)
	cookie, err := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
	if err != nil {
		return "", fmt.Errorf("naming the network namespace, which takes Linux 5.14: %w", err)
	}
	return fmt.Sprintf("%s/%d", strings.TrimSpace(boot), cookie), nil
}

// AwaitCarrier waits until the end of a veth pair that came up first has noticed
// the other. Until then it drops what it is given to send.
func AwaitCarrier(name string) error {
	for start := time.Now(); time.Since(start) < 30*time.Second; time.Sleep(time.Millisecond) {
		if link, err := netlink.LinkByName(name); err != nil || link.Attrs().OperState == netlink.OperUp {
			return err
		}
	}
	return fmt.Errorf("%s has no carrier", name)
}

// Configure gives a device its one address, and sends everything else to a gateway.
//
// The gateway's entry is permanent, because all namespaces share the kernel's limit of about a thousand others.
func Configure(name string, addr, gateway netip.Addr, gatewayMAC net.HardwareAddr) error {
	link, err := Up(name)
	if err != nil {
		return err
	}
	index := link.Attrs().Index
	return errors.Join(
		netlink.AddrAdd(link, &netlink.Addr{IPNet: netlink.NewIPNet(addr.AsSlice())}),
		netlink.NeighSet(&netlink.Neigh{LinkIndex: index, IP: gateway.AsSlice(), HardwareAddr: gatewayMAC, State: netlink.NUD_PERMANENT}),
		netlink.RouteAdd(&netlink.Route{LinkIndex: index, Gw: gateway.AsSlice(), Flags: int(netlink.FLAG_ONLINK)}),
	)
}
