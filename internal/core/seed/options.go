package seed

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// sshd ignores a line of authorized_keys if any of its options is unknown or malformed, and tells only its own log.

var sshdFlags = []string{
	"agent-forwarding", "cert-authority", "no-agent-forwarding", "no-port-forwarding", "no-pty", "no-touch-required", "no-user-rc",
	"no-verify-required", "no-x11-forwarding", "port-forwarding", "pty", "restrict", "touch-required", "user-rc", "verify-required", "x11-forwarding",
}

// A setting is an option that has a value.
type setting struct {
	value   *regexp.Regexp
	example string
	repeats bool
}

const quotedText = `(?:[^"]|\\")*`

func quoted(pattern string) *regexp.Regexp { return regexp.MustCompile(`^"(?:` + pattern + `)"$`) }

var sshdSettings = map[string]setting{
	"command":      {quoted(quotedText), "uptime", false},
	"environment":  {quoted(`\w+=` + quotedText), "NAME=value", true},
	"expiry-time":  {quoted(`(?:\d{8}|\d{12}|\d{14})(?i:Z|UTC)?`), "20301231", true},
	"from":         {quoted(`[^"]+`), "192.0.2.0/24", false},
	"permitlisten": {quoted(`[^"]+`), "localhost:8080", true},
	"permitopen":   {quoted(`[^"]+[:/][^"]+`), "localhost:8080", true},
	"principals":   {quoted(quotedText), "admin", false},
	"tunnel":       {quoted(`\d+|(?i:any)`), "0", true},
}

// checkOptions takes those that come before a key of some type. Its errors follow the line's number.
func checkOptions(options []string, keyType string) error {
	given := map[string]bool{}
	for _, option := range options {
		name, value, hasValue := strings.Cut(option, "=")
		name = strings.ToLower(name)
		s, isSetting := sshdSettings[name]
		switch {
		case !isSetting && !slices.Contains(sshdFlags, name):
			return fmt.Errorf("has text before %s that is no option of authorized_keys: remove it", keyType)
		case !isSetting && hasValue:
			return fmt.Errorf("gives a value to the option %s, which takes none", name)
		case isSetting && !s.value.MatchString(value):
			return fmt.Errorf("has an option that sshd would not read: write it like %s=%q, with straight quotes", name, s.example)
		case isSetting && given[name] && !s.repeats:
			return fmt.Errorf("has the option %s twice, which sshd does not allow", name)
		}
		given[name] = true
	}
	if given["principals"] && !given["cert-authority"] {
		return errors.New("has the option principals, which sshd allows only with cert-authority")
	}
	return nil
}
