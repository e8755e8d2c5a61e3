package blocklist

import (
	"fmt"
	"maps"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// A provider publishes its networks somewhere within a JSON document of its own design. Its entries are the addresses in its lists,
// and those under a name such as "ip_prefix". The other members of the objects around an entry describe it, and can select it.

// sectionKey selects by the names under which an entry lies, which are all that some documents say of it.
const sectionKey = "section"

// catalogue reads one such document.
type catalogue struct {
	*List
	// found counts entries, picked or not.
	found int
	// roles saves working out each member's again.
	roles map[string]role
}

func (l *List) addCatalogue(document jsontext.Value) (found bool, _ error) {
	var root map[string]any
	if err := json.Unmarshal(document, &root); err != nil {
		return false, fmt.Errorf("%.80s cannot be read: %w", tidy(string(document)), err)
	}
	c := catalogue{List: l, roles: map[string]role{}}
	err := c.addObject(root, nil)
	return c.found > 0, err
}

func (c *catalogue) cell(name string, value any) cell {
	if _, known := c.roles[name]; !known {
		c.roles[name] = roleOf(name)
	}
	return cell{text: tidy(fmt.Sprint(value)), heading: name, role: c.roles[name]}
}

func isAddresses(value any) bool {
	text, _ := value.(string)
	text = strings.TrimSpace(text)
	return addressOnly.MatchString(text) || strings.Contains(text, ":") && isIPv6(text)
}

func isNested(value any) bool {
	switch value := value.(type) {
	case map[string]any:
		return true
	case []any:
		return slices.ContainsFunc(value, func(item any) bool { return isAddresses(item) || isNested(item) })
	}
	return false
}

// addObject takes the cells of the objects around it.
func (c *catalogue) addObject(object map[string]any, around []cell) error {
	var nested []string
	var addresses, own []cell
	for _, name := range slices.Sorted(maps.Keys(object)) {
		if dottedQuad.MatchString(name) {
			return fmt.Errorf("the name %.40q has an address, and only values are read", name)
		}
		switch items, isList := object[name].([]any); {
		case isNested(object[name]):
			nested = append(nested, name)
		case isAddresses(object[name]):
			addresses = append(addresses, c.cell(name, object[name]))
		case isList:
			for _, item := range items {
				own = append(own, c.cell(name, item))
			}
		case object[name] != nil:
			own = append(own, c.cell(name, object[name]))
		}
	}
	if i := slices.IndexFunc(own, func(c cell) bool { return dottedQuad.MatchString(c.text) }); i >= 0 {
		return fmt.Errorf("%.60q under %.40q has an address among other words", own[i].text, own[i].heading)
	}
	if err := c.addOwn(addresses, own, around); err != nil {
		return err
	}
	for _, name := range nested {
		if err := c.addValue(object[name], slices.Concat(around, own, []cell{{text: name, heading: sectionKey, role: note}})); err != nil {
			return err
		}
	}
	return nil
}

// addOwn adds the entry among an object's own members. Any other address there must lie within it, as a gateway does.
func (c *catalogue) addOwn(addresses, own, around []cell) error {
	var entries []cell
	for _, a := range addresses {
		if !slices.ContainsFunc(addresses, func(wider cell) bool { return liesWithin(a.text, wider.text) }) {
			entries = append(entries, a)
		}
	}
	for i, entry := range entries {
		if i > 0 && isIPv6(entry.text) == isIPv6(entries[0].text) || i > 1 {
			return fmt.Errorf("%.40q and %.40q: %w", entries[0].text, entry.text, errSeveralAddresses)
		}
		if !addressHeading.MatchString(headingWords(entry.heading)) {
			return fmt.Errorf("%.40q is under %.40q, which may or may not mean an entry", entry.text, entry.heading)
		}
		if err := c.addEntries([]any{entry.text}, slices.Concat(around, own), len(around)); err != nil {
			return err
		}
	}
	return nil
}

func liesWithin(address, network string) bool {
	a, _ := netip.ParseAddr(address)
	p, _ := netip.ParsePrefix(network)
	return p.Contains(a)
}

func (c *catalogue) addValue(value any, around []cell) error {
	items, isList := value.([]any)
	if object, isObject := value.(map[string]any); isObject {
		return c.addObject(object, around)
	}
	if isList && slices.ContainsFunc(items, isAddresses) {
		return c.addEntries(items, around, len(around)-1)
	}
	if !isList && dottedQuad.MatchString(fmt.Sprint(value)) {
		return fmt.Errorf("%.60q has an address among other words", value)
	}
	for _, item := range items {
		if err := c.addValue(item, around); err != nil {
			return err
		}
	}
	return nil
}

// exception matches a section whose entries are taken out of the others.
var exception = regexp.MustCompile(`\b(exclu\w+|except\w*|ignored?|removed?|deleted?)\b`)

// addEntries takes the cells that describe them, of which those from one on are the nearest.
func (c *catalogue) addEntries(entries []any, cells []cell, nearest int) error {
	if c.found += len(entries); !c.selection.picks(cells) {
		return nil
	}
	if c.purpose == forList { // A direction or a port by which entries are picked has then been accounted for.
		cells = slices.Clone(cells)
		for i, about := range cells {
			if about.role == qualifier && c.selection.goesBy(about) {
				cells[i].text = ""
			}
		}
	}
	var notes []string
	for i, about := range cells {
		if err := c.checkAbout(about); err != nil {
			return err
		}
		if i >= nearest && about.text != "" && about.role != prefixLength {
			notes = append(notes, about.text)
		}
	}
	for _, value := range entries {
		if !isAddresses(value) {
			return fmt.Errorf("%.60q is in a list of addresses, and is none", fmt.Sprint(value))
		}
		entry, err := c.withLengthAmong(tidy(value.(string)), cells, nearest)
		if isIPv6(entry) {
			c.IPv6++
			continue
		}
		if err == nil {
			err = c.add(entry, strings.Join(notes, " "))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkAbout refuses a cell by which entries are not simply to be taken, unless the selection asks for just that.
func (c *catalogue) checkAbout(about cell) error {
	switch {
	case about.text == "" || c.selection.asksFor(about):
		return nil
	case about.heading == sectionKey:
		words := headingWords(about.text)
		if exception.MatchString(words) || slices.ContainsFunc(strings.Fields(words), stances[c.purpose].contrary.MatchString) {
			return fmt.Errorf("some entries are under %.40q, and every entry is %s: pick those that you mean with --select %s=NAME", about.text, stances[c.purpose].taken, sectionKey)
		}
		return nil
	case about.role == qualifier:
		return c.purpose.strayQualifier(about)
	}
	return c.purpose.checkTaken(about)
}

// withLengthAmong gives a bare address the length that a cell has, and refuses any other near it that could be a part of the entry.
func (c *catalogue) withLengthAmong(entry string, cells []cell, nearest int) (_ string, err error) {
	for i, about := range cells {
		if about.role == prefixLength && err == nil {
			entry, err = withLength(entry, about)
		} else if i >= nearest && err == nil && about.mayBelongTo(entry) {
			err = c.purpose.strayWords(about.text)
		}
	}
	return entry, err
}
