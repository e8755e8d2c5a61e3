package policyfile

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

func TestCostlyFilesAreRefusedByName(t *testing.T) {
	const web = "groups:\n  web:\n    rules:\n"
	for _, c := range []struct{ text, want string }{
		{"%TAG ! aaaa\n---\ngroups: {}", "line 1: %TAG"},
		{"\ufeff%TAG ! aaaa\n---\ngroups: {}", "line 1: %TAG"},
		{"#\r\n#\u2028%TAG ! aaaa\n---\ngroups: {}", "line 3: %TAG"},
		{"\xff\xfeg\x00", "UTF-8"},
		{web + strings.Repeat("#\n #\n", MaxMarks/2), "comments, which is the limit"},
		{web + strings.Repeat("- ", maxIndent) + "a", "line 4: the line is indented"},
		{web + "    - " + strings.Repeat("a ", maxValue), "line 4: a name or value"},
		{"groups:\n  ? " + strings.Repeat("a", 2*maxValue), "line 2: a name or value"},
		{"{\n\"groups\": \"" + strings.Repeat("\x7f", maxValue) + "\"}", "line 2: a name or value"},
		{"groups: *" + strings.Repeat("a", maxValue), "unknown anchor"},
	} {
		if _, err := Parse(c.text); err == nil || !strings.Contains(err.Error(), c.want) || len(err.Message) > 400 {
			t.Errorf("%.40q gives %.500v, want %q", c.text, err, c.want)
		}
	}
}

func TestSignsInsideJSONStringsAreNotMarks(t *testing.T) {
	var groups []string
	for i := range MaxMarks / 200 {
		groups = append(groups, fmt.Sprintf(`"g%d": {"description": "\\\"%s"}`, i, strings.Repeat(":,", 120)))
	}
	if got, err := Parse("\ufeff" + `{"groups": {` + strings.Join(groups, ",") + "}}"); err != nil || len(got.Groups) != len(groups) {
		t.Errorf("%v, %v", got, err)
	}
}

// FuzzCost repeats a piece of a file, since a cost that is out of proportion shows only at scale.
func FuzzCost(f *testing.F) {
	f.Add("%TAG ! "+strings.Repeat("a", 10_000)+"\n---\ngroups: [", "!x a, ", "]")
	f.Add("groups:\n  web:\n    rules:\n", "#\n #\n", "")
	f.Add("%YAML 1.2\n---\ngroups:\n", "  - [a, {b: c}] # d\n", "...\n")
	f.Add(`{"groups": [`, `"\/",`, `0]}`)
	f.Add("groups:\n web:\n  rules:\n  - ", "a ", "")
	f.Fuzz(func(t *testing.T, head, piece, tail string) {
		text := head + strings.Repeat(piece, 50_000/max(len(piece), 1)) + tail
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _ = Parse(text)
		runtime.ReadMemStats(&after)
		// Garbage counts here, so this is several times what is held at once.
		if took, most := after.TotalAlloc-before.TotalAlloc, uint64(2<<20+40*len(text)+2048*Marks(text)); took > most {
			t.Errorf("%d bytes with %d marks took %d bytes", len(text), Marks(text), took)
		}
	})
}
