package check

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// The fault ends at 5 s, and a lease is 5 s.
func TestAShedTenantsLoadWaitsOnlyForALeader(t *testing.T) {
	for _, test := range []struct {
		name   string
		outage record.Outage
		due    int
	}{
		{"an outage from before the fault's end", record.Outage{From: ms(4 * sec), To: ms(20 * sec)}, 26 * sec},
		{"an outage within the lease's time", record.Outage{From: ms(9 * sec), To: ms(20 * sec)}, 22 * sec},
		{"an outage after it", record.Outage{From: ms(10 * sec), To: ms(20 * sec)}, 10 * sec},
		{"an outage that was over", record.Outage{From: ms(sec), To: ms(3 * sec)}, 10 * sec},
		{"an outage of the witnesses", record.Outage{From: ms(4 * sec), To: ms(20 * sec), Witnesses: true}, 10 * sec},
	} {
		run(t, limit(test.name, NoNeedlessDrop, test.due, func(s *script, at int) {
			s.Timing.Election, s.Outages = time.Second, []record.Outage{test.outage}
			s.fault("slow", 2, sec, 5*sec)
			s.shed(3*sec, 40*sec)
			s.packet(at, at, 80, drop)
		}))
	}
}
