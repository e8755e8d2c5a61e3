package kernel

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// These benchmarks write to taps and read from them, as QEMU does. No guest's work is in the time, so the host's share is at its largest.

type tappedVM struct {
	policy.VM
	fd int
}

func newTappedVM(b *testing.B, n driver.Network, v policy.VM) tappedVM {
	tap := &netlink.Tuntap{Mode: netlink.TUNTAP_MODE_TAP, Flags: netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR, NonPersist: true, Queues: 1}
	must(b, n.Plug(vm.Spec{ID: v.ID, Tenant: 1, Addr: v.Addr, Limits: outOfReach}, func(name string) error {
		tap.Name = name
		return netlink.LinkAdd(tap)
	}))
	b.Cleanup(func() { tap.Fds[0].Close() })
	fd := int(tap.Fds[0].Fd())
	must(b, unix.SetNonblock(fd, false))
	must(b, unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4))
	return tappedVM{v, fd}
}

// frameTo leaves the checksum, and any segments, to the host.
func (t tappedVM) frameTo(to tappedVM, h packet.Header, size int) []byte {
	const tcpLen, windowAt, tcpSumAt, udpSumAt = 20, 14, 16, 6
	h.Src, h.Dst, h.SrcPort, h.DstPort = t.Addr, to.Addr, 53, 53
	ip := h.Append(nil, make([]byte, size))
	o := offload{Flags: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, SumStart: transportAt, SumOffset: udpSumAt}
	if h.Proto == packet.TCP {
		o.SumOffset = tcpSumAt
		binary.BigEndian.PutUint16(ip[program.IPLen+windowAt:], 0xffff)
	}
	if len(ip) > packet.MTU {
		o.Kind, o.HeaderLen, o.SegmentSize = unix.VIRTIO_NET_HDR_GSO_TCPV4, transportAt+tcpLen, packet.MTU-program.IPLen-tcpLen
	}
	header, _ := binary.Append(nil, binary.LittleEndian, o) // Its size is fixed.
	own := t.ID.MAC()
	return slices.Concat(header, driver.GatewayMAC, own[:], []byte{8, 0}, ip)
}

// pass times a frame's way to another VM, where it must arrive in one piece.
func (t tappedVM) pass(b *testing.B, to tappedVM, frame []byte, times int) time.Duration {
	buf, start := make([]byte, len(frame)+1), time.Now()
	for range times {
		_, _ = unix.Write(t.fd, frame) // The read misses it.
		if n, err := unix.Read(to.fd, buf); n != len(frame) {
			b.Fatalf("%d of %d bytes arrived: %v", n, len(frame), err)
		}
	}
	return time.Since(start) / time.Duration(times)
}

func tapsBesidePlain(b *testing.B, try trial[tappedVM]) {
	namespacetest.Needs(b, "ip", "nft", "sysctl")
	var turns [2][]turn
	for i, d := range []bed{newBed(b, plainHost, 0, nil), newBed(b, "", 0, nil)} {
		from := newTappedVM(b, d.networks[0], d.vms[0])
		for _, v := range d.vms[1:] {
			to := newTappedVM(b, d.networks[v.Host-1], v)
			turns[i] = append(turns[i], turn{d.hub.Net, func(b *testing.B) time.Duration { return try(b, from, to) }})
		}
	}
	compare(b, plainAndFilter, turns[0], turns[1])
}

func BenchmarkTapSmallPackets(b *testing.B) {
	tapsBesidePlain(b, func(b *testing.B, from, to tappedVM) time.Duration {
		h := packet.Header{Proto: packet.UDP}
		call := from.frameTo(to, h, 18)
		from.pass(b, to, call, 1)
		to.pass(b, from, to.frameTo(from, h, 18), 1)
		return from.pass(b, to, call, burst)
	})
}

// BenchmarkTapThroughput times 45 segments in one frame.
func BenchmarkTapThroughput(b *testing.B) {
	tapsBesidePlain(b, func(b *testing.B, from, to tappedVM) time.Duration {
		from.pass(b, to, from.frameTo(to, packet.Header{Proto: packet.TCP, Flags: packet.SYN}, 0), 1)
		to.pass(b, from, to.frameTo(from, packet.Header{Proto: packet.TCP, Flags: packet.SYN | packet.ACK}, 0), 1)
		return from.pass(b, to, from.frameTo(to, packet.Header{Proto: packet.TCP, Flags: packet.ACK}, 45*1410), burst)
	})
}
