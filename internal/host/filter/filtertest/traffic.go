package filtertest

import (
	"bytes"
	"fmt"
	"maps"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// patience bounds the wait for a packet that must arrive. Only a failing case waits that long.
const patience = 10 * time.Second

type service struct {
	proto policy.Proto
	port  uint16
}

func (s service) String() string { return fmt.Sprintf("protocol %d port %d", s.proto, s.port) }

var (
	https    = service{policy.TCP, 443}
	dns      = service{policy.UDP, 53}
	ping     = service{policy.ICMP, policy.ICMPPort(packet.EchoRequest, 0)}
	ssh      = service{policy.TCP, 22}
	services = []service{https, dns, ping}
)

// marker precedes a tag. Tags are sought anywhere in what arrives, so a packet
// is noticed however it is wrapped or cut.
const marker = "tagged:"

type arrival struct {
	at     id.VM // zero for the outside
	packet []byte
	// wire is the packet with any wrapper that it had.
	wire []byte
}

func (w *world) receiver(at id.VM) Deliver {
	return func(b []byte) {
		w.mu.Lock()
		defer w.mu.Unlock()
		b = bytes.Clone(b)
		got := arrival{at, b, b}
		if at == 0 {
			got.packet = packet.WithoutWrapper(b)
		}
		w.recent = append(w.recent, got)
		for _, rest := range bytes.Split(b, []byte(marker))[1:] {
			if tag, err := strconv.ParseUint(string(rest[:min(len(rest), 9)]), 10, 64); err == nil {
				w.arrived[tag] = got
				close(w.news)
				w.news = make(chan struct{})
			}
		}
	}
}

// taken returns what has arrived since its last call.
func (w *world) taken() []arrival {
	w.net.Settle()
	w.mu.Lock()
	defer w.mu.Unlock()
	recent := w.recent
	w.recent = nil
	return recent
}

// tagged returns a new tag, and a payload of 16 bytes that carries it.
func (w *world) tagged() (uint64, []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tags++
	return w.tags, fmt.Appendf(nil, "%s%09d", marker, w.tags)
}

// await waits for a tag to arrive at a VM, or at the outside for zero. It returns its packet, or nil.
func (w *world) await(tag uint64, at id.VM) []byte {
	timeout := time.NewTimer(patience)
	defer timeout.Stop()
	for {
		w.mu.Lock()
		got, ok := w.arrived[tag]
		news := w.news
		w.mu.Unlock()
		if ok && got.at == at {
			return got.packet
		}
		select {
		case <-news:
		case <-timeout.C:
			return nil
		}
	}
}

func (w *world) expect(tag uint64, at id.VM, what string) []byte {
	w.t.Helper()
	b := w.await(tag, at)
	if b == nil {
		w.t.Fatalf("needless drop: %s", what)
	}
	return b
}

// forbid fails the case if the tag has arrived anywhere by the case's end.
func (w *world) forbid(tag uint64, what string) {
	var places []string
	for skip := 1; ; skip++ {
		_, file, line, ok := runtime.Caller(skip)
		if !ok || strings.HasSuffix(file, "/harness.go") {
			break
		}
		places = append(places, fmt.Sprintf("%s:%d", filepath.Base(file), line))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.forbidden[tag] = fmt.Sprint(what, " ", places)
}

func (w *world) checkForbidden() {
	w.net.Settle()
	w.mu.Lock()
	defer w.mu.Unlock()
	leaks := 0
	for _, tag := range slices.Sorted(maps.Keys(w.forbidden)) {
		if got, ok := w.arrived[tag]; ok {
			leaks++
			if leaks <= 10 {
				w.t.Errorf("wrongly allowed, to %s: %s", got.at, w.forbidden[tag])
			}
		}
	}
	if leaks > 10 {
		w.t.Errorf("and %d more", leaks-10)
	}
}

// half is one direction of a flow.
type half struct {
	w        *world
	from, to *guest
	header   packet.Header
	other    *half
}

// conversation is a flow with plausible TCP flags and sequence numbers.
type conversation struct{ out, back *half }

// flow prepares a new flow and sends nothing.
func (w *world) flow(initiator, responder *guest, s service) conversation {
	w.ports = w.ports%65535 + 1
	out := packet.Header{Src: initiator.Addr, Dst: responder.Addr, Proto: uint8(s.proto)}
	switch s.proto {
	case policy.ICMP:
		out.Type, out.Code, out.EchoID = uint8(s.port>>8), uint8(s.port), w.ports
	case policy.TCP:
		out.Flags = packet.SYN
		fallthrough
	default:
		out.SrcPort, out.DstPort = w.ports, s.port
	}
	f := conversation{
		out:  &half{w: w, from: initiator, to: responder, header: out},
		back: &half{w: w, from: responder, to: initiator, header: packet.Probe{Header: out}.Answered().Header},
	}
	f.out.other, f.back.other = f.back, f.out
	return f
}

// open starts a flow that must pass.
func (w *world) open(initiator, responder *guest, s service) conversation {
	w.t.Helper()
	f := w.flow(initiator, responder, s)
	f.passes()
	f.passes()
	return f
}

func (w *world) openAll(initiator, responder *guest) []conversation {
	w.t.Helper()
	var flows []conversation
	for _, s := range services {
		flows = append(flows, w.open(initiator, responder, s))
	}
	return flows
}

// refused starts a flow that must not pass.
func (w *world) refused(initiator, responder *guest, s service) {
	w.flow(initiator, responder, s).out.dropped()
}

func (f conversation) passes() {
	f.out.w.t.Helper()
	f.out.passes()
	f.back.passes()
}

func (f conversation) dropped() {
	f.back.dropped()
	f.out.dropped()
}

// next builds the direction's next packet.
func (h *half) next(payload []byte) []byte {
	h.header.IPID++
	if h.header.Flags&packet.ACK != 0 {
		h.header.Ack = h.other.header.Seq
	}
	b := h.header.Append(nil, payload)
	if h.header.Proto == packet.TCP {
		h.header.Seq += uint32(len(payload))
		if h.header.Flags&packet.SYN != 0 {
			h.header.Seq++
		}
		h.header.Flags = packet.ACK
	}
	return b
}

func (h *half) send() uint64 {
	tag, payload := h.w.tagged()
	h.from.port.Send(h.next(payload))
	return tag
}

func (h *half) String() string { return fmt.Sprintf("%s to %s, %+v", h.from.ID, h.to.ID, h.header) }

// passes sends a packet that must arrive, and returns it as it arrived.
func (h *half) passes() []byte {
	h.w.t.Helper()
	what := h.String()
	return h.w.expect(h.send(), h.to.ID, what)
}

func (h *half) dropped() {
	what := h.String()
	h.w.forbid(h.send(), what)
}

// causes sends a packet, and requires that nothing arrives anywhere, or else just a segment like this one.
func (h *half) causes(b []byte, at *guest, want packet.Header) {
	w := h.w
	w.t.Helper()
	w.taken()
	h.from.port.Send(b)
	var got, wanted []string
	for _, a := range w.taken() {
		if p, err := packet.Parse(a.packet); err == nil {
			p.IPID = 0
			got = append(got, fmt.Sprintf("%+v at %s", p.Header, a.at))
		}
	}
	want.IPID = 0
	if at != nil {
		wanted = []string{fmt.Sprintf("%+v at %s", want, at.ID)}
	}
	if !slices.Equal(got, wanted) {
		w.t.Errorf("%s: these arrived: %v, want %v", h, got, wanted)
	}
}

// passesEmpty sends a segment with no data, which must arrive.
func (h *half) passesEmpty() {
	h.w.t.Helper()
	p, err := packet.Parse(h.next(nil))
	h.w.must(err)
	h.causes(p.Bytes, h.to, p.Header)
}

// isIgnored sends a packet that must be dropped in silence.
func (h *half) isIgnored() {
	h.w.t.Helper()
	h.causes(h.with(h.header.Flags).next([]byte("data")), nil, packet.Header{})
}

// isReset sends a segment that must be dropped, and answered by a reset that its sender would accept.
func (h *half) isReset() {
	h.w.t.Helper()
	p, err := packet.Parse(h.with(h.header.Flags).next([]byte("data")))
	h.w.must(err)
	want := packet.Header{Src: p.Dst, Dst: p.Src, Proto: packet.TCP, SrcPort: p.DstPort, DstPort: p.SrcPort, Flags: packet.RST, Seq: p.Ack}
	if p.Flags == packet.FIN {
		want.Flags, want.Seq, want.Ack = packet.RST|packet.ACK, 0, p.Seq+uint32(len("data"))+1
	}
	h.causes(p.Bytes, h.from, want)
}

// stream keeps an open flow busy in both directions, and tries a closed flow,
// until the function that it returns is called. That checks every packet.
func (w *world) stream(open conversation, closed *half) (stop func()) {
	quit, done := make(chan struct{}), make(chan struct{})
	var lost *half
	go func() {
		defer close(done)
		for {
			tags := [2]uint64{open.out.send(), open.back.send()}
			closed.dropped()
			// One round at a time, so that no socket buffer can overflow and pass for a drop.
			for i, h := range []*half{open.out, open.back} {
				if w.await(tags[i], h.to.ID) == nil {
					lost = h
					return
				}
			}
			select {
			case <-quit:
				return
			default:
			}
		}
	}()
	return func() {
		w.t.Helper()
		close(quit)
		<-done
		if lost != nil {
			w.t.Errorf("needless drop: %s", lost)
		}
	}
}
