package check

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

func TestAddressLists(t *testing.T) {
	const office, leaves, stays, comes = record.Lists | 1, 1<<24 + 1, 1<<24 + 2, 1<<24 + 9
	entry := func(op record.Op, addr record.Addr, bits uint8) record.Edit {
		return record.EntryEdit(op, office, record.Prefix{Addr: addr, Bits: bits})
	}
	swapped := func(play func(*script)) func(*script) {
		return func(s *script) {
			rule := record.Edit{Op: record.AddRule, Group: gb, Rule: record.Rule{Proto: record.UDP, Low: 22, High: 22, PeerGroup: office}}
			s.change(1, 2, rule, entry(record.AddRule, 1<<24, 30), entry(record.AddRule, pool, 8))
			s.change(10, 20, entry(record.RemoveRule, 1<<24, 30), entry(record.AddRule, stays, 32), entry(record.AddRule, comes, 32))
			play(s)
		}
	}
	call := func(s *script, at int, from record.Addr, v record.Verdict) *record.Send {
		p, _ := s.packet(at, at+1, 22, v)
		p.From, p.Src, p.Host = 0, from, 2
		return p
	}
	run(t, []story{
		{name: "clean", play: swapped(func(s *script) {
			call(s, 12, leaves, pass)
			call(s, 14, stays, pass)
			call(s, 16, comes, pass)
			call(s, 21, leaves, drop)
		})},
		{name: "a late leak", broken: OneFirewall, play: swapped(func(s *script) { call(s, 21, leaves, pass) })},
		{name: "an early grant", broken: OneFirewall, play: swapped(func(s *script) { call(s, 5, comes, pass) })},
		{name: "both lists at once", broken: OneFirewall, play: swapped(func(s *script) { call(s, 12, comes, pass); call(s, 15, leaves, pass) })},
		{name: "a gap", broken: NoNeedlessDrop, play: swapped(func(s *script) { call(s, 14, stays, drop) })},
		{name: "a VM", broken: OneFirewall, play: swapped(func(s *script) { s.packet(21, 22, 22, pass) })},
		{name: "a masqueraded caller", broken: OneFirewall, play: swapped(func(s *script) { call(s, 21, stays, pass).Masqueraded = true })},
	})
}
