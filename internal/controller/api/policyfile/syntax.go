package policyfile

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"sort"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"
)

// The YAML library knows nothing of what text picks up in a chat, a web page or an editor, and the line that it
// gives is often where the enclosing block began. This file finds the cause, and the line that has it.

// decode returns the text's documents.
func decode(text string) (documents []*yaml.Node, _ error) {
	d := yaml.NewDecoder(strings.NewReader(text))
	for len(documents) < 2 { // a second is already too many
		var document yaml.Node
		if err := d.Decode(&document); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if n := document.Content[0]; !isNull(n) {
			documents = append(documents, n)
		}
	}
	return documents, nil
}

const slashes = "// and /* begin no comment in YAML or JSON: remove the comment, or begin it with #"

// isOddSpace picks out what looks like a space or like nothing, but is text to YAML.
func isOddSpace(r rune) bool {
	return r > unicode.MaxASCII && (unicode.Is(unicode.Zs, r) || unicode.Is(unicode.Cf, r))
}

func oddSpace(line string) string {
	r := []rune(line[strings.IndexFunc(line, isOddSpace):])[0]
	if r == '\u00a0' {
		return "the line has no-break spaces, as text from a web page may: make them plain ones"
	}
	return fmt.Sprintf("the line has the invisible character %U: remove it, or make it a plain space", r)
}

// checkMargins refuses a line that begins with what is never meant. YAML might take it for part of a name or a description.
func checkMargins(text string) *Error {
	for number, line := range lines(strings.TrimPrefix(text, "\ufeff")) {
		rest := strings.TrimLeft(line, " \t")
		switch {
		case strings.HasPrefix(rest, "```"), strings.HasPrefix(rest, "~~~"):
			return &Error{Line: number, Message: "this is a Markdown fence: remove it, and any text outside the fences"}
		case strings.HasPrefix(rest, "//"), strings.HasPrefix(rest, "/*"):
			return &Error{Line: number, Message: slashes}
		case strings.HasPrefix(rest, "<<<<<<<"):
			return &Error{Line: number, Message: "a merge conflict begins here: resolve it"}
		case strings.IndexFunc(rest, isOddSpace) == 0:
			return &Error{Line: number, Message: oddSpace(rest)}
		}
	}
	return nil
}

// slips are right inside a description, so they count only in a file that is refused. Each is matched outside quotes and comments.
var slips = []struct {
	pattern *regexp.Regexp
	cause   func(line string) string
}{
	{regexp.MustCompile(`(^[ -]*-|^[ -]*[\w.-]*:?)[\p{Cf}\x{a0}\x{2000}-\x{200a}\x{202f}\x{3000}]`), oddSpace},
	{regexp.MustCompile(`^[ -]*\t`), says("the line is indented with a tab: YAML takes spaces, not tabs")},
	{regexp.MustCompile(`(^|[\s,\[\]{}])(//|/\*)`), says(slashes)},
	{regexp.MustCompile(`(^|[:,\[{-])\s*[“”‘’]`), says("the line has curly quotes, as a word processor makes them: use plain ones")},
	{regexp.MustCompile(`^\s*[–—•]\s`), says(`the line begins with a dash or a bullet from a word processor: begin it with "- "`)},
}

func says(cause string) func(string) string { return func(string) string { return cause } }

var quotedOrComment = regexp.MustCompile(`"([^"\\]|\\.)*"|(^|\s)#.*|(description:\s)\s*\pL.*`)

// slipsReach is how many lines after a slip the parser may come to grief.
const slipsReach = 3

// blame replaces an error with the slip that is on its line or just before it, if there is one.
func blame(e *Error, text string) *Error {
	text = strings.TrimPrefix(text, "\ufeff")
	tabsIndent := strings.HasPrefix(strings.TrimSpace(text), "{") // as in JSON
	for number, line := range lines(text) {
		if number > e.Line {
			break
		}
		if number < e.Line-slipsReach || len(line) > maxValue {
			continue
		}
		line = quotedOrComment.ReplaceAllString(line, "$3")
		if tabsIndent || number < e.Line && strings.TrimSpace(line) == "" {
			line = strings.TrimLeft(line, " \t")
		}
		for _, slip := range slips {
			if slip.pattern.MatchString(line) {
				return &Error{Line: number, Message: slip.cause(line)}
			}
		}
	}
	return e
}

// searchBudget is how many bytes may be parsed again to find a fault's line. That is exact for a file of about 500 KiB.
const searchBudget = 8 << 20

// syntaxError puts the library's error at the first line with which the text has it.
func syntaxError(err error, text string) *Error {
	from, problem := splitError(err)
	var ends []int // of the lines from the library's on
	for number, end := range lineEnds(text) {
		if number >= from && len(ends) < searchBudget/8 {
			ends = append(ends, end)
		}
	}
	budget := searchBudget
	found := sort.Search(len(ends), func(i int) bool {
		budget -= ends[i]
		if budget < 0 {
			return true // an early line is better than a late one, since the reader looks on from it
		}
		_, again := decode(text[:ends[i]])
		return again != nil && again.Error() == err.Error()
	})
	if strings.HasPrefix(problem, "did not find expected key") || strings.HasPrefix(problem, "did not find expected '-'") {
		problem += "; check the indentation"
	}
	if strings.HasPrefix(problem, "mapping values are not allowed") {
		problem += `; check the indentation, and put quotes around a value that has ": "`
	}
	return &Error{Line: from + min(found, max(len(ends)-1, 0)), Message: "this is not valid YAML or JSON: " + problem}
}

func splitError(err error) (line int, problem string) {
	problem = fmt.Sprintf("%.200s", strings.TrimPrefix(err.Error(), "yaml: "))
	if _, err := fmt.Sscanf(problem, "line %d:", &line); err != nil {
		return 1, problem
	}
	_, problem, _ = strings.Cut(problem, ": ")
	return line, problem
}
