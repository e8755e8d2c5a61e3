package cli

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/palisade-cloud/palisade/internal/core/known"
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
			if from, until, _ := (&reportedTime{text: date}).day(last); !from.Equal(start) || !until.Equal(end) {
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
	var until instant
	if err := (lastInstant{&until}).Set("15 Mar 2026"); err != nil || time.Time(until).Format(time.DateTime) != "2026-03-15 23:59:59" {
		t.Errorf("the trail is read until %v, %v", time.Time(until), err)
	}
}

func TestARefusedBoundaryKeepsItsCause(t *testing.T) {
	for text, cause := range map[string]string{"2026-03-01 08:00 CST": "write CST as its offset", "soon": "give a month such as"} {
		if err := new(boundary).Set(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestKnownAZoneInTheFormOfPOSIXIsTakenForUTC(t *testing.T) {
	const zone = "CET-1CEST"
	if os.Getenv("TZ") != zone { // A process reads it once.
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), "TZ="+zone)
		known.Issue(t, again.Run() == nil)
	}
	var from boundary
	known.Issue(t, from.Set("2026-03-01") == nil && from.UTC().Hour() == 0)
}
