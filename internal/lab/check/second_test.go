package check

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

func TestALiveMoveExcusesOnlyWhatItsHandoverEnds(t *testing.T) {
	const site, server, target = pool + 200, record.Addr(1 << 24), record.Host(5)
	bind := func(s *script) { s.change(3, 4, record.Edit{Op: record.BindSecond, VM: a, Host: target}) }
	out := func(s *script, at int, proto record.Proto, role record.Role, floating record.Addr) {
		p, f := s.packet(at, at+1, 80, pass)
		p.To, p.Dst, p.Proto, p.Role, p.Floating, f.VM, f.Host = 0, server, proto, role, floating, 0, 1
	}
	in := func(s *script, at int, proto record.Proto, role record.Role, floating record.Addr, v record.Verdict) *record.Send {
		p := s.reply(at, at+1, v)
		p.From, p.Src, p.Host, p.Proto, p.Role, p.Floating = 0, server, 1, proto, role, floating
		return p
	}
	answerDropped := func(handovers ...record.Handover) func(*script) {
		return func(s *script) {
			bind(s)
			s.Handovers = handovers
			out(s, 10, record.UDP, record.Opens, 0)
			in(s, 20, record.UDP, record.Replies, 0, dropFar)
		}
	}
	dataAfterRelayedSYN := func(v record.Verdict) func(*script) {
		return func(s *script) {
			s.change(1, 2, record.Edit{Op: record.Float, VM: a, Addr: site})
			bind(s)
			out(s, 10, record.TCP, record.Opens, site)
			in(s, 20, record.TCP, record.Accepts, site, pass)
			in(s, 30, record.TCP, record.Opens, site, v).Host = target
			in(s, 40, record.TCP, record.Replies, site, pass)
		}
	}
	restartsOnTarget := func(sentAt int) func(*script) {
		return func(s *script) {
			bind(s)
			s.change(10, 30, record.Edit{Op: record.MoveVM, VM: a, Host: target})
			p, _ := s.packet(sentAt, sentAt+1, 80, dropFar)
			p.Host = target
		}
	}
	run(t, []story{
		{name: "a sender's move has turned cold", play: restartsOnTarget(20)},
		{name: "that move is confirmed", broken: NoNeedlessDrop, play: restartsOnTarget(40)},
		{name: "a masqueraded flow is handed over", play: answerDropped(record.Handover{VM: a, To: target, At: ms(15)})},
		{name: "its guest has not left", broken: NoNeedlessDrop, play: answerDropped()},
		{name: "it began after the handover", broken: NoNeedlessDrop, play: answerDropped(record.Handover{VM: a, To: 1, At: ms(5)})},
		{name: "the server's SYN is lost between the hosts", play: dataAfterRelayedSYN(record.Lost)},
		{name: "it reaches the record", broken: OneFirewall, play: dataAfterRelayedSYN(dropFar)},
	})
}
