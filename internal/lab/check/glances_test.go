package check

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

func TestGlancesMustShowAStateOfTheirTime(t *testing.T) {
	sum := func(facts ...record.Edit) uint64 { return record.SumOf(facts) }
	onlyA, both := sum(create(a, a), join(a, ga)), sum(create(a, a), join(a, ga), create(b, b), join(b, gb))
	// Version 2 is made from 10 to 20 ms. It opens port 81, and deletes b.
	for name, c := range map[string]struct {
		at     int
		glance record.Glance
		right  bool
	}{
		"old rules during the change":     {15, record.Glance{Object: uint64(gb), Sum: sum(allow(80))}, true},
		"new rules during the change":     {15, record.Glance{Object: uint64(gb), Sum: sum(allow(81), allow(80))}, true},
		"old rules after it":              {25, record.Glance{Object: uint64(gb), Sum: sum(allow(80))}, false},
		"new rules before it":             {5, record.Glance{Object: uint64(gb), Sum: sum(allow(80), allow(81))}, false},
		"another port":                    {25, record.Glance{Object: uint64(gb), Sum: sum(allow(80), allow(82))}, false},
		"a deleted VM is not found":       {25, record.Glance{OfVMs: true, Object: uint64(b)}, true},
		"a living VM is not found":        {25, record.Glance{OfVMs: true, Object: uint64(a)}, false},
		"a page of its version":           {15, record.Glance{OfVMs: true, Version: 1, Sum: both}, true},
		"a page of another version":       {15, record.Glance{OfVMs: true, Version: 2, Sum: both}, false},
		"a stale page":                    {25, record.Glance{OfVMs: true, Version: 1, Sum: both}, false},
		"a page that has a next":          {5, record.Glance{OfVMs: true, Version: 1, Object: uint64(a), Sum: onlyA}, true},
		"a list that ends too soon":       {5, record.Glance{OfVMs: true, Version: 1, Sum: onlyA}, false},
		"a page of groups":                {25, record.Glance{Version: 9, Sum: sum(allEgress, allow(80), allow(81))}, true},
		"a page that has skipped a group": {25, record.Glance{Version: 9, Sum: sum(allow(80), allow(81))}, false},
	} {
		s := newScript()
		s.change(10, 20, allow(81), deleteB)
		c.glance.Tenant, c.glance.Sent, c.glance.Answered = 1, ms(c.at), ms(c.at+1)
		s.Glances = []record.Glance{c.glance}
		if r := Run(&s.Record); r.ReadsChecked != 1 || (r.Broken[Linearizable] == 0) != c.right {
			t.Errorf("%s: %d checked, and violations %v", name, r.ReadsChecked, r.Violations)
		}
	}
}
