package api

import (
	"bytes"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// chosenIfAbsent are the fields for which the controller makes a choice when they are left out.
// Decoding cannot tell that from "" or 0, which is more often a script's unset variable.
var chosenIfAbsent = []string{"host", "zone", "spread_group", "spread_over", "over", "vm", "pool", "tenant", "image", "secret_sha256", "uses", "count", "interval_ms", "if_match"}

// checkBlanks refuses the values of a well-formed body that would pass for absent ones. Null is never a value.
func checkBlanks(body []byte) error {
	if !slices.ContainsFunc([]string{"null", `""`, "0"}, func(blank string) bool { return bytes.Contains(body, []byte(blank)) }) {
		return nil
	}
	d := jsontext.NewDecoder(bytes.NewBuffer(body), strict, jsontext.AllowDuplicateNames(true))
	for {
		var value jsontext.Value
		var err error
		switch d.PeekKind() {
		case 'n', '"', '0':
			value, err = d.ReadValue()
		default:
			_, err = d.ReadToken()
		}
		if err != nil {
			return nil //nolint:nilerr // the end
		}
		switch string(value) {
		case "null":
			return badField(d.StackPointer(), `null is not a value: leave the field out, or write an empty one as [], {} or ""`)
		case `""`, "0", "-0":
			at := d.StackPointer()
			if slices.Contains(chosenIfAbsent, strings.ToLower(at.LastToken())) && !strings.HasSuffix(strings.ToLower(at.Parent().LastToken()), "labels") {
				return badField(at, "it is empty or zero: give it a value, or leave the field out for the default")
			}
		}
	}
}
