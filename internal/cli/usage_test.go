package cli

import (
	"testing"
	"time"
)

func TestADayOrAMonthIsWithinThePeriodAtBothEnds(t *testing.T) {
	const march, day = "2026-03-01 00:00:00 2026-04-01 00:00:00", "2026-03-31 00:00:00 2026-04-01 00:00:00"
	for text, want := range map[string]string{
		"2026-03": march, "2026/3": march, " MARCH  2026": march, "2026-03-31": day, "2026/3/31": day, "31 Mar 2026": day, "March 31, 2026": day,
		"2026-03-31 14:00": "2026-03-31 14:00:00 2026-03-31 14:00:00", "03/04/2026": "", "2026-02-30": "", "soon": "",
	} {
		from, to, got := boundary{}, boundary{ends: true}, ""
		if from.Set(text) == nil && to.Set(text) == nil {
			got = from.Format(time.DateTime) + " " + to.Format(time.DateTime)
		}
		if got != want {
			t.Errorf("%q gives %q, want %q", text, got, want)
		}
	}
}

func TestNoNameIsAFormula(t *testing.T) {
	for name, want := range map[string]string{"=1+1": "'=1+1", "-db": "'-db", "@a": "'@a", "\t=1": `\t=1`, "db-1": "db-1", "": ""} {
		if got := textCell(name); got != want {
			t.Errorf("%q is written as %q, want %q", name, got, want)
		}
	}
}
