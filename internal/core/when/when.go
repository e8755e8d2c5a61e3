// Package when reads times and durations as people write them, for the command line and the console alike.
// A text with no zone is in that of the present time that it is given.
package when

import (
	"errors"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/palisade-cloud/palisade/internal/core/fold"
)

const (
	// Forms lists what Moment takes, for help and errors.
	Forms = `a time such as 2026-03-01T14:00:00Z, "2026-03-01 14:00" or 2026-03-01 (local time), one from a mail or a log, @SECONDS since 1970, or how long ago, such as 90m or 2d`
	// PeriodForms lists what the bounds of a period take.
	PeriodForms = `a month such as 2026-03 or "March 2026", today, yesterday, "last month", ` + Forms
)

var (
	agoWord         = regexp.MustCompile(`(?i) ago$`)
	fraction        = regexp.MustCompile(`\d[.,]\d`)
	monthsOrMinutes = regexp.MustCompile(`^\s*[\d.]+M\s*$`)
)

// Duration takes Go's forms, which have fractions, and Prometheus's, which have days, weeks and years.
func Duration(text string) (time.Duration, error) {
	if monthsOrMinutes.MatchString(text) {
		return 0, errors.New("a capital M could be minutes or months: write 6m for minutes, or 180d")
	}
	text = fold.Text(text)
	if d, err := time.ParseDuration(text); err == nil {
		return d, nil
	}
	d, err := model.ParseDuration(text)
	if err != nil {
		return 0, errors.New("give a number and its unit, such as 90m, 12h or 30d")
	}
	return time.Duration(d), nil
}

// Moment is a time to ask about. Times are shown to the second, so it is the end of the second unless the text has a fraction.
func Moment(text string, now time.Time) (time.Time, error) {
	return instant(text, now, time.Second-time.Millisecond)
}

// Since is the start of a period. A day or a month is within the period.
func Since(text string, now time.Time) (time.Time, error) {
	if start, _, ok := calendarPeriod(text, now); ok {
		return start, nil
	}
	return asBound(instant(text, now, 0))
}

// Until is the last millisecond of a period. A second, a day or a month is within the period.
func Until(text string, now time.Time) (time.Time, error) {
	if _, end, ok := calendarPeriod(text, now); ok {
		return end.Add(-time.Millisecond), nil
	}
	return asBound(Moment(text, now))
}

// Before is the first instant after a period. A day or a month is within the period, and any other time is exact.
func Before(text string, now time.Time) (time.Time, error) {
	if _, end, ok := calendarPeriod(text, now); ok {
		return end, nil
	}
	return Since(text, now)
}

// Day gives the bounds of a date that has no time of day.
func Day(text string, now time.Time) (start, end time.Time, ok bool) {
	if stamp, _ := parseTimestamp(strings.TrimSpace(text), now); !stamp.dateOnly {
		return start, end, false
	}
	return calendarPeriod(text, now)
}

// instant adds rest to a date or time that has no fraction of a second.
func instant(text string, now time.Time, rest time.Duration) (time.Time, error) {
	text = strings.TrimSpace(text)
	if ago, err := Duration(strings.TrimPrefix(agoWord.ReplaceAllString(text, ""), "-")); err == nil {
		return now.Add(-ago), nil
	}
	if fraction.MatchString(text) {
		rest = 0
	}
	parsed, err := parseTimestamp(text, now)
	return parsed.Add(rest), err
}

func asBound(t time.Time, err error) (time.Time, error) {
	if errors.Is(err, errNoTimeForm) {
		err = errors.New("give " + PeriodForms)
	}
	return t, err
}
