package when

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A timestamp is a date, perhaps with a time of day, as a person, a mail header or a log has written it.
type timestamp struct {
	time.Time
	dateOnly bool
}

var (
	// No date has the day and the month as numbers before the year, since countries differ on their order.
	dateLayouts  = []string{time.DateOnly, "2006/01/02", "2 Jan 2006", "2/Jan/2006", "Jan 2 2006", "Jan 2"}
	clockLayouts = []string{"", "T15:04", "T15:04:05", " 15:04", " 15:04:05", ":15:04:05", " 3:04 PM", " 3:04:05 PM", " 15:04:05 2006"}
	zoneLayouts  = []string{"", "Z07:00", "Z0700", "Z07", "Z07 2006", "Z0700 2006"}

	// respellings bring a text in capitals to those layouts.
	respellings = []struct {
		pattern *regexp.Regexp
		as      string
	}{
		{regexp.MustCompile(`,?[\s\pZ]+`), " "},
		{regexp.MustCompile(`^(MON|TUE|WED|THU|FRI|SAT|SUN) `), ""},
		{regexp.MustCompile(`-([A-Z]{3})-`), " $1 "}, // or the year would be taken for an offset
		{regexp.MustCompile(`([+-]\d\d:?\d\d) \(?[A-Z]+\)?$`), "$1"},
		{regexp.MustCompile(`(?:UTC|GMT) ?([+-])(\d)\b`), "${1}0$2"},
		{regexp.MustCompile(`(?:UTC|GMT) ?([+-])`), "$1"},
		{regexp.MustCompile(`\(?(UTC|GMT)\)?`), "Z"},
		{regexp.MustCompile(` ([Z+-])`), "$1"},
	}
	zoneName = regexp.MustCompile(`:\d\d.* \(?([A-Z]{3,5})\b`)
	unixTime = regexp.MustCompile(`^@\d{1,10}(\.\d+)?$`)
)

var errNoTimeForm = errors.New("give " + Forms)

// parseTimestamp reads a text with no zone in now's, and one with no year as the latest such time.
func parseTimestamp(text string, now time.Time) (timestamp, error) {
	if unixTime.MatchString(text) {
		seconds, err := strconv.ParseFloat(text[1:], 64)
		return timestamp{Time: time.UnixMilli(int64(seconds * 1000))}, err
	}
	text = strings.ToUpper(strings.Trim(text, "[]"))
	for _, r := range respellings {
		text = r.pattern.ReplaceAllString(text, r.as)
	}
	for _, date := range dateLayouts {
		for _, clock := range clockLayouts {
			for _, zone := range zoneLayouts {
				written, err := time.ParseInLocation(date+clock+zone, text, time.UTC)
				if err != nil {
					continue
				}
				t := withYear(written, now)
				if t.Day() != written.Day() {
					return timestamp{}, errors.New("the last year had no such day: give the year")
				}
				if zone == "" {
					t, err = inZone(t, now.Location(), clock == "")
				}
				return timestamp{t, clock == ""}, err
			}
		}
	}
	if name := zoneName.FindStringSubmatch(text); name != nil {
		return timestamp{}, fmt.Errorf("zones share their short names, so write %s as its offset, such as +0100", name[1])
	}
	return timestamp{}, errNoTimeForm
}

func withYear(t, now time.Time) time.Time {
	if t.Year() != 0 {
		return t
	}
	tomorrow := now.AddDate(0, 0, 1) // The writer's clock or zone may be ahead.
	if dated := t.AddDate(tomorrow.Year(), 0, 0); dated.Before(tomorrow) {
		return dated
	}
	return t.AddDate(tomorrow.Year()-1, 0, 0)
}

// inZone returns when a zone's clocks show what wall shows in UTC. Where they change, they show some times of day twice, and some never.
func inZone(wall time.Time, zone *time.Location, dateOnly bool) (time.Time, error) {
	t := time.Date(wall.Year(), wall.Month(), wall.Day(), wall.Hour(), wall.Minute(), wall.Second(), wall.Nanosecond(), zone)
	var offsets []string
	for _, near := range []time.Time{t.Add(-24 * time.Hour), t, t.Add(24 * time.Hour)} {
		_, offset := near.Zone()
		if _, then := wall.Add(-time.Duration(offset) * time.Second).In(zone).Zone(); then == offset {
			offsets = append(offsets, near.Format("-07:00"))
		}
	}
	switch offsets = slices.Compact(offsets); {
	case dateOnly || len(offsets) == 1:
		return t, nil
	case offsets == nil:
		return t, errors.New("this zone's clocks skip that time: add its offset, such as +01:00")
	}
	return t, fmt.Errorf("this zone's clocks show that time twice: add %s", strings.Join(offsets, " or "))
}
