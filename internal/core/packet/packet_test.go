package packet

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"testing"
)

var samples = []Header{
	{Src: 0x0a000001, Dst: 0x0a000002, Proto: TCP, IPID: 7, SrcPort: 40000, DstPort: 443, Flags: SYN, Seq: 5, Ack: 6},
	{Src: 0x0a000001, Dst: 0xfffffffe, Proto: UDP, SrcPort: 65535, DstPort: 0},
	{Src: 0x0a000001, Dst: 0x0a000002, Proto: ICMP, Type: EchoRequest, EchoID: 9},
	{Src: 0x0a000001, Dst: 0x0a000002, Proto: 47},
}

func mustParse(t *testing.T, b []byte) Packet {
	t.Helper()
	p, err := Parse(b)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestWhatIsBuiltParses(t *testing.T) {
	for _, h := range samples {
		b := h.Append([]byte("before"), []byte("odd"))[len("before"):]
		p := mustParse(t, append(b, "padding"...))
		if p.Header != h || string(p.Payload) != "odd" || !bytes.Equal(p.Bytes, b) {
			t.Errorf("%+v came back as %+v", h, p)
		}
		if sum := h.transportChecksum(b[ipLen:]); h.Proto != 47 && sum != 0 && sum != 0xffff {
			t.Errorf("%+v has a wrong transport checksum", h)
		}
	}
}

func TestMalformedPacketsAreRefused(t *testing.T) {
	tcp, udp := samples[0], samples[1]
	for name, c := range map[string]struct {
		h    Header
		edit func(b []byte) []byte
		want error
	}{
		"empty":                   {tcp, func([]byte) []byte { return nil }, ErrNotIPv4},
		"IPv6":                    {tcp, func(b []byte) []byte { b[0] = 0x60; return b }, ErrNotIPv4},
		"cut short":               {tcp, func(b []byte) []byte { return b[:len(b)-1] }, ErrMalformed},
		"wrong header checksum":   {tcp, func(b []byte) []byte { b[12]++; return b }, ErrMalformed},
		"IP options":              {tcp, func(b []byte) []byte { b[0]++; return resum(b) }, ErrMalformed},
		"shorter than its header": {tcp, func(b []byte) []byte { b[3] = 19; return resum(b) }, ErrMalformed},
		"half a TCP header":       {tcp, func(b []byte) []byte { b[3] = 30; return resum(b) }, ErrMalformed},
		"TCP offset too small":    {tcp, func(b []byte) []byte { b[32] = 4 << 4; return b }, ErrMalformed},
		"TCP offset too large":    {tcp, func(b []byte) []byte { b[32] = 15 << 4; return b }, ErrMalformed},
		"wrong UDP length":        {udp, func(b []byte) []byte { b[25]++; return b }, ErrMalformed},
		"ragged fragment":         {udp, func(b []byte) []byte { b[6] = 0x20; return resum(b) }, ErrMalformed},
		"fragment past the limit": {udp, func(b []byte) []byte { b[6], b[7] = 0x1f, 0xff; return resum(b) }, ErrMalformed},
	} {
		if _, err := Parse(c.edit(c.h.Append(nil, []byte("odd")))); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func resum(b []byte) []byte {
	b[10], b[11] = 0, 0
	be.PutUint16(b[10:], checksum(0, b[:ipLen]))
	return b
}

// The kernel filter reads and writes the same bytes.
func TestTunnelFormat(t *testing.T) {
	tunnel := Tunnel{Tenant: 0xa1b2c3, From: 0x1122334455, To: 0x66778899aa, Reply: true}
	b := tunnel.Append(nil, []byte{0xff})
	if got, want := hex.EncodeToString(b), "08000000a1b2c300"+"0266778899aa"+"621122334455"+"0800ff"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if got, inner, err := ParseTunnel(b); got != tunnel || len(inner) != 1 || err != nil {
		t.Errorf("got %+v, %x, %v", got, inner, err)
	}
	b[14] = MarkInitiator
	if got, _, err := ParseTunnel(b); got.Reply || err != nil {
		t.Errorf("an initiator's packet is read as %+v, %v", got, err)
	}
}

func TestProbeAndAnswer(t *testing.T) {
	for _, h := range samples {
		sent := Probe{Header: h, Tag: 1<<63 | 5}
		for _, p := range []Probe{sent, sent.Answered()} {
			if got, ok := ParseProbe(p.Append(nil)); !ok || got != p {
				t.Errorf("%+v came back as %+v", p, got)
			}
		}
		if _, ok := ParseProbe(h.Append(nil, []byte(ProbeMagic))); ok {
			t.Errorf("%+v with no tag passed for a probe", h)
		}
	}
	synAck := Probe{Header: samples[0]}.Answered()
	if ack := synAck.Answered(); synAck.Flags != SYN|ACK || ack.Flags != ACK || ack.Seq != samples[0].Seq+1+uint32(probeLen) {
		t.Errorf("the handshake went on with %+v, then %+v", synAck, ack)
	}
}

func TestFragmentsReassembleInAnyOrder(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		payload := make([]byte, 600+rng.IntN(MaxLen-ipLen-udpLen-600+1))
		for i := range payload {
			payload[i] = byte(i / 7)
		}
		whole := mustParse(t, samples[1].Append(nil, payload))
		parts := whole.Split(576)
		rng.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
		parts = append([][]byte{parts[0]}, parts...)
		var r Reassembly
		for i, part := range parts {
			p := mustParse(t, part)
			got, err := r.Add(&p)
			if last := i == len(parts)-1; err != nil || (got != nil) != last || last && !bytes.Equal(got, whole.Bytes) {
				t.Fatalf("fragment %d of %d gave %d bytes and %v", i, len(parts), len(got), err)
			}
		}
	}
}

func TestContradictoryFragmentsAreRefused(t *testing.T) {
	part := func(from, to int, more bool) Packet {
		return Packet{Offset: from, Payload: bytes.Repeat([]byte{byte(to)}, to-from), More: more}
	}
	var many []Packet
	for i := range maxPieces + 1 {
		many = append(many, part(8*i, 8*i+8, true))
	}
	for name, parts := range map[string][]Packet{
		"overlaps the one before": {part(0, 16, true), part(8, 24, true)},
		"overlaps the one after":  {part(8, 24, true), part(0, 16, true)},
		"rewrites one":            {part(0, 8, true), {Payload: make([]byte, 8), More: true}},
		"beyond the last":         {part(8, 16, false), part(16, 24, true)},
		"last before another":     {part(16, 24, true), part(8, 16, false)},
		"two last":                {part(16, 24, false), part(8, 16, false)},
		"too many":                many,
	} {
		var r Reassembly
		for i := range parts {
			if _, err := r.Add(&parts[i]); (err != nil) != (i == len(parts)-1) {
				t.Errorf("%s: fragment %d gave %v", name, i, err)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, h := range samples {
		f.Add(Probe{Header: h}.Append(nil))
		f.Add(Tunnel{}.Append(nil, h.Append(nil, nil)))
		f.Add(Header{Proto: ICMP, Type: Unreachable}.Append(nil, h.Append(nil, nil)))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if _, inner, err := ParseTunnel(b); err == nil {
			b = inner
		}
		if len(b) >= ipLen {
			b = resum(bytes.Clone(b)) // or hardly any mutation would get past the checksum
		}
		ParseProbe(b)
		p, err := Parse(b)
		if err != nil {
			return
		}
		p.Quoted()
		if p.IsFragment() {
			if whole, _ := new(Reassembly).Add(&p); whole != nil {
				t.Fatal("one fragment made a whole datagram")
			}
		} else if again := mustParse(t, p.Append(nil, p.Payload)); again.Header != p.Header || !bytes.Equal(again.Payload, p.Payload) {
			t.Fatalf("%+v was rebuilt as %+v", p, again)
		}
	})
}
