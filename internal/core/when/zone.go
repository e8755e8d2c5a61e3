package when

import (
	"fmt"
	"regexp"
	"slices"
	"time"
	_ "time/tzdata" // A container may have no list of zones.
)

var posixZone = func() *regexp.Regexp {
	const (
		name    = `(?:[A-Za-z]{3,}|<[A-Za-z0-9+-]{3,}>)`
		minutes = `(?::[0-5]?\d){0,2}`
		offset  = `[+-]?(?:2[0-4]|[01]?\d)` + minutes
		day     = `(?:36[0-5]|3[0-5]\d|[12]\d\d|[1-9]\d?)`
		change  = `,(?:M(?:1[0-2]|0?[1-9])\.[1-5]\.[0-6]|J` + day + `|0|` + day + `)(?:/[+-]?(?:16[0-7]|1[0-5]\d|\d\d?)` + minutes + `)?`
	)
	return regexp.MustCompile(`^` + name + offset + `(?:` + name + `(?:` + offset + `)?(?:` + change + change + `)?)?$`)
}()

// Zone takes a name such as Europe/Berlin, or a rule in the form of POSIX, such as CET-1CEST,M3.5.0,M10.5.0/3.
func Zone(text string) (*time.Location, error) {
	if zone, err := time.LoadLocation(text); err == nil && text != "Local" {
		return zone, nil
	}
	if !posixZone.MatchString(text) {
		return nil, fmt.Errorf("%.80q is no time zone: give a name such as Europe/Berlin", text)
	}
	// Go reads such a rule only as the last line of a zone's file (RFC 8536), so this is a file with nothing else in it.
	const countsBefore, oneTypeAndItsName = 15 + 4*4, 6 + 1
	empty := slices.Concat([]byte("TZif2"), make([]byte, countsBefore), []byte{0, 0, 0, 1, 0, 0, 0, 1}, make([]byte, oneTypeAndItsName))
	return time.LoadLocationFromTZData(text, slices.Concat(empty, empty, []byte("\n"+text+"\n")))
}
