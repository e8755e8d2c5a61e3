package check

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// shed has host 2 deny tenant 1 for a time.
func (s *script) shed(from, to int) {
	s.Sheddings = append(s.Sheddings, record.Shedding{Host: 2, Tenant: 1, At: ms(from)}, record.Shedding{Host: 2, Tenant: 1, At: ms(to), Ends: true})
}

func TestOnlyAFaultExplainsAShed(t *testing.T) {
	mild := func(overwhelmed record.Tenant) func(*script) {
		return func(s *script) {
			s.fault("slow-pulls", 2, sec, 5*sec).Overwhelms = []record.Tenant{overwhelmed}
			s.Unhealthy = nil
			s.shed(3*sec, 6*sec)
			s.packet(4*sec, 4*sec, 80, drop)
		}
	}
	run(t, []story{
		{"no fault", NoNeedlessDrop, "", func(s *script) { s.shed(sec, 3*sec); s.packet(2*sec, 2*sec, 80, drop) }},
		{"the tenant that the fault names", "", "", mild(1)},
		{"its neighbour", NoNeedlessDrop, "", mild(2)},
	})
	run(t, limit("after the fault", NoNeedlessDrop, 10*sec, func(s *script, at int) {
		s.fault("slow", 2, sec, 5*sec)
		s.shed(3*sec, 20*sec)
		s.packet(at, at, 80, drop)
	}))
}

func TestOnlyAGrantMayWaitForAShedTenantsLoad(t *testing.T) {
	during := func(edit record.Edit) func(*script, int) {
		return func(s *script, at int) {
			s.fault("slow", 2, sec, 100*sec)
			s.shed(3*sec, 20*sec)
			s.change(4*sec, at, edit)
		}
	}
	timed(t, limit("a grant", BoundedWait, 20*sec+5500, during(allow(81))))
	timed(t, limit("a revocation", BoundedWait, 4*sec+5500, during(revoke(80))))
	for name, gap := range map[string]int{"a load that never ends": 0, "one shed after another": sec} {
		timed(t, limit(name, BoundedWait, 34*sec+5500, func(s *script, at int) {
			s.fault("slow", 2, sec, 100*sec)
			s.shed(3*sec, 20*sec)
			s.shed(20*sec+gap, at)
			s.change(4*sec, at, allow(81))
		}))
	}
	timed(t, limit("a load across an outage", BoundedWait, (40+3+30)*sec+5500, func(s *script, at int) {
		s.Outages = []record.Outage{{From: ms(10 * sec), To: ms(40 * sec)}}
		s.fault("slow", 2, sec, 100*sec)
		s.shed(3*sec, at)
		s.change(4*sec, at, allow(81))
	}))
	timed(t, limit("a load that outlasts the fault", BoundedWait, 10*sec+5500, func(s *script, at int) {
		s.fault("slow", 2, sec, 5*sec)
		s.shed(3*sec, at)
		s.change(4*sec, at, allow(81))
	}))
}
