package blocklist

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

// readJSON takes lists, or entries one after another. Each is a string, an object such as `block list -o json` writes, or a provider's document.
func (l *List) readJSON(text string) error {
	all, err := l.parseJSON(text)
	if err != nil {
		return err
	}
	c := catalogue{List: l, shape: shapeOf(all), roles: map[string]role{}}
	for _, n := range all {
		if bad, ok := errors.AsType[faultAt](n.fault(c.addJSON(n, jsontext.Value(text[n.start:n.end])))); ok {
			return atOffset(text, bad.offset, bad.error)
		}
	}
	return nil
}

// object is a block, with whatever else its publisher says of it.
type object struct {
	client.Block
	Others map[string]jsontext.Value `json:",inline"`
}

func (c *catalogue) addJSON(n node, entry jsontext.Value) error {
	switch n.kind {
	case '"':
		if n.text != "" {
			return c.addRow([]cell{{text: n.text}}, nil, "")
		}
	case '{':
		if !hasCIDR(entry) {
			return c.addDocument(n, entry)
		}
		var o object
		err := json.Unmarshal(entry, &o, json.MatchCaseInsensitiveNames(true))
		if bad, ok := errors.AsType[*json.SemanticError](err); ok {
			return fmt.Errorf("%.40q has the wrong kind of value in %.80s", bad.JSONPointer.LastToken(), tidy(string(entry)))
		}
		switch {
		case err != nil:
			return fmt.Errorf("%.80s has a field twice", tidy(string(entry)))
		case o.Expires.IsZero() && givesEnd(entry):
			return errors.New(`the zero time is not a time to end at: leave "expires" out to mean never`)
		case o.CIDR != "":
			return c.addBlock(o, n)
		}
		return fmt.Errorf(`%.80s has no "cidr"`, tidy(string(entry)))
	}
	return fmt.Errorf(`%.80s is neither a block in quotes nor an object with a "cidr"`, tidy(string(entry)))
}

func hasCIDR(entry jsontext.Value) bool {
	var o struct{ CIDR jsontext.Value }
	return json.Unmarshal(entry, &o, json.MatchCaseInsensitiveNames(true)) != nil || o.CIDR != nil
}

func (c *catalogue) addDocument(n node, document jsontext.Value) error {
	isTerms := func(member node) bool { return member.name == "type" && member.text == "metadata" }
	if slices.ContainsFunc(n.parts, isTerms) && !dottedQuad.Match(document) { // published lists end with their date and terms
		return nil
	}
	if !n.has(node.isAddress) && !dottedQuad.Match(document) && !c.shape.isSet(n) {
		return fmt.Errorf(`%.80s has no "cidr", and no address within it`, tidy(string(document)))
	}
	return c.addObject(n, nil, 0, c.shape.several)
}

func givesEnd(entry jsontext.Value) bool {
	var o struct{ Expires *string }
	return json.Unmarshal(entry, &o, json.MatchCaseInsensitiveNames(true)) == nil && o.Expires != nil
}

// addBlock takes an object with a "cidr", and its node.
func (c *catalogue) addBlock(o object, n node) error {
	var others, whole, nested []cell
	for _, member := range n.parts {
		switch raw, isOther := o.Others[member.name]; {
		case !isOther:
		case member.isFlat():
			others = append(others, c.cells(member)...)
		default:
			whole, nested = append(whole, cell{text: tidy(string(raw)), heading: member.name, role: roleOf(member.name)}), append(nested, nestedCells(member, true)...)
		}
	}
	about := slices.Concat(nested, others)
	if err := c.spend(about...); err != nil {
		return err
	}
	picked := c.selection.picks(about)
	entry, description, err := c.purpose.complete(tidy(o.CIDR), withoutQualifiers(slices.Concat(others, whole), !picked))
	if err == nil && picked && !isIPv6(entry) {
		err = c.checkVerdicts(about)
	}
	switch {
	case err != nil:
		return err
	case isIPv6(entry):
		return c.take(entry, description, picked)
	case o.Description != nil && strings.ContainsFunc(strings.TrimSpace(*o.Description), unicode.IsControl):
		return errors.New("a description is one line of text, with no control characters")
	case !addressOnly.MatchString(entry):
		return fmt.Errorf("the cidr %.80q is not an address, a network or a range", entry)
	}
	blocks, err := c.purpose.parse(entry, c.only)
	if err != nil || !picked {
		return err
	}
	givesTraffic := o.Direction != "" || o.Protocol != "" || o.Ports != "" || o.ICMPType != nil || o.ICMPCode != nil
	for i := range blocks {
		b := &blocks[i]
		if givesTraffic {
			b.Direction, b.Protocol, b.Ports, b.ICMPType, b.ICMPCode = o.Direction, o.Protocol, o.Ports, o.ICMPType, o.ICMPCode
		}
		b.Description, b.Term = o.Description, o.Term
		if _, bad := ruletext.CompileBlock(*b); bad != nil {
			return bad
		}
	}
	return c.keep(blocks, description)
}
