package check

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

func TestRulesByName(t *testing.T) {
	const resolver, site, minute = 1<<24 + 53, 1<<24 + 1, 60_000
	rule := func(op record.Op, pattern record.Name) record.Edit {
		return record.Edit{Op: op, Group: ga, Rule: record.Rule{Egress: true, Proto: record.TCP, Low: 443, High: 443, PeerGroup: pattern.Group()}}
	}
	out := func(s *script, at int, to record.Addr, port uint16, v record.Verdict) (*record.Send, *record.Fate) {
		p, f := s.packet(at, at+1, port, v)
		p.To, p.Dst, f.VM, f.Host = 0, to, 0, 1
		return p, f
	}
	ask := func(s *script, at int, name record.Name, v record.Verdict) {
		p, _ := out(s, at, resolver, 53, v)
		p.SrcPort, p.Query = uint16(at), record.Query{Asks: name, Gives: site, Seconds: 60}
	}
	segment := func(s *script, at int, role record.Role, v record.Verdict) *record.Send {
		p, f := out(s, at, site, 443, v)
		if p.Proto, p.Role = record.TCP, role; role == record.Accepts {
			p.From, p.To, p.Src, p.Dst, p.SrcPort, p.DstPort, f.VM = 0, a, p.Dst, p.Src, p.DstPort, p.SrcPort, a
		}
		return p
	}
	call := func(s *script, at int, v record.Verdict) *record.Send { return segment(s, at, record.Opens, v) }
	confined := func(play func(*script)) func(*script) {
		return func(s *script) {
			closed := allEgress
			closed.Op = record.RemoveRule
			s.change(1, 2, closed, rule(record.AddRule, record.BeneathApex))
			play(s)
		}
	}
	answered := func(play func(*script)) func(*script) {
		return confined(func(s *script) { ask(s, 10, record.DeepName, pass); play(s) })
	}
	outlives := func(v record.Verdict) func(*script) {
		return answered(func(s *script) {
			call(s, 20, pass)
			segment(s, 22, record.Accepts, pass)
			segment(s, 2*minute, record.Continues, v)
		})
	}
	revoked := func(s *script) { s.change(20, 30, rule(record.RemoveRule, record.BeneathApex)) }
	run(t, []story{
		{name: "clean", play: answered(func(s *script) {
			call(s, 5, drop)
			ask(s, 15, record.ApexName, drop)
			call(s, 20, pass)
			call(s, 2*minute, drop)
		})},
		{name: "a flow outlives its answer", play: outlives(pass)},
		{name: "a flow ends with its answer", broken: NoNeedlessDrop, play: outlives(drop)},
		{name: "a first packet is dropped", broken: NoNeedlessDrop, play: answered(func(s *script) { call(s, 12, drop) })},
		{name: "a query is refused", broken: NoNeedlessDrop, play: confined(func(s *script) { ask(s, 10, record.APIName, drop) })},
		{name: "another name is looked up", broken: OneFirewall, says: "to ask for hub.test", play: confined(func(s *script) { ask(s, 10, record.ApexName, pass) })},
		{name: "a call before its answer", broken: OneFirewall, play: answered(func(s *script) { call(s, 5, pass) })},
		{name: "a call long after it", broken: OneFirewall, play: answered(func(s *script) { call(s, 20, pass); call(s, 2*minute, pass) })},
		{name: "another port", broken: OneFirewall, play: answered(func(s *script) { call(s, 20, pass).DstPort = 22 })},
		{name: "another address", broken: OneFirewall, play: answered(func(s *script) { call(s, 20, pass).Dst++ })},
		{name: "a late call", broken: OneFirewall, play: answered(func(s *script) { revoked(s); call(s, 40, pass) })},
		{name: "a late query", broken: OneFirewall, play: answered(func(s *script) { revoked(s); ask(s, 40, record.APIName, pass) })},
		{name: "a gap in a swap", broken: NoNeedlessDrop, play: answered(func(s *script) {
			s.change(20, 30, rule(record.RemoveRule, record.BeneathApex), rule(record.AddRule, record.LastPattern))
			call(s, 25, drop)
		})},
	})
}
