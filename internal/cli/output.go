package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"

	"github.com/palisade-cloud/palisade/client"
)

// output is the value of --output.
type output string

const (
	outputTable output = "table"
	outputJSON  output = "json"
	outputCSV   output = "csv"
)

// printsCSV annotates a command that takes outputCSV.
const printsCSV = "prints-csv"

func (o *output) String() string { return string(*o) }
func (o *output) Type() string   { return "format" }

func (o *output) Set(text string) error {
	*o = output(strings.ToLower(text))
	if *o != outputTable && *o != outputJSON && *o != outputCSV {
		return errors.New("use table or json, or csv for usage")
	}
	return nil
}

func (s *Session) wantsJSON() bool { return rootFlag(s.Command, "output") == string(outputJSON) }

// Harmless spells out whatever could move a terminal's cursor, retitle it or reorder its text.
// An operator reads what tenants and their guests wrote.
func Harmless(text string) string { return escape(text, "", goEscape) }

func goEscape(r rune) string { return strings.Trim(strconv.QuoteRuneToGraphic(r), "'") }

func jsonEscape(r rune) (text string) {
	for _, unit := range utf16.AppendRune(nil, r) {
		text += fmt.Sprintf(`\u%04x`, unit)
	}
	return text
}

func escape(text, keep string, spell func(rune) string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' }) {
		return text
	}
	var b strings.Builder
	for _, r := range text {
		if unicode.IsGraphic(r) || strings.ContainsRune(keep, r) {
			b.WriteRune(r)
		} else {
			b.WriteString(spell(r))
		}
	}
	return b.String()
}

// Table collects lines of cells, which are aligned and made harmless.
type Table struct {
	w   *tabwriter.Writer
	out *bufio.Writer // w writes each cell and its padding apart
}

func newTable(w io.Writer) Table {
	out := bufio.NewWriter(w)
	return Table{tabwriter.NewWriter(out, 0, 0, 2, ' ', 0), out}
}

func (t Table) flush() error { return errors.Join(t.w.Flush(), t.out.Flush()) }

// Row adds a line. An empty cell shows as a dash, so that columns can be split on spaces.
func (t Table) Row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		if at, ok := cell.(time.Time); ok {
			cell = clockText(at)
		}
		texts[i] = Harmless(fmt.Sprint(cell))
		if texts[i] == "" {
			texts[i] = "-"
		}
	}
	fmt.Fprintln(t.w, strings.Join(texts, "\t"))
}

func (t Table) header(words string) { fmt.Fprintln(t.w, strings.ReplaceAll(words, " ", "\t")) }

// Line adds a line of prose, which ends the columns above it.
func (t Table) Line(format string, args ...any) {
	fmt.Fprintln(t.w, Harmless(fmt.Sprintf(format, args...)))
}

// Print writes v as JSON if the user asked for that, and else whatever draw puts in a table.
func (s *Session) Print(v any, draw func(Table)) error {
	if s.wantsJSON() {
		return s.printJSON(v, "  ")
	}
	t := newTable(s.OutOrStdout())
	draw(t)
	return t.flush()
}

func (s *Session) printJSON(v any, indent string) error {
	text, err := jsonText(v, "", indent)
	if err == nil {
		_, err = fmt.Fprintln(s.OutOrStdout(), text)
	}
	return err
}

func jsonText(v any, prefix, indent string) (string, error) {
	var b strings.Builder
	e := json.NewEncoder(&b)
	e.SetIndent(prefix, indent)
	e.SetEscapeHTML(false)
	err := e.Encode(v)
	return escape(strings.TrimSuffix(b.String(), "\n"), "\n", jsonEscape), err
}

// PrintList writes a whole list under a header, given as words.
func PrintList[T any](s *Session, items iter.Seq2[T, error], header string, row func(T) []any) error {
	all, err := client.All(items)
	if err != nil {
		return err
	}
	return s.Print(all, func(t Table) {
		t.header(header)
		for _, item := range all {
			t.Row(row(item)...)
		}
	})
}

// printLong is PrintList for a list that may not fit in memory. draw says how many rows it added, and they are aligned a page at a time.
func printLong[T any](s *Session, items iter.Seq2[T, error], header string, draw func(Table, T) (rows int)) error {
	if s.wantsJSON() {
		return printJSONList(s.OutOrStdout(), items)
	}
	t, rows := newTable(s.OutOrStdout()), 0
	t.header(header)
	for item, err := range items {
		if err != nil {
			return err
		}
		rows += draw(t, item)
		if rows >= client.MaxPage {
			if err := t.flush(); err != nil {
				return err
			}
			rows = 0
		}
	}
	return t.flush()
}

func printJSONList[T any](w io.Writer, items iter.Seq2[T, error]) error {
	out, comma := bufio.NewWriter(w), ""
	fmt.Fprint(out, "[")
	for item, err := range items {
		if err != nil {
			return err
		}
		text, err := jsonText(item, "  ", "  ")
		if err != nil {
			return err
		}
		fmt.Fprint(out, comma, "\n  ", text)
		comma = ","
	}
	fmt.Fprint(out, "\n]\n")
	return out.Flush()
}

// printDone reports a write that has no answer but success, which a retry may learn of as already_applied.
func (s *Session) printDone(err error, format string, args ...any) error {
	if err != nil && client.CodeOf(err) != client.CodeAlreadyApplied {
		return err
	}
	return s.Print(struct{}{}, func(t Table) { t.Line(format, args...) })
}
