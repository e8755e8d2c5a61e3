package policyfile

import (
	"fmt"
	"iter"
	"strings"
	"unicode/utf8"
)

// The YAML parser cannot be stopped part of the way, so whatever would make it cost more than a file's size is refused before it starts.
const (
	// MaxMarks bounds a file by its comments and the signs that can begin a node. The parser makes up to two nodes of each.
	MaxMarks = 500_000
	// maxIndent bounds the depth of blocks. At the end of each, the parser goes through the comments before it.
	maxIndent = 200
	// maxValue is far more than any name, rule or description takes.
	maxValue = 16 << 10
)

const marks = ":,?[{"

// Marks counts them. Only in JSON is it known without parsing which stand inside a string, and do not count.
func Marks(text string) (n int) {
	if !isJSON(text) {
		for _, line := range lines(text) {
			n += signs(line)
			if strings.Contains(line, "#") {
				n++
			}
		}
		return n
	}
	for between := range jsonStrings(text) {
		n += signs(between)
	}
	return n
}

func signs(text string) (n int) {
	for i := range len(text) {
		if c := text[i]; strings.IndexByte(marks, c) >= 0 || c == '-' && (i+1 == len(text) || text[i+1] <= ' ') {
			n++
		}
	}
	return n
}

// admit returns the text to give the parser.
func admit(text string) (string, *Error) {
	switch {
	case !utf8.ValidString(text): // the parser would take UTF-16, in which nothing here is counted
		return "", &Error{Line: 1, Message: "the file is not UTF-8 text"}
	case Marks(text) > MaxMarks:
		return "", &Error{Line: 1, Message: fmt.Sprintf("the file has over %d list items, keys, commas and comments, which is the limit", MaxMarks)}
	case isJSON(text):
		return requote(text)
	}
	for number, line := range lines(text) {
		if line = strings.TrimLeft(line, "\ufeff"); strings.HasPrefix(line, "%TAG") { // each is compared with all before it, and copied into every node that uses it
			return "", &Error{Line: number, Message: "%TAG directives are not read: remove the line"}
		}
		if indentOf(line) > maxIndent {
			return "", &Error{Line: number, Message: fmt.Sprintf("the line is indented by over %d columns, which is the limit", maxIndent)}
		}
	}
	return text, nil
}

func tooLong(line int) *Error {
	return &Error{Line: line, Message: fmt.Sprintf("a name or value is over %d KiB long: check for a quote that is not closed", maxValue>>10)}
}

// indentOf counts the blanks and the indicators of blocks that a line begins with. It is zero for a line with nothing but blanks or a comment.
func indentOf(line string) (n int) {
	if rest := strings.TrimLeft(line, " \t"); rest == "" || rest[0] == '#' {
		return 0
	}
	blank := func(i int) bool { return i == len(line) || line[i] == ' ' || line[i] == '\t' }
	for n < len(line) && (blank(n) || strings.IndexByte("-?:", line[n]) >= 0 && blank(n+1)) {
		n++
	}
	return n
}

// lines numbers a text's lines, as YAML breaks them.
func lines(text string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		start := 0
		for number, end := range lineEnds(text) {
			if !yield(number, strings.TrimRight(text[start:end], lineBreaks)) {
				return
			}
			start = end
		}
	}
}

const lineBreaks = "\n\r\u0085\u2028\u2029"

// mayBreak has the first byte of each of lineBreaks, so that no other character need be decoded.
var mayBreak = [256]bool{'\n': true, '\r': true, 0xc2: true, 0xe2: true}

// lineEnds gives the offset after each line's break.
func lineEnds(text string) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		number := 1
		for i := range len(text) {
			if mayBreak[text[i]] {
				r, size := utf8.DecodeRuneInString(text[i:])
				if !strings.ContainsRune(lineBreaks, r) || strings.HasPrefix(text[i:], "\r\n") {
					continue
				}
				if !yield(number, i+size) {
					return
				}
				number++
			}
		}
		yield(number, len(text))
	}
}
