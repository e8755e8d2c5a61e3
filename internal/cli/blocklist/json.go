package blocklist

import (
	"errors"
	"fmt"
	"io"
	"maps"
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
	for d := jsontext.NewDecoder(strings.NewReader(text)); ; {
		var entry jsontext.Value
		var err error
		if kind := d.PeekKind(); kind == '[' && d.StackDepth() == 0 || kind == ']' {
			_, err = d.ReadToken()
		} else {
			entry, err = d.ReadValue()
		}
		if bad, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
			return atOffset(text, int(bad.ByteOffset), fmt.Errorf("the file begins as JSON does, and is not: %w", bad.Err))
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && entry != nil {
			err = l.addJSON(entry)
		}
		if err != nil {
			return atOffset(text, int(d.InputOffset())-len(entry), err)
		}
	}
}

// object is a block, with whatever else its publisher says of it.
type object struct {
	client.Block
	Others map[string]member `json:",inline"`
}

func (l *List) addJSON(entry jsontext.Value) error {
	switch entry.Kind() {
	case '"':
		if line := tidy(textOf(entry)); line != "" {
			return l.addRow([]cell{{text: line}}, "")
		}
	case '{':
		if !hasCIDR(entry) {
			return l.addDocument(entry)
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
			return l.addObject(o)
		}
		return fmt.Errorf(`%.80s has no "cidr"`, tidy(string(entry)))
	}
	return fmt.Errorf(`%.80s is neither a block in quotes nor an object with a "cidr"`, tidy(string(entry)))
}

func hasCIDR(entry jsontext.Value) bool {
	var o struct{ CIDR jsontext.Value }
	return json.Unmarshal(entry, &o, json.MatchCaseInsensitiveNames(true)) != nil || o.CIDR != nil
}

func (l *List) addDocument(document jsontext.Value) error {
	var o struct {
		Type member `json:"type"`
	}
	if json.Unmarshal(document, &o) == nil && o.Type == "metadata" && !dottedQuad.Match(document) { // published lists end with their date and terms
		return nil
	}
	found, err := l.addCatalogue(document)
	if err == nil && !found {
		return fmt.Errorf(`%.80s has no "cidr", and no address within it`, tidy(string(document)))
	}
	return err
}

func givesEnd(entry jsontext.Value) bool {
	var o struct{ Expires *string }
	return json.Unmarshal(entry, &o, json.MatchCaseInsensitiveNames(true)) == nil && o.Expires != nil
}

// member is a string without its quotes, nothing for null, and any other value as it is written.
type member string

func (m *member) UnmarshalJSON(value []byte) error {
	*m = member(textOf(value))
	return nil
}

func textOf(value []byte) (text string) {
	if json.Unmarshal(value, &text) != nil {
		return string(value)
	}
	return text
}

func (l *List) addObject(o object) error {
	var others []cell
	for _, name := range slices.Sorted(maps.Keys(o.Others)) {
		others = append(others, cell{text: tidy(string(o.Others[name])), heading: name, role: roleOf(name)})
	}
	if !l.selection.picks(others) {
		return nil
	}
	entry, description, err := l.purpose.complete(tidy(o.CIDR), others)
	switch {
	case err != nil:
		return err
	case isIPv6(entry):
		l.IPv6++
		return nil
	case o.Description != nil && strings.ContainsFunc(strings.TrimSpace(*o.Description), unicode.IsControl):
		return errors.New("a description is one line of text, with no control characters")
	case !addressOnly.MatchString(entry):
		return fmt.Errorf("the cidr %.80q is not an address, a network or a range", entry)
	}
	blocks, err := l.purpose.parse(entry, l.only)
	if err != nil {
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
	return l.keep(blocks, description)
}
