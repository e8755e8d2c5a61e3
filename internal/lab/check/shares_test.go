package check

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

func (s *script) overloaded(at int, tenant record.Tenant, e record.Edit) {
	c := s.change(at, at+1, e)
	c.Tenant, c.Outcome, c.Overloaded, c.Confirmed = tenant, record.Refused, true, 0
}

// flood has tenant 2 served 100 times in a second, and refused as often.
func (s *script) flood(e record.Edit) {
	for at := 10 * sec; at < 11*sec; at += 10 {
		s.change(at, at+1, e).Tenant = 2
		s.overloaded(at, 2, e)
	}
}

func TestRefusals(t *testing.T) {
	const at = 10*sec + 500
	grants, revocations := allow(90), revoke(90)
	timed(t, []story{
		{"of a flood", "", "", func(s *script) { s.flood(grants) }},
		{"of a flood of revocations", "", "", func(s *script) { s.flood(revocations) }},
		{"of its quiet neighbour", GoodNeighbours, "429", func(s *script) { s.flood(grants); s.overloaded(at, 1, allow(81)) }},
		{"of that one's revocation", NeverQueue, "429", func(s *script) { s.flood(revocations); s.overloaded(at, 1, revoke(80)) }},
		{"of a revocation behind its own tenant's grants", NeverQueue, "429", func(s *script) { s.flood(grants); s.overloaded(at, 2, revocations) }},
		{"with no load", GoodNeighbours, "429", func(s *script) { s.flood(grants); s.overloaded(20*sec, 1, allow(81)) }},
	})
}

func TestAStallMakesARunInconclusiveAndExplainsOnlyItsOwnLength(t *testing.T) {
	for name, late := range map[string]func(*script){
		"a wait": func(s *script) { s.change(10*sec, 14*sec, revoke(80)) },
		"a packet": func(s *script) {
			s.change(1, 2, create(fresh, fresh))
			s.fault("kill", 4, 10*sec, 60*sec)
			s.change(10*sec, 15*sec, revoke(80))
			s.packet(14*sec, 14*sec, 80, pass)
		},
		"a 429": func(s *script) { s.flood(allow(90)); s.overloaded(12*sec, 1, revoke(80)) },
	} {
		for stall, explains := range map[int]bool{10: false, 4 * sec: true} {
			s := newScript()
			s.Timing = promised
			for range 500 { // as from many machines
				s.Strained = append(s.Strained, record.Span{From: ms(10 * sec), To: ms(10*sec + stall)})
			}
			s.packet(1, 2, 80, pass)
			s.packet(1, 2, 81, drop)
			s.read(3, 4, allow(80))
			late(s)
			if r := Run(&s.Record); r.Held() != explains || explains != (r.SlowUnderStrain == 1) || explains && r.Inconclusive() == "" {
				t.Errorf("%s after a stall of %d ms: %q, %v", name, stall, r.Inconclusive(), r.Violations)
			}
		}
	}
}

func TestABriefStallExplainsNoRefusal(t *testing.T) {
	for stall, explains := range map[int]bool{1: false, 99: false, 100: true} {
		s := newScript()
		s.Timing, s.Strained = promised, []record.Span{{From: ms(12*sec + 1 - stall), To: ms(12*sec + 1)}}
		s.flood(allow(90))
		s.overloaded(12*sec, 1, revoke(80))
		if r := Run(&s.Record); r.Held() != explains || explains != (r.SlowUnderStrain == 1) {
			t.Errorf("a stall of %d ms: %d under strain, and %v", stall, r.SlowUnderStrain, r.Violations)
		}
	}
}

// The change is sent at 10 s, and a fault that begins at 11 s would have come too late to meet it.
func TestOnlyAStallBeforeAFaultCarriesAChangeIntoIt(t *testing.T) {
	for name, f := range map[string]struct {
		begin   func(*script)
		cleared int
	}{
		"the leader's": {func(s *script) { s.Outages = []record.Outage{{From: ms(11 * sec), To: ms(11 * sec)}} }, 16000},
		"a host's":     {func(s *script) { s.fault("kill", 2, 11*sec, 60*sec) }, 16250},
	} {
		for _, c := range []struct {
			from, length, over int
			inconclusive       bool
		}{
			{10 * sec, 750, 750 + 250, true}, {10 * sec, 750, 750 + 251, false}, {10 * sec, 749, 0, false}, {9 * sec, sec, 0, false}, {11 * sec, sec, 0, false},
		} {
			s := newScript()
			s.Timing, s.Strained = promised, []record.Span{{From: ms(c.from), To: ms(c.from + c.length)}}
			f.begin(s)
			s.change(10*sec, f.cleared+c.over, revoke(80))
			if r := Run(&s.Record); r.Held() != c.inconclusive || c.inconclusive != (r.SlowUnderStrain == 1) {
				t.Errorf("%s, %+v: %d under strain, and %v", name, c, r.SlowUnderStrain, r.Violations)
			}
		}
	}
}

func TestALongLoadsDropsNeedAFault(t *testing.T) {
	placedAt := func(at int) func(*script) {
		return func(s *script) {
			_, fate := s.packet(20*sec, 20*sec, 80, dropFar)
			fate.Loading, fate.Placed = true, ms(at)
		}
	}
	dropped := placedAt(0)
	under := func(f record.Fault) func(*script) {
		return func(s *script) { s.Faults = append(s.Faults, f); dropped(s) }
	}
	timed(t, []story{
		{"none", NoNeedlessDrop, "", dropped},
		{"none, for a VM that has just come", "", "", placedAt(20*sec - 100)},
		{"none, for one that came a second ago", NoNeedlessDrop, "", placedAt(19 * sec)},
		{"its own", "", "", under(record.Fault{Kind: "slow-loads", Hosts: []record.Host{2}, From: ms(10 * sec), To: ms(30 * sec)})},
		{"its peer's", NoNeedlessDrop, "", under(record.Fault{Kind: "slow-loads", Hosts: []record.Host{1}, From: ms(10 * sec), To: ms(30 * sec)})},
		{"a controller's", "", "", under(record.Fault{Kind: "kill", Control: true, From: ms(10 * sec), To: ms(19 * sec)})},
		{"a controller's, long before", NoNeedlessDrop, "", under(record.Fault{Kind: "kill", Control: true, From: ms(sec), To: ms(10 * sec)})},
	})
}
