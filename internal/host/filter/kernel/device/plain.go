package device

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

const PlainInName, plainOutName = "plain-in", "plain-out"

// openPlainWay makes whatever is missing of the plain way.
func (s *Switch) openPlainWay(program *bpf.Loaded) error {
	return s.Net.Do(func() error {
		if err := addPlainPair(); err != nil {
			return fmt.Errorf("making the device %s: %w", PlainInName, err)
		}
		in, inErr := s.Inside.LinkByIndex(layout.PlainInDevice)
		out, outErr := s.Inside.LinkByIndex(layout.PlainOutDevice)
		if err := errors.Join(inErr, outErr); err != nil {
			return fmt.Errorf("finding the device %s: %w", PlainInName, err)
		}
		return errors.Join(StopOffloads(in.Attrs().Name), Attach(s.Inside, out, Arriving(program)), Attach(s.Inside, in))
	})
}

// addPlainPair writes its own request, since package netlink cannot give a peer its index.
func addPlainPair() error {
	if _, err := netlink.LinkByIndex(layout.PlainInDevice); err == nil {
		return nil
	}
	request := nl.NewNetlinkRequest(unix.RTM_NEWLINK, unix.NLM_F_CREATE|unix.NLM_F_EXCL|unix.NLM_F_ACK)
	describe := func(add func(nl.NetlinkRequestData), name string, index int32) {
		add(&nl.IfInfomsg{IfInfomsg: unix.IfInfomsg{Index: index}})
		add(nl.NewRtAttr(unix.IFLA_IFNAME, nl.ZeroTerminated(name)))
		add(nl.NewRtAttr(unix.IFLA_MTU, nl.Uint32Attr(packet.MTU)))
	}
	info := nl.NewRtAttr(unix.IFLA_LINKINFO, nil)
	info.AddRtAttr(nl.IFLA_INFO_KIND, nl.NonZeroTerminated("veth"))
	describe(request.AddData, PlainInName, layout.PlainInDevice)
	describe(info.AddRtAttr(nl.IFLA_INFO_DATA, nil).AddRtAttr(nl.VETH_INFO_PEER, nil).AddChild, plainOutName, layout.PlainOutDevice)
	request.AddData(info)
	_, err := request.Execute(unix.NETLINK_ROUTE, 0)
	return err
}

// StopOffloads is "ethtool -K name tx off", in the calling thread's namespace. A device that makes no checksums is given nothing to segment either.
func StopOffloads(name string) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer unix.Close(socket)
	request := struct {
		name    [unix.IFNAMSIZ]byte
		command *[2]uint32
		_       [16]byte
	}{command: &[2]uint32{unix.ETHTOOL_STXCSUM, 0}}
	copy(request.name[:], name)
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(socket), unix.SIOCETHTOOL, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return fmt.Errorf("turning off the offloads of %s: %w", name, errno)
	}
	return nil
}
