package when

import (
	"strings"
	"testing"
	"time"
)

func TestDaysTileInEveryZone(t *testing.T) {
	for _, name := range []string{"America/Santiago", "America/Havana", "Atlantic/Azores", "Africa/Cairo", "Asia/Beirut", "Europe/Berlin", "Pacific/Kiritimati"} {
		zone, err := time.LoadLocation(name)
		if err != nil {
			t.Fatal(err)
		}
		last := time.Date(2026, 1, 1, 0, 0, 0, 0, zone)
		for n := range 365 {
			date := time.Date(2026, 1, 1+n, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
			start, end, _ := calendarPeriod(date, last)
			if !start.Equal(last) || start.Format(time.DateOnly) != date || end.Add(-time.Second).Format(time.DateOnly) != date {
				t.Errorf("in %s, %s runs from %v until %v, and the day before until %v", name, date, start, end, last)
			}
			if from, until, _ := Day(date, last); !from.Equal(start) || !until.Equal(end) {
				t.Errorf("in %s, a report of %s is searched from %v until %v", name, date, from, until)
			}
			last = end
		}
	}
}

func TestEverySpellingOfADayMeansAllOfIt(t *testing.T) {
	zone := time.FixedZone("", 3600)
	now := time.Date(2026, 4, 1, 12, 0, 0, 0, zone)
	for text, in := range map[string]*time.Location{
		"2026-03-15": zone, "15 Mar 2026": zone, "March 15, 2026": zone, "Mar 15, 2026": zone, "Mar 15": zone, "15-Mar-2026": zone, "Sun, 15 Mar 2026": zone, "2026-03-15 UTC": time.UTC,
		"15-Mar-2026 UTC": time.UTC, "15-Mar-2026 +0000 (GMT)": time.UTC,
	} {
		start, end, _ := calendarPeriod(text, now)
		if want := time.Date(2026, 3, 15, 0, 0, 0, 0, in); !start.Equal(want) || end.Sub(start) != 24*time.Hour {
			t.Errorf("%q runs from %v until %v", text, start, end)
		}
	}
	if until, err := Until("15 Mar 2026", now); err != nil || until.Format(time.DateTime) != "2026-03-15 23:59:59" {
		t.Errorf("the trail is read until %v, %v", until, err)
	}
}

func TestARefusedBoundaryKeepsItsCause(t *testing.T) {
	for text, cause := range map[string]string{"2026-03-01 08:00 CST": "write CST as its offset", "soon": "give a month such as"} {
		if _, err := Since(text, time.Now()); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestADayOrAMonthIsWithinThePeriodAtBothEnds(t *testing.T) {
	const march, day = "2026-03-01 00:00:00 2026-04-01 00:00:00", "2026-03-31 00:00:00 2026-04-01 00:00:00"
	for text, want := range map[string]string{
		"2026-03": march, "2026/3": march, " MARCH  2026": march, "2026-03-31": day, "2026/3/31": day, "31 Mar 2026": day, "March 31, 2026": day,
		"2026-03-31 14:00": "2026-03-31 14:00:00 2026-03-31 14:00:00", "03/04/2026": "", "2026-02-30": "", "soon": "",
	} {
		from, badFrom := Since(text, time.Now())
		to, badTo := Before(text, time.Now())
		var got string
		if badFrom == nil && badTo == nil {
			got = from.Format(time.DateTime) + " " + to.Format(time.DateTime)
		}
		if got != want {
			t.Errorf("%q gives %q, want %q", text, got, want)
		}
	}
}

func TestAZoneIsANameOrARuleAndNeverAGuess(t *testing.T) {
	const refused = ""
	for text, want := range map[string]string{
		"Europe/Berlin": "+01:00 +02:00", "CET-1CEST": "+01:00 +02:00", "CET-1CEST,M3.5.0,M10.5.0/3": "+01:00 +02:00", "UTC0": "+00:00 +00:00", "UTC+3": "-03:00 -03:00",
		"<+0545>-5:45": "+05:45 +05:45", "AEST-10AEDT,M10.1.0,M4.1.0/3": "+11:00 +10:00", "<-02>2<-01>,M3.5.0/-1,M10.5.0/0": "-02:00 -01:00", "EST5EDT4,J60,300/167": "-05:00 -04:00",
		"Berlin": refused, "Europe/Berlim": refused, "CEST": refused, "+01:00": refused, "CET-25": refused, "CET-1CEST,M13.5.0,M10.5.0": refused, "CET-1CEST,J0,J100": refused,
		"CET-1CEST,M3.5.0": refused, "Local": refused, "../zoneinfo/UTC": refused,
	} {
		got := refused
		if zone, err := Zone(text); err == nil {
			got = time.Date(2027, 1, 1, 0, 0, 0, 0, zone).Format("-07:00 ") + time.Date(2027, 7, 1, 0, 0, 0, 0, zone).Format("-07:00")
		}
		if got != want {
			t.Errorf("%q has the offsets %q, want %q", text, got, want)
		}
	}
}
