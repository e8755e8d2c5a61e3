package kernel

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// offload is struct virtio_net_hdr.
type offload struct {
	Flags, Kind                                 uint8
	HeaderLen, SegmentSize, SumStart, SumOffset uint16
}

const transportAt = program.EthLen + program.IPLen

// frame is a packet of near's, with the request.
func (o offload) frame(ip []byte) []byte {
	header, _ := binary.Append(nil, binary.LittleEndian, o) // Its size is fixed.
	own := siteVMs[0].ID.MAC()
	return slices.Concat(header, driver.GatewayMAC, own[:], []byte{8, 0}, ip)
}

// giveNearATap replaces its veth with what a guest has.
func (s *site) giveNearATap() *os.File {
	v, tap := siteVMs[0], &netlink.Tuntap{Mode: netlink.TUNTAP_MODE_TAP, Flags: netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR, NonPersist: true, Queues: 1}
	must(s, s.h1.Unplug(v.ID))
	must(s, s.h1.Filter.Plug(vm.Spec{ID: v.ID, Tenant: 1, Addr: v.Addr}, func(name string) error {
		tap.Name = name
		return netlink.LinkAdd(tap)
	}))
	s.Cleanup(func() { tap.Fds[0].Close() })
	return tap.Fds[0]
}

// sendUnfinished sends through near's veth.
func (s *site) sendUnfinished(o offload, ip []byte) { s.unfinished(o, ip)() }

// unfinished returns a function that does so from any thread.
func (s *site) unfinished(o offload, ip []byte) (send func()) {
	s.Helper()
	must(s, s.near.Do(func() error {
		link, err := netlink.LinkByName("eth0")
		if err != nil {
			return err
		}
		socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
		send = func() {
			defer unix.Close(socket)
			if err := unix.Sendto(socket, o.frame(ip), 0, &unix.SockaddrLinklayer{Protocol: 8, Ifindex: link.Attrs().Index}); err != nil {
				s.Error(err)
			}
		}
		return errors.Join(err, unix.SetsockoptInt(socket, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1))
	}))
	return send
}

// finishAtUplink has the kernel do there what a card would. A veth never does.
func (s *site) finishAtUplink() { s.h1.do(func() error { return device.StopOffloads("eth0") }) }

// steered is a datagram with no checksum, whose bytes from start on give the one that is wanted.
func steered(h packet.Header, text string, start int, wanted uint16) []byte {
	b := h.Append(nil, []byte(text+"\x00\x00"))
	clear(b[program.UdpSumAt-program.EthLen:][:2])
	sum := int(wanted)
	for word := range slices.Chunk(b[start-program.EthLen:], 2) {
		sum += int(binary.BigEndian.Uint16(word))
	}
	binary.BigEndian.PutUint16(b[len(b)-2:], ^uint16(sum%0xffff))
	return b
}

// eitherWay runs a test as this kernel is, and then as one whose packets a program may not look into.
func eitherWay(t *testing.T, test func(*site)) {
	t.Run("readable", func(t *testing.T) { test(newLoneSite(t)) })
	t.Run("locked down", func(t *testing.T) {
		was := program.KernelLayout
		t.Cleanup(func() { program.KernelLayout = was })
		program.KernelLayout = func() *program.SKBLayout { return nil }
		test(newLoneSite(t))
	})
}

func TestAnOffloadedChecksumMovesNoPacketPastItsVerdict(t *testing.T) {
	eitherWay(t, func(s *site) {
		s.finishAtUplink()
		// It answers a VM on another host, which trusts the verdict of this one.
		caller, closed, service := s.udp(s.far), s.udp(s.far), s.udpAt(s.near, 53)
		onlyDNS := policy.AppendChange(nil, 2, policy.Op{Kind: policy.RemoveRule, Group: 1, Rule: allEgress},
			addRule(1, policy.Rule{Direction: policy.Egress, Proto: policy.UDP, Lo: 53, Hi: 53}))
		for _, h := range s.hosts {
			must(s, h.Apply(&policy.Update{Epoch: 1, From: 1, To: 2, Edits: []policy.Edit{{Tenant: 1, Floor: 2, Ops: onlyDNS}}}))
		}
		if s.arrives(caller, service, service.LocalAddr(), 1) == nil {
			s.Fatal("the call did not arrive")
		}
		answer := datagramOf(s.near, 53, endOf(caller))
		for _, o := range []offload{{SumStart: transportAt, SumOffset: 2}, {SumStart: transportAt + 2}} {
			o.Flags = unix.VIRTIO_NET_HDR_F_NEEDS_CSUM
			if s.delivers(s.unfinished(o, steered(answer, "astray", int(o.SumStart), endOf(closed).Port())), closed) {
				s.Errorf("with %+v, an answer reached a port that had not called", o)
			}
		}
		const inner = transportAt + 8
		s.sendUnfinished(offload{Flags: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, SumStart: inner, SumOffset: 2}, steered(answer, "in\x00\x00", inner, 'O'<<8|'K'))
		if from, _ := hears(caller, "inOK", patience); from == nil {
			s.Error("a checksum within the payload was not written")
		}
	})
}

func TestPiecesThatAnOffloadCutsAreJudged(t *testing.T) {
	eitherWay(t, func(s *site) {
		s.finishAtUplink()
		server, tap := s.udp(s.world), s.giveNearATap() // A veth would cut them before the filter.
		send := func(text string, pieceSize uint16) {
			o := offload{Flags: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, Kind: unix.VIRTIO_NET_HDR_GSO_UDP, SegmentSize: pieceSize, SumStart: transportAt, SumOffset: 6}
			h := datagramOf(s.near, 7000, endOf(server))
			h.IPID = pieceSize
			b := h.Append(nil, []byte(text))
			sum := packet.UDP + len(b) - program.IPLen
			for word := range slices.Chunk(b[program.IPLen-8:program.IPLen], 2) {
				sum += int(binary.BigEndian.Uint16(word))
			}
			binary.BigEndian.PutUint16(b[program.UdpSumAt-program.EthLen:], uint16(sum%0xffff))
			_, err := tap.Write(o.frame(b))
			must(s, err)
		}
		// Offsets count in eights, so these overlap. A VM may not send such pieces itself.
		send("pieces that overlap each other", 12)
		long := strings.Repeat("honest", 240)
		send(long, 1000)
		s.hearsFirst(server, long)
		if drops := s.dropsOf(1).From; drops[packet.Malformed]+drops[packet.BadFragment] == 0 {
			s.Errorf("the overlapping pieces are not counted: %v", drops)
		}
	})
}

func TestNoFrameBecomesThousandsOfSegments(t *testing.T) {
	eitherWay(t, func(s *site) {
		const tcpSumOffset = 16
		h := packet.Header{Src: policy.AddrFrom(s.near.addr), Dst: policy.AddrFrom(s.far.addr), Proto: packet.TCP, SrcPort: 7000, DstPort: 80, Flags: packet.ACK}
		o := offload{Flags: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, Kind: unix.VIRTIO_NET_HDR_GSO_TCPV4, SegmentSize: 8, SumStart: transportAt, SumOffset: tcpSumOffset}
		_, err := s.giveNearATap().Write(o.frame(h.Append(nil, make([]byte, 60_000))))
		must(s, err)
		s.call(s.udp(s.neighbour), s.udp(s.world))
		if drops := s.dropsOf(1).From; drops[packet.Malformed] != 1 {
			s.Errorf("the frame is counted as %v", drops)
		}
	})
}

func TestHonestOffloadsWork(t *testing.T) {
	eitherWay(t, func(s *site) {
		s.finishAtUplink()
		for _, peer := range []machine{s.neighbour, s.far, s.world} {
			client, server := s.connect(s.near, peer)
			must(s, download(server, client))

			const size, count = 1000, 5
			from, to := s.udp(s.near), s.udp(peer)
			raw, err := from.SyscallConn()
			must(s, err)
			must(s, raw.Control(func(fd uintptr) { must(s, unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT, size)) }))
			_, err = from.WriteTo(bytes.Repeat([]byte("u"), size*count), to.LocalAddr())
			must(s, err)
			for i := range count {
				if _, got := hears(to, "u", patience); len(got) != size {
					s.Fatalf("datagram %d of a batch to %s has %d bytes", i, peer.addr, len(got))
				}
			}
		}
		within := func(m, peer machine, last byte) machine {
			addr := netip.AddrFrom4([4]byte{192, 168, 0, last})
			must(s, m.Do(func() error {
				link := &netlink.Vxlan{LinkAttrs: netlink.NewLinkAttrs(), VxlanId: 1, Group: peer.addr.AsSlice(), Port: 8472}
				link.Name, link.MTU = "own", packet.MTU-50
				err := netlink.LinkAdd(link)
				_, upErr := namespace.Up(link.Name)
				return errors.Join(err, upErr, netlink.AddrAdd(link, &netlink.Addr{IPNet: &net.IPNet{IP: addr.AsSlice(), Mask: net.CIDRMask(24, 32)}}))
			}))
			return machine{m.Net, addr}
		}
		client, server := s.connect(within(s.near, s.far, 1), within(s.far, s.near, 2))
		must(s, errors.Join(download(client, server), download(server, client)))
	})
}

// Were they to take the plain way, TCP would be several times slower.
func TestUsualOffloadsAreLeftToTheCard(t *testing.T) {
	s := newSite(t)
	if program.KernelLayout() == nil {
		t.Skip("this kernel lets no program read a packet's offloads")
	}
	must(t, download(s.connect(s.near, s.far)))
	if !s.reaches(s.far, s.near) {
		t.Error("a datagram is lost")
	}
	link, err := s.h2.net.Inside.LinkByName(device.PlainInName)
	must(t, err)
	if n := link.Attrs().Statistics.TxPackets; n != 0 {
		t.Errorf("%d packets took the plain way", n)
	}
}
