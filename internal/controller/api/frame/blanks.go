package frame

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// chosenIfAbsent are the fields for which the controller makes a choice when they are left out.
// Decoding cannot tell that from "" or 0, which is more often a script's unset variable.
var chosenIfAbsent = []string{"host", "zone", "spread_group", "spread_over", "over", "vm", "pool", "tenant", "image", "secret_sha256", "uses", "count", "interval_ms", "if_match", "set", "by"}

// allIfAbsent are the same for a block.
var allIfAbsent = []string{"direction", "protocol"}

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
			if isField(at, chosenIfAbsent...) || isField(at, allIfAbsent...) && isField(at.Parent().Parent(), "blocks") {
				return badField(at, "it is empty or zero: give it a value, or leave the field out for the default")
			}
		default:
			if isZeroTime(value) && isField(d.StackPointer(), "expires") {
				return badField(d.StackPointer(), "it is the zero time: give the time of the end, or leave the field out to mean never")
			}
		}
	}
}

// isField reports whether a place has one of the names, and is not a label, which may have any.
func isField(at jsontext.Pointer, names ...string) bool {
	return slices.Contains(names, strings.ToLower(at.LastToken())) && !strings.HasSuffix(strings.ToLower(at.Parent().LastToken()), "labels")
}

func isZeroTime(value jsontext.Value) bool {
	if !bytes.HasPrefix(value, []byte(`"000`)) && !bytes.Contains(value, []byte(`\u0030`)) { // most strings need no decoding
		return false
	}
	var t time.Time
	return json.Unmarshal(value, &t) == nil && t.IsZero()
}
