package filtertest

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Compare feeds one seeded stream of packets and updates to a network and to Reference. After
// each step both must have delivered the same packets, resets included, and counted the same drops.
func Compare(t *testing.T, newNetwork NewNetwork, seed uint64, steps int) {
	t.Helper()
	compare(t, newStream(t, newNetwork, seed), newStream(t, Reference, seed), seed, steps)
}

func compare(t *testing.T, got, want *stream, seed uint64, steps int) {
	t.Helper()
	var past []string
	fresh := time.Now()
	for i := range steps {
		if time.Since(fresh) > mostRealTime {
			want.pass(2 * shortPause)
			past, fresh = append(past, got.pass(2*shortPause)), time.Now()
		}
		did, gotResult := got.step()
		_, wantResult := want.step()
		if gotResult != wantResult {
			t.Fatalf("seed %d, step %d: %s\n got: %s\nwant: %s\nafter:\n%s",
				seed, i, did, gotResult, wantResult, strings.Join(past[max(0, i-40):], "\n"))
		}
		past = append(past, did+": "+wantResult)
	}
}

// A kernel's records age in real time too, and the reference's do not. A datagram's record that has outlived one shortPause has 72 s left.
// So on a machine as slow as an emulated one, both filters' records of datagrams are ended each time that mostRealTime has passed.
const shortPause, mostRealTime = flow.DatagramIdle * 3 / 5, 50 * time.Second

// Transcript is what a network makes of a stream: a line for each step.
func Transcript(t *testing.T, newNetwork NewNetwork, seed uint64, steps int) (lines []string) {
	s := newStream(t, newNetwork, seed)
	for range steps {
		did, result := s.step()
		lines = append(lines, did+": "+result)
	}
	return lines
}

// stream is hostile traffic among a few VMs and ports, so that flows collide, on hosts whose windows differ.
// What it draws depends on nothing that two filters may rightly do in different ways.
type stream struct {
	*world
	rng     *rand.Rand
	guests  []*guest // red's, and then one of blue's
	flows   []conversation
	blocks  []policy.Block // red's
	counted map[*guest]packet.Drops
	// seenAs has where each masqueraded flow last came from. Each filter draws its own ports, so only their effects are compared.
	seenAs map[callKey]packet.Header
	// sending is the call that this step's packet belongs to, and toNAT says that the packet goes to a NAT address.
	sending callKey
	toNAT   bool
	// answer is nil until a VM has been called at its floating address by another. It may have a port that its filter drew.
	answer *half
}

// A callKey is a flow as the VM that opens it has it.
type callKey struct {
	vm            id.VM
	peer          policy.Addr
	proto         uint8
	port, service uint16
}

func (h *half) call() callKey {
	return callKey{h.from.ID, h.header.Dst, h.header.Proto, ownPort(h.header), h.header.DstPort}
}

func newStream(t *testing.T, newNetwork NewNetwork, seed uint64) *stream {
	s := &stream{world: newWorld(t, newNetwork), rng: rand.New(rand.NewPCG(seed, 0)), counted: map[*guest]packet.Drops{}, seenAs: map[callKey]packet.Header{}}
	s.enforce(red, add(clients, allEgress), add(servers, allEgress), add(servers, allIngress))
	s.enforce(blue, add(spare, allEgress), add(spare, allIngress))
	for i := range 4 {
		s.guests = append(s.guests, s.boot(red, s.hosts()[i%2], randomGroups(s.rng)...))
	}
	s.guests = append(s.guests, s.boot(blue, s.h2, spare))
	return s
}

func (s *stream) reds() []*guest { return s.guests[:len(s.guests)-1] }

func (s *stream) step() (did, result string) {
	switch n := s.rng.IntN(100); {
	case n < 2:
		return s.fragments()
	case n < 5:
		return s.lookUp()
	case n < 14:
		did = s.update()
	case n < 15:
		did = s.upset()
	case n < 16:
		did = s.retime()
	case n < 29 || len(s.flows) == 0:
		did = s.begin()
	case n < 34 && s.answer != nil:
		did, s.sending = fmt.Sprint(s.answer.from.ID, " answers a public call"), s.answer.call()
		s.toNAT = !FloatingPool.Contains(s.answer.header.Dst)
		s.answer.from.port.Send(s.answer.header.Append(nil, nil))
	default:
		did = s.carryOn(pick(s.rng, s.flows[max(0, len(s.flows)-8):]...))
	}
	return did, s.outcome()
}

// outcome is what has arrived, and what has been dropped, since it was last called.
func (s *stream) outcome() string {
	var results []string
	for _, a := range s.routed(s.hostOf) {
		p, err := packet.Parse(a.packet)
		isHostsAnswer := s.toNAT && a.at == 0 && p.Proto == packet.ICMP // A request to the NAT address is for the host itself.
		if err == nil && !isHostsAnswer {
			p.IPID = 0
			s.noteCalled(a.at, p.Header)
			s.unmask(&p.Header)
			results = append(results, fmt.Sprintf("%s got %+v with %d bytes", a.at, p.Header, len(p.Payload)))
		}
	}
	drops := s.newDrops()
	if s.toNAT { // A filter may forget whose port a flow had once its record has gone, and then has no VM to count for.
		drops = slices.DeleteFunc(drops, func(line string) bool { return !refusal.MatchString(line) })
		s.toNAT = false
	}
	return strings.Join(append(results, drops...), "; ")
}

// hostOf is where the router sends a floating address.
func (s *stream) hostOf(floating policy.Addr) *host {
	if i := slices.IndexFunc(s.guests, func(g *guest) bool { return g.Floating == floating }); i >= 0 {
		return s.host(s.guests[i])
	}
	return s.h1
}

// noteCalled keeps the answer to the last packet that one VM has sent to another's floating address.
func (s *stream) noteCalled(at id.VM, p packet.Header) {
	i := slices.IndexFunc(s.guests, func(g *guest) bool { return g.ID == at })
	if i >= 0 && p.Src != stranger && !Pool.Contains(p.Src) && !p.IsICMPError() {
		s.answer = &half{w: s.world, from: s.guests[i], header: packet.Probe{Header: p}.Answered().Header}
	}
}

// unmask notes the port of a packet that was masqueraded, and leaves its host's id in place of that and the address.
func (s *stream) unmask(p *packet.Header) {
	for _, h := range s.hosts() {
		if p.Src != h.Tunnel().Addr {
			continue
		}
		if !p.IsICMPError() {
			s.seenAs[s.sending] = *p
		}
		p.Src, p.SrcPort, p.EchoID = policy.Addr(h.id), 0, 0
	}
}

// answerMasqueraded mostly turns the outside's half of a flow to the port that the flow last came from, if it has one.
func (s *stream) answerMasqueraded(h *half) (_ *half, seen packet.Header) {
	seen, ok := s.seenAs[h.other.call()]
	if s.rng.IntN(4) == 0 || !ok || h.from.ID != 0 || seen.Src != s.host(h.to).Tunnel().Addr {
		return h, packet.Header{}
	}
	turned := h.with(h.header.Flags)
	answerAt(&turned.header, seen.Src, ownPort(seen))
	s.toNAT = true
	return turned, seen
}

func (s *stream) newDrops() (lines []string) {
	for _, g := range s.guests {
		now, before := s.drops(g), s.counted[g]
		for r := range packet.Reasons {
			if from, to := now.From[r]-before.From[r], now.To[r]-before.To[r]; from+to != 0 {
				lines = append(lines, fmt.Sprintf("%s dropped %d from and %d to %s", r.Name(), from, to, g.ID))
			}
		}
		s.counted[g] = now
	}
	return lines
}

func (s *stream) update() string {
	if s.rng.IntN(2) == 0 {
		s.change(red, s.randomEdits(s.rng, s.reds())...)
	}
	if s.rng.IntN(6) == 0 {
		s.refloat()
	}
	if s.rng.IntN(6) == 0 {
		s.reblock()
	}
	if s.rng.IntN(4) == 0 {
		s.relist()
	}
	if s.rng.IntN(3) == 0 {
		s.rename()
	}
	if s.inRanges && s.rng.IntN(3) == 0 {
		s.rerange()
	}
	hosts := pick(s.rng, s.hosts(), s.hosts(), s.hosts()[:1], s.hosts()[1:])
	s.raiseFloor(s.head()-id.Version(pick(s.rng, 0, 0, 1, 3)), hosts...)
	return fmt.Sprintf("the windows are %d to %d and %d to %d; the last change is %+v", s.h1.floor, s.h1.head, s.h2.floor, s.h2.head, s.log[s.head()-1].ops)
}

// refloat takes one of two floating addresses from its VM, and mostly gives it to another.
func (s *stream) refloat() {
	var ops []policy.Op
	a, next := pick(s.rng, site, otherSite), pick(s.rng, s.reds()...)
	for _, g := range s.reds() {
		if g.Floating == a {
			ops = append(ops, g.floats(0))
		} else if g == next {
			ops = append(ops, g.floats(a))
		}
	}
	s.change(red, ops...)
}

// readdress has the outside send to one of the addresses that the VM has, or may have had.
func (s *stream) readdress(halves ...*half) {
	for _, h := range halves {
		if h.from.ID == 0 {
			own := cmp.Or(h.to.Floating, h.to.Addr)
			h.header.Dst = pick(s.rng, own, own, own, h.to.Addr, site)
		}
	}
}

func (s *stream) upset() string {
	g, h := pick(s.rng, s.reds()...), pick(s.rng, s.hosts()...)
	switch s.rng.IntN(6) {
	case 0:
		s.move(g)
		delete(s.counted, g)
		return fmt.Sprint(g.ID, " moves")
	case 1:
		s.enforce(red, g.deleted())
		g.port.Close()
		*g = *s.plug(red, h, g.Addr)
		s.change(red, g.in(randomGroups(s.rng)...))
		delete(s.counted, g)
		return fmt.Sprint(g.ID, " takes over ", g.Addr)
	case 2:
		s.reset(h)
		return fmt.Sprint(h.id, " is reset")
	case 3:
		s.reload(h, s.head()-id.Version(s.rng.IntN(6)), s.head()-id.Version(s.rng.IntN(3)))
		return fmt.Sprint(h.id, " loads the tenant again")
	}
	// No sum of these comes within seconds of an idle time.
	return s.pass(pick(s.rng, shortPause, shortPause, flow.ConnectionIdle*3/5))
}

func (s *stream) pass(d time.Duration) string {
	s.net.Sleep(d)
	for _, h := range s.hosts() {
		s.lease(h, longLease)
	}
	return fmt.Sprint(d.Round(time.Second), " pass")
}

func (s *stream) ends() (a, b *guest) {
	order := s.rng.Perm(len(s.reds()))
	a, b = s.guests[order[0]], s.guests[order[1]]
	switch s.rng.IntN(14) {
	case 0:
		b = s.guests[len(s.guests)-1]
	case 1:
		b = outsider(s.host(a), pick(s.rng, controller, Pool.Addr+9, 0xe0000001))
	case 2, 3:
		b = outsider(s.host(a), stranger)
	case 4, 5:
		a = outsider(s.host(b), stranger)
	case 6, 7:
		a = pick(s.rng, s.guests...)
		b = outsider(s.host(a), pick(s.rng, site, otherSite))
	}
	if a.Addr == b.Addr { // No guest sends to its own address, though another tenant's VM may have that.
		return s.ends()
	}
	return a, b
}

func (s *stream) begin() string {
	a, b := s.ends()
	port := uint16(1 + s.rng.IntN(3))
	s.ports = uint16(s.rng.IntN(3))
	f := s.flow(a, b, pick(s.rng, ping, service{policy.TCP, port}, service{policy.TCP, port}, service{policy.UDP, port}, service{proto: 47}))
	f.out.header.Seq, f.back.header.Seq = s.rng.Uint32(), s.rng.Uint32()
	s.readdress(f.out, f.back)
	if b.ID != 0 || b.Addr == stranger || FloatingPool.Contains(b.Addr) {
		s.flows = append(s.flows, f)
	}
	did := f.out.String()
	s.sending = f.out.call()
	f.out.send()
	return did
}

func (s *stream) carryOn(f conversation) string {
	h, payload := pick(s.rng, f.out, f.back), pick(s.rng, nil, []byte("data"))
	if up, ok := h.from.port.(uplink); ok && up.host != s.host(h.to) {
		h.from.port = uplink{s.host(h.to)} // routes follow a VM that moves
	}
	if s.rng.IntN(8) == 0 {
		s.readdress(h)
	}
	s.sending = h.call()
	h, seen := s.answerMasqueraded(h)
	switch n := s.rng.IntN(10); {
	case n == 0:
		quoted := pick(s.rng, h.other, h.other, h.other, pick(s.rng, s.flows...).out).header
		if s.toNAT && quoted == h.other.header {
			quoted = seen
		} else if quoted.Src == h.to.Addr {
			quoted.Src = h.header.Dst
		}
		h.errorAbout(quoted.Append(nil, make([]byte, 8)))
		return fmt.Sprintf("an error from %s to %s about %+v", h.from.ID, h.to.ID, quoted)
	case n < 4 && h.header.Proto == packet.TCP:
		h = h.with(pick[uint8](s.rng, packet.SYN, packet.SYN|packet.ACK, packet.ACK, packet.FIN|packet.ACK, packet.RST, packet.RST|packet.ACK, uint8(s.rng.Uint32())))
	case n < 2 && h.header.Proto == packet.ICMP:
		h = h.with(0)
		h.header.Type = pick[uint8](s.rng, packet.EchoReply, packet.EchoRequest, 13)
	}
	did := fmt.Sprintf("%s with %d bytes", h, len(payload))
	h.from.port.Send(h.next(payload))
	return did
}

// fragments tells only whether a datagram's end arrived, since a filter may pass fragments on one at a time.
func (s *stream) fragments() (did, result string) {
	const size = 3000
	a, b := s.ends()
	s.ports = 10000 + uint16(s.tags%50000)
	out := s.flow(a, b, service{policy.UDP, uint16(1 + s.rng.IntN(3))}).out
	out.header.IPID = s.ports
	s.readdress(out)
	_, tail := s.tagged()
	did = out.String()
	whole, err := packet.Parse(out.next(append(make([]byte, size-8-len(tail)), tail...)))
	s.must(err)
	cuts := [][2]int{{0, 1200}, {1200 - 8*pick(s.rng, 0, 0, 1), 2400}, {2400, size}}
	s.rng.Shuffle(len(cuts), func(i, j int) { cuts[i], cuts[j] = cuts[j], cuts[i] })
	for _, cut := range cuts {
		a.port.Send(whole.AppendFragment(nil, cut[0], cut[1]))
	}
	arrived := slices.ContainsFunc(s.taken(), func(a arrival) bool { return a.at == b.ID && bytes.Contains(a.packet, tail) })
	s.newDrops()
	return fmt.Sprint("fragments ", cuts, " of ", did), fmt.Sprint("whole: ", arrived)
}
