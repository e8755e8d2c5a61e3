package check

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

func TestQuarantine(t *testing.T) {
	var stories []story
	for _, target := range []record.VM{a, b, 0} {
		played := func(cut, lifted record.Verdict) func(*script) {
			return func(s *script) {
				s.change(10, 20, record.Edit{Op: record.Quarantine, VM: target})
				s.packet(21, 22, 80, cut)
				s.change(30, 40, record.Edit{Op: record.Lift, VM: target})
				s.packet(41, 42, 80, lifted)
			}
		}
		stories = append(stories,
			story{name: "clean", play: played(dropFar, pass)},
			story{name: "a leak", broken: OneFirewall, says: "quarantine", play: played(pass, pass)},
			story{name: "not restored", broken: NoNeedlessDrop, play: played(dropFar, dropFar)})
	}
	run(t, stories)
}

func TestFloating(t *testing.T) {
	const site = pool + 200
	float := func(vm record.VM) record.Edit { return record.Edit{Op: record.Float, VM: vm, Addr: site} }
	open := func(s *script) {
		for _, g := range []record.Group{ga, gb} {
			s.Changes[0].Edits = append(s.Changes[0].Edits, record.Edit{Op: record.AddRule, Group: g})
		}
		s.change(1, 2, float(a))
	}
	call := func(s *script, at int, vm record.VM, v record.Verdict) {
		p, f := s.packet(at, at+1, 80, v)
		p.From, p.Src, p.To, p.Dst, p.Host, p.Floating = 0, 1<<24, vm, pool+record.Addr(vm), record.Host(vm), site
		f.VM, f.Host = vm, p.Host
	}
	moved := func(first, second record.VM) func(*script) {
		return func(s *script) {
			open(s)
			s.change(10, 100, float(b))
			call(s, 20, first, pass)
			call(s, 30, second, pass)
		}
	}
	reused := func(last record.Verdict) func(*script) {
		return func(s *script) {
			open(s)
			s.change(10, 100, float(0))
			s.change(20, 30, float(x)).Tenant = 2
			call(s, 40, a, last)
		}
	}
	run(t, []story{
		{name: "a move", play: moved(a, b)},
		{name: "two VMs at once", broken: OneFirewall, play: moved(b, a)},
		{name: "a VM that never had it", broken: OneFirewall, play: func(s *script) { open(s); call(s, 5, b, pass) }},
		{name: "a drop", broken: NoNeedlessDrop, play: func(s *script) { open(s); call(s, 5, a, drop) }},
		{name: "a reuse", play: reused(drop)},
		{name: "an early reuse", broken: OneFirewall, play: reused(pass)},
		{name: "two tenants at once", broken: CleanReuse, play: func(s *script) { open(s); s.change(20, 30, float(x)).Tenant = 2 }},
	})
}
