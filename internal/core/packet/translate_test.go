package packet

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func TestATranslatedPacketIsAsIfBuiltSo(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		addr := func() policy.Addr { return policy.Addr(r.Uint32()) }
		h := Header{Src: addr(), Dst: addr(), Proto: []uint8{TCP, UDP, ICMP, 50}[r.IntN(4)], SrcPort: uint16(r.Uint32()), Type: Unreachable}
		build := func() []byte {
			payload := make([]byte, 32)
			if h.Proto == ICMP {
				payload = Header{Src: h.Dst, Dst: h.Src, Proto: 50}.Append(nil, payload)
			}
			return h.Append(nil, payload)
		}
		p := mustParse(t, build())
		h.Src, h.Dst = addr(), addr()
		p = p.WithSrc(h.Src)
		if p = p.WithDst(h.Dst); !bytes.Equal(p.Bytes, build()) {
			t.Fatalf("got %x, want %x", p.Bytes, build())
		}
	}
}
