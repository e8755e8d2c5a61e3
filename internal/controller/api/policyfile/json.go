package policyfile

import (
	"encoding/json"
	"iter"
	"strconv"
	"strings"
)

func isJSON(text string) bool {
	text = strings.TrimPrefix(text, "\ufeff")
	return strings.HasPrefix(strings.TrimSpace(text), "{") && json.Valid([]byte(text))
}

// jsonStrings yields each string of valid JSON, with its quotes, after the text that comes before it. The last is empty.
func jsonStrings(text string) iter.Seq2[string, string] {
	return func(yield func(before, quoted string) bool) {
		for {
			start := strings.IndexByte(text, '"')
			if start < 0 {
				yield(text, "")
				return
			}
			end := start + 1
			for ; text[end] != '"'; end++ {
				if text[end] == '\\' {
					end++
				}
			}
			if !yield(text[:start], text[start:end+1]) {
				return
			}
			text = text[end+1:]
		}
	}
}

// requote rewrites the two escapes that JSON has and the YAML library lacks: the slash and the surrogate pair.
func requote(text string) (string, *Error) {
	var out strings.Builder
	out.Grow(len(text))
	for before, quoted := range jsonStrings(text) {
		out.WriteString(before)
		if quoted == "" {
			break
		}
		if len(quoted) > maxValue {
			return "", tooLong(1 + strings.Count(out.String(), "\n"))
		}
		var value string
		_ = json.Unmarshal([]byte(quoted), &value) // the whole file is valid
		out.WriteString(strconv.Quote(value))
	}
	return out.String(), nil
}
