// Package responder is the program inside a simulated VM. It answers the tagged
// packets that reach the VM, and sends its own when asked.
package responder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Remembered is how many recent probes can be traced.
const Remembered = 256

const firstEphemeralPort = 32768

// Responder is safe for concurrent use.
type Responder struct {
	addr policy.Addr
	send func(packet []byte)

	mu       sync.Mutex
	port     uint16 // the last one used
	received *simplelru.LRU[uint32, uint32]
	sending  map[uint32]*probe
}

// probe is the progress of one vm.Probe.
type probe struct {
	waiting map[uint32]time.Time // when each unanswered packet left
	answer  vm.Answer
	// next is the header for the flow's next packet. A TCP flow sends its SYN until that is answered.
	next     packet.Header
	answered chan struct{} // holds one signal
}

// New returns the responder of a VM that has this address.
func New(addr policy.Addr, send func(packet []byte)) *Responder {
	received, _ := simplelru.NewLRU[uint32, uint32](Remembered, nil) // fails only for a size below 1
	return &Responder{addr: addr, send: send, port: uint16(rand.Uint32()), received: received, sending: map[uint32]*probe{}}
}

// TagOf returns the vm.Probe's tag from one of its packets. The rest of the packet's tag is a sequence number.
func TagOf(p packet.Probe) uint32 { return uint32(p.Tag >> 32) }

// Receive takes a packet that reached the VM.
func (r *Responder) Receive(b []byte) {
	p, ok := packet.ParseProbe(b)
	if !ok || p.Dst != r.addr {
		return
	}
	// Any machine answers an echo request, and returns its payload as it came.
	if p.Answer || p.Proto == packet.ICMP && p.Type == packet.EchoReply {
		r.noteAnswer(p)
		return
	}
	r.mu.Lock()
	n, _ := r.received.Get(TagOf(p))
	r.received.Add(TagOf(p), n+1)
	r.mu.Unlock()
	r.send(p.Answered().Append(nil))
}

func (r *Responder) noteAnswer(p packet.Probe) {
	r.mu.Lock()
	defer r.mu.Unlock()
	pr := r.sending[TagOf(p)]
	if pr == nil {
		return
	}
	sent, ok := pr.waiting[uint32(p.Tag)]
	if !ok {
		return
	}
	delete(pr.waiting, uint32(p.Tag))
	pr.answer.Answered++
	if pr.answer.Answered == 1 {
		pr.answer.RoundTrip = time.Since(sent)
	}
	if p.Proto == packet.TCP {
		pr.next = p.Answered().Header
	}
	select {
	case pr.answered <- struct{}{}:
	default:
	}
}

// Call serves a Probe or a Trace. It knows nothing of drops.
func (r *Responder) Call(ctx context.Context, call vm.Call) (vm.Answer, error) {
	switch {
	case call.Probe != nil:
		return r.probe(ctx, call.Probe)
	case call.Trace != 0:
		r.mu.Lock()
		defer r.mu.Unlock()
		n, _ := r.received.Peek(call.Trace)
		return vm.Answer{Received: n}, nil
	default:
		return vm.Answer{}, vm.ErrUnsupported
	}
}

func (r *Responder) probe(ctx context.Context, spec *vm.Probe) (vm.Answer, error) {
	if spec.Count < 1 || spec.Count > vm.MaxProbes {
		return vm.Answer{}, fmt.Errorf("a probe sends 1 to %d packets, not %d", vm.MaxProbes, spec.Count)
	}
	pr := r.begin(spec)
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.sending, spec.Tag)
	}()

	start := time.Now()
	for seq := range spec.Count {
		if err := pause.For(ctx, time.Until(start.Add(time.Duration(seq)*spec.Interval))); err != nil {
			return vm.Answer{}, err
		}
		r.mu.Lock()
		p := packet.Probe{Header: pr.next, Tag: uint64(spec.Tag)<<32 | uint64(seq)}
		pr.waiting[seq] = time.Now()
		pr.answer.Sent++
		r.mu.Unlock()
		r.send(p.Append(nil))
	}

	timeout := time.After(spec.Wait)
	for late := false; ; {
		r.mu.Lock()
		answer := pr.answer
		r.mu.Unlock()
		if late || answer.Answered == answer.Sent {
			return answer, nil
		}
		select {
		case <-ctx.Done():
			return vm.Answer{}, ctx.Err()
		case <-pr.answered:
		case <-timeout:
			late = true
		}
	}
}

// begin opens a flow from a port that no recent probe has used.
func (r *Responder) begin(spec *vm.Probe) *probe {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.port = (r.port + 1) | firstEphemeralPort
	h := packet.Header{Src: r.addr, Dst: spec.To, Proto: uint8(spec.Proto)}
	switch spec.Proto {
	case policy.ICMP:
		h.Type, h.EchoID = packet.EchoRequest, r.port
	case policy.TCP:
		h.Flags = packet.SYN
		fallthrough
	default:
		h.SrcPort, h.DstPort = r.port, spec.Port
	}
	pr := &probe{waiting: map[uint32]time.Time{}, next: h, answered: make(chan struct{}, 1)}
	r.sending[spec.Tag] = pr
	return pr
}
