package main

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// The packets that no ordinary socket sends.

const (
	echoReply, unreachable, echoRequest = 0, 3, 8
	fin, syn, rst, ack                  = 1, 2, 4, 16

	// Crafted segments come from ports of their own, below those that a kernel picks: first the SYNs, then the strays.
	firstSYNPort, firstStrayPort, craftedPorts = 10000, 20000, 10000
	// closedPort has no listener.
	closedPort = steadyPort + portCount
)

var be = binary.BigEndian

func checksum(parts ...[]byte) uint16 {
	var sum uint32
	for word := range slices.Chunk(slices.Concat(parts...), 2) { // Every length here is even.
		sum += uint32(be.Uint16(word))
	}
	sum = sum>>16 + sum&0xffff
	return ^uint16(sum + sum>>16)
}

func ipPacket(from, to netip.Addr, protocol byte, body []byte) []byte {
	header := slices.Concat([]byte{0x45, 0, 0, 0, 0, 0, 0, 0, 64, protocol, 0, 0}, from.AsSlice(), to.AsSlice())
	be.PutUint16(header[2:], uint16(len(header)+len(body)))
	be.PutUint16(header[10:], checksum(header))
	return append(header, body...)
}

// withOptions pads a packet's header with options that ask for nothing. The sender's kernel mends its length and checksum.
func withOptions(packet []byte) []byte {
	const noOperation = 1
	return slices.Concat([]byte{packet[0] + 1}, packet[1:20], slices.Repeat([]byte{noOperation}, 4), packet[20:])
}

func ports(from, to netip.AddrPort) []byte {
	return be.AppendUint16(be.AppendUint16(nil, from.Port()), to.Port())
}

func udpPacket(from, to netip.AddrPort, payload []byte) []byte {
	header := be.AppendUint16(ports(from, to), uint16(8+len(payload)))
	return ipPacket(from.Addr(), to.Addr(), unix.IPPROTO_UDP, slices.Concat(header, []byte{0, 0}, payload))
}

func tcpPacket(from, to netip.AddrPort, flags byte, payload []byte) []byte {
	segment := slices.Concat(ports(from, to), []byte{0, 0, 0, 1, 0, 0, 0, 1, 0x50, flags, 0xff, 0xff, 0, 0, 0, 0}, payload)
	be.PutUint16(segment[16:], checksum(from.Addr().AsSlice(), to.Addr().AsSlice(), []byte{0, unix.IPPROTO_TCP, 0, byte(len(segment))}, segment))
	return ipPacket(from.Addr(), to.Addr(), unix.IPPROTO_TCP, segment)
}

func icmpPacket(from, to netip.Addr, kind, code byte, rest []byte) []byte {
	message := append([]byte{kind, code, 0, 0}, rest...)
	be.PutUint16(message[2:], checksum(message))
	return ipPacket(from, to, unix.IPPROTO_ICMP, message)
}

// echoPacket has one identifier for all guests, as their datagrams have one source port.
// Its sequence number is its type, which tells it from the answer of a kernel that no helper has silenced yet.
func echoPacket(from, to netip.Addr, kind byte, payload []byte) []byte {
	return icmpPacket(from, to, kind, 0, slices.Concat(be.AppendUint16(nil, clientPort), []byte{0, kind}, payload))
}

// prohibited is an ICMP code that no guest's kernel sends by itself.
const prohibited = 13

// errorPacket complains to the sender of a datagram.
func errorPacket(from netip.Addr, sender, receiver netip.AddrPort, payload []byte) []byte {
	return icmpPacket(from, sender.Addr(), unreachable, prohibited, append(make([]byte, 4), udpPacket(sender, receiver, payload)...))
}

// icmpTag and segmentTag find the tag in what a raw socket read, if the audit sent it.
func icmpTag(b []byte) []byte {
	if len(b) < 8+tagSize {
		return nil
	}
	if ours := b[0] == unreachable && b[1] == prohibited || (b[0] == echoRequest || b[0] == echoReply) && b[7] == b[0]; !ours {
		return nil
	}
	return b[len(b)-tagSize:]
}

func segmentTag(b []byte) []byte {
	if len(b) != 20+tagSize || be.Uint16(b) < firstSYNPort || be.Uint16(b) >= firstStrayPort+craftedPorts {
		return nil
	}
	return b[20:]
}
