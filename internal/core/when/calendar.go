package when

import (
	"sort"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// calendarPeriod takes no form such as 03/04/2026, which is March to some and April to others.
func calendarPeriod(text string, now time.Time) (start, end time.Time, ok bool) {
	text = strings.Join(strings.Fields(fold.Text(text)), " ")
	zone := now.Location()
	day := func(of time.Time, later int) (time.Time, time.Time, bool) {
		return startOfDay(of.Year(), of.Month(), of.Day()+later, zone), startOfDay(of.Year(), of.Month(), of.Day()+later+1, zone), true
	}
	month := func(of time.Time, later time.Month) (time.Time, time.Time, bool) {
		return startOfDay(of.Year(), of.Month()+later, 1, zone), startOfDay(of.Year(), of.Month()+later+1, 1, zone), true
	}
	switch text {
	case "now":
		return now, now, true
	case "today":
		return day(now, 0)
	case "yesterday":
		return day(now, -1)
	case "this month":
		return month(now, 0)
	case "last month":
		return month(now, -1)
	}
	for _, layout := range []string{"2006-1-2", "2006/1/2", "2 January 2006", "January 2 2006"} {
		if date, err := time.Parse(layout, strings.Replace(text, ",", "", 1)); err == nil {
			return day(date, 0)
		}
	}
	for _, layout := range []string{"2006-1", "2006/1", "January 2006", "Jan 2006"} {
		if date, err := time.Parse(layout, text); err == nil {
			return month(date, 0)
		}
	}
	// In a zone whose clocks never change, every day has a midnight. Its odd second tells it from any zone that the text names.
	_, offset := now.Zone()
	steady := time.FixedZone("", offset+1)
	date, err := parseTimestamp(text, now.In(steady))
	if err != nil || !date.dateOnly {
		return start, end, false
	}
	if date.Location() != steady {
		zone = date.Location()
	}
	return day(date.Time, 0)
}

// startOfDay is a date's first instant. Where the clocks change at midnight, it may have no 00:00, or two.
func startOfDay(year int, month time.Month, day int, zone *time.Location) time.Time {
	const daySeconds = 24 * 60 * 60
	midnight := time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
	at := func(second int) time.Time {
		return midnight.Add(time.Duration(second-daySeconds) * time.Second).In(zone)
	}
	return at(sort.Search(2*daySeconds, func(second int) bool {
		_, offset := at(second).Zone()
		return second+offset >= daySeconds
	}))
}

// StartOfMonth is the first instant of a time's month, in its zone.
func StartOfMonth(t time.Time) time.Time { return startOfDay(t.Year(), t.Month(), 1, t.Location()) }
