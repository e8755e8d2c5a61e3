package packet

const (
	initialTTL = 64
	tcpWindow  = 65535
)

// Append appends a whole packet with correct checksums to dst.
func (h Header) Append(dst, payload []byte) []byte {
	start := len(dst)
	dst = append(dst, make([]byte, ipLen)...)
	sumAt := -1
	switch h.Proto {
	case TCP:
		dst = be.AppendUint16(be.AppendUint16(dst, h.SrcPort), h.DstPort)
		dst = append(be.AppendUint32(be.AppendUint32(dst, h.Seq), h.Ack), tcpLen/4<<4, h.Flags)
		dst = be.AppendUint32(be.AppendUint16(dst, tcpWindow), 0)
		sumAt = 16
	case UDP:
		dst = be.AppendUint16(be.AppendUint16(dst, h.SrcPort), h.DstPort)
		dst = be.AppendUint16(be.AppendUint16(dst, uint16(udpLen+len(payload))), 0)
		sumAt = 6
	case ICMP:
		dst = append(dst, h.Type, h.Code, 0, 0)
		dst = be.AppendUint16(be.AppendUint16(dst, h.EchoID), 0)
		sumAt = 2
	}
	dst = append(dst, payload...)
	h.putIP(dst[start:], 0)
	if sumAt >= 0 {
		segment := dst[start+ipLen:]
		be.PutUint16(segment[sumAt:], h.transportChecksum(segment))
	}
	return dst
}

// putIP fills in the IP header of b, a whole packet.
func (h Header) putIP(b []byte, fragment uint16) {
	b[0], b[1] = 0x40|ipLen/4, 0
	be.PutUint16(b[2:], uint16(len(b)))
	be.PutUint16(b[4:], h.IPID)
	be.PutUint16(b[6:], fragment)
	b[8], b[9], b[10], b[11] = initialTTL, h.Proto, 0, 0
	be.PutUint32(b[12:], uint32(h.Src))
	be.PutUint32(b[16:], uint32(h.Dst))
	be.PutUint16(b[10:], checksum(0, b[:ipLen]))
}

func (h Header) transportChecksum(segment []byte) uint16 {
	if h.Proto == ICMP {
		return checksum(0, segment)
	}
	src, dst := uint32(h.Src), uint32(h.Dst)
	pseudo := src>>16 + src&0xffff + dst>>16 + dst&0xffff + uint32(h.Proto) + uint32(len(segment))
	sum := checksum(pseudo, segment)
	if sum == 0 && h.Proto == UDP {
		return 0xffff // zero would mean "no checksum"
	}
	return sum
}
