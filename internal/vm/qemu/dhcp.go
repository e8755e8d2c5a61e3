package qemu

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"net"
	"net/netip"
	"time"

	"github.com/insomniacslk/dhcp/dhcpv4"
	raw "github.com/mdlayher/packet"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/filter/nftables"
	"github.com/palisade-cloud/palisade/internal/id"
	"github.com/palisade-cloud/palisade/internal/packet"
	"github.com/palisade-cloud/palisade/internal/policy"
)

// dhcpPause follows each request, so that a guest's flood costs the agent little.
const dhcpPause = 20 * time.Millisecond

// toDHCPServer keeps the guest's other traffic in the kernel. It sees packets from their IP header on.
var toDHCPServer = []bpf.Instruction{
	bpf.LoadAbsolute{Off: 9, Size: 1},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: packet.UDP, SkipTrue: 3},
	bpf.LoadAbsolute{Off: 22, Size: 2},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: dhcpv4.ServerPort, SkipTrue: 1},
	bpf.RetConstant{Val: packet.MTU},
	bpf.RetConstant{Val: 0},
}

// dhcpServer tells one guest its address. The tap device says who asks, so it keeps no leases.
type dhcpServer struct {
	conn *raw.Conn
	mac  net.HardwareAddr
	addr policy.Addr
	dns  []net.IP
}

func listenDHCP(vmID id.VM, addr policy.Addr, dns []netip.Addr) (*dhcpServer, error) {
	tap, err := net.InterfaceByName(nftables.PortName(vmID))
	if err != nil {
		return nil, err
	}
	filter, err := bpf.Assemble(toDHCPServer)
	if err != nil {
		return nil, err
	}
	mac := vmID.MAC()
	s := &dhcpServer{mac: mac[:], addr: addr}
	for _, a := range dns {
		s.dns = append(s.dns, a.AsSlice())
	}
	s.conn, err = raw.Listen(tap, raw.Datagram, unix.ETH_P_IP, &raw.Config{Filter: filter})
	return s, err
}

func (s *dhcpServer) serve(ctx context.Context) {
	defer s.conn.Close()
	defer context.AfterFunc(ctx, func() { _ = s.conn.SetDeadline(time.Now()) })()
	buf := make([]byte, packet.MTU)
	for sleep(ctx, dhcpPause) == nil {
		n, _, err := s.conn.ReadFrom(buf)
		if err != nil {
			continue
		}
		if reply := s.answer(buf[:n]); reply != nil {
			_, _ = s.conn.WriteTo(reply, &raw.Addr{HardwareAddr: s.mac}) // the guest asks again
		}
	}
}

// answer returns the IP packet that answers b, or nil.
func (s *dhcpServer) answer(b []byte) []byte {
	p, err := packet.Parse(b)
	if err != nil || p.IsFragment() {
		return nil
	}
	request, err := dhcpv4.FromBytes(p.Payload)
	if err != nil || request.OpCode != dhcpv4.OpcodeBootRequest || !bytes.Equal(request.ClientHWAddr, s.mac) {
		return nil
	}
	addr, gateway := net.IP(s.addr.IP().AsSlice()), net.IP(nftables.Gateway.AsSlice())
	wanted := request.RequestedIPAddress()
	if wanted == nil {
		wanted = request.ClientIPAddr
	}
	var fields []dhcpv4.Modifier
	switch kind := request.MessageType(); {
	case kind == dhcpv4.MessageTypeDiscover:
		fields = s.lease(dhcpv4.MessageTypeOffer, addr, gateway)
	case kind != dhcpv4.MessageTypeRequest:
		return nil
	case wanted.Equal(addr):
		fields = s.lease(dhcpv4.MessageTypeAck, addr, gateway)
	default: // an image may remember the lease of the machine that it was made on
		fields = []dhcpv4.Modifier{dhcpv4.WithMessageType(dhcpv4.MessageTypeNak)}
	}
	reply, err := dhcpv4.NewReplyFromRequest(request, append(fields, dhcpv4.WithOption(dhcpv4.OptServerIdentifier(gateway)))...)
	if err != nil {
		return nil
	}
	header := packet.Header{Src: policy.AddrFrom(nftables.Gateway), Dst: math.MaxUint32, Proto: packet.UDP, SrcPort: dhcpv4.ServerPort, DstPort: dhcpv4.ClientPort}
	return header.Append(nil, reply.ToBytes())
}

// lease never ends, so a guest needs no agent once it is up. The guest is alone
// in its subnet and sends everything to the gateway.
func (s *dhcpServer) lease(kind dhcpv4.MessageType, addr, gateway net.IP) []dhcpv4.Modifier {
	single := net.CIDRMask(32, 32)
	fields := []dhcpv4.Modifier{
		dhcpv4.WithMessageType(kind),
		dhcpv4.WithYourIP(addr),
		dhcpv4.WithNetmask(single),
		dhcpv4.WithLeaseTime(math.MaxUint32),
		dhcpv4.WithRouter(gateway),
		dhcpv4.WithOption(dhcpv4.OptClasslessStaticRoute(
			&dhcpv4.Route{Dest: &net.IPNet{IP: gateway, Mask: single}, Router: net.IPv4zero},
			&dhcpv4.Route{Dest: &net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 32)}, Router: gateway},
		)),
		dhcpv4.WithGeneric(dhcpv4.OptionInterfaceMTU, binary.BigEndian.AppendUint16(nil, packet.MTU)),
	}
	if len(s.dns) > 0 {
		fields = append(fields, dhcpv4.WithDNS(s.dns...))
	}
	return fields
}
