// Package blocklist reads blocks, and the entries of address lists, as people type, save and publish them: as arguments, lines, tables and JSON.
//
// Input is understood whole or refused. Whatever could be an address, a prefix length or traffic is either part of a block,
// or is marked as a description by a comment sign or by its column's heading.
package blocklist

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"strings"
	"unicode"

	"go4.org/netipx"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/maximum"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// List gathers blocks, or else an address list's entries. After an error it holds only a part of the input.
type List struct {
	Blocks []client.Block
	// Entries are distinct.
	Entries []string
	// IPv6 counts the entries that were passed over, and Abridged the descriptions that were cut to the length that a block can have.
	IPv6, Abridged int

	only      string
	purpose   purpose
	selection selection
	entered   map[policy.Prefix]bool
	// given counts entries, distinct or not.
	given int
	// columns are those of an address list's file, by heading or else by number.
	columns map[string]*column
	// effort is what the files have cost to read, and mostEffort any limit on that.
	effort, mostEffort int
}

// ErrNoEntry refuses a file, since a download that has failed must not cut its addresses off.
var ErrNoEntry = errors.New("it has no IPv4 entry")

// cellEffort is what a cell or an entry costs to read, beside a unit for each of its bytes.
const cellEffort = 32

// Bound refuses files that cost much more to read than a plain one with the most entries that a list can have.
func (l *List) Bound() { l.mostEffort = 4 * cellEffort * maximum.ListEntries }

// spend accounts for going through some cells.
func (l *List) spend(cells ...cell) error {
	for _, c := range cells {
		l.effort += len(c.text) + len(c.heading)
	}
	return l.spendOn(len(cells))
}

func (l *List) spendOn(items int) error {
	if l.effort += cellEffort * items; l.mostEffort > 0 && l.effort > l.mostEffort {
		return errors.New("the text is too large to be read here: give it to the command line as a file")
	}
	return nil
}

// NewAddressList returns a List that gathers Entries.
func NewAddressList() *List { return &List{purpose: forList, entered: map[policy.Prefix]bool{}} }

// New takes the direction and traffic for the entries that are just addresses, which may be empty.
func New(only string) (*List, error) {
	if _, bad := ruletext.ParseBlock(only + " 192.0.2.1"); bad != nil && bad.Field == "" {
		return nil, fmt.Errorf(`%.80q is not a direction or traffic, such as "ingress tcp/22"`, only)
	} else if bad != nil {
		return nil, bad
	}
	return &List{only: only}, nil
}

// ReadFile takes the text of a file in any of its forms.
func (l *List) ReadFile(text string) error {
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\ufeff", "").Replace(text)
	read := l.readLines
	if start := strings.TrimSpace(text); strings.HasPrefix(start, "[") || strings.HasPrefix(start, "{") {
		read = l.readJSON
	}
	before := l.given
	l.columns = map[string]*column{}
	if err := read(text); err != nil {
		return err
	}
	if err := l.selection.check(); err != nil {
		return err
	}
	if l.purpose == forList && l.given == before {
		return ErrNoEntry
	}
	return nil
}

const quad = `\d+\.\d+\.\d+\.\d+`

var (
	dottedQuad     = regexp.MustCompile(quad)
	leadingAddress = regexp.MustCompile(`^` + quad)
	leadingRange   = regexp.MustCompile(`^(` + quad + `) ?[-–] ?(` + quad + `)( .*)?$`)
)

func isIPv6(text string) bool {
	if !strings.Contains(text, "/") {
		text += "/128"
	}
	p, err := netip.ParsePrefix(text)
	return err == nil && p.Addr().Unmap().Is6()
}

// tidy leaves one space between words, and none around them.
func tidy(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(c rune) bool { return unicode.IsSpace(c) || unicode.IsControl(c) }), " ")
}

// parse reads a tidy entry: a block as ruletext has it, or a range of addresses, which may stand for several.
func (p purpose) parse(entry, only string) (blocks []client.Block, _ error) {
	lines := []string{entry}
	if m := leadingRange.FindStringSubmatch(entry); m != nil {
		span, err := netipx.ParseIPRange(m[1] + "-" + m[2])
		if err != nil {
			return nil, fmt.Errorf("%.80q is not a range from a lower address to a higher one", entry)
		}
		lines = nil
		for _, network := range span.Prefixes() {
			lines = append(lines, network.String()+m[3])
		}
	}
	for _, line := range lines {
		if leadingAddress.MatchString(line) {
			if _, rest, more := strings.Cut(line, " "); more && !strings.HasPrefix(strings.ToLower(rest), "until ") {
				return nil, p.strayWords(rest)
			}
			line = strings.TrimSpace(only + " " + line)
		}
		if p == forList && !addressOnly.MatchString(line) {
			return nil, notAddresses(entry)
		}
		b, bad := ruletext.ParseBlock(line)
		if bad != nil {
			return nil, bad
		}
		blocks = append(blocks, b)
	}
	return blocks, nil
}

func (l *List) add(entry, description string) error {
	blocks, err := l.purpose.parse(entry, l.only)
	if err != nil {
		return err
	}
	return l.keep(blocks, description)
}

// take reads a file's entry, and keeps it if it is picked.
func (l *List) take(entry, description string, picked bool) error {
	switch {
	case isIPv6(entry) && picked:
		l.IPv6++
	case isIPv6(entry):
	case picked:
		return l.add(entry, description)
	default:
		_, err := l.purpose.parse(entry, l.only)
		return err
	}
	return nil
}

// keep gives the description to those that have none.
func (l *List) keep(blocks []client.Block, description string) error {
	if err := l.spendOn(len(blocks)); err != nil {
		return err
	}
	if l.purpose == forList {
		return l.enter(blocks)
	}
	if len(l.Blocks)+len(blocks) > maximum.BlocksListed {
		return fmt.Errorf("the list has over %d entries, and a tenant can have %d blocks", maximum.BlocksListed, maximum.Blocks)
	}
	for _, b := range blocks {
		if description != "" && b.Description == nil {
			b.Description = new(strings.ToValidUTF8(description[:min(len(description), maximum.TextLength)], ""))
			if len(description) > maximum.TextLength {
				l.Abridged++
			}
		}
		l.Blocks = append(l.Blocks, b)
	}
	return nil
}

// enter takes the blocks' networks as entries.
func (l *List) enter(blocks []client.Block) error {
	for _, b := range blocks {
		flows, _ := ruletext.CompileBlock(b) // Each has been checked.
		if flows.Direction != policy.Both || flows.Proto != policy.AnyProto || b.Term != (client.Term{}) {
			return notAddresses(ruletext.FormatBlock(b))
		}
		if l.given++; !l.entered[flows.CIDR] {
			l.entered[flows.CIDR], l.Entries = true, append(l.Entries, flows.CIDR.String())
		}
	}
	if len(l.Entries) > maximum.ListEntries {
		return fmt.Errorf("the list has over %d entries, which is the most that all of a tenant's lists can have together", maximum.ListEntries)
	}
	return nil
}

// atOffset names the line in which a byte of the text lies.
func atOffset(text string, offset int, err error) error {
	return fmt.Errorf("line %d: %w", 1+strings.Count(text[:offset], "\n"), err)
}
