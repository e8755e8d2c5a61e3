package ruletext

import (
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// cutTerm takes "until TIME" from the end of a line's words. A line has no way to give a length of time,
// since that would begin again whenever its file was applied.
func cutTerm(words []string) (rest []string, _ client.Term, _ *Error) {
	at := len(words) - 2
	if at < 1 || words[at] != "until" {
		return words, client.Term{}, nil
	}
	term, err := ParseExpiry(words[at+1])
	return words[:at], term, err
}

// ParseExpiry reads a time that has its zone.
func ParseExpiry(text string) (client.Term, *Error) {
	expires, err := time.Parse(time.RFC3339, strings.ToUpper(strings.TrimSpace(text)))
	if err != nil || expires.UnixMilli() <= 0 || expires.UTC().Year() > 9999 { // formatTerm could not write that
		return client.Term{}, wrong("expires", "%.40q is not a time with its zone, such as 2030-03-01T14:00:00Z", text)
	}
	return client.Term{Expires: expires.UTC().Truncate(time.Millisecond)}, nil
}

func formatTerm(t client.Term) string {
	if t.Expires.IsZero() {
		return ""
	}
	return " until " + t.Expires.UTC().Format(time.RFC3339Nano)
}
