package blocklist

import (
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// table is what a file's heading says. It is zero if that has fewer than two columns.
type table struct {
	separator rune
	columns   []cell
}

// softBreaks come with text that is pasted from a word processor or a web page. Some programs show them as line ends, and others do not.
const softBreaks = "\v\f\u0085\u2028\u2029"

// checkSoftBreaks refuses a line that could be two rows. In any other, they count as spaces.
func checkSoftBreaks(text string) error {
	offset := 0
	for line := range strings.Lines(text) {
		trimmed := strings.TrimSpace(line)
		if i := strings.IndexAny(trimmed, softBreaks); i >= 0 {
			for part := range strings.FieldsFuncSeq(trimmed[i:], func(c rune) bool { return strings.ContainsRune(softBreaks+"#\",;\t|", c) }) {
				if c := (cell{text: tidy(part)}); c.isEntry() {
					return atOffset(text, offset, fmt.Errorf("%.40q follows a soft line break, and may or may not be a row of its own: put a space or a real line end there", c.text))
				}
			}
		}
		offset += len(line)
	}
	return nil
}

func (l *List) readLines(text string) error {
	if err := checkSoftBreaks(text); err != nil {
		return err
	}
	t, rest := cutHeading(text)
	isGeofeed := t.columns == nil && strings.ContainsAny(rest, ",\t") && geofeedRow.MatchString(rest)
	for rest != "" {
		cells, comment, after, err := t.cutRow(rest, l.purpose)
		if isGeofeed {
			cells = nameGeofeed(cells)
		}
		if err == nil && slices.ContainsFunc(cells, func(c cell) bool { return c.text != "" }) {
			err = l.addRow(cells, t.columns[min(len(cells), len(t.columns)):], comment)
		}
		if err != nil {
			return atOffset(text, len(text)-len(rest), err)
		}
		rest = after
	}
	return nil
}

// addRow takes a row's cells, and the columns that it is too short for. It reads a row that is not picked too.
func (l *List) addRow(cells, lacking []cell, comment string) error {
	whole := slices.Concat(cells, lacking)
	if err := l.spend(whole...); err != nil {
		return err
	}
	picked := l.selection.picks(cells)
	entry, description, err := l.purpose.readRow(joinSpan(withoutQualifiers(cells, !picked)))
	switch {
	case err != nil:
	case !picked:
		err = l.selection.checkPassedOver(cells)
	case !isIPv6(entry):
		err = l.checkVerdicts(slices.DeleteFunc(whole, func(c cell) bool { return c.heading == "" && c.text == entry }))
	}
	if err != nil {
		return err
	}
	return l.take(entry, tidy(description+" "+comment), picked)
}

// withoutQualifiers copies the cells. It leaves out the traffic and ends of an entry that is passed over, since nothing is then lost.
func withoutQualifiers(cells []cell, passedOver bool) []cell {
	return slices.DeleteFunc(slices.Clone(cells), func(c cell) bool { return passedOver && c.role == qualifier })
}

var (
	// notTitle matches a line that may be meant as an entry, and notHeading also one that has a host's name or a cell of numbers.
	notTitle   = regexp.MustCompile(`(?i)^\W*(\d+\.\d|(ingress|egress|both|tcp|udp|icmp)\b)|::|(:[\da-f]+){3}|` + blockPart.String())
	notHeading = regexp.MustCompile(`\w[.:]\w|(^|[,;\t|])[ "]*\d|^\s*<`)
)

// cutHeading takes the heading from a text that has one, with any titles above it.
func cutHeading(text string) (t table, rest string) {
	var comment, afterComment string // the last that says anything
	rest = text
	for unread := text; unread != "" && t.columns == nil; {
		var line string
		line, unread, _ = strings.Cut(unread, "\n")
		if start := strings.TrimSpace(line); start == "" || start[0] == '#' || start[0] == ';' {
			if strings.Trim(start, "#; ") != "" {
				comment, afterComment = start, unread
			}
			continue
		}
		if notTitle.MatchString(line) {
			if t = commentedHeading(comment); t.columns != nil {
				rest = afterComment
			}
			break
		}
		separator := separatorOf(line)
		names, _, err := cutRecord(line, separator)
		switch {
		case err != nil || notHeading.MatchString(line):
		case len(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == "" })) > 1:
			t.separator, rest = separator, unread
			for _, name := range names {
				t.columns = append(t.columns, cell{heading: name, role: roleOf(name)})
			}
		case addressHeading.MatchString(headingWords(line)):
			rest = unread
		}
	}
	return t, rest
}

func separatorOf(heading string) rune {
	return slices.MaxFunc([]rune("\t;,|"), func(a, b rune) int { return strings.Count(heading, string(a)) - strings.Count(heading, string(b)) })
}

var quotedCell = regexp.MustCompile(`(^|[,;\t|]) *"`)

// cutRecord takes the tidy cells of a text's first line, and of any more that a quoted cell spans.
func cutRecord(text string, separator rune) (cells []string, rest string, err error) {
	line, rest, _ := strings.Cut(text, "\n")
	cells = strings.Split(line, string(separator))
	if quotedCell.MatchString(line) {
		r := csv.NewReader(strings.NewReader(text))
		r.Comma, r.TrimLeadingSpace = separator, separator != '\t' // or it would swallow an empty cell
		if cells, err = r.Read(); err != nil {
			return nil, "", fmt.Errorf("its quotes are not those of CSV: %w", errors.Unwrap(err))
		}
		rest = text[r.InputOffset():]
		for later := range strings.Lines(text[min(len(line), len(text)-len(rest)) : len(text)-len(rest)]) {
			row, _, _ := strings.Cut(later, "#")
			if slices.ContainsFunc(looseCells(row, separator, unnamed), cell.isEntry) {
				return nil, "", fmt.Errorf("it opens a quote that takes in %.40q, which could be a row of its own: close the quote on this line", tidy(later))
			}
		}
	}
	for i := range cells {
		cells[i] = tidy(cells[i])
	}
	return cells, rest, nil
}

// cutRow takes a text's first row. A line that is all comment has no cells.
func (t table) cutRow(text string, p purpose) (cells []cell, comment, rest string, _ error) {
	line, rest, _ := strings.Cut(text, "\n")
	switch start := strings.TrimSpace(line); {
	case start == "" || start[0] == ';' && t.separator != ';':
		return nil, "", rest, nil
	case start[0] == '#':
		if t.columns != nil && slices.ContainsFunc(looseCells(start, t.separator, unnamed)[1:], cell.isEntry) {
			return nil, "", "", errors.New("it could be a comment, or a row whose first cell begins with #: delete it, or put that cell in quotes")
		}
		return nil, "", rest, nil
	case t.columns == nil:
		return p.cutLine(text)
	}
	texts, rest, err := cutRecord(text, t.separator)
	cells = make([]cell, len(texts))
	copy(cells, t.columns)
	for i, text := range texts {
		cells[i].text = text
		if before, after, found := strings.Cut(text, " # "); found && cells[i].role != note {
			cells[i].text, comment = before, comment+" "+after
		}
	}
	return cells, comment, rest, err
}

// beforeComment matches a line up to its comment. A quoted cell may hold comment signs, and span lines.
var beforeComment = regexp.MustCompile(`^( *("[^"]*")+)?([,\t] *("[^"]*")+|[^#;\n])*`)

var spacedSemicolon = regexp.MustCompile(`^[^;\n]*[ \t];`)

// cutLine is cutRow for a file with no heading.
func (p purpose) cutLine(text string) (cells []cell, comment, rest string, _ error) {
	body := beforeComment.FindString(text)
	marked, rest, _ := strings.Cut(text[len(body):], "\n")
	if whole := (cell{text: tidy(body)}); whole.isEntry() {
		cells = []cell{whole}
	} else {
		separator := ','
		if body = strings.TrimSpace(body); strings.Contains(strings.ReplaceAll(body, ",\t", ","), "\t") {
			separator = '\t'
		}
		texts, unread, err := cutRecord(body, separator)
		if err != nil {
			return nil, "", "", err
		}
		if unread != "" {
			return nil, "", "", errors.New("its quotes are not those of CSV")
		}
		for _, text := range texts {
			cells = append(cells, cell{text: text})
		}
	}
	if marked == "" {
		return cells, "", rest, nil
	}
	doubted, _, _ := strings.Cut(marked, "#")
	before, r := tidy(body), afterSemicolon
	if addressOnly.MatchString(before) && spacedSemicolon.MatchString(text) {
		r = remark
	}
	for _, c := range looseCells(doubted, ';', r) {
		if c.isEntry() || c.mayBelongTo(before) {
			return nil, "", "", p.strayWords(c.text)
		}
		if err := p.checkTaken(c); r == afterSemicolon && err != nil {
			return nil, "", "", err
		}
	}
	return cells, marked[1:], rest, nil
}

// looseCells splits what may be a comment, and so need not be CSV.
func looseCells(text string, separator rune, r role) (cells []cell) {
	for part := range strings.SplitSeq(text, string(separator)) {
		cells = append(cells, cell{text: tidy(strings.ReplaceAll(part, `"`, "")), role: r})
	}
	return cells
}
