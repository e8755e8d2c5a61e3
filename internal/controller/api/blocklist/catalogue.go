package blocklist

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// A provider publishes its networks somewhere within a JSON document of its own design. Its entries are the addresses in its lists,
// and those under a name such as "ip_prefix". The other members of the objects around an entry describe it, and can select it.

const (
	// sectionKey selects by the names under which an entry lies, which are all that some documents say of it.
	sectionKey = "section"
	// memberKey selects by the names of the nested members beside an entry, as a firewall's rule has "allowed" or "denied".
	memberKey = "member"
)

// catalogue reads the documents of one file.
type catalogue struct {
	*List
	shape shape
	// roles saves working out each member's again.
	roles map[string]role
}

// cells describe an entry by a flat member.
func (c *catalogue) cells(member node) (cells []cell) {
	if _, known := c.roles[member.name]; !known {
		c.roles[member.name] = roleOf(member.name)
	}
	for _, value := range member.values() {
		if value.kind != 'n' {
			cells = append(cells, cell{text: value.text, heading: member.name, role: c.roles[member.name]})
		}
	}
	return cells
}

// nestedCells describe an entry by a nested member that has no address. One that is near the entry may be a part of its rule.
func nestedCells(member node, near bool) []cell {
	cells := []cell{{text: member.name, heading: memberKey, role: aside}}
	if near {
		cells[0].role = clause
	}
	saysAnything := false
	var walk func(node)
	walk = func(n node) {
		if n.text != "" {
			cells, saysAnything = append(cells, cell{text: n.text, heading: n.name, role: aside}), true
		}
		for _, part := range n.parts {
			saysAnything = saysAnything || part.kind == '{' && len(part.parts) == 0 // as in {"action": {"block": {}}}
			walk(part)
		}
	}
	if walk(member); !saysAnything && (!near || len(member.parts) > 0) {
		return nil
	}
	return cells
}

// addObject takes the cells of the objects around it. A listed object is one of many, such as a rule.
func (c *catalogue) addObject(object node, around []cell, depth int, listed bool) error {
	var addresses, blanks, sections, nested []node
	var own []cell
	for _, member := range object.parts {
		if dottedQuad.MatchString(member.name) {
			return member.fault(fmt.Errorf("the name %.40q has an address, and only values are read", member.name))
		}
		switch hasAddress := member.has(node.isAddress); {
		case hasAddress && member.isScalar():
			addresses = append(addresses, member)
		case hasAddress:
			sections = append(sections, member)
		default:
			if err := c.addValue(member, nil, depth+1, false); err != nil { // It adds nothing, and finds what is mistyped.
				return err
			}
			if !member.isFlat() {
				nested = append(nested, member)
			} else if own = append(own, c.cells(member)...); c.shape.addresses[place{depth + 1, member.name}] {
				blanks = append(blanks, slices.DeleteFunc(slices.Clone(member.values()), func(n node) bool { return n.kind == 'n' })...)
			}
		}
	}
	if len(addresses)+len(sections) == 0 {
		if len(blanks) > 0 {
			return notAnAddress(blanks[0])
		}
		return nil
	}
	for _, member := range nested {
		own = append(own, nestedCells(member, listed || len(addresses) > 0 || slices.ContainsFunc(sections, node.isFlat))...)
		if err := c.spendOn(len(sections)); err != nil {
			return err
		}
	}
	if err := c.addOwn(addresses, slices.Concat(around, own), len(around)); err != nil {
		return err
	}
	for _, section := range sections {
		if err := c.addValue(section, slices.Concat(around, own, []cell{{text: section.name, heading: sectionKey, role: note}}), depth+1, false); err != nil {
			return err
		}
	}
	return nil
}

// addOwn adds the entry among an object's own members. Any other address there must lie within it, as a gateway does.
func (c *catalogue) addOwn(addresses []node, cells []cell, nearest int) error {
	if err := c.spendOn(len(addresses) * len(addresses)); err != nil {
		return err
	}
	var entries []node
	for _, a := range addresses {
		if !slices.ContainsFunc(addresses, func(wider node) bool { return liesWithin(a.text, wider.text) }) {
			entries = append(entries, a)
		}
	}
	for i, entry := range entries {
		if i > 0 && isIPv6(entry.text) == isIPv6(entries[0].text) || i > 1 {
			return entry.fault(fmt.Errorf("%.40q and %.40q: %w", entries[0].text, entry.text, errSeveralAddresses))
		}
		if !addressHeading.MatchString(headingWords(entry.name)) {
			return entry.fault(fmt.Errorf("%.40q is under %.40q, which may or may not mean an entry", entry.text, entry.name))
		}
		if err := c.addEntries([]node{entry}, cells, nearest); err != nil {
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

func (c *catalogue) addValue(value node, around []cell, depth int, listed bool) error {
	if err := c.spendOn(len(around)); err != nil {
		return err
	}
	switch {
	case value.kind == '{':
		return c.addObject(value, around, depth, listed)
	case value.isScalar():
		return c.shape.check(value, depth)
	case slices.ContainsFunc(value.parts, node.isAddress):
		return c.addEntries(value.parts, around, len(around)-1)
	}
	hasAddress := value.has(node.isAddress)
	for _, item := range value.parts {
		if hasAddress && item.isScalar() && item.kind != 'n' {
			return notAnAddress(item)
		}
		if err := c.addValue(item, around, depth, true); err != nil {
			return err
		}
	}
	return nil
}

// addEntries takes the cells that describe them, of which those from one on are the nearest. It reads those that are not picked too.
func (c *catalogue) addEntries(entries []node, cells []cell, nearest int) error {
	if err := c.spend(cells...); err != nil {
		return err
	}
	picked := c.selection.picks(cells)
	var notes []string
	var parts []cell // that may be a part of an entry
	for i, about := range cells {
		if picked {
			if err := c.checkAbout(about); err != nil {
				return entries[0].fault(err)
			}
		}
		if about.text == "" || about.role == qualifier || about.role == aside || about.role == clause {
			continue
		}
		if about.role == prefixLength || i >= nearest && picked && about.role != note {
			parts = append(parts, about)
		}
		if i >= nearest && about.role != prefixLength {
			notes = append(notes, about.text)
		}
	}
	description := strings.Join(notes, " ")
	for _, value := range entries {
		if !value.isAddress() {
			return notAnAddress(value)
		}
		entry, err := c.withLengthAmong(value.text, parts)
		if err == nil {
			err = c.take(entry, description, picked)
		}
		if err != nil {
			return value.fault(err)
		}
	}
	return nil
}

// checkAbout refuses a cell by which entries are not simply to be taken.
func (c *catalogue) checkAbout(about cell) error {
	switch {
	case about.role != qualifier:
		return c.checkVerdict(about, about.heading)
	case about.text == "", c.selection.asksFor(about), c.purpose == forList && c.selection.goesBy(about): // It has been accounted for.
		return nil
	case c.purpose == forList:
		return fmt.Errorf("%w, or pick entries by it with --select", c.purpose.strayQualifier(about))
	}
	return c.purpose.strayQualifier(about)
}

// withLengthAmong gives a bare address the length that a cell has, and refuses any other that could be a part of the entry.
func (c *catalogue) withLengthAmong(entry string, cells []cell) (_ string, err error) {
	if isIPv6(entry) {
		return entry, nil
	}
	err = c.spend(cells...)
	for _, about := range cells {
		if err == nil && about.role == prefixLength {
			entry, err = withLength(entry, about)
		} else if err == nil && about.mayBelongTo(entry) {
			err = c.purpose.strayWords(about.text)
		}
	}
	return entry, err
}
