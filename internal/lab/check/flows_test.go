package check

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// hop is one packet between a's port 999 and b's port 80.
type hop struct {
	from record.VM
	role record.Role
	fate record.Verdict
}

// talk plays a packet every 2 ms.
func (s *script) talk(proto record.Proto, at int, hops ...hop) {
	for i, h := range hops {
		if h.from == a {
			s.packet(at+2*i, at+2*i+1, 80, h.fate)
		} else {
			s.reply(at+2*i, at+2*i+1, h.fate)
		}
		p := &s.Sends[len(s.Sends)-1]
		p.Proto, p.Role = proto, h.role
	}
}

var (
	aCallsB = record.Edit{Op: record.AddRule, Group: gb, Rule: record.Rule{PeerGroup: ga}}
	bCallsA = record.Edit{Op: record.AddRule, Group: ga, Rule: record.Rule{PeerGroup: gb}}

	handshake = []hop{{a, record.Opens, pass}, {b, record.Accepts, pass}, {a, record.Continues, pass}}
	query     = []hop{{a, record.Opens, pass}, {b, record.Replies, pass}}
)

func undo(e record.Edit) record.Edit {
	e.Op = record.RemoveRule
	return e
}

// mutual lets each of a and b call the other.
func (s *script) mutual() {
	s.Changes[0].Edits = append(s.Changes[0].Edits, revoke(80), aCallsB, bCallsA, record.Edit{Op: record.AddRule, Group: gb, Rule: allEgress.Rule})
}

// Each story is clean as it is told. With the fate of its last packet turned round, it must break a promise.
func TestDoctoredFlows(t *testing.T) {
	cut := func(s *script) { s.change(10, 20, undo(aCallsB)) }
	for name, play := range map[string]func(*script){
		"the server's data after a revocation, though it may call": func(s *script) {
			s.talk(record.TCP, 1, handshake...)
			cut(s)
			s.talk(record.TCP, 30, hop{b, record.Replies, dropFar})
		},
		"the client's data after it": func(s *script) {
			s.talk(record.TCP, 1, handshake...)
			cut(s)
			s.talk(record.TCP, 30, hop{a, record.Continues, dropFar})
		},
		"the same after both hosts rebooted": func(s *script) {
			s.talk(record.TCP, 1, handshake...)
			s.fault("reboot", 1, 7, 8)
			s.fault("reboot", 2, 7, 8)
			cut(s)
			s.talk(record.TCP, 30, hop{b, record.Replies, dropFar})
		},
		"a connection outlives the reverse rule": func(s *script) {
			s.talk(record.TCP, 1, handshake...)
			s.change(10, 20, undo(bCallsA))
			s.talk(record.TCP, 600_000, hop{b, record.Replies, pass})
		},
		"and the initiator's reboot": func(s *script) {
			s.talk(record.TCP, 1, handshake...)
			s.fault("reboot", 1, 7, 8)
			s.talk(record.TCP, 30, hop{b, record.Replies, pass})
		},
		"data with no SYN":     func(s *script) { s.talk(record.TCP, 1, hop{a, record.Continues, dropFar}) },
		"data with no SYN-ACK": func(s *script) { s.talk(record.TCP, 1, hop{a, record.Opens, pass}, hop{b, record.Replies, dropFar}) },
		"a SYN-ACK":            func(s *script) { s.talk(record.TCP, 1, handshake[:2]...) },
		"a SYN is no reply": func(s *script) {
			s.talk(record.TCP, 1, handshake...)
			s.change(10, 20, undo(bCallsA))
			s.talk(record.TCP, 30, hop{b, record.Opens, dropFar})
		},
		"the server's SYN ends its connection": func(s *script) {
			s.talk(record.TCP, 1, append(handshake, hop{b, record.Opens, pass}, hop{b, record.Replies, dropFar})...)
		},
		"but not one from a host that the server has left": func(s *script) {
			s.talk(record.TCP, 1, append(handshake, hop{b, record.Opens, record.Lost})...)
			s.Sends[3].Host, s.Fates[3].Host = 3, 3
			s.talk(record.TCP, 30, hop{b, record.Replies, pass})
			s.talk(record.TCP, 40, hop{b, record.Opens, pass}, hop{b, record.Replies, dropFar})
		},
		"the client's datagram after a revocation, though the server may call": func(s *script) {
			s.talk(record.UDP, 1, query...)
			cut(s)
			s.talk(record.UDP, 30, hop{a, record.Opens, dropFar})
		},
		"the server's opens a flow of its own": func(s *script) {
			s.talk(record.UDP, 1, query...)
			cut(s)
			s.talk(record.UDP, 30, hop{b, record.Replies, pass})
		},
		"which the client may answer": func(s *script) {
			s.talk(record.UDP, 1, query...)
			cut(s)
			s.talk(record.UDP, 30, hop{b, record.Replies, pass}, hop{a, record.Opens, pass})
		},
		"an answer to a datagram that was dropped": func(s *script) {
			s.change(1, 2, undo(bCallsA))
			s.fault("pause", 1, 3, 4)
			s.talk(record.UDP, 3, hop{a, record.Opens, drop}, hop{b, record.Replies, dropFar})
		},
		"an echo request is no reply": func(s *script) {
			s.talk(record.ICMP, 1, query...)
			s.change(10, 20, undo(bCallsA))
			s.talk(record.ICMP, 30, hop{b, record.Opens, dropFar})
		},
		"a grant that was never answered, and that the final state lacks": func(s *script) {
			cut(s)
			s.change(21, 0, allow(81)).Outcome = record.Unknown
			s.listFinal(bCallsA)
			s.packet(30, 31, 81, dropFar)
		},
		"or that a confirmed revocation followed": func(s *script) {
			cut(s)
			s.change(21, 0, allow(81)).Outcome = record.Unknown
			s.packet(22, 23, 81, pass)
			s.change(24, 25, revoke(81))
			s.listFinal(bCallsA)
			s.packet(30, 31, 81, dropFar)
		},
		"a revocation that was never answered, and that the final state lacks": func(s *script) {
			s.change(10, 0, undo(aCallsB)).Outcome = record.Unknown
			s.listFinal(aCallsB, bCallsA)
			s.packet(30, 31, 81, pass)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			s.mutual()
			play(s)
			if clean := Run(&s.Record); !clean.Held() {
				t.Fatalf("the clean record fails: %v", clean.Violations)
			}
			last, want := &s.Fates[len(s.Fates)-1], OneFirewall
			if last.Verdict == pass {
				last.Verdict, want = dropFar, NoNeedlessDrop
			} else {
				last.Verdict = pass
			}
			if got := Run(&s.Record); got.Broken[want] != 1 {
				t.Errorf("the doctored record gives %v, want %s broken", got.Violations, want)
			}
		})
	}
}

func (s *script) listFinal(rules ...record.Edit) {
	s.Final = []record.Final{{Tenant: 1, Facts: append(rules,
		create(a, a), create(b, b), join(a, ga), join(b, gb), allEgress, record.Edit{Op: record.AddRule, Group: gb, Rule: allEgress.Rule})}}
}

func TestPacketsThatNeverArrive(t *testing.T) {
	vanish := func(s *script) {
		s.packet(1, 2, 80, pass)
		s.Fates = nil
	}
	run(t, []story{
		{"with no trace", NoNeedlessDrop, "vanished", vanish},
		{"as its receiver's host died", "", "", func(s *script) { vanish(s); s.fault("reboot", 2, 3, 9) }},
		{"long before that", NoNeedlessDrop, "vanished", func(s *script) { vanish(s); s.fault("reboot", 2, 3000, 9000) }},
		{"by the network's own account", "", "", func(s *script) { s.packet(1, 2, 80, record.Lost) }},
	})
}
