package qemu

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"net"
	"time"

	"github.com/insomniacslk/dhcp/dhcpv4"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// dhcpPause follows each request, so that a guest's flood costs the agent little.
const dhcpPause = 20 * time.Millisecond

// toDHCPServer keeps the guest's other traffic in the kernel.
var toDHCPServer = []bpf.Instruction{
	bpf.LoadAbsolute{Off: namespace.EthernetLen + 9, Size: 1},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: packet.UDP, SkipTrue: 3},
	bpf.LoadAbsolute{Off: namespace.EthernetLen + 22, Size: 2},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: dhcpv4.ServerPort, SkipTrue: 1},
	bpf.RetConstant{Val: namespace.EthernetLen + packet.MTU},
	bpf.RetConstant{Val: 0},
}

// dhcpServer tells one guest its address. The tap device says who asks, so it keeps no leases.
type dhcpServer struct {
	wire *namespace.Wire
	mac  net.HardwareAddr
	addr policy.Addr
	mtu  int
}

func listenDHCP(n driver.Network, vmID id.VM, addr policy.Addr) (*dhcpServer, error) {
	var wire *namespace.Wire
	err := n.AtPort(vmID, func(name string) (err error) {
		wire, err = namespace.Tap(name, toDHCPServer...)
		return err
	})
	if err != nil {
		return nil, err
	}
	mac := vmID.MAC()
	return &dhcpServer{wire: wire, mac: mac[:], addr: addr, mtu: n.MTU()}, nil
}

// serve returns when ctx ends.
func (s *dhcpServer) serve(ctx context.Context, beforeAnswer func(context.Context)) {
	context.AfterFunc(ctx, func() { s.wire.Close() })
	handle := func(b []byte) {
		if reply := s.answer(b); reply != nil {
			beforeAnswer(ctx)
			_ = s.wire.Send(s.mac, driver.GatewayMAC, unix.ETH_P_IP, reply) // the guest asks again
		}
		time.Sleep(dhcpPause)
	}
	for errors.Is(s.wire.Receive(handle), unix.ENETDOWN) { // The filter brings the tap device up again.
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
	addr, gateway := net.IP(s.addr.IP().AsSlice()), net.IP(driver.Gateway.AsSlice())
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
	header := packet.Header{Src: policy.AddrFrom(driver.Gateway), Dst: math.MaxUint32, Proto: packet.UDP, SrcPort: dhcpv4.ServerPort, DstPort: dhcpv4.ClientPort}
	return header.Append(nil, reply.ToBytes())
}

// lease never ends, so a guest needs no agent once it is up. The guest is alone
// in its subnet and sends everything to the gateway.
func (s *dhcpServer) lease(kind dhcpv4.MessageType, addr, gateway net.IP) []dhcpv4.Modifier {
	single := net.CIDRMask(32, 32)
	return []dhcpv4.Modifier{
		dhcpv4.WithMessageType(kind),
		dhcpv4.WithYourIP(addr),
		dhcpv4.WithNetmask(single),
		dhcpv4.WithLeaseTime(math.MaxUint32),
		dhcpv4.WithRouter(gateway),
		dhcpv4.WithOption(dhcpv4.OptClasslessStaticRoute(
			&dhcpv4.Route{Dest: &net.IPNet{IP: gateway, Mask: single}, Router: net.IPv4zero},
			&dhcpv4.Route{Dest: &net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 32)}, Router: gateway},
		)),
		dhcpv4.WithGeneric(dhcpv4.OptionInterfaceMTU, binary.BigEndian.AppendUint16(nil, uint16(s.mtu))),
		// It is the only resolver, since a guest that also knew the operator's might take their word that its tenant's names do not exist.
		dhcpv4.WithDNS(gateway),
	}
}
