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
)

func (o *output) String() string { return string(*o) }
func (o *output) Type() string   { return "format" }

func (o *output) Set(text string) error {
	if *o = output(strings.ToLower(text)); *o != outputTable && *o != outputJSON {
		return errors.New("use table or json")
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
type Table struct{ w io.Writer }

// Row adds a line. An empty cell shows as a dash, so that columns can be split on spaces.
func (t Table) Row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		if when, ok := cell.(time.Time); ok {
			cell = when.Local().Format(time.DateTime)
		}
		if texts[i] = Harmless(fmt.Sprint(cell)); texts[i] == "" {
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
	w := tabwriter.NewWriter(s.OutOrStdout(), 0, 0, 2, ' ', 0)
	draw(Table{w})
	return w.Flush()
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

// printLong is PrintList for a list that may not fit in memory. It aligns and writes a page at a time.
func printLong[T any](s *Session, items iter.Seq2[T, error], header string, rows func(Table, T)) error {
	out := bufio.NewWriter(s.OutOrStdout())
	table, n := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0), 0
	if s.wantsJSON() {
		fmt.Fprint(out, "[")
	} else {
		Table{table}.header(header)
	}
	for item, err := range items {
		if err != nil {
			return err
		}
		if n++; !s.wantsJSON() {
			rows(Table{table}, item)
		} else if text, err := jsonText(item, "  ", "  "); err != nil {
			return err
		} else if n == 1 {
			fmt.Fprint(out, "\n  "+text)
		} else {
			fmt.Fprint(out, ",\n  "+text)
		}
		if n%client.MaxPage == 0 {
			if err := errors.Join(table.Flush(), out.Flush()); err != nil {
				return err
			}
		}
	}
	if s.wantsJSON() {
		fmt.Fprint(out, "\n]\n")
	}
	return errors.Join(table.Flush(), out.Flush())
}

// printDone reports a write that has no answer but success.
func (s *Session) printDone(err error, format string, args ...any) error {
	if err != nil {
		return err
	}
	return s.Print(struct{}{}, func(t Table) { t.Line(format, args...) })
}
