package cli

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"go4.org/netipx"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// blockReader reads lists of addresses as they are published and saved. It passes over nothing that could be an IPv4 address.
type blockReader struct {
	// only is the direction and traffic for bare addresses.
	only   string
	blocks []client.Block
	ipv6   int
	// separator is that of a table whose first line named its columns.
	separator rune
	columns   []string
}

var (
	addressRange = regexp.MustCompile(`(\d+\.\d+\.\d+\.\d+)\s*[-–]\s*(\d+\.\d+\.\d+\.\d+)`)
	dottedQuad   = regexp.MustCompile(`\d+\.\d+\.\d+\.\d+`)
	// addressCell matches what is meant as nothing but an address, a network or a range, even if it is mistyped.
	addressCell = regexp.MustCompile(`^\d+\.\d+\.\d+\.[\d./-]*$`)
	// strayEnd matches what follows an address in "192.0.2.0 /24" and in "192.0.2.10 - 20". As a description it would leave all but one address open.
	strayEnd = regexp.MustCompile(`^\s*[-–/]\s*\d{1,3}(\s|$)`)
	// lengthColumn matches the heading of a column that has the sizes of networks.
	lengthColumn = regexp.MustCompile(`(?i)^\W*(prefix|cidr|(net|subnet)?.?mask|bits)(.?(len|length|size|bits))?\W*$`)

	errSeveralAddresses = errors.New("it has several addresses: give each its own line, and write a range as FIRST-LAST and a network as ADDRESS/BITS")
)

func (r *blockReader) read(text string) error {
	if start := strings.TrimSpace(text); strings.HasPrefix(start, "[") || strings.HasPrefix(start, "{") {
		return r.readJSON(text)
	}
	first := true
	for i, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n", "\ufeff", "").Replace(text), "\n") {
		line = addressRange.ReplaceAllString(strings.TrimSpace(line), "$1-$2")
		if strings.Trim(line, ",") == "" || line[0] == '#' || line[0] == ';' && r.separator != ';' {
			continue
		}
		isHeading := first && r.takeHeading(line)
		first = false
		if isHeading {
			continue
		}
		if err := r.readLine(line); err != nil {
			return fmt.Errorf("line %d: %w", i+1, err)
		}
	}
	return nil
}

// takeHeading reports whether a line names the columns of a table.
func (r *blockReader) takeHeading(line string) bool {
	if strings.ContainsAny(line, ".:/") || unicode.IsDigit(rune(line[0])) || ruletext.IsDirection(strings.Fields(line)[0]) {
		return false
	}
	if i := strings.IndexAny(line, ",;\t"); i >= 0 {
		r.separator, r.columns = rune(line[i]), strings.Split(line, line[i:i+1])
	}
	return true
}

func (r *blockReader) readLine(line string) error {
	if r.separator != 0 {
		return r.readRow(line, r.separator)
	}
	comment := ""
	if i := strings.IndexAny(line, "#;"); i >= 0 {
		next, _, _ := strings.Cut(line[i+1:], ";")
		if line[i] == ';' && isAddressCell(next) {
			return errSeveralAddresses
		}
		line, comment = strings.TrimSpace(line[:i]), line[i+1:]
	}
	switch words := strings.Fields(line); {
	case strings.ContainsAny(line, `,"`) && !ruletext.IsDirection(words[0]):
		return r.readRow(line+","+comment, ',')
	case isAddressCell(words[0]) && (len(words) == 1 || !strings.EqualFold(words[1], "until")):
		return r.addCells(words, comment)
	}
	return r.add(line, comment)
}

func (r *blockReader) readRow(line string, separator rune) error {
	table := csv.NewReader(strings.NewReader(line))
	table.Comma, table.LazyQuotes, table.TrimLeadingSpace = separator, true, true
	cells, err := table.Read()
	if err != nil {
		return err
	}
	return r.addCells(r.joinLength(cells), "")
}

// joinLength puts a network together whose size has a column of its own.
func (r *blockReader) joinLength(cells []string) []string {
	address := slices.IndexFunc(cells, isAddressCell)
	for i, name := range r.columns[:min(len(r.columns), len(cells))] {
		bits, err := strconv.Atoi(strings.Trim(cells[i], " /"))
		if err == nil && lengthColumn.MatchString(name) && address >= 0 && !strings.Contains(cells[address], "/") {
			cells[address] = fmt.Sprint(strings.TrimSpace(cells[address]), "/", bits)
			return slices.Delete(cells, i, i+1)
		}
	}
	return cells
}

func isAddressCell(cell string) bool {
	return addressCell.MatchString(strings.TrimSpace(cell)) || isIPv6(cell)
}

func isIPv6(cell string) bool {
	text, _, _ := strings.Cut(strings.TrimSpace(cell), "/")
	a, err := netip.ParseAddr(text)
	return err == nil && a.Unmap().Is6()
}

// addCells takes a row's one address, and describes it with the rest.
func (r *blockReader) addCells(cells []string, comment string) error {
	i := slices.IndexFunc(cells, isAddressCell)
	switch {
	case i < 0:
		return fmt.Errorf("%.80q has no column that is just an address or a network", strings.Join(cells, " "))
	case slices.ContainsFunc(cells[i+1:], isAddressCell): // they could be two entries, a range, or a source and its target
		return errSeveralAddresses
	case strayEnd.MatchString(strings.Join(cells[i+1:], " ")):
		return errors.New("its network or range is in pieces: write a network as ADDRESS/BITS with no space, and a range as FIRST-LAST with both addresses in full")
	case isIPv6(cells[i]):
		r.ipv6++
		return nil
	}
	return r.add(cells[i], strings.Join(slices.Concat(cells[:i], cells[i+1:], []string{comment}), " "))
}

// add takes a block as ruletext has it, or a range of addresses.
func (r *blockReader) add(text, comment string) error {
	text = strings.TrimSpace(text)
	if addressRange.FindString(text) == text && text != "" {
		span, err := netipx.ParseIPRange(text)
		if err != nil {
			return fmt.Errorf("%q is not a range from a lower address to a higher one", text)
		}
		for _, p := range span.Prefixes() {
			err = errors.Join(err, r.add(p.String(), comment))
		}
		return err
	}
	if words := strings.Fields(text); len(words) > 0 && addressCell.MatchString(words[0]) {
		text = strings.TrimSpace(r.only + " " + text)
	}
	b, bad := ruletext.ParseBlock(text)
	if bad != nil {
		return bad
	}
	comment = strings.Join(strings.FieldsFunc(comment, func(c rune) bool { return unicode.IsSpace(c) || unicode.IsControl(c) }), " ")
	if comment != "" {
		b.Description = new(strings.ToValidUTF8(comment[:min(len(comment), state.MaxTextLength)], ""))
	}
	return r.keep(b)
}

func (r *blockReader) keep(b client.Block) error {
	if len(r.blocks) == state.MaxBlocksListed {
		return fmt.Errorf("the list has over %d entries, and a tenant can have %d blocks", len(r.blocks), state.MaxBlocks)
	}
	r.blocks = append(r.blocks, b)
	return nil
}

// readJSON takes a list, or values one after another. Each entry is a string, or an object such as `block list -o json` writes.
func (r *blockReader) readJSON(text string) error {
	var entries []json.RawMessage
	for values := json.NewDecoder(strings.NewReader(text)); ; {
		var value json.RawMessage
		if err := values.Decode(&value); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("it begins as JSON does, and is not: %w", err)
		}
		var list []json.RawMessage
		if json.Unmarshal(value, &list) != nil {
			list = []json.RawMessage{value}
		}
		entries = append(entries, list...)
	}
	for i, entry := range entries {
		if err := r.addEntry(entry); err != nil {
			return fmt.Errorf("entry %d: %w", i+1, err)
		}
	}
	return nil
}

func (r *blockReader) addEntry(entry json.RawMessage) error {
	var line string
	if json.Unmarshal(entry, &line) == nil {
		if isIPv6(line) {
			r.ipv6++
			return nil
		}
		return r.add(line, "")
	}
	var b client.Block
	switch err := json.Unmarshal(entry, &b); {
	case err != nil:
		return err
	case b.CIDR == "" && b.Direction == "" && b.Protocol == "" && !dottedQuad.Match(entry): // published lists end with their date and terms
		return nil
	case b.CIDR == "":
		return fmt.Errorf(`%.80s has no "cidr"`, entry)
	case b == client.Block{CIDR: b.CIDR}:
		return r.addCells([]string{b.CIDR}, "")
	}
	return r.keep(b)
}
