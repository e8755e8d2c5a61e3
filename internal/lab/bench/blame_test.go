package bench

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

func TestAStallThatTheProductCausesExcusesNothing(t *testing.T) {
	at := func(s float64) record.Time { return record.Time(s * float64(time.Second)) }
	// using is a part whose product keeps so many cores busy from 1 s to 3 s.
	using := func(busy float64, machine string, cores ...int) fleet.Watched {
		all := time.Duration(at(2 * busy))
		return fleet.Watched{Machine: machine, Cores: cores, Used: []fleet.Reading{{At: at(1)}, {At: at(3), CPU: all}, {At: at(9), CPU: all}}}
	}
	worker := func(busy float64) fleet.Watched {
		w := using(busy, "a", 0, 1, 2, 3)
		w.SharedThreads = 2
		return w
	}
	driver := fleet.Watched{Machine: "a", Cores: []int{0, 1, 2, 3}}
	for name, c := range map[string]struct {
		parts    []fleet.Watched // the first stalls
		products int
	}{
		"agents fill their worker's threads": {[]fleet.Watched{worker(1.6)}, 1},
		"the machine withholds those":        {[]fleet.Watched{worker(1.4)}, 0},
		"a controller takes every core":      {[]fleet.Watched{using(3.1, "a", 0, 1, 2, 3)}, 1},
		"all parts do together":              {[]fleet.Watched{driver, worker(1.1), using(2, "a", 0, 1, 2, 3)}, 1},
		"they leave over a quarter":          {[]fleet.Watched{driver, worker(0.9), using(2, "a", 0, 1, 2, 3)}, 0},
		"they fill other cores":              {[]fleet.Watched{driver, using(4, "a", 4, 5, 6, 7)}, 0},
		"they may have filled other cores":   {[]fleet.Watched{driver, using(4, "a", 3, 4, 5, 6, 7)}, 0},
		"they fill another machine":          {[]fleet.Watched{driver, using(4, "b", 0, 1, 2, 3)}, 0},
	} {
		c.parts[0].Stalls = []record.Span{{From: at(1.5), To: at(2)}, {From: at(4), To: at(5)}}
		if machines, products := blame(c.parts[0], c.parts); len(products) != c.products || len(machines) != 2-c.products {
			t.Errorf("%s: the machine's are %v, and the product's %v", name, machines, products)
		}
	}
}
