package when

import (
	"strings"
	"testing"
	"time"
)

func TestTimesAsReportsWriteThem(t *testing.T) {
	want := time.Date(2026, 3, 1, 14, 0, 0, 0, time.UTC)
	now := want.AddDate(0, 11, 0).In(time.FixedZone("", 2*60*60))
	for _, text := range []string{
		"2026-03-01T14:00:00Z", "2026-03-01 16:00", "2026-03-01 14:00:00,000 GMT", "2026-03-01 15:00:00+01", "2026-03-01 09:00 -05:00",
		"2026-03-01 14:00:00 (UTC)", "2026-03-01 15:00 UTC+1", "2026-03-01 19:30 GMT+5:30", "2026-03-01 14:00:00 +0000 UTC", "2026/03/01 16:00:00",
		"Sun, 1 Mar 2026 15:00:00 +0100 (CET)", "Sun, 01 Mar 2026 14:00:00 GMT", "[01/Mar/2026:06:00:00 -0800]", "01-Mar-2026 16:00:00.000",
		"Mar  1 16:00:00", "Mar 1 14:00:00 utc", "Sun Mar  1 14:00:00 UTC 2026", "Sun Mar 1 15:00:00 2026 +0100", "Mar 1, 2026, 2:00 PM UTC", "@1772373600.000",
	} {
		if got, err := parseTimestamp(text, now); err != nil || !got.Equal(want) || got.dateOnly {
			t.Errorf("%q is %v, %v", text, got, err)
		}
	}
	for text, cause := range map[string]string{
		"2026-03-01 08:00:00 CST": "write CST as its offset", "Sun Mar  1 19:30:00 IST 2026": "write IST as", "03/01/2026 14:00": "give a time", "2026-02-30 14:00 UTC": "give a time",
	} {
		if got, err := parseTimestamp(text, now); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q is %v, %v", text, got, err)
		}
	}
}

func TestNoTimeIsGuessed(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	now := time.Date(2026, 6, 1, 0, 0, 0, 0, berlin)
	for text, cause := range map[string]string{
		"2025-10-26 02:30": "+02:00 or +01:00", "2025-03-30 02:30": "skip", "Feb 29 10:00": "give the year", "2025-10-26 03:30": "", "2025-10-26 02:30 +01:00": "",
	} {
		if got, err := parseTimestamp(text, now); (err != nil) != (cause != "") || err != nil && !strings.Contains(err.Error(), cause) {
			t.Errorf("%q is %v, %v", text, got, err)
		}
	}
}

func FuzzTimestamp(f *testing.F) {
	for _, text := range []string{"2026-03-01 19:30 GMT+5:30", "[01/Mar/2026:06:00:00 -0800]", "Mar 1, 2026, 2:00 PM UTC", "Feb 29", "@1772373600.5"} {
		f.Add(text)
	}
	now := time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC)
	f.Fuzz(func(t *testing.T, text string) {
		got, err := parseTimestamp(text, now)
		if err != nil {
			return
		}
		again, err := parseTimestamp(got.Format(time.RFC3339Nano), now)
		if hasDay := text[0] == '@' || strings.Contains(text, got.Format("2")); err == nil && !again.Equal(got.Time) || !hasDay {
			t.Errorf("%q is %v, which is read as %v", text, got, again)
		}
	})
}

func TestAnEndTakesInItsWholeSecondUnlessItHasAFraction(t *testing.T) {
	for text, want := range map[string]int64{
		"Sun, 1 Mar 2026 15:00:07 +0100": 999, "Mar 1, 2026 14:00:07 UTC": 999, "2026-03-01T14:00:07.000Z": 0, "2026-03-01 14:00:07,250 UTC": 250, "@1772373607.5": 500,
	} {
		if got, err := Moment(text, time.Now()); err != nil || got.UnixMilli() != 1772373607000+want {
			t.Errorf("%s gives %v (%v), want %d ms into its second", text, got, err, want)
		}
	}
}
