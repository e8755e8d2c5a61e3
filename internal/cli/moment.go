package cli

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/when"
)

// localZone is the one that $TZ gives. Go takes a value that it does not know for UTC, and says nothing.
var localZone = sync.OnceValues(func() (*time.Location, error) {
	if time.Local.String() != "UTC" {
		return time.Local, nil
	}
	zone, err := when.Zone(strings.TrimPrefix(os.Getenv("TZ"), ":"))
	if err != nil {
		return time.UTC, fmt.Errorf("$TZ: %w", err)
	}
	return zone, nil
})

// local is a time for display. If $TZ is no zone it is in UTC, so its layout must show its zone.
func local(t time.Time) time.Time {
	zone, _ := localZone()
	return t.In(zone)
}

// clockText shows a local time to the second.
func clockText(t time.Time) string {
	if _, err := localZone(); err != nil {
		return t.UTC().Format(time.RFC3339)
	}
	return local(t).Format(time.DateTime)
}

// localNow is the present for reading what a user has typed.
func localNow() (time.Time, error) {
	zone, err := localZone()
	return time.Now().In(zone), err
}

// timeReader is one of the functions of package when.
type timeReader = func(text string, now time.Time) (time.Time, error)

type timeFlag struct {
	into *time.Time
	read timeReader
}

func (timeFlag) Type() string   { return "time" }
func (timeFlag) String() string { return "" }

func (f timeFlag) Set(text string) error {
	now, err := localNow()
	if err == nil {
		*f.into, err = f.read(text, now)
	}
	return err
}

// moment is a flag for a time or a version.
type moment client.Moment

func (m *moment) Type() string   { return "time|version" }
func (m *moment) String() string { return string(*m) }

func (m *moment) Set(text string) error {
	if v, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64); err == nil {
		*m = moment(client.AtVersion(client.Version(v)))
		return nil
	}
	var t time.Time
	err := timeFlag{&t, when.Moment}.Set(text)
	*m = moment(client.AtTime(t))
	return err
}
