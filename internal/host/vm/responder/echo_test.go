package responder_test

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/responder"
)

func TestAnOrdinaryEchoReplyIsAnAnswer(t *testing.T) {
	var r *responder.Responder
	sent := 0
	r = responder.New(1, func(b []byte) {
		sent++
		if p, _ := packet.ParseProbe(b); p.Type == packet.EchoRequest {
			p.Src, p.Dst, p.Type = p.Dst, p.Src, packet.EchoReply
			r.Receive(p.Append(nil))
		}
	})
	got, err := r.Call(t.Context(), vm.Call{Probe: &vm.Probe{Tag: 7, To: 2, Proto: policy.ICMP, Count: 1}})
	if err != nil || got.Answered != 1 || sent != 1 {
		t.Errorf("got %+v and %v after %d packets, want one packet and its answer", got, err, sent)
	}
}
