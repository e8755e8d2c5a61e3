package blocklist

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A place is where in a document a value lies. It leaves out the names above, which are often those of regions or services.
type place struct {
	depth int
	name  string
}

// shape is decided once for a whole JSON file, so that no value is taken for a description because it is mistyped.
type shape struct {
	// addresses has the places at which any value is an address.
	addresses map[place]bool
	// ofSets has the members of those of the file's objects that list addresses.
	ofSets map[string]bool
	// several says that the file is a list of objects, and not one document.
	several bool
}

func shapeOf(all []node) shape {
	s := shape{map[place]bool{}, map[string]bool{}, len(all) > 1}
	for _, n := range all {
		if s.survey(n, 0) && n.kind == '{' && !slices.ContainsFunc(n.parts, node.isAddress) {
			for _, member := range n.parts {
				s.ofSets[member.name] = true
			}
		}
	}
	return s
}

func (s shape) survey(n node, depth int) (hasAddress bool) {
	if n.isAddress() {
		s.addresses[place{depth, n.name}] = true
		return true
	}
	if n.kind == '{' {
		depth++
	}
	for _, part := range n.parts {
		hasAddress = s.survey(part, depth) || hasAddress
	}
	return hasAddress
}

// isSet reports whether an object is like those that list addresses. It may then have none, as one with only hosts' names has.
func (s shape) isSet(object node) bool {
	shared := 0
	for _, member := range object.parts {
		if s.ofSets[member.name] {
			shared++
		}
	}
	return 2*shared > len(object.parts)
}

var (
	// entryHeading matches a name that can mean only addresses, unlike "network" or "source".
	entryHeading = regexp.MustCompile(`\b(ip|ipv|cidr)s?\b`)
	// nearAddress matches an address or a network with a slip in it, and no version, date or list of ports.
	nearAddress = regexp.MustCompile(`^\w{0,6}\W?\d+\.[\d\W]*\w?[\d\W]*/(\d\w{0,2}|\w?\d?)$|^\w?\d{0,3}\.\w{0,3}(\.\w{0,3}\W|\W\w{0,3}\.)\d\w{0,2}(/\d+)?$|^\w{1,3}\W\d+\.\d+\.\d+(/\d+)?$|^\w{1,3}(\.\d+){3}(/\d+)?$`)
)

// check refuses a value that is no address, and lies where addresses do or looks meant as one.
func (s shape) check(value node, depth int) error {
	switch {
	case value.isAddress(), value.text == "", dottedQuad.MatchString(value.text) && value.isMask():
		return nil
	case dottedQuad.MatchString(value.text):
		return value.fault(fmt.Errorf("%.60q under %.40q has an address among other words", value.text, value.name))
	case s.addresses[place{depth, value.name}], nearAddress.MatchString(value.text),
		value.kind == '"' && !lengthCell.MatchString(value.text) && entryHeading.MatchString(headingWords(value.name)) && namesOnlyAddresses(value.name):
		return notAnAddress(value)
	}
	return nil
}

func notAnAddress(value node) error {
	return value.fault(fmt.Errorf("%.60q under %.40q stands for an address, and is none", value.text, value.name))
}

func (n node) isAddress() bool {
	return n.kind == '"' && (addressOnly.MatchString(n.text) || strings.Contains(n.text, ":") && isIPv6(n.text)) && !n.isMask()
}

func (n node) isMask() bool {
	return strings.Contains(strings.ToLower(n.name), "mask") && (strings.HasPrefix(n.text, "255.") || !strings.Contains(n.text, "/")) && roleOf(n.name) == prefixLength
}
