package cli

import (
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

const timeForms = `a time such as 2026-03-01T14:00:00Z, "2026-03-01 14:00" or 2026-03-01 (local time), one from a mail or a log, @SECONDS since 1970, or how long ago, such as 90m or 2d`

var (
	agoWord  = regexp.MustCompile(`(?i) ago$`)
	fraction = regexp.MustCompile(`\d[.,]\d`)
)

// instant is a flag for a time.
type instant time.Time

func (t *instant) Type() string   { return "time" }
func (t *instant) String() string { return "" }

func (t *instant) Set(text string) error { return t.set(text, 0) }

// set adds rest to a date or time that has no fraction of a second.
func (t *instant) set(text string, rest time.Duration) error {
	text = strings.TrimSpace(text)
	var ago Lifetime
	if ago.Set(strings.TrimPrefix(agoWord.ReplaceAllString(text, ""), "-")) == nil {
		*t = instant(time.Now().Add(-time.Duration(ago)))
		return nil
	}
	if fraction.MatchString(text) {
		rest = 0
	}
	parsed, err := parseTimestamp(text, time.Now())
	*t = instant(parsed.Add(rest))
	return err
}

// endInstant is a flag for a time that ends a range. Times are shown to the second, so it takes in the whole of that second.
type endInstant struct{ *instant }

func (t endInstant) Set(text string) error { return t.set(text, time.Second-time.Millisecond) }

// lastInstant is an endInstant that takes in the whole of a day or a month too.
type lastInstant struct{ *instant }

func (t lastInstant) Set(text string) error {
	_, end, ok := calendarPeriod(text, time.Now())
	if !ok {
		return endInstant(t).Set(text)
	}
	*t.instant = instant(end.Add(-time.Millisecond))
	return nil
}

// moment is a flag for a time or a version.
type moment client.Moment

func (m *moment) Type() string   { return "time|version" }
func (m *moment) String() string { return string(*m) }

func (m *moment) Set(text string) error {
	var t instant
	if v, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64); err == nil {
		*m = moment(client.AtVersion(client.Version(v)))
		return nil
	}
	err := endInstant{&t}.Set(text)
	*m = moment(client.AtTime(time.Time(t)))
	return err
}
