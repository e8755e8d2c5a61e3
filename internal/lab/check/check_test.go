package check

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// The cast: VMs a and b of tenant 1, on hosts 1 and 2 and in groups ga and gb, and x of tenant 2.
// VM n has address pool+n, and ga allows all egress.
const (
	a, b, x, fresh record.VM    = 1, 2, 3, 4
	ga, gb         record.Group = 1, 2
	pool           record.Addr  = 10 << 24
)

func ms(n int) record.Time { return record.Time(n) * record.Time(time.Millisecond) }

type script struct{ record.Record }

func allow(port uint16) record.Edit {
	return record.Edit{Op: record.AddRule, Group: gb, Rule: record.Rule{Proto: record.UDP, Low: port, High: port, PeerGroup: ga}}
}

func revoke(port uint16) record.Edit {
	e := allow(port)
	e.Op = record.RemoveRule
	return e
}

func create(vm, addrOf record.VM) record.Edit {
	return record.Edit{Op: record.CreateVM, VM: vm, Addr: pool + record.Addr(addrOf), Host: record.Host(vm)}
}

func join(vm record.VM, g record.Group) record.Edit {
	return record.Edit{Op: record.AddMember, VM: vm, Group: g}
}

var (
	allEgress = record.Edit{Op: record.AddRule, Group: ga, Rule: record.Rule{Egress: true}}
	deleteB   = record.Edit{Op: record.DeleteVM, VM: b}
)

// newScript starts with port 80 open from a to b.
func newScript() *script {
	return &script{record.Record{
		Pools:  []record.Prefix{{Addr: pool, Bits: 8}},
		Timing: record.Timing{Lease: 5 * time.Second},
		Changes: []record.Change{
			{Tenant: 1, Outcome: record.Initial, Edits: []record.Edit{create(a, a), create(b, b), join(a, ga), join(b, gb), allEgress, allow(80)}},
			{Tenant: 2, Outcome: record.Initial, Edits: []record.Edit{create(x, x)}},
		},
	}}
}

func (s *script) change(sent, confirmed int, edits ...record.Edit) *record.Change {
	s.Changes = append(s.Changes, record.Change{
		Tenant: 1, Outcome: record.Enforced, Version: record.Version(len(s.Changes)),
		Sent: ms(sent), Answered: ms(confirmed), Confirmed: ms(confirmed), Edits: edits,
	})
	return &s.Changes[len(s.Changes)-1]
}

// packet goes from a to b.
func (s *script) packet(sent, ended int, port uint16, v record.Verdict) (*record.Send, *record.Fate) {
	tag := record.Tag(len(s.Sends))
	s.Sends = append(s.Sends, record.Send{Tag: tag, At: ms(sent), From: a, To: b, Host: 1, Src: pool + 1, Dst: pool + 2, SrcPort: 999, DstPort: port, Proto: record.UDP})
	s.Fates = append(s.Fates, record.Fate{Tag: tag, At: ms(ended), VM: b, Host: 2, Verdict: v})
	return &s.Sends[tag], &s.Fates[tag]
}

func (s *script) reply(sent, ended int, v record.Verdict) *record.Send {
	p, f := s.packet(sent, ended, 999, v)
	p.From, p.To, p.Host, p.Src, p.Dst, p.SrcPort, p.Role = b, a, 2, pool+2, pool+1, 80, record.Replies
	f.VM, f.Host = a, 1
	return p
}

func (s *script) read(sent, answered int, facts ...record.Edit) {
	s.Reads = append(s.Reads, record.Read{Tenant: 1, Group: gb, Sent: ms(sent), Answered: ms(answered), Facts: facts})
}

// reuseB deletes b, slowly, and gives its address to tenant 2 at 30 ms.
func (s *script) reuseB() {
	s.change(10, 100, deleteB)
	s.change(20, 30, create(fresh, b)).Tenant = 2
}

func (s *script) fault(kind record.FaultKind, host record.Host, from, to int) *record.Fault {
	s.Faults = append(s.Faults, record.Fault{Kind: kind, Hosts: []record.Host{host}, From: ms(from), To: ms(to)})
	s.Unhealthy = append(s.Unhealthy, record.Span{Host: host, From: ms(from), To: ms(to)})
	return &s.Faults[len(s.Faults)-1]
}

const (
	pass    = record.Delivered
	drop    = record.DroppedAtSource
	dropFar = record.DroppedAtDestination
)

type story struct {
	name   string
	broken Promise
	says   string
	play   func(*script)
}

func run(t *testing.T, cases []story) {
	t.Helper()
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := newScript()
			c.play(s)
			result := Run(&s.Record)
			var want []Promise
			if c.broken != "" {
				want = append(want, c.broken)
			}
			if !slices.Equal(slices.Collect(maps.Keys(result.Broken)), want) || c.says != "" && !strings.Contains(result.Violations[0].Text, c.says) {
				t.Errorf("want %q broken, saying %q; got %v", want, c.says, result.Violations)
			}
		})
	}
}

func TestOneFirewall(t *testing.T) {
	run(t, []story{
		{"never allowed", OneFirewall, "no version", func(s *script) { s.packet(1, 2, 81, pass) }},
		{"after the confirmation", OneFirewall, "confirmed by 0.020", func(s *script) { s.change(10, 20, revoke(80)); s.packet(21, 22, 80, pass) }},
		{"in flight at the confirmation", "", "", func(s *script) { s.change(10, 20, revoke(80)); s.packet(19, 500, 80, pass) }},
		{"before the grant's request", OneFirewall, "", func(s *script) { s.change(10, 20, allow(81)); s.packet(8, 9, 81, pass) }},
		{"a later confirmation covers it", OneFirewall, "", func(s *script) {
			s.change(10, 99, revoke(80))
			s.change(11, 20, allow(81))
			s.packet(21, 22, 80, pass)
		}},
		{"old rule after a later grant was used", OneFirewall, "had already used", func(s *script) {
			s.change(10, 99, revoke(80))
			s.change(11, 99, allow(81))
			s.packet(20, 21, 81, pass)
			s.packet(22, 23, 80, pass)
		}},
		{"the same in overlapping flights", "", "", func(s *script) {
			s.change(10, 99, revoke(80))
			s.change(11, 99, allow(81))
			s.packet(20, 22, 81, pass)
			s.packet(21, 23, 80, pass)
		}},
		{"a regrant forces the steps before it", OneFirewall, "had already used", func(s *script) {
			s.change(10, 99, revoke(80), allow(81))
			s.change(11, 99, revoke(81), allow(80))
			for i, port := range []uint16{80, 81, 80, 81} {
				s.packet(20+2*i, 21+2*i, port, pass)
			}
		}},
		{"egress of one version, ingress of another", OneFirewall, "no version", func(s *script) {
			s.change(10, 99, record.Edit{Op: record.RemoveRule, Group: ga, Rule: allEgress.Rule})
			s.change(11, 99, allow(81))
			s.packet(5, 50, 81, pass)
		}},
		{"a reply after the revocation", OneFirewall, "", func(s *script) {
			s.packet(1, 2, 80, pass)
			s.change(10, 20, revoke(80))
			s.reply(21, 22, pass)
		}},
		{"a reply to nothing", OneFirewall, "", func(s *script) { s.reply(1, 2, pass) }},
		{"a forged source", OneFirewall, "", func(s *script) { p, _ := s.packet(1, 2, 80, pass); p.Src++ }},
		{"a copy that comes too late is still in flight", "", "", func(s *script) {
			s.change(10, 20, revoke(80))
			_, f := s.packet(1, 2, 80, pass)
			s.Fates = append(s.Fates, record.Fate{Tag: f.Tag, At: ms(50), VM: b, Host: 2, Verdict: pass})
		}},
		{"at the old host after a move", OneFirewall, "", func(s *script) {
			s.change(10, 20, record.Edit{Op: record.MoveVM, VM: b, Host: 7})
			s.packet(21, 22, 80, pass)
		}},
		{"a pool address is not the outside", OneFirewall, "", func(s *script) { _, f := s.packet(1, 2, 80, pass); f.VM = 0 }},
		{"the outside needs no rule", "", "", func(s *script) { p, f := s.packet(1, 2, 81, pass); p.To, p.Dst, f.VM = 0, 8<<24, 0 }},
		{"the wall, even with a wild clock", TheWall, "", func(s *script) {
			s.fault(record.Clock, 2, 0, 99).Rate = 0.5
			s.packet(1, 2, 81, pass)
			_, f := s.packet(1, 2, 80, pass)
			f.VM = x
		}},
	})
}

func TestDoubt(t *testing.T) {
	skewed := func(s *script) {
		s.Machines = []record.Machine{{Hosts: []record.Host{1, 2}, Uncertainty: 5 * time.Millisecond}}
		s.change(10, 20, revoke(80))
	}
	run(t, []story{
		{"an unanswered grant may apply or not", "", "", func(s *script) {
			s.change(10, 0, allow(81)).Outcome = record.Unknown
			s.packet(11, 12, 81, drop)
			s.packet(13, 14, 81, pass)
		}},
		{"but not before it was sent", OneFirewall, "", func(s *script) {
			s.change(10, 0, allow(81)).Outcome = record.Unknown
			s.packet(8, 9, 81, pass)
		}},
		{"an unanswered revocation may apply or not", "", "", func(s *script) {
			s.change(10, 0, revoke(80)).Outcome = record.Unknown
			s.packet(11, 12, 80, pass)
			s.packet(13, 14, 80, drop)
		}},
		{"a refused grant did not", OneFirewall, "", func(s *script) {
			s.change(10, 11, allow(81)).Outcome = record.Refused
			s.packet(13, 14, 81, pass)
		}},
		{"late within the clocks' error", "", "", func(s *script) { skewed(s); s.packet(24, 22, 80, pass) }},
		{"late beyond it", OneFirewall, "", func(s *script) { skewed(s); s.packet(26, 27, 80, pass) }},
		{"clocks worse than stated", SoundRecord, "", func(s *script) { s.packet(5, 4, 80, pass) }},
		{"that packet still opens its flow", SoundRecord, "", func(s *script) { s.packet(5, 4, 80, pass); s.reply(6, 7, pass) }},
	})
}

func TestCleanReuse(t *testing.T) {
	run(t, []story{
		{"clean", "", "", func(s *script) { s.reuseB(); s.packet(25, 26, 80, pass); s.packet(31, 32, 80, drop) }},
		{"two owners", CleanReuse, "before the first was deleted", func(s *script) { s.change(1, 2, create(fresh, b)) }},
		{"the old owner still receives", CleanReuse, "had gone from", func(s *script) { s.reuseB(); s.packet(31, 32, 80, pass) }},
		{"a host still routes to the old owner", CleanReuse, "old owner's host", func(s *script) { s.reuseB(); s.packet(31, 32, 80, dropFar) }},
		{"a cut-off host is still leased", CleanReuse, "cut off since", func(s *script) {
			s.reuseB()
			s.fault(record.Cut, 1, 5, 99)
			p, f := s.packet(31, 32, 81, pass)
			p.To, p.Dst, f.VM, f.Host = 0, 8<<24, 0, 1
		}},
		{"an inherited packet", CleanReuse, "before its receiver", func(s *script) {
			s.change(10, 15, deleteB)
			s.change(20, 30, create(fresh, b), join(fresh, gb))
			_, f := s.packet(5, 40, 80, pass)
			f.VM, f.Host = fresh, 4
		}},
		{"an inherited connection", OneFirewall, "", func(s *script) {
			s.packet(1, 2, 80, pass)
			s.change(10, 15, deleteB)
			s.change(20, 30, create(fresh, b), join(fresh, gb))
			p := s.reply(40, 41, pass)
			p.From, p.Host = fresh, 4
		}},
	})
}

func TestNoNeedlessDrop(t *testing.T) {
	wide := allow(80)
	wide.Rule.High = 90
	run(t, []story{
		{"in a swap", NoNeedlessDrop, "", func(s *script) { s.change(10, 20, revoke(80), wide); s.packet(15, 16, 80, drop) }},
		{"between a revocation and a regrant", "", "", func(s *script) {
			s.change(10, 20, revoke(80))
			s.change(11, 30, allow(80))
			s.packet(25, 26, 80, drop)
		}},
		{"after a confirmed grant", NoNeedlessDrop, "", func(s *script) { s.change(10, 20, allow(81)); s.packet(21, 22, 81, dropFar) }},
		{"a revocation confirms no earlier grant", "", "", func(s *script) {
			s.change(10, 99, allow(81))
			s.change(11, 20, revoke(80))
			s.packet(21, 22, 81, drop)
		}},
		{"a reply", NoNeedlessDrop, "reply", func(s *script) { s.packet(1, 2, 80, pass); s.reply(3, 4, drop) }},
		{"noted at the destination, then at the source", NoNeedlessDrop, "dropped on host 2", func(s *script) {
			p, _ := s.packet(1, 2, 80, dropFar)
			s.Fates = append(s.Fates, record.Fate{Tag: p.Tag, At: ms(3), Host: 1, Verdict: drop})
		}},
		{"a reply after a reboot", "", "", func(s *script) { s.packet(1, 2, 80, pass); s.fault("reboot", 2, 3, 4); s.reply(5, 6, drop) }},
		{"at a faulty host", "", "", func(s *script) { s.fault("pause", 2, 0, 9); s.packet(1, 2, 80, dropFar) }},
		{"a healthy host's lease", NoNeedlessDrop, "lost its lease", func(s *script) { s.Lapses = []record.Span{{Host: 1, From: ms(5), To: ms(6)}} }},
		{"a faulty host's lease", "", "", func(s *script) {
			s.fault("pause", 1, 0, 9)
			s.Lapses = []record.Span{{Host: 1, From: ms(5), To: ms(60)}}
		}},
	})
}

func TestStore(t *testing.T) {
	final := func(s *script, rules ...record.Edit) {
		s.Final = []record.Final{{Tenant: 1, Facts: append(rules, create(a, a), create(b, b), join(a, ga), join(b, gb), allEgress)}}
	}
	run(t, []story{
		{"all there", "", "", func(s *script) { s.change(1, 2, revoke(80), allow(81)); final(s, allow(81)) }},
		{"a lost grant", NothingLost, "lacks", func(s *script) { s.change(1, 2, allow(81)); final(s, allow(80)) }},
		{"a lost revocation", NothingLost, "against version 2", func(s *script) { s.change(1, 2, revoke(80)); final(s, allow(80)) }},
		{"an unanswered change", "", "", func(s *script) { s.change(1, 0, revoke(80)).Outcome = record.Unknown; final(s) }},
		{"one version twice", NothingLost, "one version", func(s *script) { s.change(1, 2, allow(81)); s.change(3, 4, allow(82)).Version-- }},
		{"versions against time", Linearizable, "", func(s *script) { s.change(3, 4, allow(81)); s.change(1, 2, allow(82)) }},
		{"concurrent reads", "", "", func(s *script) { s.change(1, 9, revoke(80)); s.read(2, 3, allow(80)); s.read(4, 5) }},
		{"a read that goes back", Linearizable, "", func(s *script) { s.change(1, 9, revoke(80)); s.read(2, 3); s.read(4, 5, allow(80)) }},
		{"a stale read", Linearizable, "", func(s *script) { s.change(1, 2, revoke(80)); s.read(3, 4, allow(80)) }},
		{"half a change", Linearizable, "", func(s *script) { s.change(1, 9, revoke(80), allow(81)); s.read(3, 4) }},
		{"a late unanswered write", "", "", func(s *script) {
			s.change(1, 0, revoke(80)).Outcome = record.Unknown
			s.read(3, 4, allow(80))
			s.read(5, 6)
		}},
		{"replicas apart", IdenticalReplicas, "", func(s *script) {
			s.Digests = []record.Digest{{Replica: "1", Version: 5, Sum: "x"}, {Replica: "2", Version: 5, Sum: "y"}}
		}},
	})
}

func TestCounts(t *testing.T) {
	s := newScript()
	s.fault("pause", 2, 6, 8)
	s.packet(1, 2, 80, pass)
	s.packet(1, 2, 81, drop)
	s.packet(1, 2, 82, pass)
	s.packet(3, 4, 80, drop)
	s.packet(6, 7, 80, drop)
	s.packet(15, 16, 80, pass)
	s.packet(4, 5, 80, record.Lost)
	s.reuseB()
	got := Run(&s.Record)
	want := Probes{Sent: 7, Delivered: 3, MustDeny: 2, MustAllow: 3, WronglyAllowed: 1, WronglyDenied: 1, DeniedAtFaultyHosts: 1, LostInTransit: 1}
	if got.Probes != want || got.AddressesReusedAcrossTenants != 1 || !strings.Contains(got.Inconclusive(), "lost in transit") {
		t.Errorf("got %+v, want %+v and one reuse", got, want)
	}
}
