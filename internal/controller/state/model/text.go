package model

import (
	"net/netip"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func WholeSeconds(d time.Duration) time.Duration { return (d + time.Second - 1).Truncate(time.Second) }

// ParseAddr gives zero for anything but an IPv4 address.
func ParseAddr(text string) policy.Addr {
	a, _ := netip.ParseAddr(strings.TrimSpace(text))
	return policy.AddrFrom(a)
}

func WithoutPorts(addrs []policy.Addr) (machines []policy.Endpoint) {
	for _, a := range addrs {
		machines = append(machines, policy.Endpoint{Addr: a})
	}
	return machines
}

// CleanWord trims a name and checks that it is safe in a path, a host name and a terminal.
func CleanWord(field, word string) (string, *Error) {
	word = strings.TrimSpace(word)
	if word == "" || len(word) > MaxNameLength {
		return "", Refuse(CodeInvalid, field, "a name must have 1 to %d characters", MaxNameLength)
	}
	for i, c := range word {
		plain := c < utf8.RuneSelf && (unicode.IsLetter(c) || unicode.IsDigit(c))
		if !plain && (i == 0 || !strings.ContainsRune("-_.", c)) {
			return "", Refuse(CodeInvalid, field,
				"%q cannot have %q there: a name starts with a letter or digit, and goes on with those, '-', '_' and '.'", word, c)
		}
	}
	return word, nil
}

// CleanText trims one line of free text.
func CleanText(field, text string, limit int) (string, *Error) {
	switch text = strings.TrimSpace(text); {
	case len(text) > limit:
		return "", Refuse(CodeInvalid, field, "%s is %d bytes long; the limit is %d", field, len(text), limit)
	case !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl):
		return "", Refuse(CodeInvalid, field, "%s must be one line of UTF-8 text, with no control characters", field)
	}
	return text, nil
}

// Shown cuts input that was never validated down to what a message can quote.
func Shown(text string) string { return Shorten(strings.TrimSpace(text), MaxNameLength) }

func Shorten(text string, limit int) string {
	return strings.ToValidUTF8(text[:min(len(text), limit)], "")
}

func CheckText(field string, text *string) *Error {
	if text == nil {
		return nil
	}
	return Refusal(CleanText(field, *text, MaxTextLength))
}
