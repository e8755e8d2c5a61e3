package cli

import (
	"errors"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/fold"
)

const boundaryForms = `a month such as 2026-03 or "March 2026", today, yesterday, "last month", ` + timeForms

// boundary is a flag for the start or the end of a period. A day or a month is in local time, and is within the period at either end.
type boundary struct {
	time.Time
	ends bool
}

func (*boundary) Type() string   { return "time" }
func (*boundary) String() string { return "" }

func (b *boundary) Set(text string) error {
	start, end, ok := calendarPeriod(strings.Join(strings.Fields(fold.Text(text)), " "), time.Now())
	switch {
	case ok && b.ends:
		b.Time = end
	case ok:
		b.Time = start
	case (*instant)(&b.Time).Set(text) != nil:
		return errors.New("give " + boundaryForms)
	}
	// People write 0001-01-01 and 9999-12-31 for all of time. The first would read as no value, and the second ends in a year that the API cannot take.
	b.Time = time.Unix(min(max(b.Unix(), 0), time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC).Unix()), 0)
	return nil
}

// calendarPeriod takes no form such as 03/04/2026, which is March to some and April to others.
func calendarPeriod(text string, now time.Time) (start, end time.Time, ok bool) {
	today, month := time.Date(now.Year(), now.Month(), now.Day(), 0, 0, 0, 0, time.Local), startOfMonth(now)
	switch text {
	case "now":
		return now, now, true
	case "today":
		return today, today.AddDate(0, 0, 1), true
	case "yesterday":
		return today.AddDate(0, 0, -1), today, true
	case "this month":
		return month, month.AddDate(0, 1, 0), true
	case "last month":
		return month.AddDate(0, -1, 0), month, true
	}
	for _, layout := range []string{"2006-1-2", "2006/1/2", "2 January 2006", "2 Jan 2006", "January 2 2006", "Jan 2 2006"} {
		if day, err := time.ParseInLocation(layout, strings.Replace(text, ",", "", 1), time.Local); err == nil {
			return day, day.AddDate(0, 0, 1), true
		}
	}
	for _, layout := range []string{"2006-1", "2006/1", "January 2006", "Jan 2006"} {
		if month, err := time.ParseInLocation(layout, text, time.Local); err == nil {
			return month, month.AddDate(0, 1, 0), true
		}
	}
	return start, end, false
}

func startOfMonth(t time.Time) time.Time {
	year, month, _ := t.Local().Date()
	return time.Date(year, month, 1, 0, 0, 0, 0, time.Local)
}
